package io.nyala.execution.scan;

import io.nyala.parquet.ByteRange;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.read.RowSelection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a row group from nextRow to endRow - 1, with all that another instance needs to continue their scan. Confined
 * to the holder of its ScanPiece.
 */
final class RowGroupPart {
    enum Stage {
        /** Every page so far was in the page cache, so no read has been planned. */
        CACHED,
        /** The filter is evaluated from probeRow on, to find the pages of the other columns that need not be read. */
        PROBING,
        /** The selected rows are read in all columns. */
        READING
    }

    final RowGroup rowGroup;
    /** The index in the file of the row group's first row. */
    final long firstRowIndex;

    final int endRow;
    int nextRow;
    int probeRow;
    /** The rows that neither pruning nor a probe has excluded. Null before pruning. */
    @Nullable
    RowSelection rows;

    Stage stage = Stage.CACHED;
    /** The page ranges that were planned last in this stage. */
    List<ByteRange> plannedRanges = List.of();

    RowGroupPart(RowGroup rowGroup, long firstRowIndex, int firstRow, int endRow) {
        this.rowGroup = rowGroup;
        this.firstRowIndex = firstRowIndex;
        this.endRow = endRow;
        nextRow = firstRow;
    }

    boolean isFinished() {
        return nextRow >= endRow;
    }
}
