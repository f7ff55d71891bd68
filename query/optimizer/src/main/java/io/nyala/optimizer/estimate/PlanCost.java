package io.nyala.optimizer.estimate;

import io.nyala.optimizer.partition.PartitionPruner;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.Window;
import java.util.IdentityHashMap;

/** Estimates the cost of whole subplans before fragmentation, so that a rule can compare its alternatives. */
public final class PlanCost {
    private final CardinalityEstimator estimator;
    private final CostModel costModel;
    private final PartitionPruner pruner;
    private final IdentityHashMap<PlanNode, Double> costs = new IdentityHashMap<>();

    public PlanCost(CardinalityEstimator estimator, CostModel costModel, PartitionPruner pruner) {
        this.estimator = estimator;
        this.costModel = costModel;
        this.pruner = pruner;
    }

    public double estimatePlan(PlanNode root) {
        Double cachedCost = costs.get(root);
        if (cachedCost != null) {
            return cachedCost;
        }
        double cost = estimateOperator(root);
        for (PlanNode input : root.getInputs()) {
            cost += estimatePlan(input);
        }
        costs.put(root, cost);
        return cost;
    }

    private double estimateOperator(PlanNode node) {
        Estimate output = estimator.estimateNode(node);
        return switch (node) {
            case TableScan scan ->
                costModel.estimateScan(
                        pruner.pruneScan(scan),
                        scan.getReadRowShare()
                                * Estimate.estimateRowBytes(Plans.mapList(scan.columns(), ScanColumn::column)));
            case Join join -> estimateJoin(join) + costModel.estimateOutput(output);
            case Aggregate aggregate ->
                costModel.estimateAggregate(
                        estimator.estimateNode(aggregate.input()), Estimate.estimateRowBytes(aggregate.keys()), output);
            case Window _, Sort _ -> costModel.estimateSort(output);
            case Project _, Filter _, SecurityBarrier _ -> 0;
            default -> costModel.estimateOutput(output);
        };
    }

    private double estimateJoin(Join join) {
        Estimate left = estimator.estimateNode(join.left());
        Estimate right = estimator.estimateNode(join.right());
        boolean hasKeys = !join.keys().isEmpty();
        double cost = costModel.estimateJoin(left, right, hasKeys, Plans.isLeftDriven(join.kind()));
        return Plans.canSwapInputs(join)
                ? Math.min(
                        cost,
                        costModel.estimateJoin(
                                right,
                                left,
                                hasKeys,
                                Plans.isLeftDriven(Plans.swapInputs(join).kind())))
                : cost;
    }
}
