package io.nyala.execution.scan;

import io.nyala.parquet.read.ColumnReader;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowBitmaps;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the leading steps of a scan's filter to the bit-packed dictionary ids of their pages, and combines their results as
 * bitmaps. Confined to one thread at a time. See journal/encoded-filters.md.
 */
final class EncodedFilter {
    /** Fewer rows do not amortize a lookup table. */
    private static final int MIN_ROW_COUNT = 1024;

    /** Once fewer than one in this many rows remain, unpacking only their ids is faster than testing all. */
    private static final int MAX_ROWS_PER_SELECTED_ROW = 4;

    private final ScanColumnSource[] columns;

    /** The readers that have matched the current rows, which they can do only once. */
    private final List<ColumnReader> usedReaders = new ArrayList<>();

    private long[] selectedBits = new long[0];
    private long[] stepBits = new long[0];
    private int selectedCount;

    EncodedFilter(ScanColumnSource[] columns) {
        this.columns = columns;
    }

    /** Returns how many of rowCount rows to examine at once, so that they lie in one page of the first step's column. */
    int limitToPage(List<FilterStep> steps, int firstRow, int rowCount) {
        ColumnReader reader = steps.isEmpty() ? null : findReader(steps.getFirst(), rowCount);
        int encodedCount = reader == null ? 0 : reader.countEncodedRows(firstRow);
        return encodedCount < MIN_ROW_COUNT ? rowCount : Math.min(rowCount, encodedCount);
    }

    /** Applies the longest possible prefix of steps to rowCount rows, and returns its length. No predicate raises an error here. */
    int applySteps(List<FilterStep> steps, int firstRow, int rowCount) {
        usedReaders.clear();
        selectedCount = rowCount;
        int stepCount = 0;
        while (stepCount < steps.size()
                && selectedCount > rowCount / MAX_ROWS_PER_SELECTED_ROW
                && tryApplyStep(steps.get(stepCount), firstRow, rowCount)) {
            stepCount++;
        }
        return stepCount;
    }

    /** Returns the number of rows that have passed applySteps. */
    int getSelectedCount() {
        return selectedCount;
    }

    /** Writes the rows that have passed applySteps, which must have applied a step, to selectedRows. */
    void selectRows(int rowCount, int[] selectedRows) {
        RowBitmaps.selectRows(selectedBits, rowCount, selectedRows);
    }

    private boolean tryApplyStep(FilterStep step, int firstRow, int rowCount) {
        ColumnReader reader = findReader(step, rowCount);
        if (reader == null || usedReaders.contains(reader) || reader.countEncodedRows(firstRow) < rowCount) {
            return false;
        }
        FlatVector dictionary = reader.getPageDictionary();
        byte[] entryFlags = step.matchEntries(dictionary, selectedCount);
        if (entryFlags == null) {
            return false;
        } else if (!step.hasPassingEntry()) {
            step.recordRows(selectedCount, 0);
            selectedCount = 0;
            return true;
        }
        if (selectedBits.length < RowBitmaps.getWordCount(rowCount)) {
            selectedBits = new long[RowBitmaps.getWordCount(rowCount)];
            stepBits = new long[selectedBits.length];
        }
        long[] bits = usedReaders.isEmpty() ? selectedBits : stepBits;
        usedReaders.add(reader);
        reader.matchRows(firstRow, rowCount, entryFlags, bits);
        int passedCount = RowBitmaps.intersectBits(selectedBits, bits, rowCount);
        step.recordRows(selectedCount, passedCount);
        selectedCount = passedCount;
        return true;
    }

    private @Nullable ColumnReader findReader(FilterStep step, int rowCount) {
        int[] columnIndexes = step.predicate.columnIndexes();
        return rowCount >= MIN_ROW_COUNT && columnIndexes.length == 1 && !columns[columnIndexes[0]].validatesValues()
                ? columns[columnIndexes[0]].findReader()
                : null;
    }
}
