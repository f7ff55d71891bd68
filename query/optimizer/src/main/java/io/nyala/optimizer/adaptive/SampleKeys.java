package io.nyala.optimizer.adaptive;

import io.nyala.function.ValueLimits;
import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.rule.PruneColumns;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.KeyOrigin;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.SortKey;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds, in samples, the keys that would overload one receiver of a shuffled join. See journal/frequent-keys.md. */
final class SampleKeys {
    private static final int MAX_QUERY_COUNT = 3;
    private static final int MAX_KEY_COUNT = 64;
    private static final int MAX_KEY_BYTES = 1024;
    private static final long MIN_SAMPLED_ROW_COUNT = 30;

    /** Keys are spread if one of them has this multiple of a receiver's even share of the rows. */
    private static final double MIN_TOP_KEY_SHARE = 1;

    private static final double MIN_OTHER_KEY_SHARE = 0.2;

    private SampleKeys() {}

    /** Adds the frequent keys of joins to the corrections of state, and returns whether there were any. */
    static boolean findFrequentKeys(List<Join> joins, double budgetNanos, SampleRunner runner, PlanningState state) {
        boolean isFound = false;
        int queryCount = 0;
        for (Join join : joins) {
            for (PlanNode input : listCandidates(join, state)) {
                List<Column> columns = Plans.getKeyColumns(join, input);
                SampledPlan sample =
                        queryCount < MAX_QUERY_COUNT ? createSample(input, columns, budgetNanos, state) : null;
                if (sample != null
                        && state.estimator()
                                .getCorrections()
                                .getFrequentKeys(join, input)
                                .isEmpty()) {
                    queryCount++;
                    List<List<Object>> rows = runner.fetchRows(planQuery(sample, state));
                    List<List<Object>> keys = rows == null
                            ? List.of()
                            : selectKeys(rows, getEvenShare(join, input, state), state.context());
                    if (!keys.isEmpty()) {
                        state.estimator().getCorrections().addFrequentKeys(join, input, keys);
                        isFound = true;
                    }
                }
            }
        }
        return isFound;
    }

    /** Returns the inputs of join that could be spread, and are large enough to overload a receiver. */
    static List<PlanNode> listCandidates(Join join, PlanningState state) {
        PlanningContext context = state.context();
        if (context.workerCount() == 1
                || !context.isEnabled(OptionalRule.SPREAD_FREQUENT_KEYS)
                || join.keys().isEmpty()
                || !join.keys().stream().allMatch(key -> hasPlainValues(key.left()) && hasPlainValues(key.right()))
                || !context.acceptsRewrite(state.isShuffled(join))) {
            return List.of();
        }
        return Plans.filterList(
                join.getInputs(),
                input -> Plans.canSpreadInput(join, input)
                        && Set.copyOf(Plans.getKeyColumns(join, input)).size()
                                == join.keys().size()
                        && context.acceptsRewrite(MIN_TOP_KEY_SHARE * getEvenShare(join, input, state) < 1));
    }

    /** Whether a value of column is also a valid literal for the column that it is joined with. */
    private static boolean hasPlainValues(Column column) {
        return KeyOrigin.hasRanges(column)
                || switch (column.type().kind()) {
                    case TEXT, VARCHAR, UUID -> true;
                    default -> false;
                };
    }

    /** Returns the rows that each receiver of join would get without skew, as a share of input. */
    private static double getEvenShare(Join join, PlanNode input, PlanningState state) {
        Estimate left = state.estimator().estimateNode(join.left());
        Estimate right = state.estimator().estimateNode(join.right());
        int receiverCount = state.costModel()
                .estimateReceiverCount(
                        left.getTotalBytes() + right.getTotalBytes(), Math.max(left.nodeCount(), right.nodeCount()));
        return (left.rowCount() + right.rowCount())
                / receiverCount
                / state.estimator().estimateNode(input).rowCount();
    }

    /** Returns a sample of columns from node, or else from the part of node that they come from; or null. */
    private static @Nullable SampledPlan createSample(
            PlanNode node, List<Column> columns, double budgetNanos, PlanningState state) {
        SampledPlan sample =
                SampledPlan.createSample(PruneColumns.pruneTree(Plans.selectColumns(node, columns)), state);
        if (sample != null && state.context().acceptsRewrite(sample.costNanos() <= budgetNanos)) {
            return sample;
        }
        for (PlanNode input : SampledPlan.isSupported(node) ? node.getInputs() : List.<PlanNode>of()) {
            if (input.getOutputColumns().containsAll(columns)) {
                return createSample(input, columns, budgetNanos, state);
            }
        }
        return null;
    }

    /** Returns a query for the most frequent keys, each followed by its row count and the number of its last row. */
    private static PlannedQuery planQuery(SampledPlan sample, PlanningState state) {
        ColumnAllocator allocator = state.getAllocator();
        List<Column> outputs = sample.root().getOutputColumns();
        List<Column> keys = outputs.subList(0, outputs.size() - 1);
        Column rowNumber = allocator.allocateColumn("row_number", DataType.BIGINT);
        Column count = allocator.allocateColumn("count", DataType.BIGINT);
        List<AggregateCall> calls = List.of(
                Plans.createAggregateCall("count", List.of(), null, count),
                Plans.createAggregateCall(
                        "max", List.of(rowNumber), null, allocator.allocateColumn("last_row", DataType.BIGINT)));
        PlanNode counts = new Aggregate(
                Plans.numberRows(sample.root(), List.of(), List.of(), rowNumber), keys, calls, AggregateStep.SINGLE);
        return SampledPlan.planQuery(
                new TopN(counts, List.of(new SortKey(count, true, false)), MAX_KEY_COUNT), List.of(sample), state);
    }

    private static List<List<Object>> selectKeys(List<List<Object>> rows, double evenShare, PlanningContext context) {
        // One of the frequent keys occurs near the end of the sample.
        double evenRowCount = evenShare
                * (double) rows.stream()
                        .mapToLong(row -> (Long) row.getLast())
                        .max()
                        .orElse(0);
        List<List<Object>> keys = new ArrayList<>();
        for (List<Object> row : rows) {
            long rowCount = (Long) row.get(row.size() - 2);
            double minRowCount = Math.max(
                    MIN_SAMPLED_ROW_COUNT, evenRowCount * (keys.isEmpty() ? MIN_TOP_KEY_SHARE : MIN_OTHER_KEY_SHARE));
            boolean isFrequent = context.isEnabled(OptionalRule.CHECK_BENEFITS)
                    ? rowCount >= minRowCount
                    : 2 * keys.size() < rows.size();
            if (isFrequent && ValueLimits.estimateBytes(row) <= MAX_KEY_BYTES) {
                keys.add(row.subList(0, row.size() - 2));
            }
        }
        return keys;
    }
}
