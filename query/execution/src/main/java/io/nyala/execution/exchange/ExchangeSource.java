package io.nyala.execution.exchange;

import io.nyala.execution.pipeline.Source;
import io.nyala.vector.Batch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The rows that one fragment sends to this node. Thread-safe; no method blocks. */
public interface ExchangeSource {
    /** Returns the next batch, or null if none is buffered. */
    @Nullable
    Batch pollBatch();

    /** Whether every sender has ended and every batch has been polled. */
    boolean isFinished();

    /** Completes when pollBatch may return a batch or isFinished is true. */
    CompletableFuture<Void> getReadyFuture();

    /** Returns a source for each sender, in whose order its batches arrive. Afterwards only close may be called. */
    default List<Source> splitBySender() {
        return List.of(new ExchangeInput(this).createSource());
    }

    /** Declares that no more rows are needed. Buffered and later rows are discarded, and senders are told to stop. */
    void close();
}
