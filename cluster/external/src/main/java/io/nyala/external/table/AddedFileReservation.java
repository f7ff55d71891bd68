package io.nyala.external.table;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.concurrent.Semaphore;

/** The share of one refresh in HeapBudget.EXTERNAL_ADDED_FILES, which all refreshes of this process use together. Thread-safe. */
public final class AddedFileReservation implements AutoCloseable {
    /** The heap that a refresh and its commit need for one file. */
    private static final int HEAP_BYTES_PER_FILE = 1300;

    public static final int MAX_FILE_COUNT =
            Math.toIntExact(HeapBudget.EXTERNAL_ADDED_FILES.getLimitBytes() / HEAP_BYTES_PER_FILE);

    private static final Semaphore PERMITS = new Semaphore(MAX_FILE_COUNT);

    @GuardedBy("this")
    private int reservedCount;

    @GuardedBy("this")
    private boolean isClosed;

    /** Grows the reservation to fileCount, or throws. A refresh that waited instead could hold what another waits for. */
    public synchronized void reserveFiles(int fileCount) {
        if (isClosed || fileCount <= reservedCount) {
            return;
        } else if (fileCount > MAX_FILE_COUNT) {
            throw new NyalaException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "the refresh adds more than " + MAX_FILE_COUNT
                                    + " files, which do not fit the heap of this worker")
                    .withHint("Compact the files, or give the workers a larger heap.");
        } else if (!PERMITS.tryAcquire(fileCount - reservedCount)) {
            throw new NyalaException(
                            SqlState.OUT_OF_MEMORY,
                            "the refreshes on this worker add more than " + MAX_FILE_COUNT
                                    + " files together, which do not fit its heap")
                    .withHint("Repeat the statement when the others have finished.");
        }
        reservedCount = fileCount;
    }

    @Override
    public synchronized void close() {
        PERMITS.release(reservedCount);
        reservedCount = 0;
        isClosed = true;
    }
}
