package io.nyala.optimizer.rule;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.WindowCall;
import java.util.List;
import java.util.Map;

/**
 * Replaces a window of aggregates over few whole partitions by a join with an aggregate of a copy of its input. Reading
 * the input twice costs less than sending each partition to one node and retaining it there. See journal/unseen-queries.md.
 */
public final class JoinWindowTotals implements OptimizerRule {
    private static final double MIN_ROW_COUNT = 500_000;
    private static final double MIN_ROWS_PER_PARTITION = 50;
    /** Retaining the output of a more selective filter costs less than scanning again. */
    private static final double MIN_SCANNED_ROW_SHARE = 0.1;
    /** Each rewrite doubles the scans of its input. */
    private static final int MAX_SCAN_COUNT = 4;

    private final PlanningState state;

    public JoinWindowTotals(PlanningState state) {
        this.state = state;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        if (!(root instanceof Window window && WindowCall.arePartitionTotals(window))) {
            return PlanTraversal.rewriteInputs(root, this::rewritePlan);
        }
        List<AggregateCall> calls = Plans.mapList(
                window.calls(), call -> Plans.createAggregateCall(call.name(), call.arguments(), null, call.output()));
        // Pruning removes the lower windows whose results the calls do not read.
        PlanNode totals = PruneColumns.pruneTree(new Aggregate(
                window.input(), window.partitionBy().stream().distinct().toList(), calls, AggregateStep.SINGLE));
        if (calls.isEmpty() || calls.stream().anyMatch(PlanProperties::isOrderSensitive) || !isApplicable(totals)) {
            return PlanTraversal.rewriteInputs(root, this::rewritePlan);
        }
        ColumnRenamer renamer = ColumnRenamer.createForCopy(totals, state.getAllocator());
        Map<Column, Expression> assignments = Plans.createPassThrough(window.getOutputColumns());
        window.calls().forEach(call -> assignments.put(call.output(), renamer.renameColumn(call.output())));
        List<Expression> equalities = Plans.mapList(
                window.partitionBy(),
                key -> new Comparison(ComparisonOperator.NOT_DISTINCT, key, renamer.renameColumn(key)));
        return Plans.createProject(
                Plans.createJoin(JoinKind.LEFT, rewritePlan(window.input()), renamer.renamePlan(totals), equalities),
                assignments);
    }

    private boolean isApplicable(PlanNode totals) {
        PlanNode input = totals.getInputs().getFirst();
        List<TableScan> scans = PlanTraversal.findNodes(input, TableScan.class);
        if (scans.size() > MAX_SCAN_COUNT
                || PlanTraversal.containsNode(
                        input,
                        node -> !(node instanceof TableScan
                                || node instanceof Project
                                || node instanceof Filter
                                || node instanceof Join))
                || !PlanProperties.isDeterministic(input)) {
            return false;
        }
        double rowCount = state.estimator().estimateNode(input).rowCount();
        double scannedRowCount = scans.stream()
                .mapToDouble(scan -> (double) state.pruner().pruneScan(scan).getRowCount())
                .sum();
        return state.context()
                .acceptsRewrite(rowCount >= Math.max(MIN_ROW_COUNT, MIN_SCANNED_ROW_SHARE * scannedRowCount)
                        && rowCount
                                >= MIN_ROWS_PER_PARTITION
                                        * state.estimator().estimateNode(totals).rowCount());
    }
}
