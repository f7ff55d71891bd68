package io.nyala.execution.scan;

import io.nyala.common.Futures;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.memory.PageAllowance;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.scan.ScanQueue.Piece;
import io.nyala.execution.task.TaskGroup;
import io.nyala.parquet.PendingReadException;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.storage.FileStore;
import io.nyala.storage.local.OpenFile;
import io.nyala.vector.Batch;
import java.util.ArrayDeque;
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
    private final FileStore store;
    private final ScanProgram program;
    private final OperatorContext context;
    private final Queue<RowGroup> rowGroups = new ArrayDeque<>(2);
    private @Nullable RowGroupScanner scanner;
    private @Nullable MemoryReservation reservation;
    private @Nullable Piece piece;
    private @Nullable CompletableFuture<OpenFile> pendingFile;
    private @Nullable OpenFile file;
    private CompletableFuture<?> pendingRead = Pipeline.READY;
    /** The index in the file of the first row of rowGroups. */
    private long nextRowIndex;

    private long grantedBytes = MIN_GRANTED_BYTES;
    private long allowanceBytes;
    private long diskWaitCount;
    private boolean wasDeferred;
    private boolean isFinished;

    ScanSource(ScanQueue queue, FileStore store, ScanProgram program, OperatorContext context) {
        this.queue = queue;
        this.store = store;
        this.program = program;
        this.context = context;
    }

    @Override
    public @Nullable Batch pollBatch() {
        if (!pendingRead.isDone()) {
            return null;
        }
        pendingRead = Pipeline.READY;
        try {
            if (scanner == null || !scanner.hasRows()) {
                if (rowGroups.isEmpty() && !openNextPiece()) {
                    return null;
                } else if (shouldDefer()) {
                    wasDeferred = true;
                    pendingRead = TaskGroup.DEFERRED;
                    return null;
                } else if (!rowGroups.isEmpty()) {
                    getScanner().setFirstRowIndex(nextRowIndex);
                    getScanner().openRowGroup(rowGroups.element());
                    nextRowIndex += rowGroups.remove().rowCount();
                }
            }
            Batch batch = getScanner().hasRows() ? getScanner().readBatch() : null;
            requestPageMemory();
            return batch;
        } catch (PendingReadException e) {
            pendingRead = e.getFuture();
            diskWaitCount++;
            requestPageMemory();
            return null;
        }
    }

    @Override
    public boolean isFinished() {
        return isFinished;
    }

    @Override
    public CompletableFuture<?> getReadyFuture() {
        return pendingFile == null ? pendingRead : pendingFile;
    }

    @Override
    public void close() {
        closeFile();
        if (pendingFile != null) {
            pendingFile.thenAccept(OpenFile::close);
        }
        if (reservation != null) {
            reservation.close();
        }
        setAllowanceBytes(0);
        if (scanner != null) {
            scanner.reportCounters(context);
        }
        if (diskWaitCount > 0) {
            context.addToCounter("disk waits", diskWaitCount);
        }
    }

    /** Returns false if there is none, or if its file has yet to arrive. */
    private boolean openNextPiece() {
        Piece next = pendingFile == null ? takePiece() : piece;
        if (next == null) {
            isFinished = true;
            return false;
        }
        boolean isSameFile = file != null && piece != null && piece.split() == next.split();
        piece = next;
        if (!queue.readsFiles()) {
            getScanner().setFirstRowIndex(next.firstRow());
            getScanner().openPartitionRows(next.split(), (int) (next.endRow() - next.firstRow()));
            return true;
        }
        OpenFile current = isSameFile ? file : openFile(next.split());
        if (current == null) {
            return false;
        }
        long firstRow = 0;
        for (RowGroup rowGroup : current.footer().rowGroups()) {
            if (firstRow >= next.firstRow() && firstRow < next.endRow()) {
                nextRowIndex = rowGroups.isEmpty() ? firstRow : nextRowIndex;
                rowGroups.add(rowGroup);
            }
            firstRow += rowGroup.rowCount();
        }
        reservation = reservation == null ? context.createReservation() : reservation;
        reservation.setBytes(getScanner().getRetainedBytes());
        setAllowanceBytes(0);
        return true;
    }

    private @Nullable OpenFile openFile(ScanSplit split) {
        closeFile();
        if (pendingFile == null) {
            pendingFile = split.openFile(store);
        }
        if (!pendingFile.isDone()) {
            return null;
        }
        file = Futures.awaitResult(pendingFile);
        pendingFile = null;
        getScanner().openFile(split, file);
        return file;
    }

    /** Without it, pages would be charged only when the next piece is opened. */
    private void requestPageMemory() {
        if (reservation == null) {
            return;
        }
        long pageBytes = getScanner().getRetainedBytes();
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
                && !rowGroups.isEmpty()
                && getScanner().getRetainedBytes() < ALLOWANCE_STEP_BYTES
                && context.getPageAllowance().isExhausted(context.getThreadCount());
    }

    /** An instance whose pages have not been granted leaves the remaining pieces to the others, and so frees its pages. */
    private @Nullable Piece takePiece() {
        boolean exceedsGrant = scanner != null && scanner.getRetainedBytes() > grantedBytes;
        return exceedsGrant && queue.tryRemoveReader() ? null : queue.takePiece();
    }

    private void closeFile() {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    private RowGroupScanner getScanner() {
        scanner = scanner == null ? new RowGroupScanner(program, context.getEvaluationContext()) : scanner;
        return scanner;
    }
}
