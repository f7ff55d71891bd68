package io.nyala.optimizer.planner;

import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.join.ExtractJoinKeys;
import io.nyala.optimizer.join.ReorderJoins;
import io.nyala.optimizer.join.SplitDisjunctiveJoins;
import io.nyala.optimizer.rule.PruneColumns;
import io.nyala.optimizer.share.InlineSharedPlans;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.plan.PlanNode;

/**
 * Orders the joins of one tree and gives them keys. It is one rule because the estimates for a tree need the finished
 * joins of the shared plans that it reads.
 */
final class PlanJoins implements OptimizerRule {
    private final PlanningState state;

    PlanJoins(PlanningState state) {
        this.state = state;
    }

    @Override
    public PlanNode rewritePlan(PlanNode original) {
        PlanNode root = original;
        if (state.context().isEnabled(OptionalRule.CHECK_BENEFITS)) {
            root = new InlineSharedPlans(state).rewritePlan(root);
        }
        if (state.context().isEnabled(OptionalRule.REORDER_JOINS)) {
            root = new ReorderJoins(state.estimator(), state.costModel()).rewritePlan(root);
        }
        if (state.context().isEnabled(OptionalRule.SPLIT_DISJUNCTIVE_JOINS)) {
            root = new SplitDisjunctiveJoins(state).rewritePlan(root);
        }
        return PruneColumns.pruneTree(new ExtractJoinKeys(state.getAllocator()).rewritePlan(root));
    }
}
