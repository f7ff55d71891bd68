package io.nyala.optimizer.join;

import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.state.Replication;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanTraversal;

/** Swaps the inputs of each join if building the hash table of its left input is cheaper. */
public final class ChooseBuildSides implements OptimizerRule {
    private final PlanningState state;

    public ChooseBuildSides(PlanningState state) {
        this.state = state;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        PlanNode node = PlanTraversal.rewriteInputs(root, this::rewritePlan);
        // The decision reads the original inputs, whose estimates are cached.
        return root instanceof Join join && Plans.canSwapInputs(join) && shouldSwap(join)
                ? Plans.swapInputs((Join) node)
                : node;
    }

    private boolean shouldSwap(Join join) {
        Join swapped = Plans.swapInputs(join);
        if (state.readsWorkTable(join)) {
            // The executor builds the table of an invariant input once for all iterations.
            return !state.readsWorkTable(join.left()) && Plans.isLeftDriven(swapped.kind());
        }
        return estimateCost(swapped) < estimateCost(join);
    }

    private double estimateCost(Join join) {
        Estimate probe = state.estimator().estimateNode(join.left());
        Estimate build = state.estimator().estimateNode(join.right());
        boolean canBroadcast = Plans.isLeftDriven(join.kind());
        double cost = state.costModel().estimateJoin(probe, build, !join.keys().isEmpty(), canBroadcast);
        // A replicated build side lets the join run where the probe rows are. Any other needs one more fragment.
        return canBroadcast && Replication.isCheapToReplicate(join.right(), state)
                ? cost
                : cost + state.costModel().estimateStage(Math.max(probe.nodeCount(), build.nodeCount()));
    }
}
