package io.nyala.execution.scan;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.scan.RowGroupPart.Stage;
import io.nyala.function.EvaluationContext;
import io.nyala.parquet.ByteRange;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.UncachedRangeException;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.parquet.read.RowSelection;
import io.nyala.storage.local.OpenFile;
import io.nyala.vector.ArrayPool;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.Vector;
import io.nyala.vector.kernel.KernelSwitch;
import io.nyala.vector.kernel.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads row groups in steps of StepDecoder. Where pages are not cached, it plans their reads in the order of their use: see
 * RowGroupPart.Stage. Confined to one thread at a time.
 */
final class RowGroupScanner {
    /** The rows examined per step while the filter is selective, so that batches do not become tiny. */
    private static final int WIDE_STEP_ROW_COUNT = 4 * Batch.TARGET_ROW_COUNT;

    /** Operators gain from the ids of a larger dictionary of numbers only if many rows share each entry. */
    private static final int MAX_NUMBER_DICTIONARY_SIZE = 1024;

    private static final int MIN_ROWS_PER_NUMBER_ENTRY = 16;

    /** Each part of a row group decodes the dictionaries, and a page that it shares with the previous part, once more. */
    private static final int MIN_PART_ROW_COUNT = 2 * ScanQueue.PIECE_ROW_COUNT;

    private static final int MAX_PART_ROW_COUNT = 8 * ScanQueue.PIECE_ROW_COUNT;

    /** Probes stop once a greater share of the probed rows lies in steps with a passing row, beyond a few steps. */
    private static final double MAX_MATCHING_SHARE = 0.6;

    /** Where the page index of a scan's only file leaves at most this many rows, a probe would mainly add a round of seeks. */
    private static final int MAX_LOOKUP_ROW_COUNT = 2 * WIDE_STEP_ROW_COUNT;

    /**
     * The reads that a part needs before it can continue.
     *
     * @param ranges empty if it can continue at once
     * @param isParkable false in the middle of a stage, where reopening the part might walk all earlier page headers
     */
    record ReadPlan(List<ByteRange> ranges, boolean isParkable) {}

    private final ScanProgram program;
    private final ScanColumnSource[] columns;
    private final RowGroupPruner pruner;
    private final StepDecoder decoder;
    private final ArrayPool pool;
    private final ScanBuffers buffers;
    private final boolean hasManyFiles;
    private final long maxPlannedBytes;
    private final List<FilterStep> steps = new ArrayList<>();
    private final List<FilterStep> activeSteps = new ArrayList<>();

    private @Nullable ParquetInput input;
    private @Nullable SplitCursor openCursor;
    private @Nullable RoaringBitmap deletedRows;
    private @Nullable RowGroupPart openPart;
    private int maxStepRowCount;
    private long examinedRowCount;
    /** Probes are used while this is positive. */
    private double probeCreditRows = 2 * WIDE_STEP_ROW_COUNT;

    /** @param maxPlannedBytes the pages of a larger part are planned in several rounds */
    RowGroupScanner(
            ScanProgram program, EvaluationContext context, int fileCount, long maxPlannedBytes, ArrayPool pool) {
        this.pool = pool;
        this.maxPlannedBytes = maxPlannedBytes;
        hasManyFiles = fileCount > 1;
        this.program = program;
        buffers = ScanBuffers.acquireBuffers(fileCount);
        columns = new ScanColumnSource[program.scanColumns.size()];
        boolean[] isOutput = new boolean[columns.length];
        for (int index : program.outputIndexes) {
            isOutput[index] = true;
        }
        Arrays.setAll(
                columns, index -> new ScanColumnSource(program.scanColumns.get(index), isOutput[index], pool, buffers));
        pruner = new RowGroupPruner(program, columns, hasManyFiles);
        decoder = new StepDecoder(columns, program.outputIndexes, activeSteps, pool);
        for (ScanPredicate predicate : program.rowPredicates) {
            steps.add(new FilterStep(predicate, program.columns, context));
        }
    }

    /** @param file null for a scan that reads no stored column */
    void openFile(SplitCursor cursor, @Nullable OpenFile file) {
        openPart = null;
        input = file == null ? null : file.input();
        if (cursor != openCursor) {
            openCursor = null;
            deletedRows = cursor.deletedRows == null ? null : Futures.awaitResult(cursor.deletedRows);
            for (ScanColumnSource column : columns) {
                column.openFile(
                        cursor.split, file == null ? null : file.footer().schema());
            }
            openCursor = cursor;
        }
    }

    /**
     * Returns the rows per part of a row group of the open file. Without offset indexes, it is a single part. For a
     * rowCountPerThread of 0, the result must be the same on every worker.
     */
    int choosePartRowCount(RowGroup rowGroup, long rowCountPerThread) {
        int rowCount = rowGroup.rowCount();
        if (rowCount <= MIN_PART_ROW_COUNT) {
            return rowCount;
        }
        List<ColumnReader> readers = listReaders(IntStream.range(0, columns.length));
        if (!readers.stream().allMatch(reader -> reader.canSeek(rowGroup))) {
            return rowCount;
        }
        long plannedRowCount = rowCount <= MAX_PART_ROW_COUNT
                ? MAX_PART_ROW_COUNT
                : (long) (getPlannedFraction(readers, rowGroup) * rowCount / 2);
        return Integer.highestOneBit(
                Math.clamp(Math.min(plannedRowCount, rowCountPerThread), MIN_PART_ROW_COUNT, MAX_PART_ROW_COUNT));
    }

    /**
     * Examines the next rows of part, which is in the open file and not finished. Returns null if that gave no rows. After an
     * UncachedRangeException, call planReads.
     *
     * @param consumesBatch if false, part stays at the rows of a result, and continues only after another openFile
     */
    @Nullable
    Batch readBatch(RowGroupPart part, boolean consumesBatch) {
        buffers.filterPool.recycleArrays();
        if (part != openPart && !startPart(part)) {
            return null;
        } else if (part.stage == Stage.PROBING) {
            probeRows(part);
            return null;
        }
        int stepRowCount = decoder.isSelective() || columns.length == 0
                ? maxStepRowCount
                : Math.min(maxStepRowCount, Batch.TARGET_ROW_COUNT);
        int rowCount = countStepRows(part, part.nextRow, stepRowCount);
        Batch batch = decodeRows(part.nextRow, rowCount, part.rowGroup.rowCount());
        if (batch == null || consumesBatch) {
            part.nextRow = getRows(part).findNextRow(part.nextRow + rowCount);
            examinedRowCount += rowCount;
        }
        return batch;
    }

    /** Prepares to repeat the readBatch that lacked missedRange, and releases the buffers that part no longer needs. */
    ReadPlan planReads(RowGroupPart part, ByteRange missedRange) {
        if (part != openPart) {
            return new ReadPlan(List.of(missedRange), true);
        }
        List<ColumnReader> readers =
                listReaders(IntStream.concat(streamFilterIndexes(), Arrays.stream(program.outputIndexes)));
        readers.forEach(ColumnReader::rewindToCheckpoint);
        List<ColumnReader> filterReaders = listReaders(streamFilterIndexes());
        if (part.stage == Stage.CACHED
                && !activeSteps.isEmpty()
                && filterReaders.size() < readers.size()
                && probeCreditRows > 0
                && isProbeWorthItsRequests(part.rowGroup, filterReaders, readers)
                && (hasManyFiles
                        || getRows(part).getRowCount() > MAX_LOOKUP_ROW_COUNT
                        || part.rowGroup.rowCount() <= MAX_LOOKUP_ROW_COUNT)
                && !program.hasVolatileFilter()) {
            // The filter's columns may be cached.
            part.stage = Stage.PROBING;
            part.probeRow = part.nextRow;
            return new ReadPlan(List.of(), false);
        } else if (part.stage == Stage.PROBING) {
            return planPages(part, filterReaders, part.probeRow, missedRange);
        }
        part.stage = Stage.READING;
        return planPages(part, readers, part.nextRow, missedRange);
    }

    /** Frees the arrays that the next step can allocate again. */
    void dropArrays() {
        buffers.dropArrays();
    }

    /** Call it once. This scanner is unusable afterwards. */
    void releaseBuffers() {
        buffers.releaseBuffers();
    }

    long getRetainedBytes() {
        long byteCount = decoder.getRetainedBytes();
        for (ScanColumnSource column : columns) {
            byteCount += column.getRetainedBytes();
        }
        return byteCount;
    }

    /** As ColumnReader.setMaxPageBytes. Call it before the first file. */
    void setMaxPageBytes(long byteCount) {
        Arrays.stream(columns).forEach(column -> column.setMaxPageBytes(byteCount));
    }

    long getDecodedBytes() {
        long byteCount = 0;
        for (ScanColumnSource column : columns) {
            byteCount += column.getDecodedBytes();
        }
        return byteCount;
    }

    void reportCounters(OperatorContext context) {
        context.addToCounter("rows examined", examinedRowCount);
        context.addToCounter(
                OperatorContext.READ_BYTES_COUNTER,
                Arrays.stream(columns)
                        .mapToLong(ScanColumnSource::getReadByteCount)
                        .sum());
        pruner.reportCounters(context);
    }

    /** Returns false, and finishes part, if pruning leaves no row. */
    private boolean startPart(RowGroupPart part) {
        KernelSwitch.verifyKernels();
        openPart = null;
        activeSteps.clear();
        for (ScanColumnSource column : columns) {
            column.setFirstRowIndex(part.firstRowIndex);
        }
        steps.sort(Comparator.comparingDouble(FilterStep::getRank));
        if (input == null) {
            activeSteps.addAll(steps);
            part.rows = new RowSelection(part.nextRow, part.endRow);
        } else if (!pruner.selectSteps(part, steps, activeSteps)) {
            part.rows = new RowSelection(0, 0);
        } else if (part.rows == null) {
            part.rows =
                    pruner.selectRows(input, part, activeSteps, Objects.requireNonNull(openCursor).sharedSelections);
        }
        if (!openColumns(part)) {
            return false;
        }
        decoder.startRowGroup(part.firstRowIndex, deletedRows);
        openPart = part;
        return true;
    }

    /** Moves part to its next selected row, and returns false if there is none. */
    private boolean openColumns(RowGroupPart part) {
        part.nextRow = getRows(part).findNextRow(part.nextRow);
        maxStepRowCount = Math.min(WIDE_STEP_ROW_COUNT, program.maxBatchRowCount);

        if (input != null && !part.isFinished()) {
            boolean readsAllRows = part.nextRow == 0 && getRows(part).getRangeEnd(0) == part.rowGroup.rowCount();
            for (ScanColumnSource column : columns) {
                column.openRowGroup(input, part.rowGroup, readsAllRows);
                maxStepRowCount = Math.min(maxStepRowCount, column.getMaxBatchRowCount(part.rowGroup));
            }
        }
        return !part.isFinished();
    }

    /** Evaluates the filter for one step, and deselects the rows before the first passing one and after the last. */
    private void probeRows(RowGroupPart part) {
        RowSelection rows = getRows(part);
        int firstRow = part.probeRow;
        if (firstRow == RowSelection.NO_ROW || probeCreditRows <= 0) {
            part.stage = Stage.READING;
            part.plannedRanges = List.of();
            openColumns(part);
            return;
        }
        int rowCount;
        Selection passedRows;
        try {
            rowCount = countStepRows(part, firstRow, maxStepRowCount);
            passedRows = decoder.filterRows(firstRow, rowCount);
        } catch (NyalaException _) {
            // The scan may end before these rows. If it does not, decodeRows raises the error again.
            probeCreditRows = 0;
            return;
        }
        int passedCount = passedRows.getSize();
        int start = passedCount == 0 ? 0 : passedRows.getFirstRow();
        int end = passedCount == 0 ? 0 : passedRows.getRows()[passedCount - 1] + 1;
        rows.removeRange(firstRow, firstRow + start);
        rows.removeRange(firstRow + end, firstRow + rowCount);
        examinedRowCount += rowCount - (end - start);
        probeCreditRows += rowCount * (MAX_MATCHING_SHARE - Math.min(1, passedCount));
        part.probeRow = rows.findNextRow(firstRow + rowCount);
    }

    /** While the plan stays the same, no buffer is released, so a step that needs more than its plan still advances. */
    private ReadPlan planPages(RowGroupPart part, List<ColumnReader> readers, int firstRow, ByteRange missedRange) {
        boolean isFirstPlan = part.plannedRanges.isEmpty();
        double fraction = getPlannedFraction(readers, part.rowGroup);
        List<ByteRange> ranges = new ArrayList<>();
        try {
            readers.forEach(reader -> reader.addPageRanges(part.rowGroup, getRows(part), firstRow, fraction, ranges));
        } catch (UncachedRangeException _) {
            ranges.clear();
            readers.forEach(reader -> reader.addIndexRanges(ranges));
            return new ReadPlan(ranges, isFirstPlan);
        }
        if (!ranges.equals(part.plannedRanges)) {
            part.plannedRanges = List.copyOf(ranges);
            List<ByteRange> retainedRanges = new ArrayList<>(ranges);
            readers.forEach(reader -> reader.addIndexRanges(retainedRanges));
            Objects.requireNonNull(input).retainRanges(retainedRanges);
        }
        ranges.add(missedRange);
        return new ReadPlan(ranges, isFirstPlan);
    }

    private IntStream streamFilterIndexes() {
        return activeSteps.stream().flatMapToInt(step -> Arrays.stream(step.predicate.columnIndexes()));
    }

    private List<ColumnReader> listReaders(IntStream columnIndexes) {
        return columnIndexes
                .distinct()
                .mapToObj(index -> columns[index].findReader())
                .filter(Objects::nonNull)
                .toList();
    }

    private double getPlannedFraction(List<ColumnReader> readers, RowGroup rowGroup) {
        return (double) maxPlannedBytes / (double) Math.max(1, sumChunkBytes(readers, rowGroup));
    }

    /** A probe requests each column of the filter by itself, and can save at most the other columns. */
    private boolean isProbeWorthItsRequests(
            RowGroup rowGroup, List<ColumnReader> filterReaders, List<ColumnReader> readers) {
        return sumChunkBytes(readers, rowGroup) - sumChunkBytes(filterReaders, rowGroup)
                >= (long) filterReaders.size() * Objects.requireNonNull(input).getRequestCostBytes();
    }

    private static long sumChunkBytes(List<ColumnReader> readers, RowGroup rowGroup) {
        return readers.stream()
                .mapToLong(reader -> reader.getChunkBytes(rowGroup))
                .sum();
    }

    private static RowSelection getRows(RowGroupPart part) {
        return Objects.requireNonNull(part.rows);
    }

    private int countStepRows(RowGroupPart part, int firstRow, int stepRowCount) {
        int rowCount =
                Math.min(stepRowCount - firstRow % stepRowCount, getRows(part).getRangeEnd(firstRow) - firstRow);
        return decoder.limitToPage(firstRow, rowCount);
    }

    private @Nullable Batch decodeRows(int firstRow, int rowCount, int groupRowCount) {
        Batch batch = decoder.decodeRows(firstRow, rowCount);
        if (batch == null) {
            return null;
        }
        long maxEntryCount = Math.max(
                MAX_NUMBER_DICTIONARY_SIZE,
                (long) groupRowCount * batch.rowCount() / rowCount / MIN_ROWS_PER_NUMBER_ENTRY);
        Vector[] outputs = new Vector[program.outputIndexes.length];
        for (int index = 0; index < outputs.length; index++) {
            outputs[index] = flattenLargeDictionary(batch.getColumn(index), maxEntryCount);
        }
        return new Batch(outputs, batch.rowCount());
    }

    private Vector flattenLargeDictionary(Vector vector, long maxEntryCount) {
        return vector instanceof DictionaryVector encoded
                        && encoded.dictionary().size() > maxEntryCount
                        && !(encoded.dictionary() instanceof BytesVector)
                ? pool.gatherRows(encoded.dictionary(), encoded.ids(), encoded.size())
                : vector;
    }
}
