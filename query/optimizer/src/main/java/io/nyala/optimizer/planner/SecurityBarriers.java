package io.nyala.optimizer.planner;

import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanTraversal;

/** What a statement must not show to a role that reads a view and cannot read the view's relations. */
public final class SecurityBarriers {
    private SecurityBarriers() {}

    public static int countBarriers(PlanNode root) {
        return PlanTraversal.findNodes(root, SecurityBarrier.class).size();
    }

    /** Whether an expression of such a view can fail on a row that the view excludes, and quote a value of that row. */
    public static boolean canQuoteExcludedRows(PlanNode root) {
        for (SecurityBarrier barrier : PlanTraversal.findNodes(root, SecurityBarrier.class)) {
            PlanNode selection = barrier.input();
            while (selection instanceof Project project) {
                selection = project.input();
            }
            if (PlanTraversal.containsNode(
                    selection,
                    node -> node instanceof PlanNode.Unnest
                            || NodeExpressions.containsExpression(node, FunctionRegistry::canFail))) {
                return true;
            }
        }
        return false;
    }
}
