package io.nyala.daemon;

import io.nyala.daemon.web.LatencyHistory;
import io.nyala.runtime.proto.QueryInfo;
import io.prometheus.metrics.core.metrics.Histogram;
import java.time.InstantSource;
import java.util.concurrent.atomic.LongAdder;

/** Counts the statements that this worker has coordinated. */
final class QueryMetrics {
    final LatencyHistory latencyHistory = new LatencyHistory(InstantSource.system());
    final LongAdder finishedCount = new LongAdder();
    private final Histogram durations = Histogram.builder()
            .name("nyala_query_duration_seconds")
            .help("The duration of the statements that this worker coordinated")
            .labelNames("state")
            .classicOnly()
            .classicUpperBounds(0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 5, 15, 60, 600)
            .withoutExemplars()
            .build();
    private final LongAdder retryCount = new LongAdder();
    private final LongAdder scannedRowCount = new LongAdder();

    void recordQuery(QueryInfo query) {
        finishedCount.increment();
        latencyHistory.recordStatement(query.getElapsedNanos(), query.getState().equals("failed"));
        durations.labelValues(query.getState()).observe(query.getElapsedNanos() / 1e9);
        retryCount.add(Math.max(0, query.getAttemptCount() - 1));
        // A security barrier's count depends on hidden rows, and the total becomes public once the view is revoked.
        scannedRowCount.add(query.getBarrierViewCount() > 0 ? 0 : query.getScannedRowCount());
    }

    void addTo(Metrics metrics) {
        metrics.addSnapshot(durations.collect());
        metrics.addCounter(
                "nyala_query_extra_attempts",
                "Retries and hedged attempts of this worker's statements",
                retryCount.doubleValue());
        metrics.addCounter(
                "nyala_query_scanned_rows",
                "Rows scanned on all nodes for this worker's statements, except those that read a security barrier",
                scannedRowCount.doubleValue());
    }
}
