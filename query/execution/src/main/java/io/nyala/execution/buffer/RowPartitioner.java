package io.nyala.execution.buffer;

import io.nyala.execution.batch.BatchBuffer;
import io.nyala.execution.batch.BatchSplitter;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.hash.KeyHasher;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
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

    private final List<DataType> types;
    private final int[] keyIndexes;
    private final int level;
    private final PlanNodeContext context;
    private final PartitionConsumer consumer;
    private final MemoryReservation reservation;
    private final @Nullable BatchBuffer[] buffers;

    /** The rows of the current batch, by partition. */
    private final int[][] selections;

    /** Follows the width of the latest rows. */
    private int batchRowCount;

    private long[] hashes = new long[0];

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
        selections = new int[partitionCount][];
        Arrays.fill(selections, new int[0]);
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
        long stringBytes = Batches.getStringBytes(batch);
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
            Batch flatBatch = flattenNumbers(batch);
            selector.selectRows(flatBatch, (partition, rows, count) -> appendRows(partition, flatBatch, rows, count));
        } else if (buffers.length == 1) {
            if (rowCount >= batchRowCount / 2) {
                flushPartitions();
                consumer.acceptBatch(0, Batches.compactBatch(batch, types));
            } else {
                appendRows(0, batch, RowRanges.getSequence(rowCount), rowCount);
            }
        } else {
            scatterRows(flattenNumbers(batch));
        }
        long byteCount = 0;
        for (int partition = 0; partition < buffers.length; partition++) {
            BatchBuffer buffer = buffers[partition];
            long bufferBytes = buffer == null ? 0 : buffer.getRetainedBytes();
            if (bufferBytes > 3 * batchBytes) {
                flushPartition(partition);
            } else {
                byteCount += bufferBytes;
            }
        }
        reservation.setBytes(byteCount);
    }

    /** Emits every buffered row. */
    public void flushPartitions() {
        for (int partition = 0; partition < buffers.length; partition++) {
            flushPartition(partition);
        }
    }

    @Override
    public void close() {
        reservation.close();
    }

    /** Buffers hold numbers flat, and one pass per column is cheaper than one per column and partition. */
    private static Batch flattenNumbers(Batch batch) {
        Vector[] columns = new Vector[batch.columns().length];
        for (int index = 0; index < columns.length; index++) {
            Vector column = batch.getColumn(index);
            columns[index] = Batches.getValues(column) instanceof BytesVector ? column : column.toFlat();
        }
        return new Batch(columns, batch.rowCount());
    }

    private void scatterRows(Batch batch) {
        int rowCount = batch.rowCount();
        if (hashes.length < rowCount) {
            hashes = new long[rowCount];
        }
        Vector[] keys = Batches.selectColumns(batch, keyIndexes);
        if (level == WORKER_LEVEL) {
            KeyHasher.hashForReceivers(keys, rowCount, buffers.length, hashes);
        } else {
            KeyHasher.hashRows(keys, rowCount, KeyHasher.combineHash(KeyHasher.PARTITION_SEED, level), hashes);
        }
        int[] counts = new int[buffers.length];
        int[][] partitionRows = selections;
        int initialCapacity = rowCount / buffers.length * 5 / 4 + 16;
        long[] rowHashes = hashes;
        for (int row = 0; row < rowCount; row++) {
            int partition = KeyHasher.reduceHash(rowHashes[row], counts.length);
            int count = counts[partition]++;
            if (count == partitionRows[partition].length) {
                partitionRows[partition] =
                        Arrays.copyOf(partitionRows[partition], Math.max(initialCapacity, count * 2));
            }
            partitionRows[partition][count] = row;
        }
        for (int partition = 0; partition < buffers.length; partition++) {
            if (counts[partition] > 0) {
                appendRows(partition, batch, partitionRows[partition], counts[partition]);
            }
        }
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
        buffer.appendRows(batch, rows, rowCount);
    }

    private void flushPartition(int partition) {
        BatchBuffer buffer = buffers[partition];
        if (buffer != null) {
            buffers[partition] = null;
            consumer.acceptBatch(partition, buffer.build());
        }
    }
}
