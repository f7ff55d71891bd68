package io.nyala.execution.scan;

import io.nyala.parquet.read.RowSelection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** What the pieces of one split share. The monitor of their ScanQueue guards the mutable fields. */
final class SplitCursor {
    final ScanSplit split;
    /** Null if the file has no deletion vector. */
    final @Nullable CompletableFuture<RoaringBitmap> deletedRows;
    /** An argument for RowGroupPruner.selectRows. Its values are not modified. */
    final Map<Long, RowSelection> sharedSelections = new ConcurrentHashMap<>();

    /** The first row of the next piece. */
    long nextRow;

    int unfinishedPieceCount;

    /** The size of the file's footer, or 0 until the scan keeps it. */
    long footerBytes;

    /** For a file without a deletion vector. */
    SplitCursor(ScanSplit split) {
        this(split, null);
    }

    SplitCursor(ScanSplit split, @Nullable CompletableFuture<RoaringBitmap> deletedRows) {
        this.deletedRows = deletedRows;
        this.split = split;
        this.nextRow = split.file().firstRow();
    }
}
