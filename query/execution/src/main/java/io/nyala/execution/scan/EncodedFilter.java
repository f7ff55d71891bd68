package io.nyala.execution.scan;

import io.nyala.parquet.read.ColumnReader;
import io.nyala.vector.Vector;
import io.nyala.vector.kernel.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies steps of a scan's filter to the bit-packed dictionary ids of their pages. Confined to one thread at a time. See
 * journal/encoded-filters.md.
 */
final class EncodedFilter {
    /** Fewer rows do not amortize a lookup table. */
    private static final int MIN_ROW_COUNT = 1024;

    private final ScanColumnSource[] columns;

    /** The readers that have matched the current rows, which they can do only once. */
    private final List<ColumnReader> usedReaders = new ArrayList<>();

    EncodedFilter(ScanColumnSource[] columns) {
        this.columns = columns;
    }

    /** Returns how many of rowCount rows to examine at once, so that they lie in one page of the first step's column. */
    int limitToPage(List<FilterStep> steps, int firstRow, int rowCount) {
        ColumnReader reader = steps.isEmpty() ? null : findReader(steps.getFirst(), rowCount);
        int encodedCount = reader == null ? 0 : reader.countEncodedRows(firstRow);
        return encodedCount < MIN_ROW_COUNT ? rowCount : Math.min(rowCount, encodedCount);
    }

    void startRows() {
        usedReaders.clear();
    }

    /**
     * Fills bits with the result of step for all rows of selection, which are offsets from firstRow, or returns false if step
     * needs decoded values. No predicate raises an error here.
     *
     * @param vectors the columns that have been decoded for these rows
     */
    boolean tryMatchRows(FilterStep step, @Nullable Vector[] vectors, int firstRow, Selection selection, long[] bits) {
        int rowCount = selection.getRowCount();
        ColumnReader reader = findReader(step, rowCount);
        if (reader == null
                || vectors[step.predicate.columnIndexes()[0]] != null
                || usedReaders.contains(reader)
                || reader.countEncodedRows(firstRow) < rowCount) {
            return false;
        }
        byte[] entryFlags = step.matchEntries(reader.getPageDictionary(), selection.getSize());
        if (entryFlags == null) {
            return false;
        } else if (!step.hasPassingEntry()) {
            Arrays.fill(bits, 0);
            return true;
        }
        usedReaders.add(reader);
        reader.matchRows(firstRow, rowCount, entryFlags, bits);
        return true;
    }

    private @Nullable ColumnReader findReader(FilterStep step, int rowCount) {
        int[] columnIndexes = step.predicate.columnIndexes();
        return rowCount >= MIN_ROW_COUNT && columnIndexes.length == 1 && !columns[columnIndexes[0]].validatesValues()
                ? columns[columnIndexes[0]].findReader()
                : null;
    }
}
