package io.nyala.optimizer.state;

import io.nyala.function.registry.FunctionRegistry;
import io.nyala.metadata.statistics.TableStatistics;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.partition.PartitionPruner;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.plan.JoinedScan;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SharedScan;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.VirtualScan;
import io.nyala.plan.PlanNode.WorkTableScan;
import io.nyala.plan.PlanTraversal;

/** Decides which subplans every node may compute for itself, reading whole small tables through its file cache. */
public final class Replication {
    /** These bound a whole table, not its pruned files, so that partitions of large tables never fill the file cache. */
    private static final long MAX_TABLE_BYTES = 64L << 20;

    private static final long MAX_FILE_COUNT = 32;

    private static final double MAX_CHEAP_NANOS = 1e6;

    private Replication() {}

    /** Whether every node would compute the same rows of root. */
    public static boolean canReplicate(PlanNode root, PlanningState state) {
        return state.context().isEnabled(OptionalRule.REPLICATE_SCANS)
                && !PlanTraversal.containsNode(root, node -> preventsReplication(node, state.pruner()))
                && PlanProperties.isDeterministic(root);
    }

    /** Whether root can be replicated, and one node computes it faster than another fragment could deliver it. */
    public static boolean isCheapToReplicate(PlanNode root, PlanningState state) {
        return state.planCost().estimatePlan(root) <= MAX_CHEAP_NANOS && canReplicate(root, state);
    }

    private static boolean preventsReplication(PlanNode node, PartitionPruner pruner) {
        if (node instanceof TableScan scan) {
            TableStatistics statistics = pruner.pruneScan(scan).getTable().getStatistics();
            return statistics.sizeBytes() > MAX_TABLE_BYTES
                    || statistics.fileCount() > MAX_FILE_COUNT
                    // Only the holders of a file have its entries.
                    || JoinedScan.findInScan(scan) != null;
        }
        return node instanceof VirtualScan
                || node instanceof WorkTableScan
                || node instanceof PlanNode.RecursiveUnion
                || node instanceof PlanNode.Sort
                || node instanceof SharedScan
                || NodeExpressions.containsExpression(node, FunctionRegistry::requiresCoordinator);
    }
}
