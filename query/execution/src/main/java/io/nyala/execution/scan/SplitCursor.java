package io.nyala.execution.scan;

import io.nyala.parquet.read.RowSelection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What the pieces of one split share. The monitor of their ScanQueue guards the mutable fields. */
final class SplitCursor {
    final ScanSplit split;
    /** An argument for RowGroupPruner.selectRows. Its values are not modified. */
    final Map<Long, RowSelection> sharedSelections = new ConcurrentHashMap<>();

    /** The first row of the next piece. */
    long nextRow;

    int unfinishedPieceCount;

    SplitCursor(ScanSplit split) {
        this.split = split;
    }
}
