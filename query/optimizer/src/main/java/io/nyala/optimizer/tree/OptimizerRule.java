package io.nyala.optimizer.tree;

import io.nyala.plan.PlanNode;

/** A rewrite of plans that keeps their rows. OptimizerPasses declares when each rule runs. */
public interface OptimizerRule {
    /** Rewrites one tree. The result emits at least the columns of root, and if root is a Project, in the same order. */
    PlanNode rewritePlan(PlanNode root);

    /** Rewrites a statement's root and the shared plans that it reads. Each plan follows those that it reads. */
    default PlanNode rewriteStatement(PlanNode root, SharedPlans sharedPlans) {
        return sharedPlans.rewritePlans(root, this::rewritePlan);
    }
}
