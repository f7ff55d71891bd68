package io.nyala.execution.window;

import io.nyala.common.Futures;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.IndexedRows;
import io.nyala.execution.buffer.PagedRows;
import io.nyala.execution.buffer.ReadAheadSource;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.execution.pipeline.WorkingSet;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a Window node over partitions that do not fit in memory. The sorted rows, their partitions and peer groups, and
 * the segment trees can all spill. The usual evaluators read them through page caches, on a thread that may wait for the disk.
 */
final class PagedWindow {
    /** One job returns about this many bytes. */
    private static final long JOB_BYTES = 1 << 20;

    private final WindowLayout layout;
    private final PlanNodeContext context;
    private final WorkingSet cache;
    private final SpillableRows sortedRows;
    private final SegmentWriter partitions;
    private final SegmentWriter peers;
    private final Queue<SpillableRows> derivedRows = new ConcurrentLinkedQueue<>();
    private RangeSourceFactory.@Nullable RangeReader outputReader;
    private int[] pageStarts = new int[0];
    private int nextRow;

    /** @param sortedRows empty; receives the rows of addBatch */
    PagedWindow(WindowLayout layout, SpillableRows sortedRows, PlanNodeContext context) {
        this.layout = layout;
        this.context = context;
        cache = new WorkingSet(context);
        this.sortedRows = sortedRows;
        partitions = new SegmentWriter(layout.getPartitionIndexes(), context);
        peers = new SegmentWriter(layout.getOrderIndexes(), context);
    }

    /** Returns the output rows for sortedInput, which is in the order of layout.getSortKeys(). */
    static Source evaluateRows(Source sortedInput, WindowLayout layout, PlanNodeContext context) {
        PagedWindow window =
                new PagedWindow(layout, new SpillableRows(Columns.getTypes(layout.inputColumns()), context), context);
        return Sources.runOnClose(
                Sources.continueWith(Sources.consumeBatches(sortedInput, window::addBatch), window::openOutput),
                window::releaseRows);
    }

    /** Called after the last addBatch. The caller then calls releaseRows. */
    Source openOutput() {
        context.addToCounter("paged windows", 1);
        partitions.finishInput();
        peers.finishInput();
        pageStarts = sortedRows.getChunkStarts();
        return new ReadAheadSource(this::startJob);
    }

    void addBatch(Batch batch) {
        PagedRows.checkRowCount(sortedRows.getRowCount() + batch.rowCount(), context);
        sortedRows.addBatch(batch);
        boolean[] startsRun = new boolean[batch.rowCount()];
        partitions.addBatch(batch, startsRun);
        peers.addBatch(batch, startsRun);
    }

    private @Nullable CompletableFuture<Iterator<Batch>> startJob() {
        int rowCount = (int) sortedRows.getRowCount();
        if (nextRow == rowCount) {
            return null;
        }
        return context.spillSpace().submitBlockingJob(() -> {
            long startNanos = System.nanoTime();
            RangeSourceFactory.RangeReader reader = getOrCreateOutputReader();
            List<Batch> batches = new ArrayList<>();
            for (long byteCount = 0; nextRow < rowCount && byteCount < JOB_BYTES; ) {
                context.checkCancellation();
                // A batch within one page shares the page's strings instead of copying them.
                int pageEndRow = pageStarts[Math.abs(Arrays.binarySearch(pageStarts, nextRow) + 1)];
                Batch batch = reader.readRows(nextRow, Math.min(Batch.TARGET_ROW_COUNT, pageEndRow - nextRow));
                batches.add(batch);
                nextRow += batch.rowCount();
                byteCount += Batches.getFlatBytes(batch);
            }
            context.statistics().addCpuNanos(System.nanoTime() - startNanos);
            return batches.iterator();
        });
    }

    private RangeSourceFactory.RangeReader getOrCreateOutputReader() {
        if (outputReader == null) {
            PlanNodeContext cacheContext = cache.getContext();
            outputReader = new WindowInput(
                            layout,
                            new PagedRows(sortedRows, cacheContext),
                            partitions.openSegments(cacheContext),
                            peers.openSegments(cacheContext),
                            this::storeRows)
                    .createOutputReader(cacheContext);
        }
        return outputReader;
    }

    private IndexedRows storeRows(List<DataType> types, SupplierSource.BatchSupplier batches) {
        SpillableRows rows = new SpillableRows(types, context);
        derivedRows.add(rows);
        batches.forEachBatch(batch -> {
            rows.addBatch(batch);
            Futures.awaitResult(context.memory().getRevocationFuture());
        });
        return new PagedRows(rows, cache.getContext());
    }

    /** A job that is still running then fails, and nothing reads its result. */
    void releaseRows() {
        sortedRows.close();
        partitions.close();
        peers.close();
        derivedRows.forEach(SpillableRows::close);
        cache.close();
    }
}
