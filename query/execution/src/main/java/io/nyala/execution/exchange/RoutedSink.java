package io.nyala.execution.exchange;

import io.nyala.plan.routing.KeyRoutes;
import io.nyala.vector.Batch;

/** The sink of a fragment whose output is routed by file bounds. */
public interface RoutedSink extends ExchangeSink {
    KeyRoutes getKeyRoutes();

    /** Sends batch to each of receiverIndexes, and encodes it once. */
    void multicastBatch(int[] receiverIndexes, Batch batch);
}
