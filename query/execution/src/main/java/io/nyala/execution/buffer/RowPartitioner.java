package io.nyala.execution.buffer;

import io.nyala.common.NyalaException;
import io.nyala.execution.batch.BatchBuffer;
import io.nyala.execution.batch.BatchSplitter;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.hash.KeyHasher;
import io.nyala.execution.memory.MemoryContentionException;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Distributes rows over partitions by key hash, and emits each partition's rows in compact batches. Not thread-safe. */
public final class RowPartitioner implements AutoCloseable {
    /** The level whose partitions are the receivers of an exchange. */
    public static final int WORKER_LEVEL = -1;

    private static final int MAX_BUFFERED_ROW_COUNT = 128 * 1024;
    private static final int MIN_BATCH_ROW_COUNT = 512;
    private static final long MAX_BUFFERED_BYTES = 8 << 20;
    private static final int MIN_BATCHES_PER_BUFFER = 32;
    private static final long MAX_BATCH_BYTES = 224 * 1024;
    /** Each append to a partition has a fixed cost, so smaller batches are concatenated before they are scattered. */
    private static final int MIN_SCATTERED_ROWS_PER_PARTITION = 48;

    private final List<DataType> types;
    private final int[] keyIndexes;
    private final int level;
    private final PlanNodeContext context;
    private final PartitionConsumer consumer;
    private final MemoryReservation reservation;
    private final @Nullable BatchBuffer[] buffers;

    /** Follows the width of the latest rows. */
    private int batchRowCount;

    /** Rows that have not been hashed yet. */
    private @Nullable BatchBuffer pendingRows;

    // Scratch arrays with one entry per row of the batch that is being scattered.
    private long[] hashes = new long[0];
    private int[] rowPartitions = new int[0];
    private int[] sortedRows = new int[0];
    /** Whether enough rows have arrived that new buffers get their full size at once, instead of growing. */
    private boolean expectsFullBuffers;

    @FunctionalInterface
    public interface PartitionConsumer {
        void acceptBatch(int partitionIndex, Batch batch);
    }

    @FunctionalInterface
    public interface SelectionConsumer {
        void acceptRows(int partitionIndex, int[] rows, int rowCount);
    }

    /** Chooses any number of partitions for each row. */
    @FunctionalInterface
    public interface RowSelector {
        void selectRows(Batch batch, SelectionConsumer consumer);
    }

    /**
     * @param level WORKER_LEVEL, or the number of earlier partitionings on this worker. The levels hash independently, so
     *     that the rows of one worker or partition spread again
     */
    public RowPartitioner(
            List<DataType> types,
            int[] keyIndexes,
            int partitionCount,
            int level,
            PlanNodeContext context,
            PartitionConsumer consumer) {
        this.types = types;
        this.keyIndexes = keyIndexes;
        this.level = level;
        this.context = context;
        this.reservation = context.createReservation();
        this.consumer = consumer;
        buffers = new BatchBuffer[partitionCount];
    }

    public void addBatch(Batch batch) {
        for (Batch slice : BatchSplitter.splitBatch(batch)) {
            addSlice(slice, null);
        }
    }

    /** Like addBatch, but selector chooses the partitions instead of the key hash. */
    public void addSelectedRows(Batch batch, RowSelector selector) {
        for (Batch slice : BatchSplitter.splitBatch(batch)) {
            addSlice(slice, selector);
        }
    }

    private void addSlice(Batch batch, @Nullable RowSelector selector) {
        int rowCount = batch.rowCount();
        long stringBytes = Batches.estimateStringBytes(batch);
        long batchBytes = Math.clamp(
                Math.min(MAX_BUFFERED_BYTES, context.getBufferBytes()) / buffers.length,
                context.memory().getMinBufferBytes() / MIN_BATCHES_PER_BUFFER,
                MAX_BATCH_BYTES);
        long rowBytes = 1 + 9L * types.size() + stringBytes / Math.max(1, rowCount);
        int maxRowCount =
                Math.clamp(MAX_BUFFERED_ROW_COUNT / buffers.length, MIN_BATCH_ROW_COUNT, Batch.TARGET_ROW_COUNT);
        batchRowCount = Math.clamp(batchBytes / rowBytes, 1, maxRowCount);
        expectsFullBuffers |= rowCount >= Batch.TARGET_ROW_COUNT / 2 && stringBytes <= 16L * rowCount;
        if (selector != null) {
            Batch flatBatch = Batches.flattenNumbers(batch);
            selector.selectRows(flatBatch, (partition, rows, count) -> appendRows(partition, flatBatch, rows, count));
        } else if (buffers.length == 1) {
            if (rowCount >= batchRowCount / 2) {
                flushPartitions();
                consumer.acceptBatch(0, Batches.compactBatch(batch, types));
            } else {
                appendRows(0, batch, RowRanges.getSequence(rowCount), rowCount);
            }
        } else {
            boolean isNarrow = stringBytes <= 16L * rowCount && batchRowCount >= 4 * MIN_SCATTERED_ROWS_PER_PARTITION;
            collectRows(
                    Batches.flattenNumbers(batch), isNarrow ? MIN_SCATTERED_ROWS_PER_PARTITION * buffers.length : 0);
        }
        long byteCount = pendingRows == null ? 0 : pendingRows.getRetainedBytes();
        for (int partition = 0; partition < buffers.length; partition++) {
            BatchBuffer buffer = buffers[partition];
            long bufferBytes = buffer == null ? 0 : buffer.getRetainedBytes();
            if (bufferBytes > 3 * batchBytes) {
                flushPartition(partition);
            } else {
                byteCount += bufferBytes;
            }
        }
        if (!tryRetain(byteCount)) {
            flushPartitions();
            reservation.setBytes(0);
        }
    }

    /** Charges the buffers, and returns whether the query's limit has room for them. They only make the emitted batches larger. */
    private boolean tryRetain(long byteCount) {
        try {
            reservation.setBytes(byteCount);
        } catch (MemoryContentionException e) {
            throw e;
        } catch (NyalaException _) {
            return false;
        }
        return !context.memory().isNearLimit();
    }

    /** Emits every buffered row. */
    public void flushPartitions() {
        scatterPendingRows();
        for (int partition = 0; partition < buffers.length; partition++) {
            flushPartition(partition);
        }
    }

    @Override
    public void close() {
        reservation.close();
    }

    /** Scatters batch after the pending rows, once together they have minRowCount rows. */
    private void collectRows(Batch batch, int minRowCount) {
        if (batch.rowCount() >= minRowCount) {
            scatterPendingRows();
            scatterRows(batch);
            return;
        }
        if (pendingRows == null) {
            pendingRows = new BatchBuffer(types, batch.rowCount() + (expectsFullBuffers ? minRowCount * 9 / 8 : 0));
        }
        pendingRows.appendKeepingConstants(batch, RowRanges.getSequence(batch.rowCount()), batch.rowCount());
        if (pendingRows.getRowCount() >= minRowCount) {
            scatterPendingRows();
        }
    }

    private void scatterPendingRows() {
        if (pendingRows != null) {
            scatterRows(pendingRows.build());
            pendingRows = null;
        }
    }

    private void scatterRows(Batch batch) {
        int rowCount = batch.rowCount();
        if (hashes.length < rowCount) {
            hashes = new long[rowCount];
            rowPartitions = new int[rowCount];
            sortedRows = new int[rowCount];
        }
        Vector[] keys = Batches.selectColumns(batch, keyIndexes);
        if (level == WORKER_LEVEL) {
            KeyHasher.hashForReceivers(keys, rowCount, buffers.length, hashes);
        } else {
            KeyHasher.hashRows(keys, rowCount, KeyHasher.combineHash(KeyHasher.PARTITION_SEED, level), hashes);
        }
        int[] endIndexes = sortRows(rowCount);
        int[] selectedRows = rowPartitions;
        for (int partition = 0, firstIndex = 0; partition < buffers.length; firstIndex = endIndexes[partition++]) {
            int selectedCount = endIndexes[partition] - firstIndex;
            if (selectedCount > 0) {
                System.arraycopy(sortedRows, firstIndex, selectedRows, 0, selectedCount);
                appendRows(partition, batch, selectedRows, selectedCount);
            }
        }
    }

    /** Fills sortedRows by a counting sort on the partitions of hashes. Returns the end index of each partition. */
    private int[] sortRows(int rowCount) {
        long[] rowHashes = hashes;
        int[] partitions = rowPartitions;
        int[] nextIndexes = new int[buffers.length];
        for (int row = 0; row < rowCount; row++) {
            partitions[row] = KeyHasher.reduceHash(rowHashes[row], nextIndexes.length);
        }
        for (int row = 0; row < rowCount; row++) {
            nextIndexes[partitions[row]]++;
        }
        for (int partition = 0, firstIndex = 0; partition < nextIndexes.length; partition++) {
            int partitionRowCount = nextIndexes[partition];
            nextIndexes[partition] = firstIndex;
            firstIndex += partitionRowCount;
        }
        int[] rows = sortedRows;
        for (int row = 0; row < rowCount; row++) {
            rows[nextIndexes[partitions[row]]++] = row;
        }
        return nextIndexes;
    }

    private void appendRows(int partition, Batch batch, int[] rows, int rowCount) {
        BatchBuffer buffer = buffers[partition];
        if (buffer != null && buffer.getRowCount() + rowCount > batchRowCount) {
            flushPartition(partition);
            expectsFullBuffers = true;
            buffer = null;
        }
        if (buffer == null) {
            buffer = new BatchBuffer(types, expectsFullBuffers ? Math.max(batchRowCount, rowCount) : rowCount);
            buffers[partition] = buffer;
        }
        buffer.appendKeepingConstants(batch, rows, rowCount);
    }

    private void flushPartition(int partition) {
        BatchBuffer buffer = buffers[partition];
        if (buffer != null) {
            buffers[partition] = null;
            consumer.acceptBatch(partition, buffer.build());
        }
    }
}
