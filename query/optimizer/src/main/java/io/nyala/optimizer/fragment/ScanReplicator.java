package io.nyala.optimizer.fragment;

import io.nyala.function.FunctionRegistry;
import io.nyala.metadata.TableStatistics;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.PlanningState;
import io.nyala.optimizer.estimate.CardinalityEstimator;
import io.nyala.optimizer.estimate.PlanCost;
import io.nyala.optimizer.partition.PartitionPruner;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SharedScan;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.VirtualScan;
import io.nyala.plan.PlanNode.WorkTableScan;
import io.nyala.plan.PlanTraversal;

/** Runs a whole subplan over small tables on every node that needs its rows, which saves a fragment and its messages. */
final class ScanReplicator {
    /** These bound a whole table, not its pruned files, so that partitions of large tables never fill the file cache. */
    private static final long MAX_TABLE_BYTES = 64L << 20;

    private static final long MAX_FILE_COUNT = 32;

    private final PlanningContext context;
    private final PartitionPruner pruner;
    private final CardinalityEstimator estimator;
    private final PlanCost planCost;
    private final FragmentBuilder builder;

    ScanReplicator(PlanningState state, FragmentBuilder builder) {
        this.context = state.context();
        this.pruner = state.pruner();
        this.estimator = state.estimator();
        this.planCost = state.planCost();
        this.builder = builder;
    }

    /** Whether every node can compute the same rows of root by itself. */
    boolean canReplicate(PlanNode root) {
        return context.isEnabled(OptionalRule.REPLICATE_SCANS)
                && !PlanTraversal.containsNode(root, this::preventsReplication)
                && PlanProperties.isDeterministic(root);
    }

    /** Returns the cost of computing root once. */
    double estimateCost(PlanNode root) {
        return planCost.estimatePlan(root);
    }

    PlanNode replicatePlan(PlanNode root) {
        PlanNode node = root instanceof TableScan scan
                ? builder.createScan(scan, true, Long.MAX_VALUE).node()
                : PlanTraversal.rewriteInputs(root, this::replicatePlan);
        builder.recordRowCount(node, estimator.estimateNode(root).rowCount());
        return node;
    }

    private boolean preventsReplication(PlanNode node) {
        if (node instanceof TableScan scan) {
            TableStatistics statistics = pruner.pruneScan(scan).getTable().getStatistics();
            return statistics.sizeBytes() > MAX_TABLE_BYTES || statistics.fileCount() > MAX_FILE_COUNT;
        }
        return node instanceof VirtualScan
                || node instanceof WorkTableScan
                || node instanceof SharedScan
                || NodeExpressions.containsExpression(node, FunctionRegistry::requiresCoordinator);
    }
}
