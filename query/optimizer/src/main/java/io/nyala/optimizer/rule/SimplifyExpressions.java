package io.nyala.optimizer.rule;

import io.nyala.function.EvaluationContext;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;

/** Applies ExpressionSimplifier to every node. */
public final class SimplifyExpressions implements OptimizerRule {
    private final EvaluationContext context;

    public SimplifyExpressions(EvaluationContext context) {
        this.context = context;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        ExpressionSimplifier simplifier = new ExpressionSimplifier(context);
        return PlanTraversal.rewriteBottomUp(root, node -> switch (node) {
            case Filter _, Join _, TableScan _ ->
                ExpressionRewrites.rewriteExpressions(node, simplifier::simplifyCondition);
            default -> ExpressionRewrites.rewriteExpressions(node, simplifier::simplifyExpression);
        });
    }
}
