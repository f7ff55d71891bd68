package io.nyala.execution.window;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.RowStore;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.execution.sort.RowSorter;
import io.nyala.execution.sort.SortColumn;
import io.nyala.execution.sort.SortedRows;
import io.nyala.plan.SortKey;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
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
        if (PartitionTotals.canEvaluate(layout.node()) && store.getRowCount() > 0) {
            return new SupplierSource(new PartitionTotals(layout, store.getBatches(), context, reservation));
        }
        return store.getRowCount() > MAX_SERIAL_ROW_COUNT
                ? Sources.continueAfter(sortInParallel(), RangeSourceFactory::createSource)
                : sortRows().createSource();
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
        List<SortKey> keys = layout.getSortKeys();
        reservation.setBytes(
                SortedRows.getSortBytes(batch.rowCount(), keys) + 9L * batch.rowCount() * batch.columns().length);
        return new RowSorter(
                SortColumn.createColumns(batch, layout.inputColumns(), keys), batch.rowCount(), batch.rowCount());
    }

    private static Vector gatherColumn(Batch batch, int columnIndex, int[] rows) {
        return batch.getColumn(columnIndex).gatherRows(rows, rows.length);
    }

    private RangeSourceFactory createOutput(Batch sortedBatch) {
        store.close();
        reservation.setBytes(
                Batches.getOwnedBytes(sortedBatch) + (long) SEGMENT_BYTES_PER_ROW * sortedBatch.rowCount());
        return new RangeSourceFactory(
                sortedBatch.rowCount(),
                false,
                WindowInput.of(layout, sortedBatch, context).createOutputReader(context));
    }
}
