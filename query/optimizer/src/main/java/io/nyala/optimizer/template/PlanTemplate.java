package io.nyala.optimizer.template;

import io.nyala.function.expression.Expression;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The fragments of a query without its files. Each scan still has its whole filter, and may have the parameter slots of a
 * QueryShape in place of literals. ScanBinder makes a PlannedQuery of it. Immutable. See journal/plan-templates.md.
 *
 * @param estimatedRowCounts as in PlannedQuery
 */
public record PlanTemplate(
        DistributedPlan plan, List<BindingStep> steps, IdentityHashMap<PlanNode, Double> estimatedRowCounts) {
    /** Returns the template with rewriter applied to all its expressions. */
    public PlanTemplate rewriteExpressions(UnaryOperator<Expression> rewriter) {
        PlanTemplate rewritten = rewriteNodes(node -> ExpressionRewrites.rewriteExpressions(node, rewriter));
        return new PlanTemplate(
                rewritten.plan,
                Plans.mapList(
                        steps,
                        step -> step instanceof BindingStep.SelectFiles select ? select.rewriteFilter(rewriter) : step),
                rewritten.estimatedRowCounts);
    }

    /** Returns the scans, with their whole filters, in the order of their ids. */
    public List<BindingStep.SelectFiles> listScans() {
        List<BindingStep.SelectFiles> scans = new ArrayList<>();
        for (BindingStep step : steps) {
            if (step instanceof BindingStep.SelectFiles select) {
                scans.add(select);
            }
        }
        return scans;
    }

    /** Applies rewriter to the nodes of all fragments, bottom-up. A new node takes over the estimate of the old one. */
    PlanTemplate rewriteNodes(UnaryOperator<PlanNode> rewriter) {
        IdentityHashMap<PlanNode, Double> rowCounts = new IdentityHashMap<>(estimatedRowCounts.size());
        List<Fragment> fragments = Plans.mapList(
                plan.fragments(), fragment -> fragment.withRoot(rewriteNode(fragment.root(), rewriter, rowCounts)));
        return new PlanTemplate(new DistributedPlan(fragments), steps, rowCounts);
    }

    private PlanNode rewriteNode(
            PlanNode node, UnaryOperator<PlanNode> rewriter, IdentityHashMap<PlanNode, Double> rowCounts) {
        PlanNode rewritten =
                rewriter.apply(PlanTraversal.rewriteInputs(node, input -> rewriteNode(input, rewriter, rowCounts)));
        Double rowCount = estimatedRowCounts.get(node);
        if (rowCount != null) {
            rowCounts.put(rewritten, rowCount);
        }
        return rewritten;
    }
}
