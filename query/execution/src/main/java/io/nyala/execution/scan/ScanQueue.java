package io.nyala.execution.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.HeapBudget;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.metadata.file.FilePart;
import io.nyala.parquet.ByteRange;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.plan.ScanCost;
import io.nyala.plan.SystemColumns;
import io.nyala.storage.FileReadAccess;
import io.nyala.storage.local.OpenFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The files of one scan on this worker, handed to its instances in pieces of about one row group.
 *
 * <p>An instance parks a piece that has to wait for the disk, and takes another. That is the scan's read-ahead: it costs
 * cached pieces nothing, and its depth does not depend on the number of instances. A single instance returns rows in file
 * order. See journal/cold-reads.md.
 */
final class ScanQueue implements SourceFactory {
    static final int PIECE_ROW_COUNT = BatchFileWriter.ROW_GROUP_ROW_COUNT;

    private static final long ROWS_PER_INSTANCE = 50_000;

    /** Opening a file takes as long as reading this many rows of four columns. */
    private static final long FILE_COST_ROWS = Math.round(ScanCost.FILE_NANOS / ScanCost.estimateNanos(0, 1, 4));

    private static final int PREFETCH_FILE_COUNT = 8;

    /** The limit on parked pieces grows by two with each finished one, so a scan that ends early has read little in vain. */
    private static final int INITIAL_PARKED_COUNT = 16;

    private static final int MAX_PARKED_COUNT = 128;

    /** A cold scan alternates among up to this many files, since each may be on another disk. */
    private static final int MAX_INTERLEAVED_COUNT = 32;

    private static final long MAX_FOOTER_BYTES = HeapBudget.SCAN_FOOTERS.getLimitBytes();

    private record ReadStart(ParquetInput input, List<ByteRange> ranges, CompletableFuture<Void> completion) {}

    private final FileReadAccess store;
    private final ScanProgram program;
    private final List<ScanSplit> splits;
    private final OperatorContext context;
    private final boolean readsFiles;
    private final long totalRowCount;

    /** The splits of which some pieces, but not all, have been created. */
    @GuardedBy("this")
    private final List<SplitCursor> cursors = new ArrayList<>(1);

    @GuardedBy("this")
    private final NavigableSet<ScanPiece> parkedPieces =
            new TreeSet<>(Comparator.comparingLong(piece -> piece.sequenceNumber));

    @GuardedBy("this")
    private final Deque<CompletableFuture<Void>> idleReaders = new ArrayDeque<>(0);

    @GuardedBy("this")
    private int readerCount;

    @GuardedBy("this")
    private int splitIndex;

    @GuardedBy("this")
    private int prefetchIndex = 1;

    @GuardedBy("this")
    private long createdPieceCount;

    @GuardedBy("this")
    private long finishedPieceCount;

    @GuardedBy("this")
    private int pendingOpenCount;

    @GuardedBy("this")
    private boolean hasWaitedForOpen;

    @GuardedBy("this")
    private long largestFooterBytes;

    /** The sum of footerBytes over the unfinished splits. */
    @GuardedBy("this")
    private long footerBytes;

    /** Changed only within the monitor. */
    private final AtomicInteger deferredPieceCount = new AtomicInteger();

    ScanQueue(FileReadAccess store, ScanProgram program, List<ScanSplit> allSplits, OperatorContext context) {
        this.store = store;
        this.program = program;
        this.context = context;
        splits = program.selectSplits(allSplits, context.getEvaluationContext());
        readsFiles = program.scanColumns.stream().anyMatch(SystemColumns::isStored);
        long rowCount = 0;
        long partCount = 0;
        for (ScanSplit split : splits) {
            partCount += split.file() instanceof FilePart ? 1 : 0;
            rowCount += split.file().getPhysicalRowCount();
        }
        totalRowCount = rowCount;
        context.addToCounter("files", countFiles(splits));

        if (partCount > 0) {
            context.addToCounter("file parts", partCount);
        }
        if (splits.size() < allSplits.size()) {
            context.addToCounter("files pruned", countFiles(allSplits) - countFiles(splits));
        }
    }

    /** A divided file counts on the worker that has its first part. */
    private static long countFiles(List<ScanSplit> splits) {
        long fileCount = 0;
        for (ScanSplit split : splits) {
            fileCount += split.file().firstRow() == 0 ? 1 : 0;
        }
        return fileCount;
    }

    @Override
    public int getUsefulInstanceCount() {
        long pieceCount = 0;
        for (ScanSplit split : splits) {
            pieceCount += Math.ceilDiv(split.file().getPhysicalRowCount(), PIECE_ROW_COUNT);
        }
        long costRows = totalRowCount + splits.size() * FILE_COST_ROWS;
        return Math.clamp(Math.min(pieceCount, costRows / ROWS_PER_INSTANCE), 1, Integer.MAX_VALUE);
    }

    @Override
    public synchronized Source createSource() {
        readerCount++;
        return new ScanSource(this, store, program, context);
    }

    @Override
    public synchronized void close() {
        parkedPieces.forEach(ScanPiece::closeFile);
    }

    /** If false, the metadata's row counts and partition values are all that the scan needs. */
    boolean readsFiles() {
        return readsFiles;
    }

    int getFileCount() {
        return splits.size();
    }

    long getRowCountPerThread() {
        return totalRowCount / context.getThreadCount();
    }

    /** Returns whether a source may end before the last piece, which it may unless all others have ended. */
    synchronized boolean tryRemoveReader(@Nullable ScanPiece finishedPiece) {
        if (readerCount == 1) {
            return false;
        }
        recordFinish(finishedPiece);
        removeReader();
        return true;
    }

    /** Wakes all idle readers, since the removed one may have been woken for a piece. */
    synchronized void removeReader() {
        readerCount--;
        while (!idleReaders.isEmpty()) {
            wakeReader();
        }
    }

    /**
     * Returns a parked piece that can continue, a new piece, or null.
     *
     * @param finishedPiece the piece that the caller has just finished, if any
     * @param prefersNewPiece true after a piece that needed the disk, to keep the disk queues filled
     */
    @Nullable
    ScanPiece takePiece(@Nullable ScanPiece finishedPiece, boolean prefersNewPiece) {
        if (deferredPieceCount.get() > 0) {
            startDeferredReads();
        }
        return choosePiece(finishedPiece, prefersNewPiece);
    }

    /** Returns a future after which to call takePiece again. If no piece is left, removes the reader and returns null. */
    synchronized @Nullable CompletableFuture<?> awaitPiece() {
        if (findReadyPiece() != null || canCreatePiece()) {
            return Pipeline.READY;
        } else if (parkedPieces.isEmpty()) {
            removeReader();
            return null;
        }
        CompletableFuture<Void> future = new CompletableFuture<>();
        idleReaders.push(future);
        return future;
    }

    /** Parks piece until future has completed in any way. */
    synchronized void parkUntil(ScanPiece piece, CompletableFuture<?> future) {
        parkedPieces.add(piece);
        piece.readyFuture = future;
        future.whenComplete((_, _) -> wakeReader());
    }

    /** Parks piece until file, which is its own, has been opened or has failed. */
    synchronized void parkForOpen(ScanPiece piece, CompletableFuture<OpenFile> file) {
        pendingOpenCount++;
        hasWaitedForOpen = true;
        parkUntil(
                piece,
                file.whenComplete((opened, _) -> recordOpen(piece, opened)).handle((_, _) -> true));
    }

    /** Counts the footer of cursor's file until its last piece has finished. Repeated calls have no effect. */
    synchronized void recordFooter(SplitCursor cursor, ParquetFooter footer) {
        if (cursor.footerBytes == 0) {
            cursor.footerBytes = footer.getRetainedBytes();
            footerBytes += cursor.footerBytes;
            largestFooterBytes = Math.max(largestFooterBytes, cursor.footerBytes);
        }
    }

    /** Returns one reader's part of the counted footers, or 0 while all of them have come from a cache. */
    synchronized long getFooterBytesPerReader() {
        return hasWaitedForOpen ? footerBytes / Math.max(1, readerCount) : 0;
    }

    /** Parks piece until ranges of its file, of which there is at least one, have been read. */
    void parkForReads(ScanPiece piece, List<ByteRange> ranges) {
        synchronized (this) {
            piece.deferredRanges = ranges;
            deferredPieceCount.incrementAndGet();
            parkedPieces.add(piece);
        }
        startDeferredReads();
    }

    private synchronized @Nullable ScanPiece choosePiece(@Nullable ScanPiece finishedPiece, boolean prefersNewPiece) {
        recordFinish(finishedPiece);
        ScanPiece piece = findReadyPiece();
        if ((piece == null || prefersNewPiece) && canCreatePiece()) {
            piece = createPiece();
        } else if (piece == null) {
            return null;
        }
        parkedPieces.remove(piece);
        piece.isAhead = parkedPieces.lower(piece) != null;
        piece.mayReturnRows = !piece.isAhead || readerCount > 1;
        return piece;
    }

    @GuardedBy("this")
    private void recordFinish(@Nullable ScanPiece piece) {
        if (piece != null) {
            piece.cursor.unfinishedPieceCount--;
            finishedPieceCount++;
            if (piece.cursor.unfinishedPieceCount == 0 && !cursors.contains(piece.cursor)) {
                footerBytes -= piece.cursor.footerBytes;
            }
        }
    }

    /**
     * The first files are opened before the size of any footer is known. One whose footer does not fit is closed, unless a
     * reader needs it next, and is opened again after the earlier pieces.
     *
     * @param file null after a failure
     */
    private synchronized void recordOpen(ScanPiece piece, @Nullable OpenFile file) {
        pendingOpenCount--;
        if (file == null || piece.cursor.footerBytes > 0) {
            return;
        }
        if (footerBytes + file.footer().getRetainedBytes() > MAX_FOOTER_BYTES
                && parkedPieces.headSet(piece).size() >= Math.max(1, readerCount)) {
            largestFooterBytes = Math.max(largestFooterBytes, file.footer().getRetainedBytes());
            piece.closeFile();
            piece.awaitsEarlierPieces = true;
        } else {
            recordFooter(piece.cursor, file.footer());
        }
    }

    @GuardedBy("this")
    private boolean canOpenAhead() {
        return footerBytes + (pendingOpenCount + 1) * largestFooterBytes <= MAX_FOOTER_BYTES;
    }

    /** Runs outside the monitor, since a woken disk thread often preempts this one. */
    private void startDeferredReads() {
        for (ReadStart start = pollReadStart(); start != null; start = pollReadStart()) {
            CompletableFuture<Void> completion = start.completion;
            start.input.readRanges(start.ranges).whenComplete((_, _) -> {
                completion.complete(null);
                wakeReader();
            });
        }
    }

    /** The first piece needs no room in the budget, since its reads can do without buffers. */
    private synchronized @Nullable ReadStart pollReadStart() {
        if (deferredPieceCount.get() == 0) {
            return null;
        }
        ScanPiece piece = parkedPieces.first();
        while (piece.deferredRanges.isEmpty()) {
            piece = Objects.requireNonNull(parkedPieces.higher(piece));
        }
        List<ByteRange> ranges = piece.deferredRanges;
        if (piece != parkedPieces.first()
                && !context.getReadBudget()
                        .canReadAhead(
                                ranges.stream().mapToLong(ByteRange::getLength).sum())) {
            return null;
        }
        ReadStart start = new ReadStart(
                Objects.requireNonNull(piece.file).resultNow().input(), ranges, new CompletableFuture<>());
        piece.readyFuture = start.completion;
        piece.deferredRanges = List.of();
        deferredPieceCount.decrementAndGet();
        return start;
    }

    private void wakeReader() {
        CompletableFuture<Void> reader;
        synchronized (this) {
            reader = idleReaders.poll();
        }
        if (reader != null) {
            reader.complete(null);
        }
    }

    @GuardedBy("this")
    private @Nullable ScanPiece findReadyPiece() {
        for (ScanPiece piece : parkedPieces) {
            if (piece.readyFuture.isDone()
                    && piece.deferredRanges.isEmpty()
                    && (!piece.awaitsEarlierPieces || piece == parkedPieces.first())) {
                return piece;
            }
        }
        return null;
    }

    /** Remote files are not opened ahead, since an open one pins its space in the cache. */
    @GuardedBy("this")
    private boolean canCreatePiece() {
        ScanSplit next = cursors.isEmpty() ? findNextSplit() : cursors.getFirst().split;
        return next != null
                && (parkedPieces.isEmpty()
                        || createdPieceCount - finishedPieceCount < readerCount
                        || (next.remoteWorkerNames().isEmpty()
                                && deferredPieceCount.get() == 0
                                && (!cursors.isEmpty() || canOpenAhead())
                                && parkedPieces.size()
                                        < Math.min(MAX_PARKED_COUNT, INITIAL_PARKED_COUNT + 2 * finishedPieceCount)));
    }

    @GuardedBy("this")
    private ScanPiece createPiece() {
        SplitCursor cursor = chooseCursor();
        long endRow = cursor.split.file().firstRow() + cursor.split.file().getPhysicalRowCount();
        long firstRow = cursor.nextRow;
        cursor.nextRow = Math.min(endRow, firstRow + PIECE_ROW_COUNT);
        cursor.unfinishedPieceCount++;
        if (cursor.nextRow == endRow) {
            cursors.remove(cursor);
        }
        while (readsFiles && prefetchIndex < Math.min(splits.size(), splitIndex - 1 + PREFETCH_FILE_COUNT)) {
            splits.get(prefetchIndex++).prefetchRemoteFile(store);
        }
        return new ScanPiece(cursor, createdPieceCount++, firstRow, cursor.nextRow);
    }

    /** The files of a scan with a dynamic filter are sorted so that the first ones exclude the others. */
    @GuardedBy("this")
    private SplitCursor chooseCursor() {
        boolean interleaves = !parkedPieces.isEmpty() && readerCount > 1 && !program.hasDynamicFilter();
        ScanSplit next = findNextSplit();
        if (next != null
                && (cursors.isEmpty()
                        || (interleaves
                                && cursors.size() < MAX_INTERLEAVED_COUNT
                                && canOpenAhead()
                                && next.remoteWorkerNames().isEmpty()))) {
            splitIndex++;
            cursors.add(new SplitCursor(next, next.readDeletedRows(store)));
        }
        return interleaves
                ? Collections.min(cursors, Comparator.comparingInt(cursor -> cursor.unfinishedPieceCount))
                : cursors.getFirst();
    }

    @GuardedBy("this")
    private @Nullable ScanSplit findNextSplit() {
        while (splitIndex < splits.size() && splits.get(splitIndex).file().getPhysicalRowCount() == 0) {
            splitIndex++;
        }
        return splitIndex < splits.size() ? splits.get(splitIndex) : null;
    }
}
