package io.nyala.execution.sort;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.ReadAheadSource;
import io.nyala.execution.buffer.RowStore;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.SinkFactory;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.pipeline.WorkingSet;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.SortKey;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Collects rows, and emits the first rowLimit of them in order. Rows that fit the query's memory are sorted together by
 * all threads, and more go to an ExternalSorter.
 */
public final class SortedRows implements SinkFactory {
    private static final int BATCHES_PER_THREAD = 8;

    private final List<Column> columns;
    private final List<SortKey> keys;
    private final long rowLimit;
    private final PlanNodeContext context;
    private final SpillableRows unsortedRows;
    private final ExternalSorter externalSorter;
    private final WorkingSet workingSet;
    private Batch batch = Batches.EMPTY;
    private int[] sortedRows = new int[0];

    public SortedRows(List<Column> columns, List<SortKey> keys, long rowLimit, PlanNodeContext context) {
        this.columns = columns;
        this.keys = keys;
        this.rowLimit = rowLimit;
        this.context = context;
        unsortedRows = new SpillableRows(Columns.getTypes(columns), context);
        externalSorter = new ExternalSorter(columns, keys, rowLimit, context);
        workingSet = new WorkingSet(context);
    }

    /** Returns the heap bytes that sorting rowCount rows by keys needs besides the rows. */
    public static long getSortBytes(int rowCount, List<SortKey> keys) {
        return (long) rowCount * (RowSorter.BYTES_PER_ROW + 4 * keys.size());
    }

    @Override
    public Sink createSink() {
        return Sink.switchSink(
                unsortedRows.createSink(),
                () -> unsortedRows.isSpilled() || getRequiredBytes() > WorkingSet.getMaxBytes(context),
                externalSorter::createSink);
    }

    @Override
    public CompletableFuture<?> finishInput() {
        if (externalSorter.hasRuns() || !workingSet.tryReserve(getRequiredBytes(), WorkingSet.getMaxBytes(context))) {
            return context.runSources(unsortedRows.createDrainFactory(), externalSorter::addRows);
        }
        RowStore store = new RowStore(unsortedRows.getTypes(), workingSet.getContext());
        return context.runSource(store.addRows(unsortedRows.openDrain()))
                .thenCompose(_ -> store.concatenateInParallel())
                .thenCompose(this::sortBatch);
    }

    /** Called after the sink has finished. */
    public SourceFactory createSourceFactory(List<Column> outputs) {
        int[] outputIndexes = Columns.getIndexes(columns, outputs);
        return SourceFactory.createOrdered(() -> Sources.runOnClose(
                externalSorter.hasRuns() ? readRuns(outputIndexes) : readBatch(outputIndexes), this::close));
    }

    @Override
    public void close() {
        batch = Batches.EMPTY;
        sortedRows = new int[0];
        unsortedRows.close();
        externalSorter.close();
        workingSet.close();
    }

    private long getRequiredBytes() {
        return RowStore.getRequiredBytes(unsortedRows, getSortBytes(1, keys));
    }

    private Source readBatch(int[] outputIndexes) {
        Vector[] vectors = Batches.selectColumns(batch, outputIndexes);
        int[] rows = sortedRows;
        int rowCount = getOutputRowCount();
        AtomicInteger nextRow = new AtomicInteger();
        long batchBytes = (9L * vectors.length + 1) * Batch.TARGET_ROW_COUNT;
        int readRowCount = Batch.TARGET_ROW_COUNT
                * Math.clamp(
                        context.getBufferBytes() / 2 / batchBytes, 1, BATCHES_PER_THREAD * context.getThreadCount());
        return new ReadAheadSource(() -> {
            int firstRow = nextRow.getAndAdd(readRowCount);
            return firstRow < rowCount
                    ? gatherRows(vectors, rows, firstRow, Math.min(rowCount, firstRow + readRowCount))
                    : null;
        });
    }

    /** Nearly every value is a cache miss, so all threads gather. */
    private CompletableFuture<Iterator<Batch>> gatherRows(Vector[] vectors, int[] rows, int firstRow, int endRow) {
        Batch[] batches = new Batch[Math.ceilDiv(endRow - firstRow, Batch.TARGET_ROW_COUNT)];
        return context.runInParallel(batches.length, index -> {
                    int batchStart = firstRow + index * Batch.TARGET_ROW_COUNT;
                    int[] batchRows =
                            Arrays.copyOfRange(rows, batchStart, Math.min(endRow, batchStart + Batch.TARGET_ROW_COUNT));
                    batches[index] =
                            new Batch(Batches.gatherColumns(vectors, batchRows, batchRows.length), batchRows.length);
                })
                .thenApply(_ -> Arrays.asList(batches).iterator());
    }

    private Source readRuns(int[] outputIndexes) {
        AtomicLong remainingCount = new AtomicLong(rowLimit);
        Source rows = Sources.mapBatches(externalSorter.openMerge(), merged -> {
            int rowCount = (int) Math.min(merged.rowCount(), remainingCount.getAndAdd(-merged.rowCount()));
            return new Batch(Batches.selectColumns(merged, outputIndexes), merged.rowCount()).sliceRows(0, rowCount);
        });
        return Sources.stopWhen(rows, () -> remainingCount.get() <= 0);
    }

    private CompletableFuture<Void> sortBatch(Batch allRows) {
        batch = allRows;
        MemoryReservation reservation = workingSet.getContext().createReservation();
        reservation.setBytes(getSortBytes(batch.rowCount(), keys));
        return new RowSorter(SortColumn.createColumns(batch, columns, keys), batch.rowCount(), getOutputRowCount())
                .sortInParallel(context)
                .thenAccept(rows -> {
                    sortedRows = rows;
                    reservation.setBytes(rows.length * 4L);
                    workingSet.releaseUnusedBytes();
                });
    }

    private int getOutputRowCount() {
        return (int) Math.min(rowLimit, batch.rowCount());
    }
}
