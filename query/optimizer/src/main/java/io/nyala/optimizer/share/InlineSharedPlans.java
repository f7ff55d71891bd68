package io.nyala.optimizer.share;

import io.nyala.optimizer.estimate.CardinalityEstimator;
import io.nyala.optimizer.estimate.CostModel;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.estimate.PlanCost;
import io.nyala.optimizer.rule.PruneColumns;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SharedScan;
import io.nyala.plan.PlanTraversal;
import java.util.List;

/** Replaces the scans of a shared plan by copies of it if its rows cost more to keep than to compute again. */
public final class InlineSharedPlans implements OptimizerRule {
    /** A copy can receive runtime filters and a shared plan cannot, so sharing must be clearly cheaper. */
    private static final double MIN_COST_RATIO = 2;

    private final SharedPlans sharedPlans;
    private final CardinalityEstimator estimator;
    private final CostModel costModel;
    private final PlanCost planCost;
    private final ColumnAllocator allocator;

    public InlineSharedPlans(PlanningState state) {
        this.sharedPlans = state.sharedPlans();
        this.estimator = state.estimator();
        this.costModel = state.costModel();
        this.planCost = state.planCost();
        this.allocator = state.context().columnAllocator();
    }

    /** The joins of the shared plans that root reads must already be ordered. */
    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root, node -> node instanceof SharedScan scan && shouldInline(scan.sharedId()) ? copyPlan(scan) : node);
    }

    private boolean shouldInline(int sharedId) {
        PlanNode plan = sharedPlans.getPlan(sharedId);
        Estimate estimate = estimator.estimateNode(plan);
        return sharedPlans.isOptional(sharedId)
                && (!costModel.canMaterialize(estimate)
                        || multipliesRows(plan)
                        || planCost.estimatePlan(plan) < MIN_COST_RATIO * costModel.estimateMaterialization(estimate));
    }

    /** The readers of a many-to-many join gain more from filtering its inputs than from sharing its output. */
    private boolean multipliesRows(PlanNode plan) {
        double inputRowCount = 0;
        for (PlanNode node : PlanTraversal.listNodes(plan)) {
            inputRowCount +=
                    node.getInputs().isEmpty() ? estimator.estimateNode(node).rowCount() : 0;
        }
        return estimator.estimateNode(plan).rowCount() > inputRowCount;
    }

    private PlanNode copyPlan(SharedScan scan) {
        PlanNode plan = sharedPlans.getPlan(scan.sharedId());
        ColumnRenamer renamer = ColumnRenamer.createForCopy(plan, allocator);
        return PruneColumns.pruneTree(new Project(
                renamer.renamePlan(plan),
                scan.outputs(),
                List.copyOf(renamer.renameColumns(sharedPlans.getSourceColumns(scan)))));
    }
}
