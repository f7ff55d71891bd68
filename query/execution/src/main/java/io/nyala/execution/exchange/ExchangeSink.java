package io.nyala.execution.exchange;

import io.nyala.vector.Batch;
import java.util.concurrent.CompletableFuture;

/** The output of one fragment on this node. Thread-safe; no method blocks. */
public interface ExchangeSink {
    /** Returns the number of receiving nodes. */
    int getReceiverCount();

    /** Returns how many bytes of this output a receiver buffers. */
    default long getWindowBytes() {
        return Long.MAX_VALUE;
    }

    /** Always accepts batch. The caller produces no more input until getWritableFuture completes. */
    void sendBatch(int receiverIndex, Batch batch);

    /** Sends batch to every receiver, and encodes it once. */
    void broadcastBatch(Batch batch);

    /** Returns a future that is already complete unless a receiver is out of credit. */
    CompletableFuture<Void> getWritableFuture();

    /** Whether every receiver has closed its source, so that the fragment may finish early. */
    boolean isAbandoned();

    /** Called once, after the last batch of the last instance, and only if the fragment succeeded. */
    void finishOutput();
}
