package io.nyala.coordinator.copy;

import io.nyala.vector.Batch;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;

/** The decoded input of COPY FROM, as batches with all columns of the table. One thread at a time reads it. */
public interface CopyInput extends Iterator<Batch>, AutoCloseable {
    /** Returns a future that completes when hasNext will wait no longer for the client. */
    CompletableFuture<?> getReadableFuture();

    /** May be called while another thread is still reading. */
    @Override
    void close();
}
