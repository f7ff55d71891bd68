package io.nyala.execution.sort;

import io.nyala.execution.buffer.Batches;
import io.nyala.execution.buffer.Columns;
import io.nyala.execution.buffer.RowStore;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.NodeContext;
import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.execution.pipeline.SinkFactory;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.SortKey;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Collects rows, sorts them in parallel, and emits the first rowLimit of them in order. */
public final class SortedRows {
    private final List<Column> columns;
    private final List<SortKey> keys;
    private final long rowLimit;
    private final NodeContext context;
    private final RowStore store;
    private final MemoryReservation reservation;
    private Batch batch = Batches.EMPTY;
    private int[] sortedRows = new int[0];

    public SortedRows(List<Column> columns, List<SortKey> keys, long rowLimit, NodeContext context) {
        this.columns = columns;
        this.keys = keys;
        this.rowLimit = rowLimit;
        this.context = context;
        store = context.group().registerResource(new RowStore(Columns.getTypes(columns), context));
        reservation = context.group().registerResource(context.createReservation());
    }

    /** Returns the heap bytes that sorting rowCount rows by keys needs besides the rows. */
    public static long getSortBytes(int rowCount, List<SortKey> keys) {
        return (long) rowCount * (RowSorter.BYTES_PER_ROW + 4 * keys.size());
    }

    public SinkFactory createSinkFactory() {
        return store.createSinkFactory(() -> store.concatenateInParallel().thenCompose(this::sortBatch));
    }

    /** Called after the sink has finished. */
    public SourceFactory createSourceFactory(List<Column> outputs) {
        Vector[] vectors = Batches.selectColumns(batch, Columns.getIndexes(columns, outputs));
        return new RangeSourceFactory(getOutputRowCount(), true, (firstRow, rowCount) -> {
            int[] rows = Arrays.copyOfRange(sortedRows, firstRow, firstRow + rowCount);
            return new Batch(Batches.gatherColumns(vectors, rows, rowCount), rowCount);
        });
    }

    private CompletableFuture<Void> sortBatch(Batch allRows) {
        batch = allRows;
        reservation.setBytes(getSortBytes(batch.rowCount(), keys));
        return new RowSorter(SortColumn.createColumns(batch, columns, keys), batch.rowCount(), getOutputRowCount())
                .sortInParallel(context)
                .thenAccept(rows -> {
                    sortedRows = rows;
                    reservation.setBytes(rows.length * 4L);
                });
    }

    private int getOutputRowCount() {
        return (int) Math.min(rowLimit, batch.rowCount());
    }
}
