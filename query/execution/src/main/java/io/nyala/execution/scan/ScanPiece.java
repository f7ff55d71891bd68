package io.nyala.execution.scan;

import io.nyala.execution.pipeline.Pipeline;
import io.nyala.parquet.ByteRange;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.storage.local.OpenFile;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The RowGroupParts of a split that start at a row from firstRow to endRow - 1. It is confined to one instance, or else parked
 * in its ScanQueue, whose monitor then guards it.
 */
final class ScanPiece {
    final SplitCursor cursor;
    final long sequenceNumber;
    final long firstRow;
    final long endRow;

    @Nullable
    CompletableFuture<OpenFile> file;
    /** The unfinished parts. Null until the footer has been read. */
    @Nullable
    Queue<RowGroupPart> parts;

    /** What the piece waits for while it is parked. */
    CompletableFuture<?> readyFuture = Pipeline.READY;
    /** The reads that it needs first, and that have not been started for lack of memory. */
    List<ByteRange> deferredRanges = List.of();
    /** Whether it may continue only once no earlier piece is parked. */
    boolean awaitsEarlierPieces;
    /** Whether an earlier piece was parked when this one was last taken. */
    boolean isAhead;

    boolean mayReturnRows;
    boolean hasWaitedForDisk;

    ScanPiece(SplitCursor cursor, long sequenceNumber, long firstRow, long endRow) {
        this.cursor = cursor;
        this.sequenceNumber = sequenceNumber;
        this.firstRow = firstRow;
        this.endRow = endRow;
    }

    /** @param partRowCounts returns the rows per part of a row group, and must do so alike for all pieces of the split */
    Queue<RowGroupPart> listParts(ParquetFooter footer, ToIntFunction<RowGroup> partRowCounts) {
        Queue<RowGroupPart> result = new ArrayDeque<>(2);
        long groupStart = 0;
        for (RowGroup rowGroup : footer.rowGroups()) {
            long start = Math.max(0, firstRow - groupStart);
            long end = Math.min(rowGroup.rowCount(), endRow - groupStart);
            if (start < end) {
                long partRowCount = partRowCounts.applyAsInt(rowGroup);
                for (long row = Math.ceilDiv(start, partRowCount) * partRowCount; row < end; row += partRowCount) {
                    result.add(new RowGroupPart(
                            rowGroup, groupStart, (int) row, (int) Math.min(rowGroup.rowCount(), row + partRowCount)));
                }
            }
            groupStart += rowGroup.rowCount();
        }
        return result;
    }

    /** Also cancels the piece's reads. */
    void closeFile() {
        if (file != null) {
            file.thenAccept(OpenFile::close);
            file = null;
        }
    }
}
