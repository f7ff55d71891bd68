package io.nyala.optimizer;

import io.nyala.function.EvaluationContext;
import io.nyala.optimizer.rule.InferPredicates;
import io.nyala.optimizer.rule.MergeProjections;
import io.nyala.optimizer.rule.PruneColumns;
import io.nyala.optimizer.rule.PushPredicates;
import io.nyala.optimizer.rule.SimplifyExpressions;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanPrinter;
import io.nyala.plan.PlanTraversal;
import java.util.List;

/** What a statement must not show to a role that reads a view and cannot read the view's relations. */
public final class SecurityBarriers {
    private SecurityBarriers() {}

    public static boolean containsBarrier(PlanNode root) {
        return PlanTraversal.containsNode(root, SecurityBarrier.class::isInstance);
    }

    /** Whether an expression of such a view can fail on a row that the view excludes, and quote a value of that row. */
    public static boolean canQuoteExcludedRows(PlanNode root) {
        for (SecurityBarrier barrier : PlanTraversal.findNodes(root, SecurityBarrier.class)) {
            PlanNode selection = barrier.input();
            while (selection instanceof Project project) {
                selection = project.input();
            }
            if (PlanTraversal.containsNode(
                    selection, node -> NodeExpressions.containsExpression(node, Predicates::needsGuard))) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the lines of EXPLAIN for the analyzer's plan. The estimates, file counts and even the shape of the
     * executed plan depend on excluded rows, so this applies only rules that read no data.
     */
    public static List<String> explainPlan(PlanNode root, PlanningContext context) {
        EvaluationContext evaluationContext = context.evaluationContext();
        PlanNode plan = SimplifyExpressions.rewritePlan(root, evaluationContext);
        plan = new PushPredicates(evaluationContext).rewritePlan(plan);
        plan = new InferPredicates(evaluationContext).rewritePlan(plan);
        return PlanPrinter.formatTree(MergeProjections.rewritePlan(PruneColumns.rewritePlan(plan)));
    }
}
