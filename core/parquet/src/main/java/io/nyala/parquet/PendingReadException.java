package io.nyala.parquet;

import java.util.concurrent.CompletableFuture;

/**
 * A nonblocking input would have to wait for the disk. The reader that was interrupted must open its row group again, and
 * can repeat the read once the future is complete.
 */
public final class PendingReadException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final transient CompletableFuture<?> future;

    public PendingReadException(CompletableFuture<?> future) {
        super("the bytes are not in the page cache", null, false, false);
        this.future = future;
    }

    /** Never fails. The repeated read reports any error. */
    public CompletableFuture<?> getFuture() {
        return future;
    }
}
