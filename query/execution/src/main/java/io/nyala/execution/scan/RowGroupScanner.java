package io.nyala.execution.scan;

import io.nyala.execution.filter.ColumnFilter;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.function.EvaluationContext;
import io.nyala.function.RowFilter;
import io.nyala.function.bounds.BoundsEvaluator;
import io.nyala.function.bounds.BoundsEvaluator.Outcome;
import io.nyala.function.expression.Expression;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.PendingReadException;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.storage.local.OpenFile;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads row groups with late materialization: each predicate decodes its columns only for the rows that passed the
 * previous ones, and the other output columns are decoded last. A method that throws PendingReadException has changed
 * nothing, and is called again. Confined to one thread at a time.
 */
final class RowGroupScanner {
    /** The rows examined per step while the filter is selective, so that batches do not become tiny. */
    private static final int WIDE_STEP_ROW_COUNT = 4 * Batch.TARGET_ROW_COUNT;

    /** Reading a page index costs about as much as decoding a column of fewer rows. */
    private static final int MIN_PAGE_INDEX_ROW_COUNT = 32_768;

    /** Operators gain from the ids of a larger dictionary of numbers only if many rows share each entry. */
    private static final int MAX_NUMBER_DICTIONARY_SIZE = 1024;

    private static final int MIN_ROWS_PER_NUMBER_ENTRY = 16;

    /** A predicate with its observed pass rate. */
    private static final class Step {
        private static final double MAX_USEFUL_PASS_RATE = 0.9;

        final ScanPredicate predicate;
        final RowFilter filter;

        @Nullable
        Expression boundsCondition;

        @Nullable
        BoundsEvaluator boundsEvaluator;

        long inputRowCount;
        long outputRowCount;

        Step(ScanPredicate predicate, RowFilter filter) {
            this.predicate = predicate;
            this.filter = filter;
        }

        double getRank() {
            return predicate.isReorderable() ? getPassRate() : 2;
        }

        double getPassRate() {
            return (outputRowCount + 1.0) / (inputRowCount + 2.0);
        }

        boolean isIneffectiveRuntimeFilter() {
            return predicate.runtimeFilter() != null
                    && inputRowCount >= 4 * WIDE_STEP_ROW_COUNT
                    && getPassRate() > MAX_USEFUL_PASS_RATE;
        }
    }

    private final ScanProgram program;
    private final EvaluationContext context;
    private final ScanColumnSource[] columns;
    private final ValueBounds[] columnBounds;
    private final List<Step> steps = new ArrayList<>();
    private final List<Step> activeSteps = new ArrayList<>();

    /** For each column, the index of the last of activeSteps that reads it; beyond all of them for an output. */
    private final int[] lastUses;

    /** A row passes only if it has a key of some lookup in each list. */
    private final List<List<KeyLookup>> keyLookups = new ArrayList<>();

    private final RowRangeSet skippedRows = new RowRangeSet();
    private int[] passedIndexes = new int[0];
    private int[] survivingRows = new int[0];
    private @Nullable ParquetInput input;
    private @Nullable RowGroup openRowGroup;
    private int nextRow;
    private int endRow;
    private int maxStepRowCount;
    private boolean isSelective;
    private long examinedRowCount;
    private long prunedRowCount;
    private long filteredRowCount;

    RowGroupScanner(ScanProgram program, EvaluationContext context) {
        this.program = program;
        columns = program.scanColumns.stream().map(ScanColumnSource::new).toArray(ScanColumnSource[]::new);
        this.context = context;
        columnBounds = new ValueBounds[columns.length];
        lastUses = new int[columns.length];
        for (ScanPredicate predicate : program.rowPredicates) {
            steps.add(new Step(predicate, predicate.compileFilter(program.columns, context)));
            keyLookups.addAll(KeyLookup.findLookups(predicate.condition(), program.columns));
        }
    }

    void openFile(ScanSplit split, OpenFile file) {
        input = file.input();
        for (ScanColumnSource column : columns) {
            column.openFile(split, file.footer().schema());
        }
    }

    /** Starts rowCount rows of a scan whose columns are all in the partition key. */
    void openPartitionRows(ScanSplit split, int rowCount) {
        for (ScanColumnSource column : columns) {
            column.openFile(split, null);
        }
        activeSteps.clear();
        activeSteps.addAll(steps);
        startRows(rowCount);
    }

    /** Leaves hasRows false if statistics exclude the whole row group. */
    void openRowGroup(RowGroup rowGroup) {
        ParquetInput source = Objects.requireNonNull(input);
        steps.sort(Comparator.comparingDouble(Step::getRank));
        activeSteps.clear();
        for (Step step : steps) {
            BoundsEvaluator evaluator = getBoundsEvaluator(step);
            for (int columnIndex : evaluator.getUsedColumnIndexes()) {
                columnBounds[columnIndex] = columns[columnIndex].getBounds(rowGroup);
            }
            Outcome outcome = evaluator.evaluateCondition(columnBounds);
            if (outcome == Outcome.NO_ROW) {
                prunedRowCount += rowGroup.rowCount();
                return;
            }
            boolean isNeeded = step.predicate.runtimeFilter() == null
                    ? outcome != Outcome.EVERY_ROW
                    : !step.isIneffectiveRuntimeFilter();
            if (isNeeded) {
                activeSteps.add(step);
            }
        }
        for (List<KeyLookup> alternatives : keyLookups) {
            if (alternatives.stream()
                    .noneMatch(
                            lookup -> columns[lookup.columnIndex()].mayContainAny(source, rowGroup, lookup.keys()))) {
                filteredRowCount += rowGroup.rowCount();
                return;
            }
        }
        skippedRows.clearRanges();
        if (rowGroup.rowCount() >= MIN_PAGE_INDEX_ROW_COUNT) {
            activeSteps.forEach(step -> prunePages(getBoundsEvaluator(step), source, rowGroup));
        }
        startRows(rowGroup.rowCount());
        skipPrunedRows();
        openRowGroup = rowGroup;
        for (ScanColumnSource column : columns) {
            column.openRowGroup(source, rowGroup);
            maxStepRowCount = Math.min(maxStepRowCount, column.getMaxBatchRowCount(rowGroup));
        }
    }

    /** @param rowIndex the index in the file of the first row that is opened next */
    void setFirstRowIndex(long rowIndex) {
        for (ScanColumnSource column : columns) {
            column.setFirstRowIndex(rowIndex);
        }
    }

    boolean hasRows() {
        return nextRow < endRow;
    }

    /** Examines the next rows, and returns null if none of them passes. */
    @Nullable
    Batch readBatch() {
        int firstRow = nextRow;
        int stepRowCount = isSelective || columns.length == 0
                ? maxStepRowCount
                : Math.min(maxStepRowCount, Batch.TARGET_ROW_COUNT);
        int rowCount = Math.min(
                stepRowCount - firstRow % stepRowCount, Math.min(endRow, skippedRows.getNextStart()) - firstRow);
        Batch batch = decodeRows(firstRow, rowCount);
        nextRow += rowCount;
        examinedRowCount += rowCount;
        skipPrunedRows();
        return batch;
    }

    private @Nullable Batch decodeRows(int firstRow, int rowCount) {
        Vector[] vectors = new Vector[columns.length];
        int[] rows = RowRanges.getSequence(rowCount);
        int selectedCount = rowCount;
        for (int stepIndex = 0; stepIndex < activeSteps.size() && selectedCount > 0; stepIndex++) {
            int passedCount = applyStep(activeSteps.get(stepIndex), vectors, firstRow, rows, selectedCount);
            if (passedCount < selectedCount && passedCount > 0) {
                rows = compactRows(vectors, rows, passedCount, stepIndex);
            }
            selectedCount = passedCount;
        }
        isSelective = selectedCount <= rowCount / 4;
        if (selectedCount == 0) {
            return null;
        }
        loadColumns(program.outputIndexes, vectors, firstRow, rows, selectedCount);
        long maxEntryCount = Math.max(
                MAX_NUMBER_DICTIONARY_SIZE, (long) endRow * selectedCount / rowCount / MIN_ROWS_PER_NUMBER_ENTRY);
        Vector[] outputs = new Vector[program.outputIndexes.length];
        for (int index = 0; index < outputs.length; index++) {
            outputs[index] = flattenLargeDictionary(vectors[program.outputIndexes[index]], maxEntryCount);
        }
        return new Batch(outputs, selectedCount);
    }

    long getRetainedBytes() {
        long byteCount = 8L * passedIndexes.length;
        for (ScanColumnSource column : columns) {
            byteCount += column.getRetainedBytes();
        }
        return byteCount;
    }

    void reportCounters(OperatorContext context) {
        context.addToCounter("rows examined", examinedRowCount);
        context.addToCounter(
                "bytes read",
                Arrays.stream(columns)
                        .mapToLong(ScanColumnSource::getReadByteCount)
                        .sum());
        if (prunedRowCount > 0) {
            context.addToCounter("rows pruned by statistics", prunedRowCount);
        }
        if (filteredRowCount > 0) {
            context.addToCounter("rows pruned by Bloom filters", filteredRowCount);
        }
    }

    private void startRows(int rowCount) {
        nextRow = 0;
        endRow = rowCount;
        maxStepRowCount = WIDE_STEP_ROW_COUNT;
        for (int stepIndex = 0; stepIndex < activeSteps.size(); stepIndex++) {
            for (int columnIndex : activeSteps.get(stepIndex).predicate.columnIndexes()) {
                lastUses[columnIndex] = stepIndex;
            }
        }
        for (int columnIndex : program.outputIndexes) {
            lastUses[columnIndex] = Integer.MAX_VALUE;
        }
    }

    private void prunePages(BoundsEvaluator evaluator, ParquetInput source, RowGroup rowGroup) {
        if (evaluator.getUsedColumnIndexes().length == 1) {
            int columnIndex = evaluator.getUsedColumnIndexes()[0];
            for (ValueBounds.OfPage page : columns[columnIndex].readPageBounds(source, rowGroup)) {
                columnBounds[columnIndex] = page.bounds();
                if (evaluator.evaluateCondition(columnBounds) == Outcome.NO_ROW) {
                    skippedRows.addRange(page.firstRow(), page.endRow());
                }
            }
        }
    }

    /** A runtime filter may have become stricter since the last call. */
    private BoundsEvaluator getBoundsEvaluator(Step step) {
        ColumnFilter filter = step.predicate.runtimeFilter();
        Expression condition =
                filter == null || !filter.filter().isDynamic() ? step.predicate.condition() : filter.getCondition();
        if (step.boundsEvaluator == null || !condition.equals(step.boundsCondition)) {
            step.boundsCondition = condition;
            step.boundsEvaluator = new BoundsEvaluator(condition, program.columns, context);
        }
        return step.boundsEvaluator;
    }

    private void skipPrunedRows() {
        int row = skippedRows.skipRanges(nextRow);
        prunedRowCount += row - nextRow;
        nextRow = row;
    }

    /** Leaves the indexes, among the selected rows, of those that pass in passedIndexes, and returns their count. */
    private int applyStep(Step step, Vector[] vectors, int firstRow, int[] rows, int selectedCount) {
        if (passedIndexes.length < selectedCount) {
            passedIndexes = new int[selectedCount];
            survivingRows = new int[selectedCount];
        }
        loadColumns(step.predicate.columnIndexes(), vectors, firstRow, rows, selectedCount);
        int passedCount = step.filter.filterRows(
                new Batch(vectors.clone(), selectedCount),
                RowRanges.getSequence(selectedCount),
                selectedCount,
                passedIndexes);
        step.inputRowCount += selectedCount;
        step.outputRowCount += passedCount;
        return passedCount;
    }

    private void loadColumns(int[] columnIndexes, Vector[] vectors, int firstRow, int[] rows, int selectedCount) {
        try {
            for (int index : columnIndexes) {
                if (vectors[index] == null) {
                    vectors[index] = columns[index].readRows(firstRow, rows, selectedCount);
                }
            }
        } catch (PendingReadException e) {
            throw restartAfterFetch(columnIndexes, e.getFuture());
        }
    }

    /** Fetches the columns in parallel, and rewinds all readers, since some have advanced past the step's first row. */
    private PendingReadException restartAfterFetch(int[] columnIndexes, CompletableFuture<?> missedRead) {
        CompletableFuture<?> fetches = CompletableFuture.allOf(Arrays.stream(columnIndexes)
                .mapToObj(index -> columns[index].fetchNextPages())
                .toArray(CompletableFuture<?>[]::new));
        for (ScanColumnSource column : columns) {
            column.openRowGroup(Objects.requireNonNull(input), Objects.requireNonNull(openRowGroup));
        }
        return new PendingReadException(CompletableFuture.allOf(fetches, missedRead));
    }

    /** Narrows the decoded columns that are still needed to the passed rows, and returns the new selection. */
    private int[] compactRows(@Nullable Vector[] vectors, int[] rows, int passedCount, int stepIndex) {
        for (int index = 0; index < vectors.length; index++) {
            Vector vector = vectors[index];
            vectors[index] = vector != null && lastUses[index] > stepIndex
                    ? vector.gatherRows(passedIndexes, passedCount)
                    : null;
        }
        int[] result = survivingRows;
        if (rows != result) {
            // No row had been dropped yet, so indexes are rows.
            survivingRows = passedIndexes;
            passedIndexes = result;
            return survivingRows;
        }
        for (int index = 0; index < passedCount; index++) {
            result[index] = result[passedIndexes[index]];
        }
        return result;
    }

    private static Vector flattenLargeDictionary(Vector vector, long maxEntryCount) {
        return vector instanceof DictionaryVector encoded
                        && encoded.dictionary().size() > maxEntryCount
                        && !(encoded.dictionary() instanceof BytesVector)
                ? encoded.toFlat()
                : vector;
    }
}
