package io.nyala.execution.buffer;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.ColumnBuffer;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.Sources;
import io.nyala.vector.Batch;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Retained rows, charged to the query's memory until close. Thread-safe. */
public final class RowStore implements AutoCloseable {
    /** One column of a batch holds at most 2 GiB. */
    public static final long MAX_BYTES = Integer.MAX_VALUE - (64 << 20);

    /** Row indexes are ints, and hash tables have up to four slots per row. */
    private static final int MAX_ROW_COUNT = 1 << 28;

    private static final int BATCH_OVERHEAD_BYTES = 32;

    private final List<DataType> types;
    private final PlanNodeContext context;
    private final MemoryReservation reservation;

    @GuardedBy("this")
    private List<Batch> batches = new ArrayList<>();

    @GuardedBy("this")
    private Set<FlatVector> dictionaries = createIdentitySet();

    @GuardedBy("this")
    private int rowCount;

    @GuardedBy("this")
    private long flatBytes;

    public RowStore(List<DataType> types, PlanNodeContext context) {
        this.types = types;
        this.context = context;
        this.reservation = context.createReservation();
    }

    /**
     * Returns the peak heap bytes of loading and concatenating rows, with extraBytesPerRow for the structure over them,
     * or Long.MAX_VALUE if they are too many for one batch.
     */
    public static long getRequiredBytes(SpillableRows rows, long extraBytesPerRow) {
        return rows.getRowCount() >= MAX_ROW_COUNT || rows.getFlatBytes() > MAX_BYTES
                ? Long.MAX_VALUE
                : getPeakBytes(rows.getFlatBytes(), extraBytesPerRow * rows.getRowCount());
    }

    /** Like the static method, for the rows of this store. */
    public synchronized long getRequiredBytes(long extraBytesPerRow) {
        return getPeakBytes(flatBytes, extraBytesPerRow * rowCount);
    }

    /** Returns a source without rows, whose steps add the rows of input. */
    public Source addRows(Source input) {
        return Sources.consumeBatches(input, this::addBatch);
    }

    public void addBatch(Batch batch) {
        Batch compactBatch = Batches.compactBatch(batch, types);
        reservation.addBytes(countAddedBytes(compactBatch));
        long batchBytes = Batches.getFlatBytes(compactBatch);
        synchronized (this) {
            if (batch.rowCount() > MAX_ROW_COUNT - rowCount) {
                throw new NyalaException(
                        SqlState.OUT_OF_MEMORY,
                        "out of memory: one operator holds more than " + MAX_ROW_COUNT + " rows on one worker");
            }
            batches.add(compactBatch);
            rowCount += batch.rowCount();
            flatBytes += batchBytes;
        }
    }

    public synchronized int getRowCount() {
        return rowCount;
    }

    public long getRetainedBytes() {
        return reservation.getBytes();
    }

    /** Returns the batches. No batch may be added while the list is in use. */
    public synchronized List<Batch> getBatches() {
        return batches;
    }

    /** Replaces the stored batches by one, on the calling thread, and returns it. */
    public Batch concatenateBatches() {
        Vector[] columns = new Vector[types.size()];
        for (int index = 0; index < columns.length; index++) {
            context.checkCancellation();
            columns[index] = concatenateColumn(index);
        }
        return replaceBatches(columns);
    }

    /** Like concatenateBatches, with one task per column if the rows are many. */
    public CompletableFuture<Batch> concatenateInParallel() {
        if (getRowCount() < RangeSourceFactory.ROWS_PER_INSTANCE) {
            return CompletableFuture.completedFuture(concatenateBatches());
        }
        Vector[] columns = new Vector[types.size()];
        return context.runInParallel(columns.length, index -> columns[index] = concatenateColumn(index))
                .thenApply(_ -> replaceBatches(columns));
    }

    /** Drops the rows. The store may be filled again. */
    @Override
    public synchronized void close() {
        batches = new ArrayList<>();
        dictionaries = createIdentitySet();
        rowCount = 0;
        flatBytes = 0;

        reservation.close();
    }

    /** The batches are dropped once they have been copied, before the structure over the copy is built. */
    private static long getPeakBytes(long flatBytes, long extraBytes) {
        return flatBytes + Math.max(flatBytes, extraBytes);
    }

    /** Counts each dictionary once, with the first batch that refers to it. */
    private long countAddedBytes(Batch batch) {
        long byteCount = BATCH_OVERHEAD_BYTES;
        for (Vector column : batch.columns()) {
            byteCount += column instanceof DictionaryVector vector && !addDictionary(vector.dictionary())
                    ? vector.ids().length * 4L
                    : column.getRetainedBytes();
        }
        return byteCount;
    }

    private static Set<FlatVector> createIdentitySet() {
        return Collections.newSetFromMap(new IdentityHashMap<>(2));
    }

    private synchronized boolean addDictionary(FlatVector dictionary) {
        return dictionaries.add(dictionary);
    }

    private Vector concatenateColumn(int columnIndex) {
        List<Batch> storedBatches = getBatches();
        if (storedBatches.size() == 1) {
            return storedBatches.getFirst().getColumn(columnIndex);
        }
        reservation.addBytes(getRowCount() * 9L);
        ColumnBuffer buffer = new ColumnBuffer(types.get(columnIndex), getRowCount(), () -> {
            long stringBytes = storedBatches.stream()
                    .mapToLong(batch -> Batches.getStringBytes(batch.getColumn(columnIndex)))
                    .sum();
            reservation.addBytes(stringBytes);
            return stringBytes;
        });
        for (Batch batch : storedBatches) {
            buffer.appendRows(batch.getColumn(columnIndex), RowRanges.getSequence(batch.rowCount()), batch.rowCount());
        }
        return buffer.build();
    }

    private Batch replaceBatches(Vector[] columns) {
        Batch batch = new Batch(columns, getRowCount());
        reservation.setBytes(batch.getRetainedBytes());
        synchronized (this) {
            dictionaries = createIdentitySet();
            batches = new ArrayList<>(List.of(batch));
        }
        return batch;
    }
}
