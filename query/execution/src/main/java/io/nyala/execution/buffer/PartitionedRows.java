package io.nyala.execution.buffer;

import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.Sources;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** SpillableRows for each hash partition of some keys. Thread-safe. */
public final class PartitionedRows implements AutoCloseable {
    public static final int MAX_PARTITION_COUNT = 64;

    /** For an input that is known to exceed the memory. Up to about 15 times the memory, one level is then enough. */
    public static final int SPILLING_PARTITION_COUNT = 256;

    /** Keys that this many levels of partitioning have not separated are equal, or have equal hashes. */
    public static final int MAX_LEVEL = 8;

    private static final int MIN_PARTITION_COUNT = 4;

    /** A partition that needs this much is granted its memory under almost any load, and mostly fits the cache. */
    private static final long TARGET_WORKING_SET_BYTES = 2 << 20;

    private final List<DataType> types;
    private final int[] keyIndexes;
    private final int level;
    private final PlanNodeContext context;
    private final List<SpillableRows> partitions;
    private final Set<Integer> spilledIndexes = ConcurrentHashMap.newKeySet();

    /** @param level the number of earlier partitionings of these rows on this worker, each with another hash function */
    public PartitionedRows(
            List<DataType> types, int[] keyIndexes, int partitionCount, int level, PlanNodeContext context) {
        this.types = types;
        this.keyIndexes = keyIndexes;
        this.level = level;
        this.context = context;
        // The chunks that are being filled take the same memory in all, however many partitions there are.
        long chunkBytes = SpillableRows.getChunkBytes(context) / Math.ceilDiv(partitionCount, MAX_PARTITION_COUNT);
        partitions = Stream.generate(() -> new SpillableRows(types, chunkBytes, context))
                .limit(keyIndexes.length == 0 ? 1 : partitionCount)
                .toList();
    }

    /** Returns the number of parts into which to split a partition whose working set would take requiredBytes. */
    public static int choosePartitionCount(long requiredBytes) {
        return Math.clamp(requiredBytes / TARGET_WORKING_SET_BYTES, MIN_PARTITION_COUNT, MAX_PARTITION_COUNT);
    }

    /**
     * Whether to partition rows again. If the last partitioning left more than half of parentRowCount in them, they mostly
     * have one key, which no hash function divides.
     */
    public static boolean canSplit(SpillableRows rows, long parentRowCount, int level) {
        return level < MAX_LEVEL && rows.getRowCount() <= parentRowCount / 2;
    }

    public List<SpillableRows> getPartitions() {
        return partitions;
    }

    /** Returns a sink for one thread. Its last rows arrive in its finishInput. */
    public Sink createSink() {
        RowPartitioner partitioner =
                new RowPartitioner(types, keyIndexes, partitions.size(), level, context, this::addToPartition);
        return Sink.createSink(partitioner::addBatch, partitioner::flushPartitions, partitioner::close);
    }

    /** Returns a source without rows, whose steps move the rows of input to the partitions. */
    public Source addRows(Source input) {
        return Sources.drainToSink(input, createSink());
    }

    @Override
    public void close() {
        partitions.forEach(SpillableRows::close);
    }

    /** Once two thirds of the partitions have spilled, keeping the rest costs more in full collections than it saves in writes. */
    private void addToPartition(int partitionIndex, Batch batch) {
        SpillableRows partition = partitions.get(partitionIndex);
        partition.addBatch(batch);
        if (partition.isSpilled()
                && spilledIndexes.add(partitionIndex)
                && 3 * spilledIndexes.size() > 2 * partitions.size()) {
            partitions.stream().filter(rows -> !rows.isSpilled()).forEach(SpillableRows::startSpilling);
        }
    }
}
