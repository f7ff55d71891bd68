package io.nyala.optimizer.join;

import io.nyala.optimizer.estimate.CardinalityEstimator;
import io.nyala.optimizer.estimate.CostModel;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.tree.PlanProperties;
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
        if (PlanProperties.readsWorkTable(original)) {
            // The executor builds the table of an invariant input once for all iterations.
            return PlanProperties.readsWorkTable(original.left()) || !Plans.isLeftDriven(swapped.kind())
                    ? node
                    : swapped;
        }
        boolean hasKeys = !original.keys().isEmpty();
        double cost = costModel.estimateJoin(left, right, hasKeys, Plans.isLeftDriven(original.kind()));
        double swappedCost = costModel.estimateJoin(right, left, hasKeys, Plans.isLeftDriven(swapped.kind()));
        return swappedCost < cost ? swapped : node;
    }
}
