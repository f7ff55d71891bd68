package io.nyala.execution.window;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.RowStore;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.hash.GroupTable;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.execution.sort.RowSorter;
import io.nyala.execution.sort.SortColumn;
import io.nyala.execution.sort.SortedRows;
import io.nyala.plan.WindowCall;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.PhysicalType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Whole partitions of a Window node's input that are sorted and evaluated together in memory. Its context is that of a WorkingSet, which releases it. */
final class WindowBucket {
    private static final int SEGMENT_BYTES_PER_ROW = 16;
    private static final int MAX_SERIAL_ROW_COUNT = 1 << 20;

    /** A segment tree has one state per row, typically of two numbers. */
    private static final int TREE_BYTES_PER_ROW = 18;

    final RowStore store;
    private final WindowLayout layout;
    private final PlanNodeContext context;
    private final MemoryReservation reservation;

    WindowBucket(WindowLayout layout, PlanNodeContext context) {
        this.layout = layout;
        this.context = context;
        store = new RowStore(Columns.getTypes(layout.inputColumns()), context);
        reservation = context.createReservation();
    }

    /** Returns the peak heap bytes of a bucket of rows, or Long.MAX_VALUE if no bucket can hold them. */
    static long getRequiredBytes(WindowLayout layout, SpillableRows rows) {
        long sortBytes = SortedRows.getSortBytes(1, layout.getSortKeys())
                + 9L * layout.inputColumns().size();
        long evaluationBytes = SEGMENT_BYTES_PER_ROW
                + (long) TREE_BYTES_PER_ROW * layout.node().calls().size();
        return RowStore.getRequiredBytes(rows, Math.max(sortBytes, evaluationBytes));
    }

    /** Sorts or groups the rows, and returns the source of the output rows. Other threads help to sort a large bucket. */
    Source evaluateRows() {
        if (WindowCall.arePartitionTotals(layout.node()) && store.getRowCount() > 0) {
            return new SupplierSource(new PartitionTotals(layout, store.getBatches(), context, reservation));
        }
        return store.getRowCount() > MAX_SERIAL_ROW_COUNT
                ? Sources.continueAfter(sortInParallel(), RangeSourceFactory::createSource)
                : (shouldSortByKeys() ? sortRows() : sortByPartitionIds()).createSource();
    }

    /** The hash table of sortByPartitionIds is not part of getRequiredBytes, so it is used only where memory is plentiful. */
    private boolean shouldSortByKeys() {
        return store.getRowCount() == 0
                || store.getRequiredBytes(0) * context.getThreadCount()
                        > context.memory().getLimitBytes() / 8
                || layout.node().partitionBy().stream()
                        .allMatch(key -> key.type().getPhysicalType() == PhysicalType.LONG);
    }

    /** Numbers the partitions in a hash table, which is faster than sorting and comparing strings. */
    private RangeSourceFactory sortByPartitionIds() {
        Batch batch = store.concatenateBatches();
        LongVector partitionIds = numberPartitions(batch);
        List<SortColumn> keys = new ArrayList<>(List.of(new SortColumn(partitionIds, false, false)));
        keys.addAll(SortColumn.createColumns(
                batch, layout.inputColumns(), layout.node().orderBy()));
        int[] rows = createSorter(batch, keys).sortRows(context);
        return createOutput(
                new Batch(Batches.gatherColumns(batch.columns(), rows, rows.length), rows.length),
                new Vector[] {partitionIds.gatherRows(rows, rows.length)});
    }

    private LongVector numberPartitions(Batch batch) {
        Vector[] keys = Batches.selectColumns(batch, layout.getPartitionIndexes());
        long[] partitionIds = new long[batch.rowCount()];
        int[] sliceIds = new int[Batch.TARGET_ROW_COUNT];
        try (MemoryReservation tableReservation = context.createReservation()) {
            GroupTable table = GroupTable.create(Columns.getTypes(layout.node().partitionBy()), tableReservation);
            for (int firstRow = 0; firstRow < partitionIds.length; firstRow += sliceIds.length) {
                context.checkCancellation();
                int rowCount = Math.min(sliceIds.length, partitionIds.length - firstRow);
                table.assignGroups(
                        Batches.gatherColumns(keys, RowRanges.getRange(firstRow, rowCount), rowCount),
                        rowCount,
                        sliceIds);
                for (int index = 0; index < rowCount; index++) {
                    partitionIds[firstRow + index] = sliceIds[index];
                }
            }
        }
        return new LongVector(partitionIds, null, partitionIds.length);
    }

    private RangeSourceFactory sortRows() {
        Batch batch = store.concatenateBatches();
        int[] rows = createSorter(batch).sortRows(context);
        Vector[] columns = new Vector[batch.columns().length];
        Arrays.setAll(columns, index -> gatherColumn(batch, index, rows));
        return createOutput(new Batch(columns, rows.length));
    }

    CompletableFuture<RangeSourceFactory> sortInParallel() {
        if (store.getRowCount() < RangeSourceFactory.ROWS_PER_INSTANCE) {
            return CompletableFuture.completedFuture(sortRows());
        }
        return store.concatenateInParallel()
                .thenCompose(batch -> createSorter(batch)
                        .sortInParallel(context)
                        .thenCompose(rows -> {
                            Vector[] columns = new Vector[batch.columns().length];
                            return context.runInParallel(
                                            columns.length, index -> columns[index] = gatherColumn(batch, index, rows))
                                    .thenApply(_ -> createOutput(new Batch(columns, rows.length)));
                        }));
    }

    private RowSorter createSorter(Batch batch) {
        return createSorter(batch, SortColumn.createColumns(batch, layout.inputColumns(), layout.getSortKeys()));
    }

    private RowSorter createSorter(Batch batch, List<SortColumn> keys) {
        reservation.setBytes(SortedRows.getSortBytes(batch.rowCount(), layout.getSortKeys())
                + 9L * batch.rowCount() * batch.columns().length);
        return new RowSorter(keys, batch.rowCount(), batch.rowCount());
    }

    private static Vector gatherColumn(Batch batch, int columnIndex, int[] rows) {
        return batch.getColumn(columnIndex).gatherRows(rows, rows.length);
    }

    private RangeSourceFactory createOutput(Batch sortedBatch) {
        return createOutput(sortedBatch, Batches.selectColumns(sortedBatch, layout.getPartitionIndexes()));
    }

    private RangeSourceFactory createOutput(Batch sortedBatch, Vector[] partitionKeys) {
        store.close();
        reservation.setBytes(
                Batches.getOwnedBytes(sortedBatch) + (long) SEGMENT_BYTES_PER_ROW * sortedBatch.rowCount());
        return new RangeSourceFactory(
                sortedBatch.rowCount(),
                false,
                WindowInput.of(layout, sortedBatch, partitionKeys, context).createOutputReader(context));
    }
}
