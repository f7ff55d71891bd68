package io.nyala.execution.scan;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.execution.memory.InFlightMemory;
import io.nyala.execution.memory.MemoryContentionException;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.memory.PageAllowance;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.scan.RowGroupScanner.ReadPlan;
import io.nyala.execution.task.TaskGroup;
import io.nyala.metadata.file.FilePart;
import io.nyala.parquet.UncachedRangeException;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.read.PageSizeException;
import io.nyala.storage.FileReadAccess;
import io.nyala.storage.local.OpenFile;
import io.nyala.vector.ArrayPool;
import io.nyala.vector.Batch;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One instance of a scan: takes pieces from the shared queue, opens their files, and reads their row groups. */
final class ScanSource implements Source {
    /** Pages up to this size need no grant. */
    private static final long MIN_GRANTED_BYTES = PageAllowance.BYTES_PER_THREAD;
    /** The allowance is updated in steps of this size, since that takes the lock of the pool. */
    private static final long ALLOWANCE_STEP_BYTES = 128 << 10;

    private final ScanQueue queue;
    private final FileReadAccess store;
    private final ScanProgram program;
    private final OperatorContext context;
    private final ArrayPool pool = new ArrayPool();
    private final InFlightMemory inFlightMemory;
    private @Nullable RowGroupScanner scanner;
    private @Nullable MemoryReservation reservation;
    private @Nullable ScanPiece piece;
    /** The parts of piece, once the scanner has opened its file. */
    private @Nullable Queue<RowGroupPart> parts;

    private @Nullable OpenFile file;
    /** Its file stays open until the next piece is known, which may belong to the same split. */
    private @Nullable ScanPiece finishedPiece;

    private CompletableFuture<?> readyFuture = Pipeline.READY;
    private boolean prefersNewPiece;

    private long grantedBytes = MIN_GRANTED_BYTES;
    private long allowanceBytes;

    /** This instance's part of the scan's loaded footers, when it last opened a piece. */
    private long footerBytes;

    private long diskWaitCount;
    private boolean wasDeferred;

    /** Whether the last batch, whose arrays belong to pool, may still be read. */
    private boolean isBatchInUse;

    private boolean isFinished;

    ScanSource(ScanQueue queue, FileReadAccess store, ScanProgram program, OperatorContext context) {
        this.queue = queue;
        this.store = store;
        this.program = program;
        this.context = context;
        this.inFlightMemory = context.createInFlightMemory();
    }

    @Override
    public @Nullable Batch pollBatch() {
        if (!readyFuture.isDone()) {
            return null;
        }
        readyFuture = Pipeline.READY;
        if (piece == null) {
            boolean followsFinishedPiece = finishedPiece != null;
            piece = takePiece();
            if (piece == null) {
                return null;
            } else if (queue.readsFiles() && (scanner == null || followsFinishedPiece)) {
                reservePageMemory();
            }
        }
        if (isBatchInUse) {
            pool.detachArrays();
        } else {
            pool.recycleArrays();
        }
        Batch batch = advancePiece(piece);
        isBatchInUse = batch != null;
        requestPageMemory();
        return batch;
    }

    @Override
    public void recycleBatch() {
        isBatchInUse = false;
    }

    @Override
    public boolean isFinished() {
        return isFinished;
    }

    @Override
    public CompletableFuture<?> getReadyFuture() {
        if (!readyFuture.isDone()) {
            // Like a batch in flight, the arrays have no reservation, so an instance does not keep them while it waits.
            pool.detachArrays();
            if (scanner != null) {
                scanner.dropArrays();
            }
        }
        return readyFuture;
    }

    @Override
    public void close() {
        if (piece != null) {
            piece.closeFile();
        }
        closeFinishedPiece();
        if (!isFinished) {
            queue.removeReader();
        }
        if (reservation != null) {
            reservation.close();
        }
        setAllowanceBytes(0);
        inFlightMemory.close();
        if (scanner != null) {
            scanner.reportCounters(context);
            scanner.releaseBuffers();
            scanner = null;
        }
        if (diskWaitCount > 0) {
            context.addToCounter("disk waits", diskWaitCount);
        }
    }

    private @Nullable Batch advancePiece(ScanPiece current) {
        try {
            parts = parts == null ? openParts(current) : parts;
            return parts == null ? null : readParts(current, parts);
        } catch (NyalaException e) {
            if (!current.isAhead) {
                throw current.cursor.split.describeError(e);
            }
            // Earlier pieces may satisfy the query. If they do not, this one is tried again.
            parkBehindEarlierPieces(current);
            return null;
        }
    }

    /** Returns null, and parks current, if its file has yet to be opened, or its deletion vector to be read. */
    private @Nullable Queue<RowGroupPart> openParts(ScanPiece current) {
        CompletableFuture<?> deletedRows = current.cursor.deletedRows;
        if (deletedRows != null && !deletedRows.isDone()) {
            detachPiece(current, true);
            queue.parkUntil(current, deletedRows);
            return null;
        }
        if (!queue.readsFiles()) {
            getScanner().openFile(current.cursor, null);
            RowGroup rows = new RowGroup((int) (current.endRow - current.firstRow), List.of(), true);
            return new ArrayDeque<>(List.of(new RowGroupPart(rows, current.firstRow, 0, rows.rowCount())));
        }
        if (current.file == null) {
            current.file =
                    current.cursor.split.openFile(store, context.getReadBudget().getAccount());
        }
        CompletableFuture<OpenFile> pendingFile = current.file;
        if (!pendingFile.isDone()) {
            detachPiece(current, true);
            queue.parkForOpen(current, pendingFile);
            return null;
        }
        file = Futures.awaitResult(pendingFile);
        queue.recordFooter(current.cursor, file.footer());
        footerBytes = queue.getFooterBytesPerReader();
        getScanner().openFile(current.cursor, file);
        if (current.parts == null) {
            // The workers that share a file must divide its row groups alike, so all choose the smallest parts.
            long rowCountPerThread = current.cursor.split.file() instanceof FilePart ? 0 : queue.getRowCountPerThread();
            current.parts = current.listParts(
                    file.footer(), rowGroup -> getScanner().choosePartRowCount(rowGroup, rowCountPerThread));
        }
        return current.parts;
    }

    private @Nullable Batch readParts(ScanPiece current, Queue<RowGroupPart> remainingParts) {
        RowGroupPart part = remainingParts.peek();
        if (part == null) {
            finishPiece(current);
            return null;
        } else if (shouldDefer()) {
            wasDeferred = true;
            readyFuture = TaskGroup.DEFERRED;
            return null;
        }
        Batch batch;
        try {
            batch = getScanner().readBatch(part, current.mayReturnRows);
        } catch (UncachedRangeException e) {
            startReads(current, getScanner().planReads(part, e.getRange()));
            return null;
        } catch (PageSizeException e) {
            throw PageAllowance.createLongValueRefusal(e.getPageBytes());
        }
        if (batch != null && !current.mayReturnRows) {
            parkBehindEarlierPieces(current);
            return null;
        } else if (part.isFinished()) {
            remainingParts.remove();
            if (file != null) {
                file.input().retainRanges(List.of());
            }
            if (remainingParts.isEmpty()) {
                finishPiece(current);
            }
        }
        return batch;
    }

    private void startReads(ScanPiece current, ReadPlan plan) {
        if (plan.ranges().isEmpty()) {
            return;
        }
        diskWaitCount++;
        if (plan.isParkable()) {
            detachPiece(current, true);
            queue.parkForReads(current, plan.ranges());
        } else {
            readyFuture = Objects.requireNonNull(file).input().readRanges(plan.ranges());
        }
    }

    private void finishPiece(ScanPiece current) {
        detachPiece(current, current.hasWaitedForDisk);
        finishedPiece = current;
    }

    private void parkBehindEarlierPieces(ScanPiece current) {
        current.awaitsEarlierPieces = true;
        detachPiece(current, false);
        queue.parkUntil(current, Pipeline.READY);
    }

    /** Call before the queue gets current back, since another instance may take it at once. */
    private void detachPiece(ScanPiece current, boolean neededDisk) {
        current.hasWaitedForDisk |= neededDisk;
        prefersNewPiece = neededDisk;
        piece = null;
        parts = null;
    }

    /** Without it, pages would be charged only when the next piece is opened. */
    private void requestPageMemory() {
        if (reservation == null) {
            return;
        }
        long pageBytes = getScanner().getRetainedBytes();
        // A permit includes MIN_GRANTED_BYTES per thread. An instance keeps further pages whether or not they are
        // granted.
        long excessBytes = Math.max(0, pageBytes - MIN_GRANTED_BYTES);
        inFlightMemory.recordBytes(getScanner().getDecodedBytes() + footerBytes + excessBytes);
        if (pageBytes > grantedBytes) {
            grantedBytes = Math.max(MIN_GRANTED_BYTES, reservation.reserveUpTo(pageBytes));
        }
        long uncoveredBytes = Math.clamp(pageBytes - reservation.getCoveredBytes(), 0, MIN_GRANTED_BYTES);
        setAllowanceBytes(uncoveredBytes / ALLOWANCE_STEP_BYTES * ALLOWANCE_STEP_BYTES);
    }

    private void setAllowanceBytes(long byteCount) {
        if (byteCount != allowanceBytes) {
            context.getPageAllowance().addBytes(byteCount - allowanceBytes, context.getThreadCount());
            allowanceBytes = byteCount;
        }
    }

    /** Once the query's pages exceed their allowance, an instance without pages lets those that have some finish first. */
    private boolean shouldDefer() {
        return !wasDeferred
                && queue.readsFiles()
                && getScanner().getRetainedBytes() < ALLOWANCE_STEP_BYTES
                && context.getPageAllowance().isExhausted(context.getThreadCount());
    }

    /** An instance whose pages have not been granted leaves the remaining pieces to the others, and so frees its pages. */
    private @Nullable ScanPiece takePiece() {
        boolean exceedsGrant = scanner == null ? !requestReaderMemory() : scanner.getRetainedBytes() > grantedBytes;
        isFinished = isFinished || (exceedsGrant && queue.tryRemoveReader(finishedPiece));
        ScanPiece next = isFinished ? null : queue.takePiece(finishedPiece, prefersNewPiece);
        if (next != null && next.file == null && finishedPiece != null && finishedPiece.cursor == next.cursor) {
            next.file = finishedPiece.file;
            finishedPiece = null;
        }
        closeFinishedPiece();
        if (next == null && !isFinished) {
            CompletableFuture<?> future = queue.awaitPiece();
            isFinished = future == null;
            readyFuture = future == null ? Pipeline.READY : future;
        }
        return next;
    }

    /** Returns whether the memory of the readers has been granted, or needs no grant. Call before they are created. */
    private boolean requestReaderMemory() {
        long byteCount = getChargedReaderBytes();
        if (byteCount > context.getPageAllowance().getMaxPageBytes()) {
            throw new MemoryContentionException(
                    "out of memory: column readers of %d MiB need a permit on every worker".formatted(byteCount >> 20),
                    byteCount);
        }
        return byteCount == 0 || isFinished || getReservation().tryReserve(byteCount);
    }

    /** The PageAllowance covers smaller readers. */
    private long getChargedReaderBytes() {
        return queue.readsFiles() && program.readerBytes > MIN_GRANTED_BYTES ? program.readerBytes : 0;
    }

    private void reservePageMemory() {
        getReservation().setBytes(Math.max(getChargedReaderBytes(), getScanner().getRetainedBytes()));
        setAllowanceBytes(0);
    }

    private MemoryReservation getReservation() {
        if (reservation == null) {
            reservation = context.createReservation();
        }
        return reservation;
    }

    private void closeFinishedPiece() {
        if (finishedPiece != null) {
            finishedPiece.closeFile();
            finishedPiece = null;
        }
    }

    private RowGroupScanner getScanner() {
        if (scanner == null) {
            scanner = new RowGroupScanner(
                    program,
                    context.getEvaluationContext(),
                    queue.getFileCount(),
                    context.getReadBudget().getMaxPlannedBytes(),
                    pool);
            scanner.setMaxPageBytes(context.getPageAllowance().getMaxPageBytes());
        }
        return scanner;
    }
}
