package io.nyala.optimizer.join;

import io.nyala.optimizer.estimate.CardinalityEstimator;
import io.nyala.optimizer.estimate.CostModel;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanTraversal;

/** Swaps the inputs of each join if building the hash table of its left input is cheaper. */
public final class ChooseBuildSides {
    private ChooseBuildSides() {}

    public static PlanNode rewritePlan(PlanNode root, CardinalityEstimator estimator, CostModel costModel) {
        PlanNode node = PlanTraversal.rewriteInputs(root, input -> rewritePlan(input, estimator, costModel));
        if (!(root instanceof Join original) || !Plans.canSwapInputs(original)) {
            return node;
        }
        // The original inputs have cached estimates.
        Estimate left = estimator.estimateNode(original.left());
        Estimate right = estimator.estimateNode(original.right());
        Join swapped = Plans.swapInputs((Join) node);
        boolean hasKeys = !original.keys().isEmpty();
        double cost = costModel.estimateJoin(left, right, hasKeys, Plans.isLeftDriven(original.kind()));
        double swappedCost = costModel.estimateJoin(right, left, hasKeys, Plans.isLeftDriven(swapped.kind()));
        return swappedCost < cost ? swapped : node;
    }
}
