package io.nyala.execution.scan;

import io.nyala.common.Futures;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.scan.ScanQueue.Piece;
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
    private final ScanQueue queue;
    private final FileStore store;
    private final ScanProgram program;
    private final OperatorContext context;
    private final Queue<RowGroup> rowGroups = new ArrayDeque<>(2);
    private @Nullable RowGroupScanner scanner;
    private @Nullable MemoryReservation reservation;
    private @Nullable Piece piece;
    private @Nullable CompletableFuture<OpenFile> remoteFile;
    private @Nullable OpenFile file;
    private boolean isFinished;

    ScanSource(ScanQueue queue, FileStore store, ScanProgram program, OperatorContext context) {
        this.queue = queue;
        this.store = store;
        this.program = program;
        this.context = context;
    }

    @Override
    public @Nullable Batch pollBatch() {
        if (scanner == null || !scanner.hasRows()) {
            if (rowGroups.isEmpty() && !openNextPiece()) {
                return null;
            }
            RowGroup rowGroup = rowGroups.poll();
            if (rowGroup != null) {
                getScanner().openRowGroup(rowGroup);
            }
        }
        return getScanner().hasRows() ? getScanner().readBatch() : null;
    }

    @Override
    public boolean isFinished() {
        return isFinished;
    }

    @Override
    public CompletableFuture<?> getReadyFuture() {
        return remoteFile == null ? Pipeline.READY : remoteFile;
    }

    @Override
    public void close() {
        closeFile();
        if (remoteFile != null) {
            remoteFile.thenAccept(OpenFile::close);
        }
        if (reservation != null) {
            reservation.close();
        }
        if (scanner != null) {
            scanner.reportCounters(context);
        }
    }

    /** Returns false if there is none, or if its file has yet to arrive. */
    private boolean openNextPiece() {
        Piece next = remoteFile == null ? queue.takePiece() : piece;
        if (next == null) {
            isFinished = true;
            return false;
        }
        boolean isSameFile = file != null && piece != null && piece.split() == next.split();
        piece = next;
        if (!queue.readsFiles()) {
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
                rowGroups.add(rowGroup);
            }
            firstRow += rowGroup.rowCount();
        }
        reservation = reservation == null ? context.createReservation() : reservation;
        reservation.setBytes(getScanner().getRetainedBytes());
        return true;
    }

    private @Nullable OpenFile openFile(ScanSplit split) {
        closeFile();
        if (split.remoteWorkerNames().isEmpty()) {
            file = store.openLocalFile(split.file());
        } else {
            remoteFile =
                    remoteFile == null ? store.openRemoteFile(split.file(), split.remoteWorkerNames()) : remoteFile;
            if (!remoteFile.isDone()) {
                return null;
            }
            file = Futures.awaitResult(remoteFile);
            remoteFile = null;
        }
        getScanner().openFile(split, file);
        return file;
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
