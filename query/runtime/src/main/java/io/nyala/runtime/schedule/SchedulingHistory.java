package io.nyala.runtime.schedule;

import io.nyala.common.MonotonicClock;

/** What one coordinator remembers of its earlier queries and views, to place later ones. Thread-safe. */
public record SchedulingHistory(
        PeerLatencies latencies, ReturningWorkers returningWorkers, FilePopularity popularity, LoadTrends loadTrends) {
    public SchedulingHistory(MonotonicClock clock) {
        this(new PeerLatencies(clock), new ReturningWorkers(clock), new FilePopularity(clock), new LoadTrends());
    }
}
