package io.nyala.testing.fault.history;

import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sums the workers' counters across restarts, to show which mechanisms a run has exercised. The sums are lower bounds. */
final class ActivityCounters {
    private static final List<String> METRIC_NAMES = List.of(
            "merged_files",
            "moved_replica_sets",
            "restored_replicas",
            "deleted_replicas",
            "query_extra_attempts",
            "reused_plans");
    private static final List<String> QUERY_COLUMNS =
            List.of("spilled_byte_count", "cached_result_count", "cached_file_count", "backup_scan_count");

    private record Counter(long processId, String name) {}

    private final LocalCluster nodes;
    private final Map<Counter, Long> values = new HashMap<>();

    ActivityCounters(LocalCluster nodes) {
        this.nodes = nodes;
    }

    /** All of workerNames must serve. */
    void sampleWorkers(List<String> workerNames) {
        for (String worker : workerNames) {
            Await.waitUntil(worker + " reports its counters", () -> {
                long processId = nodes.findProcess(worker).orElseThrow().pid();
                for (String name : METRIC_NAMES) {
                    values.put(
                            new Counter(processId, name), (long) nodes.readMetric(worker, "nyala_" + name + "_total"));
                }
                return true;
            });
        }
    }

    Event.Activity createEvent(List<String> workerNames) throws SQLException {
        sampleWorkers(workerNames);
        Map<String, Long> totals = new TreeMap<>();
        values.forEach((counter, value) -> totals.merge(counter.name, value, Long::sum));
        int workerIndex = nodes.getWorkerNames().indexOf(workerNames.getFirst());
        for (String column : QUERY_COLUMNS) {
            String count = nodes.executeSql(workerIndex, "SELECT count(*) FROM system.queries WHERE " + column + " > 0")
                    .getFirst()
                    .getFirst();
            totals.put("recent_queries_with_" + column, Long.valueOf(String.valueOf(count)));
        }
        return new Event.Activity(totals);
    }
}
