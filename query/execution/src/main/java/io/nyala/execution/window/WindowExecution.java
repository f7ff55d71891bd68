package io.nyala.execution.window;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.PartitionedRows;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.SinkFactory;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.execution.pipeline.WorkingSet;
import io.nyala.execution.sort.ExternalSorter;
import io.nyala.execution.sort.RankHeaps;
import io.nyala.plan.RankBounds;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects the input of a Window node. A small input, or one without partition keys, forms one bucket, which all threads
 * sort and evaluate. A larger one is divided into buckets by the hash of the partition keys, and each instance of the
 * next pipeline sorts and evaluates one bucket at a time. A bucket that does not fit in memory is divided again, or, if
 * one partition makes it that large, sorted externally for a PagedWindow.
 */
public final class WindowExecution implements SinkFactory {
    private final WindowLayout layout;
    private final PlanNodeContext context;
    private final int bucketCount;
    private final int maxRank;
    private final SpillableRows firstRows;
    private final WorkingSet singleBucketMemory;

    /** Takes the rows of a window without partition keys once they exceed the memory. */
    private final ExternalSorter sorter;

    /** Fills firstRows if the input is a merge, so that rows beyond the memory are written only once. */
    private final @Nullable PagedWindow mergedWindow;

    @GuardedBy("this")
    private @Nullable PartitionedRows hashBuckets;

    private volatile @Nullable SourceFactory singleBucketOutput;

    /**
     * @param estimatedInputBytes an upper estimate of the input, or 0 if there is none
     * @param maxRank the result of RankBounds.findMaxRank
     */
    public WindowExecution(WindowLayout layout, long estimatedInputBytes, int maxRank, PlanNodeContext context) {
        this.maxRank = maxRank;
        bucketCount = estimatedInputBytes > context.memory().getLimitBytes()
                ? PartitionedRows.SPILLING_PARTITION_COUNT
                : PartitionedRows.MAX_PARTITION_COUNT;
        this.layout = layout;
        this.context = context;
        firstRows = new SpillableRows(Columns.getTypes(layout.inputColumns()), context);
        singleBucketMemory = new WorkingSet(context);
        sorter = createSorter();
        mergedWindow = layout.hasMergedInput() ? new PagedWindow(layout, firstRows, context) : null;
    }

    @Override
    public Sink createSink() {
        if (mergedWindow != null) {
            return Sink.createSink(mergedWindow::addBatch, () -> {}, () -> {});
        }
        if (hasPartitionKeys()) {
            return Sink.switchSink(
                    firstRows.createSink(),
                    () -> firstRows.isSpilled() || firstRows.getRowCount() >= RangeSourceFactory.ROWS_PER_INSTANCE,
                    () -> getOrCreateBuckets().createSink());
        }
        return Sink.switchSink(
                firstRows.createSink(),
                () -> !layout.getSortKeys().isEmpty()
                        && (firstRows.isSpilled()
                                || WindowBucket.getRequiredBytes(layout, firstRows) > WorkingSet.getMaxBytes(context)),
                sorter::createSink);
    }

    @Override
    public synchronized CompletableFuture<?> finishInput() {
        if (hashBuckets == null
                && !sorter.hasRuns()
                && singleBucketMemory.tryReserve(
                        WindowBucket.getRequiredBytes(layout, firstRows), WorkingSet.getMaxBytes(context))) {
            WindowBucket bucket = new WindowBucket(layout, singleBucketMemory.getContext());
            return context.runSource(bucket.store.addRows(firstRows.openDrain()))
                    .thenCompose(_ -> bucket.sortInParallel())
                    .thenAccept(output -> singleBucketOutput = output);
        }
        if (hasPartitionKeys()) {
            return context.runSource(getOrCreateBuckets().addRows(firstRows.openDrain()));
        }
        return Pipeline.READY;
    }

    /** Returns the source of the output rows, for use after finishInput. */
    public SourceFactory createSourceFactory() {
        if (singleBucketOutput != null) {
            return singleBucketOutput;
        }
        if (mergedWindow != null) {
            return SourceFactory.createOrdered(mergedWindow::openOutput);
        }
        if (!hasPartitionKeys()) {
            return Sources.shareItems(List.of(firstRows), rows -> evaluatePaged(rows, sorter));
        }
        List<SpillableRows> buckets = getOrCreateBuckets().getPartitions();
        long rowCount = buckets.stream().mapToLong(SpillableRows::getRowCount).sum();
        return Sources.shareItems(
                buckets.stream()
                        .sorted(Comparator.comparingLong(bucket -> -bucket.getRowCount()))
                        .toList(),
                bucket -> evaluateBucket(bucket, rowCount, 1));
    }

    /** Drops the rows. Called when the output has been read, and at the end of the fragment. */
    @Override
    public void close() {
        PartitionedRows buckets;
        synchronized (this) {
            buckets = hashBuckets;
            singleBucketOutput = null;
        }
        if (buckets != null) {
            buckets.close();
        }
        if (mergedWindow != null) {
            mergedWindow.releaseRows();
        }
        firstRows.close();
        sorter.close();
        singleBucketMemory.close();
    }

    private boolean hasPartitionKeys() {
        return !layout.node().partitionBy().isEmpty();
    }

    private ExternalSorter createSorter() {
        return new ExternalSorter(layout.inputColumns(), layout.getSortKeys(), Long.MAX_VALUE, context);
    }

    private synchronized PartitionedRows getOrCreateBuckets() {
        if (hashBuckets == null) {
            hashBuckets = createBuckets(bucketCount, 0);
        }
        return hashBuckets;
    }

    private PartitionedRows createBuckets(int bucketCount, int level) {
        return new PartitionedRows(firstRows.getTypes(), layout.getPartitionIndexes(), bucketCount, level, context);
    }

    /** @param parentRowCount the number of rows before the last division */
    private Source evaluateBucket(SpillableRows rows, long parentRowCount, int level) {
        long rowCount = rows.getRowCount();
        if (rowCount == 0) {
            return Sources.EMPTY;
        }
        long requiredBytes = WindowBucket.getRequiredBytes(layout, rows);
        boolean canSplit = PartitionedRows.canSplit(rows, parentRowCount, level);
        WorkingSet workingSet = new WorkingSet(context);
        if (workingSet.tryReserve(
                requiredBytes, canSplit ? WorkingSet.getMaxSharedBytes(context) : WorkingSet.getMaxBytes(context))) {
            WindowBucket bucket = new WindowBucket(layout, workingSet.getContext());
            return Sources.runOnClose(
                    Sources.continueWith(
                            bucket.store.addRows(openBestRows(rows, workingSet.getContext())), bucket::evaluateRows),
                    workingSet::close);
        }
        if (!canSplit) {
            return evaluatePaged(rows, createSorter());
        }
        context.addToCounter("repartitioned inputs", 1);
        PartitionedRows parts = createBuckets(PartitionedRows.choosePartitionCount(requiredBytes), level);
        return Sources.continueWith(
                parts.addRows(rows.openDrain()),
                () -> Sources.concatenateSources(
                        parts.getPartitions(), part -> evaluateBucket(part, rowCount, level + 1)));
    }

    /** Drains the rows that may rank within maxRank. A first pass finds the bound of each partition, in a table that fits the cache. */
    private Source openBestRows(SpillableRows rows, PlanNodeContext bucketContext) {
        if (maxRank == RankBounds.UNBOUNDED) {
            return rows.openDrain();
        }
        RankHeaps heaps = new RankHeaps(
                layout.inputColumns(),
                layout.node().partitionBy(),
                layout.node().orderBy().getFirst(),
                maxRank,
                rows.getRowCount(),
                bucketContext.createReservation());
        Queue<RankHeaps.Candidates> candidates = new ArrayDeque<>();
        MemoryReservation reservation = bucketContext.createReservation();
        Source unfilteredRows = Sources.mapBatches(rows.openDrain(), batch -> {
            RankHeaps.Candidates added = heaps.addRows(batch);
            if (added == null) {
                return batch;
            }
            reservation.addBytes(
                    Batches.getOwnedBytes(batch) + (long) RankHeaps.BYTES_PER_CANDIDATE * batch.rowCount());
            candidates.add(added);
            return Batches.EMPTY;
        });
        Source bestRows = Sources.continueWith(unfilteredRows, () -> {
            // The store that takes the rows charges them again.
            reservation.close();
            return new SupplierSource(() -> candidates.isEmpty()
                    ? null
                    : heaps.filterRows(candidates.remove()).batch());
        });
        return Sources.runOnClose(bestRows, heaps::close);
    }

    /** Returns the output for rows and the runs of rowSorter. All threads sort, since the other buckets are smaller. */
    private Source evaluatePaged(SpillableRows rows, ExternalSorter rowSorter) {
        Source sortedRows = layout.getSortKeys().isEmpty()
                ? rows.openDrain()
                : Sources.continueAfter(
                        context.runSources(rows.createDrainFactory(), rowSorter::addRows), _ -> rowSorter.openMerge());
        return PagedWindow.evaluateRows(sortedRows, layout, context);
    }
}
