package io.nyala.execution.scan;

import io.nyala.storage.read.LiveRows;
import io.nyala.vector.ArrayPool;
import io.nyala.vector.Batch;
import io.nyala.vector.RowBitmaps;
import io.nyala.vector.Vector;
import io.nyala.vector.kernel.Selection;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Filters and decodes a range of rows with late materialization: each predicate decodes its columns only for the rows that passed
 * the previous ones, and the other output columns are decoded last. Confined to one thread at a time.
 */
final class StepDecoder {
    private final ScanColumnSource[] columns;
    private final int[] outputIndexes;
    private final List<FilterStep> steps;
    private final EncodedFilter encodedFilter;
    private final ArrayPool pool;

    /** For each column, the index of the last of steps that reads it; beyond all of them for an output. */
    private final int[] lastUses;

    /** The decoded columns that are still needed, with one row for each of selection. */
    private final @Nullable Vector[] vectors;

    private final Selection selection = new Selection();

    /** The rows of vectors that have passed the latest step. */
    private final Selection passedRows = new Selection();

    /** The result of a test that ignores selection. */
    private long[] maskBits = new long[0];

    private @Nullable RoaringBitmap deletedRows;
    private long firstRowIndex;
    private boolean isSelective;

    /** @param steps the caller changes it before each startRowGroup */
    StepDecoder(ScanColumnSource[] columns, int[] outputIndexes, List<FilterStep> steps, ArrayPool pool) {
        this.columns = columns;
        this.outputIndexes = outputIndexes;
        this.steps = steps;
        this.pool = pool;
        encodedFilter = new EncodedFilter(columns);
        lastUses = new int[columns.length];
        vectors = new Vector[columns.length];
    }

    /** @param rowIndex the index in the file, and in newDeletedRows, of the row group's first row */
    void startRowGroup(long rowIndex, @Nullable RoaringBitmap newDeletedRows) {
        firstRowIndex = rowIndex;
        deletedRows = newDeletedRows;
        for (int stepIndex = 0; stepIndex < steps.size(); stepIndex++) {
            for (int columnIndex : steps.get(stepIndex).predicate.columnIndexes()) {
                lastUses[columnIndex] = stepIndex;
            }
        }
        for (int columnIndex : outputIndexes) {
            lastUses[columnIndex] = Integer.MAX_VALUE;
        }
    }

    /** Whether few of the latest rows have passed. */
    boolean isSelective() {
        return isSelective;
    }

    /** See EncodedFilter.limitToPage. */
    int limitToPage(int firstRow, int rowCount) {
        return encodedFilter.limitToPage(steps, firstRow, rowCount);
    }

    /** Returns the passing rows, as offsets from firstRow. The result is valid until the next call. */
    Selection filterRows(int firstRow, int rowCount) {
        try {
            applySteps(firstRow, rowCount);
            return selection;
        } finally {
            Arrays.fill(vectors, null);
        }
    }

    /** Returns the output columns of the passing rows, or null if there is none. */
    @Nullable
    Batch decodeRows(int firstRow, int rowCount) {
        try {
            applySteps(firstRow, rowCount);
            if (selection.getSize() == 0) {
                return null;
            }
            loadColumns(outputIndexes, firstRow);
            Vector[] outputs = new Vector[outputIndexes.length];
            for (int index = 0; index < outputs.length; index++) {
                outputs[index] = Objects.requireNonNull(vectors[outputIndexes[index]]);
            }
            return new Batch(outputs, selection.getSize());
        } finally {
            Arrays.fill(vectors, null);
        }
    }

    long getRetainedBytes() {
        return selection.getRetainedBytes() + passedRows.getRetainedBytes();
    }

    private void applySteps(int firstRow, int rowCount) {
        selection.selectAll(rowCount);
        encodedFilter.startRows();
        // Deleted rows go before any predicate that could raise an error for one of them.
        int deletionIndex =
                isSelective && !steps.isEmpty() && steps.getFirst().predicate.isReorderable() ? 1 : 0;
        for (int stepIndex = 0; stepIndex <= steps.size() && selection.getSize() > 0; stepIndex++) {
            if (stepIndex == deletionIndex && deletedRows != null) {
                long[] bits = prepareMask(rowCount);
                LiveRows.matchRows(deletedRows, Math.toIntExact(firstRowIndex + firstRow), rowCount, bits);
                retainMask(stepIndex - 1);
            }
            if (stepIndex < steps.size() && selection.getSize() > 0) {
                applyStep(stepIndex, firstRow);
            }
        }
        isSelective = selection.getSize() <= rowCount / 4;
    }

    private void applyStep(int stepIndex, int firstRow) {
        FilterStep step = steps.get(stepIndex);
        int inputCount = selection.getSize();
        int rowCount = selection.getRowCount();
        if (selection.isDense()
                && encodedFilter.tryMatchRows(step, vectors, firstRow, selection, prepareMask(rowCount))) {
            retainMask(stepIndex);
        } else {
            loadColumns(step.predicate.columnIndexes(), firstRow);
            step.filterBatch(new Batch(vectors.clone(), inputCount), passedRows);
            narrowVectors(stepIndex);
            selection.retainIndexes(passedRows);
        }
        step.recordRows(inputCount, selection.getSize());
    }

    private void loadColumns(int[] columnIndexes, int firstRow) {
        for (int index : columnIndexes) {
            if (vectors[index] == null) {
                vectors[index] = columns[index].readRows(firstRow, selection);
            }
        }
    }

    private long[] prepareMask(int rowCount) {
        if (maskBits.length < RowBitmaps.getWordCount(rowCount)) {
            maskBits = new long[RowBitmaps.getWordCount(rowCount)];
        }
        return maskBits;
    }

    /** Keeps the rows of maskBits in selection, and in the columns that are needed after the step at stepIndex. */
    private void retainMask(int stepIndex) {
        if (hasVectors()) {
            int rowCount = selection.getRowCount();
            RowBitmaps.extractBits(maskBits, selection.getBits(), rowCount, passedRows.prepareBits(rowCount));
            passedRows.acceptBits(selection.getSize());
            narrowVectors(stepIndex);
        }
        selection.retainBits(maskBits);
    }

    private boolean hasVectors() {
        for (Vector vector : vectors) {
            if (vector != null) {
                return true;
            }
        }
        return false;
    }

    /** Keeps passedRows of the columns that are needed after the step at stepIndex. */
    private void narrowVectors(int stepIndex) {
        for (int index = 0; index < vectors.length; index++) {
            Vector vector = vectors[index];
            vectors[index] = vector != null && lastUses[index] > stepIndex && passedRows.getSize() > 0
                    ? passedRows.selectValues(vector, pool)
                    : null;
        }
    }
}
