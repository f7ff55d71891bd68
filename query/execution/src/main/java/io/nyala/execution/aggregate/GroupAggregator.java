package io.nyala.execution.aggregate;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.hash.ArrayPolicy;
import io.nyala.execution.hash.GroupTable;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Groups and the state of every call for each. Without keys there is always one group. Not thread-safe. */
final class GroupAggregator implements AutoCloseable {
    private final AggregateLayout layout;
    private final MemoryReservation tableReservation;
    private final MemoryReservation stateReservation;
    private final @Nullable GroupTable table;
    private final CallState[] calls;
    private int[] groupIds = new int[0];
    private int[] foundRows = new int[0];
    private int[] missingRows = new int[0];
    private int expectedGroupCount;

    GroupAggregator(AggregateLayout layout, ArrayPolicy arrayPolicy, PlanNodeContext context) {
        this.layout = layout;
        tableReservation = context.createReservation();
        stateReservation = context.createReservation();
        table = layout.getKeyCount() == 0
                ? null
                : GroupTable.create(Columns.getTypes(layout.node.keys()), arrayPolicy, tableReservation);
        calls = new CallState[layout.functions.size()];
        for (int index = 0; index < calls.length; index++) {
            calls[index] = new CallState(layout, index, context);
        }
    }

    /** Returns a state batch with one group per row of an input batch. */
    static Batch convertToStates(Batch batch, AggregateLayout layout, PlanNodeContext context) {
        if (layout.readsStates()) {
            return batch;
        }
        Vector[] columns = Arrays.copyOf(batch.columns(), layout.getKeyCount());
        for (int index = 0; index < layout.functions.size(); index++) {
            try (CallState call = new CallState(layout, index, context)) {
                columns = Batches.joinColumns(columns, call.convertToStates(batch));
            }
        }
        return new Batch(columns, batch.rowCount());
    }

    /** Lets an empty table and its accumulators allocate room for groupCount groups at once, instead of growing. */
    void expectGroups(int groupCount) {
        if (table != null) {
            table.expectGroups(groupCount);
            expectedGroupCount = groupCount;
        }
    }

    boolean hasDenseKeys() {
        return table == null || table.hasDenseKeys();
    }

    int getGroupCount() {
        return table == null ? 1 : table.getGroupCount();
    }

    long getRetainedBytes() {
        return tableReservation.getBytes() + stateReservation.getBytes();
    }

    /** Adds a batch of the node's input. */
    void addInput(Batch batch) {
        addInput(batch, assignGroups(batch));
    }

    void mergeStates(Batch batch) {
        mergeStates(batch, assignGroups(batch));
    }

    /** Ends the addition of groups, which must have keys. Only addToExistingGroups may add rows afterwards. */
    void freezeGroups() {
        Objects.requireNonNull(table).freezeGroups();
    }

    /** Adds those rows of a batch of the node's input whose groups the frozen table finds, and returns the others. */
    Batch addToExistingGroups(Batch batch) {
        int[] rowGroups = Objects.requireNonNull(assignGroups(batch));
        int foundCount = splitRows(rowGroups, batch.rowCount());
        if (foundCount > 0) {
            addInput(selectRows(batch, foundRows, foundCount), rowGroups);
        }
        return selectRows(batch, missingRows, batch.rowCount() - foundCount);
    }

    /** Fills foundRows and missingRows, removes the negative entries of rowGroups, and returns the count of the others. */
    private int splitRows(int[] rowGroups, int rowCount) {
        if (foundRows.length < rowCount) {
            foundRows = new int[rowCount];
            missingRows = new int[rowCount];
        }
        int[] found = foundRows;
        int[] missing = missingRows;
        int foundCount = 0;
        for (int row = 0; row < rowCount; row++) {
            found[foundCount] = row;
            missing[row - foundCount] = row;
            foundCount += ~rowGroups[row] >>> 31;
        }
        for (int index = 0; index < foundCount; index++) {
            rowGroups[index] = rowGroups[found[index]];
        }
        return foundCount;
    }

    private static Batch selectRows(Batch batch, int[] rows, int rowCount) {
        return rowCount == batch.rowCount()
                ? batch
                : new Batch(Batches.gatherColumns(batch.columns(), rows, rowCount), rowCount);
    }

    private void addInput(Batch batch, int @Nullable [] rowGroups) {
        if (layout.readsStates()) {
            mergeStates(batch, rowGroups);
            return;
        }
        IdHistogram histogram = table == null ? new IdHistogram() : null;
        for (CallState call : calls) {
            if (histogram == null || !call.tryAddEntries(batch, histogram)) {
                call.addRows(batch, rowGroups, getCapacity());
            }
        }
        updateReservation();
    }

    private void mergeStates(Batch batch, int @Nullable [] rowGroups) {
        int firstColumn = layout.getKeyCount();
        for (int index = 0; index < calls.length; index++) {
            int endColumn =
                    firstColumn + layout.functions.get(index).getStateTypes().size();
            Vector[] states = Arrays.copyOfRange(batch.columns(), firstColumn, endColumn);
            calls[index].accumulator.mergeStates(rowGroups, getCapacity(), states, batch.rowCount());
            firstColumn = endColumn;
        }
        updateReservation();
    }

    /** Returns a reader of the keys and states of all groups, which closes this object at its end. */
    SupplierSource.BatchSupplier drainStates() {
        return drainGroups(true);
    }

    /** Like drainStates, with the result of each call. */
    SupplierSource.BatchSupplier drainResults() {
        for (CallState call : calls) {
            call.finishInput(getGroupCount());
        }
        updateReservation();
        return drainGroups(false);
    }

    @Override
    public void close() {
        tableReservation.close();
        stateReservation.close();
        for (CallState call : calls) {
            call.close();
        }
    }

    private SupplierSource.BatchSupplier drainGroups(boolean emitsStates) {

        AtomicInteger nextGroup = new AtomicInteger();
        return () -> {
            int firstGroup = nextGroup.getAndAdd(Batch.TARGET_ROW_COUNT);
            int groupCount = Math.min(Batch.TARGET_ROW_COUNT, getGroupCount() - firstGroup);
            if (groupCount <= 0) {
                close();
                return null;
            }
            Vector[] columns = table == null ? new Vector[0] : table.getKeys(firstGroup, groupCount);
            for (CallState call : calls) {
                Vector[] outputs = emitsStates
                        ? call.accumulator.getStates(firstGroup, groupCount)
                        : new Vector[] {call.accumulator.getResults(firstGroup, groupCount)};
                columns = Batches.joinColumns(columns, outputs);
            }
            return new Batch(columns, groupCount);
        };
    }

    private int @Nullable [] assignGroups(Batch batch) {
        if (table == null) {
            return null;
        }
        if (groupIds.length < batch.rowCount()) {
            groupIds = new int[batch.rowCount()];
        }
        table.assignGroups(
                Arrays.copyOf(batch.columns(), layout.getKeyCount(), Vector[].class), batch.rowCount(), groupIds);
        return groupIds;
    }

    private int getCapacity() {
        return Math.max(getGroupCount(), expectedGroupCount);
    }

    private void updateReservation() {
        long byteCount = 0;
        for (CallState call : calls) {
            byteCount += call.accumulator.getRetainedBytes();
        }
        stateReservation.setBytes(byteCount);
    }
}
