package io.nyala.optimizer.partition;

import static java.util.Objects.requireNonNull;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.Values;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Answers min and max of partition key columns from the manifests. A filter such as day = (SELECT max(day) FROM t) then
 * compares with a constant, and so prunes partitions.
 */
public final class FoldPartitionExtremes implements OptimizerRule {
    private final PartitionPruner pruner;

    public FoldPartitionExtremes(PartitionPruner pruner) {
        this.pruner = pruner;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root,
                node -> node instanceof Aggregate aggregate
                                && aggregate.keys().isEmpty()
                                && skipProjections(aggregate.input()) instanceof TableScan scan
                        ? foldAggregate(aggregate, scan, pruner)
                        : node);
    }

    /** An argument that is still a column of the scan has passed through these unchanged. */
    private static PlanNode skipProjections(PlanNode node) {
        return node instanceof Project project ? skipProjections(project.input()) : node;
    }

    private static PlanNode foldAggregate(Aggregate aggregate, TableScan scan, PartitionPruner pruner) {
        Map<Column, Integer> keyIndexes = PartitionPruner.getKeyIndexes(scan);
        for (AggregateCall call : aggregate.calls()) {
            boolean isExtreme = call.name().equals("min") || call.name().equals("max");
            if (!isExtreme
                    || call.filter() != null
                    || !keyIndexes.containsKey(call.arguments().getFirst())) {
                return aggregate;
            }
        }
        PrunedScan pruned = pruner.pruneScan(scan);
        if (!pruned.getRowConjuncts(scan).isEmpty()) {
            return aggregate;
        }
        List<Expression> row = Plans.mapList(aggregate.calls(), call -> {
            int keyIndex = requireNonNull(keyIndexes.get(call.arguments().getFirst()));
            Comparator<Object> order = Values::compareValues;
            Object value = pruned.findFirstKey(
                    keyIndex, call.arguments().getFirst().type(), call.name().equals("min") ? order : order.reversed());
            return new Literal(value, call.outputs().getFirst().type());
        });
        return new PlanNode.Values(aggregate.getOutputColumns(), List.of(row));
    }
}
