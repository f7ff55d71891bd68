package io.nyala.execution.aggregate;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.RowStore;
import io.nyala.execution.hash.GroupTable;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.sort.RowSorter;
import io.nyala.execution.sort.SortColumn;
import io.nyala.execution.sort.SortedRows;
import io.nyala.function.Accumulator;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.SortKey;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The accumulator of one aggregate call, with its FILTER, DISTINCT and ORDER BY. Confined to one thread at a time. */
final class CallState implements AutoCloseable {
    private static final Column GROUP_COLUMN = new Column(-1, "group", DataType.BIGINT);

    final Accumulator accumulator;
    private final PlanNodeContext context;
    private final int argumentCount;
    private final int filterIndex;

    /** The arguments, followed by the sort keys. */
    private final List<Column> columns;

    private final int[] columnIndexes;
    private final List<SortKey> sortKeys;
    private final MemoryReservation distinctReservation;
    private final @Nullable GroupTable distinctValues;
    private final @Nullable RepeatFilter repeatFilter;

    /** Rows of columns and the group id, which are accumulated by finishInput. */
    private final @Nullable RowStore unsortedRows;

    private boolean acceptsEntries = true;

    CallState(AggregateLayout layout, int callIndex, PlanNodeContext context) {
        AggregateCall call = layout.node.calls().get(callIndex);
        this.context = context;
        accumulator = layout.functions.get(callIndex).createAccumulator(context.evaluationContext());
        distinctReservation = context.createReservation();
        sortKeys = getSortKeys(call);
        columns = new ArrayList<>(layout.readsStates() ? List.of() : call.arguments());
        argumentCount = columns.size();
        sortKeys.forEach(key -> columns.add(key.column()));
        columnIndexes = Columns.getIndexes(layout.getInputColumns(), columns);
        filterIndex = call.filter() == null ? -1 : Columns.getIndex(layout.getInputColumns(), call.filter());
        List<DataType> distinctTypes = Columns.getTypes(call.arguments());
        if (layout.getKeyCount() > 0) {
            distinctTypes.add(GROUP_COLUMN.type());
        }
        distinctValues = call.isDistinct() ? GroupTable.create(distinctTypes, distinctReservation) : null;
        repeatFilter = RepeatFilter.supportsCall(call) ? new RepeatFilter() : null;
        columns.add(GROUP_COLUMN);
        unsortedRows = sortKeys.isEmpty() ? null : new RowStore(Columns.getTypes(columns), context);
    }

    /** Like addRows without keys, by dictionary entry. Returns false, having added nothing, if that is not possible. */
    boolean tryAddEntries(Batch input, IdHistogram histogram) {
        if (filterIndex < 0
                && distinctValues == null
                && unsortedRows == null
                && argumentCount == 1
                && acceptsEntries
                && input.getColumn(columnIndexes[0]) instanceof DictionaryVector argument) {
            int[] counts = histogram.countRows(argument, input.rowCount());
            if (counts != null) {
                acceptsEntries = accumulator.tryAddRepeatedValues(argument.dictionary(), counts);
                return acceptsEntries;
            }
        }
        return false;
    }

    /** Returns the states of one group per row of input. Must be the only call of a mergeable call's state. */
    Vector[] convertToStates(Batch input) {
        if (filterIndex < 0) {
            return accumulator.convertToStates(Batches.selectColumns(input, columnIndexes), input.rowCount());
        }
        addRows(input, RowRanges.getSequence(input.rowCount()), input.rowCount());
        return accumulator.getStates(0, input.rowCount());
    }

    /** @param groupIds null if there are no keys */
    void addRows(Batch input, int @Nullable [] groupIds, int groupCount) {
        Batch rows = new Batch(Batches.selectColumns(input, columnIndexes), input.rowCount());
        int[] rowGroups = groupIds;
        if (filterIndex >= 0
                && !(input.getColumn(filterIndex) instanceof ConstantVector flag
                        && Boolean.TRUE.equals(flag.getValue(DataType.BOOLEAN, 0)))) {
            int[] selectedRows = new int[rows.rowCount()];
            int selectedCount = Batches.selectTrueRows(input.getColumn(filterIndex), rows.rowCount(), selectedRows);
            rows = rows.gatherRows(selectedRows, selectedCount);
            rowGroups = rowGroups == null ? null : ArrayGather.gatherInts(rowGroups, selectedRows, selectedCount);
        }
        if (distinctValues != null && rows.rowCount() > 0) {
            Vector[] keys = Arrays.copyOf(rows.columns(), argumentCount);
            int[] newRows = new int[rows.rowCount()];
            int newCount = distinctValues.selectNewRows(
                    rowGroups == null ? keys : appendGroupIds(keys, rowGroups, rows.rowCount()),
                    rows.rowCount(),
                    newRows);
            rows = rows.gatherRows(newRows, newCount);
            rowGroups = rowGroups == null ? null : ArrayGather.gatherInts(rowGroups, newRows, newCount);
        }
        if (repeatFilter != null && rows.getColumn(0) instanceof DictionaryVector argument) {
            int[] newRows = new int[rows.rowCount()];
            int newCount = repeatFilter.selectNewRows(argument, rowGroups, newRows);
            rows = rows.gatherRows(newRows, newCount);
            rowGroups = rowGroups == null ? null : ArrayGather.gatherInts(rowGroups, newRows, newCount);
        }
        if (rows.rowCount() == 0) {
            return;
        }
        if (unsortedRows == null) {
            accumulator.addRows(rowGroups, groupCount, rows.columns(), rows.rowCount());
        } else {
            unsortedRows.addBatch(
                    new Batch(appendGroupIds(rows.columns(), rowGroups, rows.rowCount()), rows.rowCount()));
        }
    }

    /** Accumulates the rows that wait for ORDER BY. */
    void finishInput(int groupCount) {
        if (unsortedRows == null) {
            return;
        }
        Batch batch = unsortedRows.concatenateBatches();
        try (MemoryReservation reservation = context.createReservation()) {
            reservation.setBytes(SortedRows.getSortBytes(batch.rowCount(), sortKeys));
            int[] sortedRows = new RowSorter(
                            SortColumn.createColumns(batch, columns, sortKeys), batch.rowCount(), batch.rowCount())
                    .sortRows(context);
            Vector[] arguments = Arrays.copyOf(batch.columns(), argumentCount);
            long[] groups = ((LongVector) batch.getColumn(columns.size() - 1)).values();
            for (int first = 0; first < sortedRows.length; first += Batch.TARGET_ROW_COUNT) {
                context.checkCancellation();
                int[] rows = Arrays.copyOfRange(
                        sortedRows, first, Math.min(sortedRows.length, first + Batch.TARGET_ROW_COUNT));
                int[] groupIds = new int[rows.length];
                Arrays.setAll(groupIds, index -> (int) groups[rows[index]]);
                accumulator.addRows(
                        groupIds, groupCount, Batches.gatherColumns(arguments, rows, rows.length), rows.length);
            }
        }
        unsortedRows.close();
    }

    @Override
    public void close() {
        distinctReservation.close();
        if (unsortedRows != null) {
            unsortedRows.close();
        }
    }

    /** PostgreSQL implements DISTINCT by sorting, and users rely on the order that this gives to array_agg. */
    static List<SortKey> getSortKeys(AggregateCall call) {
        if (call.isDistinct() && call.orderBy().isEmpty() && AggregateLayout.isOrderSensitive(call)) {
            return call.arguments().stream()
                    .map(column -> new SortKey(column, false, false))
                    .toList();
        }
        return call.orderBy();
    }

    private static Vector[] appendGroupIds(Vector[] vectors, int @Nullable [] groupIds, int rowCount) {
        long[] values = new long[rowCount];
        for (int row = 0; groupIds != null && row < rowCount; row++) {
            values[row] = groupIds[row];
        }
        return Batches.joinColumns(vectors, new Vector[] {new LongVector(values, null, rowCount)});
    }
}
