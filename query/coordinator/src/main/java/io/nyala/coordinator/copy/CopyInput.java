package io.nyala.coordinator.copy;

import io.nyala.vector.Batch;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;

/** The decoded input of COPY FROM, as batches with all columns of the table. One thread at a time reads it. */
public interface CopyInput extends Iterator<Batch>, AutoCloseable {
    /** Decodes input that has arrived, and returns whether hasNext can now answer without waiting for the client. */
    boolean tryPrepareBatch();

    /** Returns a future that completes when tryPrepareBatch can make progress. */
    CompletableFuture<?> getReadableFuture();

    /** May be called while another thread is still reading. */
    @Override
    void close();
}
