package io.nyala.optimizer.planner;

import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanTraversal;

/** What a statement must not show to a role that reads a view and cannot read the view's relations. */
public final class SecurityBarriers {
    private SecurityBarriers() {}

    public static int countBarriers(PlanNode root) {
        return PlanTraversal.findNodes(root, SecurityBarrier.class).size();
    }

    /** Whether an expression of such a view can fail, and quote a value that the view does not show. */
    public static boolean canQuoteHiddenValues(PlanNode root) {
        return PlanTraversal.containsNode(root, node -> node instanceof SecurityBarrier barrier && barrier.canFail());
    }
}
