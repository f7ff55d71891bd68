package io.nyala.optimizer.partition;

import io.nyala.function.expression.Expression;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.SortKey;

/** Drops the files that cannot hold a row of a TopN, and has the most promising of the others read first. */
public final class PruneTopFiles implements OptimizerRule {
    private final PartitionPruner pruner;

    public PruneTopFiles(PartitionPruner pruner) {
        this.pruner = pruner;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root, node -> node instanceof TopN topN && !topN.keys().isEmpty() ? pruneInput(topN) : node);
    }

    private PlanNode pruneInput(TopN topN) {
        SortKey key = topN.keys().getFirst();
        pruner.preferOrder(key);
        TableScan scan = ProjectedScans.findScan(topN.input());
        if (scan == null
                || !scan.outputs().contains(key.column())
                || pruner.pruneScan(scan).getFileCount() < 2) {
            return topN;
        }
        Expression condition = pruner.findThreshold(scan, key, topN.rowCount()).findCondition();
        return condition == null ? topN : ProjectedScans.restrictScan(topN, scan, condition, pruner);
    }
}
