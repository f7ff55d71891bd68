package io.nyala.execution.join;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.buffer.PartitionedRows;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.Sources;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The hash partitions of one input of a join, and the samples that JoinPartitioning describes. Thread-safe. */
final class JoinSide implements AutoCloseable {
    private final List<DataType> types;
    private final int[] keyIndexes;
    private final boolean needsSamples;
    private final PlanNodeContext context;
    private final List<Batch> samples = new CopyOnWriteArrayList<>();
    private volatile boolean hasNullSample;
    private volatile @Nullable PartitionedRows partitions;

    JoinSide(List<DataType> types, int[] keyIndexes, boolean needsSamples, PlanNodeContext context) {
        this.types = types;
        this.keyIndexes = keyIndexes;
        this.needsSamples = needsSamples;
        this.context = context;
    }

    boolean hasKeys() {
        return keyIndexes.length > 0;
    }

    boolean isPartitioned() {
        return partitions != null;
    }

    /** Returns a sink for one thread, which adds to the partitions. */
    Sink createSink() {
        Sink sink = getOrCreatePartitions().createSink();
        return Sink.createSink(
                batch -> {
                    collectSamples(batch);
                    sink.pushBatch(batch);
                },
                sink::finishInput,
                sink::close);
    }

    List<SpillableRows> getPartitions() {
        return getOrCreatePartitions().getPartitions();
    }

    PartitionedRows createPartitions(int partitionCount, int level) {
        return new PartitionedRows(types, keyIndexes, partitionCount, level, context);
    }

    /** Returns the number of rows that openRows returns. */
    long countRows(SpillableRows partition) {
        return partition.getRowCount() + samples.size();
    }

    /** Returns the rows of a partition of any level, and the samples. */
    Source openRows(SpillableRows partition) {
        return Sources.continueWith(
                partition.openReader(), () -> Sources.concatenateSources(samples, Sources::createBatchSource));
    }

    @Override
    public void close() {
        PartitionedRows rows = partitions;
        if (rows != null) {
            rows.close();
        }
    }

    private synchronized PartitionedRows getOrCreatePartitions() {
        if (partitions == null) {
            partitions = createPartitions(PartitionedRows.SPILLING_PARTITION_COUNT, 0);
        }
        return partitions;
    }

    /** Racing threads may each add a sample, which changes no result. */
    private void collectSamples(Batch batch) {
        if (!needsSamples) {
            return;
        }
        if (samples.isEmpty()) {
            samples.add(Batches.compactBatch(batch.sliceRows(0, 1), types));
        }
        Vector key = batch.getColumn(keyIndexes[0]);
        for (int row = 0; Batches.getValues(key).nulls() != null && row < batch.rowCount() && !hasNullSample; row++) {
            if (key.isNull(row)) {
                hasNullSample = true;
                samples.add(Batches.compactBatch(batch.sliceRows(row, 1), types));
            }
        }
    }
}
