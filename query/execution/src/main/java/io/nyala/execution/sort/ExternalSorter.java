package io.nyala.execution.sort;

import io.nyala.execution.batch.BatchBuffer;
import io.nyala.execution.batch.BatchSplitter;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.pipeline.WorkingSet;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.SortKey;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sorts any number of rows in bounded memory. Threads write sorted runs, which can spill, and these are merged. */
public final class ExternalSorter implements AutoCloseable {
    /** A run is sorted in one step that does not yield, and a larger one would not be sorted faster. */
    private static final long MAX_RUN_WORKING_BYTES = 64 << 20;

    private static final int BATCHES_PER_CHUNK = 4;

    private final List<Column> columns;
    private final List<DataType> types;
    private final List<SortKey> keys;
    private final long rowLimit;
    private final PlanNodeContext context;
    private final Queue<SpillableRows> runs = new ConcurrentLinkedQueue<>();

    /** @param rowLimit the number of leading rows that are needed; the merge may return more */
    public ExternalSorter(List<Column> columns, List<SortKey> keys, long rowLimit, PlanNodeContext context) {
        this.columns = columns;
        this.types = Columns.getTypes(columns);
        this.keys = keys;
        this.rowLimit = rowLimit;
        this.context = context;
    }

    /** Returns the rows of input, which holds columns, in the order of keys. */
    public static Source sortRows(Source input, List<Column> columns, List<SortKey> keys, PlanNodeContext context) {
        ExternalSorter sorter = new ExternalSorter(columns, keys, Long.MAX_VALUE, context);
        return Sources.runOnClose(Sources.continueWith(sorter.addRows(input), sorter::openMerge), sorter::close);
    }

    public boolean hasRuns() {
        return !runs.isEmpty();
    }

    /** Returns a sink for one thread, which writes runs. */
    public Sink createSink() {
        RunWriter writer = new RunWriter();
        return Sink.createSink(writer::addBatch, writer::writeRun, writer::dropRows);
    }

    /** Returns a source without rows, whose steps write the rows of input to runs. */
    public Source addRows(Source input) {
        return Sources.drainToSink(input, createSink());
    }

    /** Returns the sorted rows, after the last run has been written. Runs beyond the fan-in are merged first. */
    public Source openMerge() {
        long batchBytes =
                runs.stream().mapToLong(SpillableRows::getMaxBatchBytes).max().orElse(0);
        long runBytes = SortedMerge.getInputBytes(batchBytes, context) + 2 * SpillableRows.getChunkBytes(context);
        WorkingSet workingSet = new WorkingSet(context);
        long grantedBytes =
                workingSet.reserveUpTo(Math.min(runs.size() * runBytes, WorkingSet.getMaxBytes(context) / 4 * 3));
        int fanIn = Math.clamp(grantedBytes / runBytes, 2, Integer.MAX_VALUE);
        Source passes = Sources.concatenateSources(() -> {
            if (runs.size() <= fanIn) {
                return null;
            }
            Source merge = mergeRuns(Math.min(fanIn, runs.size() - fanIn + 1));
            SpillableRows run = createRun();
            return Sources.consumeBatches(merge, batch -> {
                int[] rows = RowRanges.getSequence(batch.rowCount());
                appendRows(batch, rows, batch.rowCount(), run);
            });
        });
        return Sources.runOnClose(Sources.continueWith(passes, () -> mergeRuns(runs.size())), workingSet::close);
    }

    @Override
    public void close() {
        runs.forEach(SpillableRows::close);
    }

    private Source mergeRuns(int runCount) {
        List<Source> sources = Stream.generate(() -> runs.remove().openMergeDrain())
                .limit(runCount)
                .toList();
        return runCount == 1 ? sources.getFirst() : new SortedMerge(sources, columns, keys, context);
    }

    /** Once a run has spilled, all go to disk, so that the garbage collector neither promotes nor compacts their rows. */
    private SpillableRows createRun() {
        SpillableRows run = new SpillableRows(types, context);
        runs.add(run);
        if (runs.stream().anyMatch(SpillableRows::isSpilled)) {
            runs.stream().filter(other -> !other.isSpilled()).forEach(SpillableRows::startSpilling);
        }
        return run;
    }

    /** Adds rows[0..rowCount) of batch to run in small batches, because the merge holds some of each run. */
    private void appendRows(Batch batch, int[] rows, int rowCount, SpillableRows run) {
        int batchRowCount =
                SortedMerge.getInputRowCount(batch, SpillableRows.getChunkBytes(context) / BATCHES_PER_CHUNK);
        for (int first = 0; first < rowCount; first += batchRowCount) {
            int[] batchRows = Arrays.copyOfRange(rows, first, Math.min(rowCount, first + batchRowCount));
            BatchSplitter.splitBatch(batch.gatherRows(batchRows, batchRows.length))
                    .forEach(run::addBatch);
        }
    }

    /** Copies its input once, into vectors of the size of a run. The other half of its grant is for their growth or the sort. */
    private final class RunWriter {
        private final WorkingSet workingSet = new WorkingSet(context);
        private final MemoryReservation reservation = workingSet.getContext().createReservation();
        private final long sortBytesPerRow = SortedRows.getSortBytes(1, keys);
        private @Nullable BatchBuffer buffer;
        private int maxRowCount;
        private long remainingBytes;

        void addBatch(Batch batch) {
            long batchBytes = Math.max(Batches.getFlatBytes(batch), sortBytesPerRow * batch.rowCount());
            if (buffer != null
                    && (batch.rowCount() > maxRowCount - buffer.getRowCount() || batchBytes > remainingBytes)) {
                writeRun();
            }
            if (buffer == null) {
                remainingBytes = workingSet.reserveUpTo(Math.min(
                                MAX_RUN_WORKING_BYTES,
                                WorkingSet.getMaxBytes(context) / Math.max(2, context.getThreadCount())))
                        / 2;
                maxRowCount = (int) (batch.rowCount() * Math.max(remainingBytes, batchBytes) / batchBytes);
                buffer = new BatchBuffer(types, maxRowCount, batch);
            }
            buffer.appendRows(batch, RowRanges.getSequence(batch.rowCount()), batch.rowCount());
            remainingBytes -= batchBytes;
            reservation.setBytes(buffer.getRetainedBytes());
        }

        void writeRun() {
            if (buffer != null) {
                Batch batch = buffer.build();
                int rowCount = (int) Math.min(rowLimit, batch.rowCount());
                int[] rows = new RowSorter(SortColumn.createColumns(batch, columns, keys), batch.rowCount(), rowCount)
                        .sortRows(context);
                appendRows(batch, rows, rowCount, createRun());
            }
            dropRows();
        }

        void dropRows() {
            buffer = null;
            reservation.close();
            workingSet.releaseUnusedBytes();
        }
    }
}
