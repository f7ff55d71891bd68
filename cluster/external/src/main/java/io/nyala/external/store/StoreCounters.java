package io.nyala.external.store;

import java.util.concurrent.atomic.LongAdder;

/** What this worker has asked of all external stores. requestCount excludes retries and hedges. */
public record StoreCounters(
        LongAdder requestCount, LongAdder retryCount, LongAdder hedgeCount, LongAdder readByteCount) {
    StoreCounters() {
        this(new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder());
    }
}
