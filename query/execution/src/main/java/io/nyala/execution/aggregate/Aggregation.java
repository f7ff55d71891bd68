package io.nyala.execution.aggregate;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.PartitionedRows;
import io.nyala.execution.buffer.RowPartitioner;
import io.nyala.execution.buffer.RowStore;
import io.nyala.execution.hash.ArrayPolicy;
import io.nyala.execution.hash.BitmapKeySet;
import io.nyala.execution.pipeline.InputUse;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.SinkFactory;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The SINGLE and FINAL steps. Each instance pre-aggregates into its own table. While the tables stay small, they are
 * merged into one at the end. Otherwise states and bypassed rows go to hash partitions, which the instances of the next
 * pipeline merge and emit independently. Calls that retain their rows send them all to the partitions. Only the
 * partitions spill. If DenseTables of one layout hold all groups, the next pipeline reads those instead.
 */
public final class Aggregation implements SinkFactory {

    /** A finished instance with more groups, or retained rows, partitions them itself. */
    private static final int MAX_UNPARTITIONED_COUNT = 8 * 1024;

    private static final long MAX_UNPARTITIONED_BYTES = 1 << 20;
    private static final long MIN_RETAINED_PARTITIONER_BYTES = 16 << 20;

    /** The bitmaps of finished instances cannot spill, so they take at most this share of the query's memory limit. */
    private static final double MAX_BITMAP_MEMORY_SHARE = 0.125;

    /** A step partitions this many batches of a full table, and so ends it long before the next one is full. */
    private static final int DRAINED_BATCHES_PER_STEP = 16;
    /** While memory is scarce, one step partitions all of a hash table. */
    private static final int SCARCE_BATCHES_PER_STEP = 64;

    private final AggregateLayout layout;
    private final PlanNodeContext context;
    private final AtomicInteger sinkCount = new AtomicInteger();
    private final Queue<GroupAggregator> smallTables = new ConcurrentLinkedQueue<>();
    private final RowStore smallInput;
    private final AtomicLong bitmapBytes = new AtomicLong();
    private final DenseTableFactory denseTableFactory;
    private final Queue<DenseTable> denseTables = new ConcurrentLinkedQueue<>();
    private final AtomicLong denseBytes = new AtomicLong();

    @GuardedBy("this")
    private List<AggregatePartition> partitions = List.of();

    public Aggregation(AggregateLayout layout, PlanNodeContext context) {
        this.layout = layout;
        this.context = context;
        denseTableFactory = new DenseTableFactory(layout, context);
        smallInput = new RowStore(Columns.getTypes(layout.getInputColumns()), context);
    }

    @Override
    public Sink createSink() {
        sinkCount.incrementAndGet();
        return new InstanceSink();
    }

    @Override
    public CompletableFuture<?> finishInput() {
        if (denseTables.isEmpty()) {
            finishSmallTables();
            return Pipeline.READY;
        } else if (!isPartitioned() && tryMergeDenseTables()) {
            return Pipeline.READY;
        }
        getOrCreatePartitions();
        finishSmallTables();
        List<SupplierSource.BatchSupplier> readers = denseTables.stream()
                .flatMap(table -> table.drainGroups(context.getThreadCount(), true).stream())
                .toList();
        denseTables.clear();
        return context.runSources(Sources.shareItems(readers, SupplierSource::new), states -> {
            RowPartitioner partitioner = createPartitioner(true);
            return Sources.drainToSink(
                    states, Sink.createSink(partitioner::addBatch, partitioner::flushPartitions, partitioner::close));
        });
    }

    /** Returns whether one table in denseTables holds all groups afterwards. */
    private boolean tryMergeDenseTables() {
        DenseTable target = denseTables.element();
        smallTables.removeIf(table -> {
            DenseTable denseTable = denseTableFactory.tryConvertToSharedLayout(table);
            return denseTable != null && denseTables.add(denseTable);
        });
        denseTables.removeIf(table -> table != target && target.tryMergeTable(table));
        return smallTables.isEmpty() && denseTables.size() == 1;
    }

    private void finishSmallTables() {
        smallTables.stream().filter(GroupAggregator::hasBitmap).findFirst().ifPresent(this::mergeIntoBitmap);
        // A frozen table takes no new group, and may be too large to merge into another one.
        if (isPartitioned() || (smallTables.size() > 1 && smallTables.stream().anyMatch(GroupAggregator::isFrozen))) {
            for (GroupAggregator table = smallTables.poll(); table != null; table = smallTables.poll()) {
                partitionStates(table);
            }
            try (RowPartitioner partitioner = createPartitioner(false)) {
                smallInput.getBatches().forEach(partitioner::addBatch);
                partitioner.flushPartitions();
            }

        } else {
            GroupAggregator merged = smallTables.isEmpty()
                    ? new GroupAggregator(layout, ArrayPolicy.DENSE, context)
                    : smallTables.remove();
            for (GroupAggregator table = smallTables.poll(); table != null; table = smallTables.poll()) {
                table.drainStates().forEachBatch(merged::mergeStates);
            }
            smallInput.getBatches().forEach(merged::addInput);
            smallTables.add(merged);
        }
        smallInput.close();
    }

    /** Returns the source of the results, for use after finishInput. */
    public SourceFactory createSourceFactory() {
        if (isPartitioned()) {
            return Sources.shareItems(getOrCreatePartitions(), AggregatePartition::openResults);
        }
        if (!denseTables.isEmpty()) {
            return Sources.shareItems(
                    denseTables.remove().drainGroups(context.getThreadCount(), false), SupplierSource::new);
        }
        GroupAggregator merged = smallTables.remove();
        return merged.hasBitmap()
                ? Sources.shareItems(
                        Collections.nCopies(context.getThreadCount(), merged.drainResults()), SupplierSource::new)
                : Sources.shareItems(List.of(merged), table -> new SupplierSource(table.drainResults()));
    }

    @Override
    public void close() {
        List<AggregatePartition> closedPartitions;
        synchronized (this) {
            closedPartitions = partitions;
        }
        closedPartitions.forEach(AggregatePartition::close);
    }

    /** Leaves only target in smallTables. A table that might make it too large is partitioned instead. */
    private void mergeIntoBitmap(GroupAggregator target) {
        smallTables.remove(target);
        for (GroupAggregator table = smallTables.poll(); table != null; table = smallTables.poll()) {
            if (target.tryMergeBitmap(table)) {
                continue;
            }
            if (isWithinBitmapLimit(
                    target.getRetainedBytes() + (long) table.getGroupCount() * BitmapKeySet.PAGE_BYTES)) {
                table.drainStates().forEachBatch(target::mergeStates);
            } else {
                partitionStates(table);
            }
        }
        smallTables.add(target);
    }

    private boolean isWithinBitmapLimit(long byteCount) {
        return isWithinShare(byteCount, MAX_BITMAP_MEMORY_SHARE);
    }

    private boolean isWithinShare(long byteCount, double share) {
        return (double) byteCount <= share * (double) context.memory().getLimitBytes()
                && !context.memory().isUnderPressure();
    }

    private synchronized boolean isPartitioned() {
        return !partitions.isEmpty();
    }

    private synchronized List<AggregatePartition> getOrCreatePartitions() {
        if (partitions.isEmpty()) {
            AggregatePartition first = new AggregatePartition(layout, null, context);
            partitions = Stream.iterate(first, _ -> new AggregatePartition(layout, first, context))
                    .limit(layout.getKeyCount() == 0 ? 1 : PartitionedRows.MAX_PARTITION_COUNT)
                    .toList();
        }
        return partitions;
    }

    private RowPartitioner createPartitioner(boolean holdsStates) {
        List<AggregatePartition> targets = getOrCreatePartitions();
        return new RowPartitioner(
                holdsStates ? layout.getStateTypes() : Columns.getTypes(layout.getInputColumns()),
                RowRanges.getRange(0, layout.getKeyCount()),
                targets.size(),
                0,
                context,
                (partition, batch) -> targets.get(partition).addBatch(batch, holdsStates));
    }

    private void partitionStates(GroupAggregator table) {
        try (RowPartitioner partitioner = createPartitioner(true)) {
            table.drainStates().forEachBatch(partitioner::addBatch);
            partitioner.flushPartitions();
        }
    }

    private final class InstanceSink implements Sink {

        private final PreAggregator preAggregator = new PreAggregator(layout, denseTableFactory, context);
        private final Queue<SupplierSource.BatchSupplier> fullTables = new ArrayDeque<>();
        private final RowStore firstRows = new RowStore(Columns.getTypes(layout.getInputColumns()), context);
        private @Nullable RowPartitioner inputPartitioner;
        private @Nullable RowPartitioner statePartitioner;
        private long collectedValueCount;
        private InputUse inputUse = InputUse.RETAINED;

        @Override
        public void pushBatch(Batch batch) {
            if (!layout.retainsRows()) {
                Batch bypassedRows = preAggregator.addInput(batch);
                inputUse = layout.getInputUse(batch, bypassedRows);
                partitionRows(bypassedRows);
                SupplierSource.BatchSupplier states = preAggregator.drainFullTable();
                if (states != null) {
                    fullTables.add(states);
                }
                drainFullTables();
            } else if (inputPartitioner == null && canKeepRows(batch)) {
                firstRows.addBatch(batch);
            } else {
                partitionRows(batch);
            }
        }

        @Override
        public InputUse getInputUse() {
            return inputUse;
        }

        @Override
        public boolean finishInput() {
            flushInput();
            firstRows.getBatches().forEach(smallInput::addBatch);
            firstRows.close();
            finishTable();
            drainFullTables();
            if (fullTables.isEmpty() && statePartitioner != null) {
                statePartitioner.flushPartitions();
            }
            return fullTables.isEmpty();
        }

        private void finishTable() {
            GroupAggregator table = preAggregator.takeTable();
            boolean isLarge = table != null
                    && table.getGroupCount() > context.scaleAggregationCount(MAX_UNPARTITIONED_COUNT)
                    && sinkCount.get() > 1;
            DenseTable denseTable = table != null && isLarge && !isPartitioned()
                    ? denseTableFactory.tryConvertToSharedLayout(table)
                    : preAggregator.takeDenseTable();
            if (denseTable != null) {
                // The tables of finished instances cannot spill.
                if (!isPartitioned()
                        && isWithinShare(
                                denseBytes.addAndGet(denseTable.getRetainedBytes()), PreAggregator.MAX_MEMORY_SHARE)) {
                    denseTables.add(denseTable);
                } else {
                    fullTables.add(denseTable.drainStates());
                }
            } else if (table != null
                    && isLarge
                    && !(table.hasBitmap() && isWithinBitmapLimit(bitmapBytes.addAndGet(table.getRetainedBytes())))) {
                fullTables.add(table.drainStates());
            } else if (table != null) {
                smallTables.add(table);
            }
        }

        @Override
        public void close() {
            preAggregator.close();
            firstRows.close();
            if (inputPartitioner != null) {
                inputPartitioner.close();
            }
            if (statePartitioner != null) {
                statePartitioner.close();
            }
        }

        private void partitionRows(Batch batch) {
            if (batch.rowCount() == 0) {
                return;
            }
            if (inputPartitioner == null) {
                inputPartitioner = createPartitioner(false);
                firstRows.getBatches().forEach(inputPartitioner::addBatch);
                firstRows.close();
            }
            inputPartitioner.addBatch(batch);
        }

        /** Unless memory is scarce, the partitioner outlives the table, so that small tables still give full batches. */
        private void drainFullTables() {
            if (fullTables.isEmpty()) {
                return;
            }
            boolean isMemoryScarce = context.getBufferBytes() < MIN_RETAINED_PARTITIONER_BYTES;
            int maxBatchCount = isMemoryScarce ? SCARCE_BATCHES_PER_STEP : DRAINED_BATCHES_PER_STEP;
            if (isMemoryScarce) {
                flushInput();
            }
            statePartitioner = statePartitioner == null ? createPartitioner(true) : statePartitioner;
            for (int count = 0; !fullTables.isEmpty() && count < maxBatchCount; count++) {
                Batch states = fullTables.element().getNextBatch();
                if (states == null) {
                    fullTables.remove();
                } else {
                    statePartitioner.addBatch(states);
                }
            }
            if (isMemoryScarce) {
                statePartitioner.flushPartitions();
                statePartitioner.close();
                statePartitioner = null;
            }
        }

        private boolean canKeepRows(Batch batch) {
            collectedValueCount += layout.countCollectedValues(batch, 0, batch.rowCount());
            return firstRows.getRowCount() < context.scaleAggregationCount(MAX_UNPARTITIONED_COUNT)
                    && Long.BYTES * collectedValueCount <= MAX_UNPARTITIONED_BYTES
                    && firstRows.getRetainedBytes() + Batches.getFlatBytes(batch)
                            <= Math.min(MAX_UNPARTITIONED_BYTES, context.getBufferBytes());
        }

        private void flushInput() {
            if (inputPartitioner != null) {
                inputPartitioner.flushPartitions();
            }
        }
    }
}
