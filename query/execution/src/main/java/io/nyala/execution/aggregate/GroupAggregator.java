package io.nyala.execution.aggregate;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.hash.ArrayPolicy;
import io.nyala.execution.hash.BitmapKeySet;
import io.nyala.execution.hash.GroupTable;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.ArrayPool;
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
    private final CallState[] calls;
    private final ArrayPool foundRowArrays = new ArrayPool();

    /** Null without keys, and once keySet has replaced it. */
    private @Nullable GroupTable table;

    private @Nullable BitmapKeySet keySet;
    private int[] groupIds = new int[0];
    private int[] foundRows = new int[0];
    private int[] missingRows = new int[0];
    private int expectedGroupCount;
    private boolean isFrozen;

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
        if (keySet != null) {
            return Math.clamp(keySet.getKeyCount(), 0, Integer.MAX_VALUE);
        }
        return table == null ? 1 : table.getGroupCount();
    }

    long getRetainedBytes() {
        return tableReservation.getBytes() + stateReservation.getBytes();
    }

    /** Adds a batch of the node's input. */
    void addInput(Batch batch) {
        checkNotFrozen();
        if (keySet == null) {
            addInput(batch, assignGroups(batch));
        } else {
            keySet.addKeys(Arrays.copyOf(batch.columns(), layout.getKeyCount()), batch.rowCount());
        }
    }

    void mergeStates(Batch batch) {
        checkNotFrozen();
        if (keySet == null) {
            mergeStates(batch, assignGroups(batch));
        } else {
            addInput(batch);
        }
    }

    /** Adds the keys of other and closes it, if both have bitmaps with the same layout. */
    boolean tryMergeBitmap(GroupAggregator other) {
        boolean isMerged = keySet != null && other.keySet != null && keySet.tryAddSet(other.keySet);
        if (isMerged) {
            other.close();
        }
        return isMerged;
    }

    /** Replaces the table by a BitmapKeySet of about maxBytes or less if there are no calls and the keys so far are dense enough. */
    boolean tryConvertToBitmap(long maxBytes) {
        if (table != null && calls.length == 0) {
            keySet = BitmapKeySet.convertTable(table, Columns.getTypes(layout.node.keys()), maxBytes, stateReservation);
            if (keySet != null) {
                table = null;
                tableReservation.close();
            }
        }
        return hasBitmap();
    }

    /** If so, the readers of drainStates and drainResults are thread-safe. */
    boolean hasBitmap() {
        return keySet != null;
    }

    /** Ends the addition of groups, which must have keys. Only addToExistingGroups may add rows afterwards. */
    void freezeGroups() {
        Objects.requireNonNull(table).freezeGroups();
        isFrozen = true;
    }

    boolean isFrozen() {
        return isFrozen;
    }

    private void checkNotFrozen() {
        if (isFrozen) {
            throw new IllegalStateException("a frozen table would lose the rows of new groups");
        }
    }

    /** Adds those rows of a batch of the node's input whose groups the frozen table finds, and returns the others: batch itself, or a copy. */
    Batch addToExistingGroups(Batch batch) {
        int[] rowGroups = Objects.requireNonNull(assignGroups(batch));
        int foundCount = splitRows(rowGroups, batch.rowCount());
        if (foundCount == 0) {
            return batch;
        }
        Vector[] arguments = new Vector[batch.columns().length];
        foundRowArrays.recycleArrays();
        for (int index : layout.getArgumentIndexes()) {
            arguments[index] = foundRowArrays.gatherRows(batch.getColumn(index), foundRows, foundCount);
        }
        addInput(new Batch(arguments, foundCount), rowGroups);
        int missingCount = batch.rowCount() - foundCount;
        return Batches.flattenNumbers(
                new Batch(Batches.gatherColumns(batch.columns(), missingRows, missingCount), missingCount));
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
        ArrayGather.gatherInts(rowGroups, found, foundCount, rowGroups);
        return foundCount;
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

    /** Returns one batch of the groups from firstGroup. Not for a bitmap. */
    Batch readGroups(int firstGroup, boolean emitsStates) {
        int groupCount = Math.min(Batch.TARGET_ROW_COUNT, getGroupCount() - firstGroup);
        Vector[] columns = table == null ? new Vector[0] : table.getKeys(firstGroup, groupCount);
        for (CallState call : calls) {
            Vector[] outputs = emitsStates
                    ? call.accumulator.getStates(firstGroup, groupCount)
                    : new Vector[] {call.accumulator.getResults(firstGroup, groupCount)};
            columns = Batches.joinColumns(columns, outputs);
        }
        return new Batch(columns, groupCount);
    }

    /** Returns the key columns of all groups. Not for a bitmap. */
    Vector[] getKeys() {
        return Objects.requireNonNull(table).getKeys(0, getGroupCount());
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

        if (keySet != null) {
            return this::readBitmapKeys;
        }
        AtomicInteger nextGroup = new AtomicInteger();
        return () -> {
            int firstGroup = nextGroup.getAndAdd(Batch.TARGET_ROW_COUNT);
            if (firstGroup >= getGroupCount()) {
                close();
                return null;
            }
            return readGroups(firstGroup, emitsStates);
        };
    }

    private synchronized @Nullable Batch readBitmapKeys() {
        Batch keys = Objects.requireNonNull(keySet).readNextKeys();
        if (keys == null) {
            close();
        }
        return keys;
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
