package io.nyala.optimizer.rule;

import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.partition.PartitionPruner;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.plan.BarrierPruning;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;

/**
 * Keeps a statement from using the indexes of a table of which a view admits only some partitions. An index covers the hidden
 * ones too, and a lookup is slower if it finds its key there. Runs after RestrictBarrierPruning, and changes no node.
 */
public final class DisableHiddenIndexes implements OptimizerRule {
    private final PartitionPruner pruner;

    public DisableHiddenIndexes(PartitionPruner pruner) {
        this.pruner = pruner;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        PlanTraversal.findNodes(root, SecurityBarrier.class).stream()
                .filter(barrier -> barrier.pruning() == BarrierPruning.DEFERRED)
                .flatMap(barrier -> PlanTraversal.findNodes(barrier, TableScan.class).stream())
                .filter(scan -> !scan.filter().equals(Literal.TRUE) && pruner.selectsWholeFiles(scan))
                .forEach(scan -> pruner.getIndexes().disableIndexes((int) scan.tableId()));
        return root;
    }
}
