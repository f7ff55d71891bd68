package io.nyala.optimizer.rule;

import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.partition.PartitionPruner;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.BarrierPruning;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import java.util.stream.Stream;

/**
 * Tells the pruner for which tables its indexes, or its order of files, would depend on hidden rows. Runs after
 * RestrictBarrierPruning, and changes no node.
 */
public final class RestrictHiddenScans implements OptimizerRule {
    private final PartitionPruner pruner;
    private final SharedPlans sharedPlans;

    public RestrictHiddenScans(PartitionPruner pruner, SharedPlans sharedPlans) {
        this.pruner = pruner;
        this.sharedPlans = sharedPlans;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        for (SecurityBarrier barrier : PlanTraversal.findNodes(root, SecurityBarrier.class)) {
            if (!barrier.permitsAllPruning()) {
                // An order by bounds shows in the order of tied rows, and in the rows of a LIMIT.
                streamScans(barrier).forEach(scan -> pruner.disableOrdering((int) scan.tableId()));
            } else if (barrier.pruning() == BarrierPruning.DEFERRED) {
                // An index also covers the partitions that the view excludes, and a lookup is slower if it finds its
                // key there.
                streamScans(barrier)
                        .filter(scan -> !scan.filter().equals(Literal.TRUE) && pruner.selectsWholeFiles(scan))
                        .forEach(scan -> pruner.getIndexes().disableIndexes((int) scan.tableId()));
            }
        }
        return root;
    }

    private Stream<TableScan> streamScans(PlanNode root) {
        return Stream.concat(
                        Stream.of(root), sharedPlans.listReadIds(root).stream().map(sharedPlans::getPlan))
                .flatMap(plan -> PlanTraversal.findNodes(plan, TableScan.class).stream());
    }
}
