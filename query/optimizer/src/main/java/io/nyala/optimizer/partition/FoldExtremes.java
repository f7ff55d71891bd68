package io.nyala.optimizer.partition;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.SortKey;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers min, max and count(*) from the manifests. A filter such as day = (SELECT max(day) FROM t) then
 * compares with a constant, and so prunes. Where the bounds are not exact, it drops the files that cannot hold a result.
 */
public final class FoldExtremes implements OptimizerRule {
    /** A count(*) alone reads no file in any case, but passes one batch per 16,384 rows through its workers. */
    private static final long MIN_FOLDED_ROW_COUNT = 4_000_000;

    private final PartitionPruner pruner;

    public FoldExtremes(PartitionPruner pruner) {
        this.pruner = pruner;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(root, node -> {
            TableScan scan =
                    node instanceof Aggregate aggregate && aggregate.keys().isEmpty()
                            ? ProjectedScans.findScan(aggregate.input())
                            : null;
            return scan == null ? node : foldAggregate((Aggregate) node, scan);
        });
    }

    private PlanNode foldAggregate(Aggregate aggregate, TableScan scan) {
        if (!aggregate.calls().stream().allMatch(call -> isRowCount(call) || isExtreme(call, scan))) {
            return aggregate;
        }
        PrunedScan files = pruner.pruneScan(scan);
        if (files.getRowCount() < MIN_FOLDED_ROW_COUNT
                && aggregate.calls().stream().allMatch(FoldExtremes::isRowCount)) {
            return aggregate;
        }
        List<@Nullable Literal> results = new ArrayList<>();
        List<@Nullable Expression> conditions = new ArrayList<>();
        for (AggregateCall call : aggregate.calls()) {
            if (isRowCount(call)) {
                results.add(
                        files.getRowConjuncts(scan).isEmpty()
                                ? new Literal(files.getRowCount(), DataType.BIGINT)
                                : null);
                conditions.add(null);
            } else {
                TopThreshold threshold = pruner.findThreshold(
                        scan,
                        new SortKey(call.arguments().getFirst(), call.name().equals("max"), false),
                        1);
                Literal value = threshold.findFirstValue();
                results.add(
                        value == null
                                ? null
                                : new Literal(
                                        value.value(), call.outputs().getFirst().type()));
                conditions.add(threshold.findCondition());
            }
        }
        if (!results.contains(null)) {
            pruner.recordFileDependence();
            return new PlanNode.Values(aggregate.getOutputColumns(), List.of(List.copyOf(results)));
        }
        return conditions.contains(null)
                ? aggregate
                : ProjectedScans.restrictScan(
                        aggregate, scan, Predicates.combineDisjuncts(List.copyOf(conditions)), pruner);
    }

    private static boolean isRowCount(AggregateCall call) {
        return call.name().equals("count") && call.arguments().isEmpty() && call.filter() == null;
    }

    private static boolean isExtreme(AggregateCall call, TableScan scan) {
        return (call.name().equals("min") || call.name().equals("max"))
                && call.filter() == null
                && scan.outputs().contains(call.arguments().getFirst());
    }
}
