package io.nyala.benchmark.metadata;

import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.cli.cluster.NodeSpec;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The cost and the delay of changes to the largest table. */
final class ChangeMeasurements {
    private static final String METADATA_BYTES = "nyala_topic_received_bytes_total{topic=\"metadata\"}";
    private static final String STATE_COPY_MESSAGE = "with a copy of version";
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
    /** A pair adds and drops a column. */
    private static final int SAMPLE_PAIR_COUNT = 50;

    private static final int CHANGES_PER_BACKLOG_ROUND = 500;
    private static final int BACKLOG_ROUND_COUNT = 20;
    private static final int BACKLOG_SESSION_COUNT = 10;

    private final MeasuredCluster cluster;
    private final RunLength length;
    private final Figures figures;
    private final NodeSpec writer;

    ChangeMeasurements(MeasuredCluster cluster, RunLength length, Figures figures) {
        this.cluster = cluster;
        this.length = length;
        this.figures = figures;
        this.writer = cluster.listCoordinators().getLast();
    }

    /** Runs without query load, under which a coordinator's fence may fetch a delta that is still on its way. */
    void measureBytes() throws Exception {
        try (Connection connection = cluster.openConnection(writer)) {
            MeasuredCluster.executeSql(connection, "ALTER TABLE sensor_readings DROP COLUMN IF EXISTS probe");
            Map<String, String> statements = new LinkedHashMap<>();
            statements.put("add a column", "ALTER TABLE sensor_readings ADD COLUMN probe int");
            statements.put(
                    "add a partition",
                    "INSERT INTO sensor_readings (reading_id, reading_day, gateway_id) VALUES (1, DATE '2020-01-01', 1)");
            statements.put(
                    "add a second partition",
                    "INSERT INTO sensor_readings (reading_id, reading_day, gateway_id) VALUES (1, DATE '2020-01-01', 2)");
            statements.put(
                    "drop partitions", "ALTER TABLE sensor_readings DROP PARTITION (reading_day = DATE '2020-01-01')");
            statements.put("drop a column", "ALTER TABLE sensor_readings DROP COLUMN probe");
            for (Map.Entry<String, String> statement : statements.entrySet()) {
                measureBytes(connection, statement.getKey(), statement.getValue());
            }
        }
    }

    void measureBytes(Connection connection, String name, String sql) throws Exception {
        List<Double> before = readReceivedBytes(connection);
        MeasuredCluster.executeSql(connection, sql);
        List<Double> after = readReceivedBytes(connection);
        figures.addDistribution(
                "Received per worker to " + name,
                IntStream.range(0, after.size())
                        .mapToObj(index -> after.get(index) - before.get(index))
                        .toList(),
                "B");
    }

    void measureSyncAlter(int frozenCount) throws Exception {
        List<NodeSpec> victims = cluster.chooseVictims(frozenCount);
        List<Double> latencies = new ArrayList<>();
        try (Connection connection = cluster.openConnection(writer)) {
            cluster.sendSignal("STOP", victims);
            for (int index = 0; index < 2 * length.scaleCount(SAMPLE_PAIR_COUNT); index++) {
                long startNanos = System.nanoTime();
                alterLargestTable(connection, index);
                latencies.add(Figures.getElapsedMillis(startNanos));
                Thread.sleep(SAMPLE_INTERVAL);
            }
        } finally {
            cluster.sendSignal("CONT", victims);
        }
        figures.addDistribution("Sync ALTER with " + victims.size() + " workers frozen", latencies, "ms");
    }

    void measureVisibility() throws Exception {
        List<Double> delays = new ArrayList<>();
        try (Connection connection = openUnsynchronizedConnection(writer)) {
            for (int index = 0; index < 2 * length.scaleCount(SAMPLE_PAIR_COUNT); index++) {
                delays.add(measureDelay(connection, cluster.workers, index));
            }
        }
        figures.addDistribution("Sync off: from sending ALTER until applied on the last worker", delays, "ms");
    }

    void measureCatchUp() throws Exception {
        NodeSpec victim = cluster.chooseVictims(Integer.MAX_VALUE).getLast();
        List<NodeSpec> others = cluster.listWorkersExcept(List.of(victim));
        List<NodeSpec> writers =
                cluster.listCoordinators().stream().limit(BACKLOG_SESSION_COUNT).toList();
        long copyCount = cluster.countLogLines(victim, STATE_COPY_MESSAGE);
        List<Double> delays = new ArrayList<>();
        long version;
        try (Connection connection = openUnsynchronizedConnection(writer)) {
            cluster.sendSignal("STOP", List.of(victim));
            for (int round = 0; round < length.scaleCount(BACKLOG_ROUND_COUNT); round++) {
                MeasuredCluster.mapNodes(
                        writers,
                        worker -> sendChanges(worker, Math.ceilDiv(CHANGES_PER_BACKLOG_ROUND, writers.size())));
                delays.add(measureDelay(connection, others, round));
            }
            version = MeasuredCluster.readVersion(connection);
        } finally {
            cluster.sendSignal("CONT", List.of(victim));
        }
        long startNanos = System.nanoTime();
        cluster.waitForVersion(List.of(victim), version);
        figures.addFigure(
                "Catch-up of a worker frozen through " + delays.size() * CHANGES_PER_BACKLOG_ROUND + " changes",
                "%.0f ms, %s"
                        .formatted(
                                Figures.getElapsedMillis(startNanos),
                                cluster.countLogLines(victim, STATE_COPY_MESSAGE) == copyCount
                                        ? "from deltas"
                                        : "by a copy"));
        figures.addDistribution("  meanwhile, right after each burst, applied on the last other worker", delays, "ms");
    }

    /** Uses the planning time that EXPLAIN ANALYZE reports, which excludes parsing and the fence. */
    void measurePlanning(FreightData data) throws Exception {
        int warmUpCount = length.scaleCount(2000);
        List<Double> times = new ArrayList<>();
        try (Connection connection = cluster.openConnection(writer)) {
            for (int index = 0; index < warmUpCount + length.scaleCount(1000); index++) {
                String sql =
                        "EXPLAIN ANALYZE SELECT avg(temperature_c) FROM sensor_readings WHERE reading_day = DATE '%s' AND gateway_id = %d"
                                .formatted(
                                        FreightData.getDate(
                                                FreightData.DAY_COUNT - 1L - index % data.readings.dayCount),
                                        index % data.readings.gatewayCount);
                MeasuredCluster.executeSql(connection, sql).stream()
                        .filter(line -> line.startsWith("Planning Time"))
                        .forEach(line -> times.add(Double.valueOf(line.replaceAll("[^0-9.]", ""))));
            }
        }
        figures.addDistribution(
                "Planning a one-partition query, after %,d others".formatted(warmUpCount),
                times.subList(warmUpCount, times.size()),
                "ms");
    }

    private List<Double> readReceivedBytes(Connection connection) throws Exception {
        cluster.waitForVersion(cluster.workers, MeasuredCluster.readVersion(connection));
        return MeasuredCluster.mapNodes(cluster.workers, worker -> cluster.readMetric(worker, METADATA_BYTES));
    }

    /** Polls only after SAMPLE_INTERVAL, so that polling does not slow down the delivery that it measures. */
    private double measureDelay(Connection connection, List<NodeSpec> workers, int index) throws Exception {
        Instant sendTime = Instant.now();
        alterLargestTable(connection, index);
        Thread.sleep(SAMPLE_INTERVAL);
        return (double) Duration.between(
                                sendTime, cluster.waitForVersion(workers, MeasuredCluster.readVersion(connection)))
                        .toNanos()
                / 1e6;
    }

    private int sendChanges(NodeSpec worker, int changeCount) throws IOException, SQLException {
        try (Connection connection = openUnsynchronizedConnection(worker)) {
            for (int index = 0; index < changeCount; index++) {
                MeasuredCluster.executeSql(
                        connection, "ALTER TABLE sensor_readings ALTER COLUMN firmware DROP NOT NULL");
            }
        }
        return changeCount;
    }

    private Connection openUnsynchronizedConnection(NodeSpec worker) throws IOException, SQLException {
        Connection connection = cluster.openConnection(worker);
        MeasuredCluster.executeSql(connection, "SET sync_mode = off");
        return connection;
    }

    private static void alterLargestTable(Connection connection, int index) throws SQLException {
        MeasuredCluster.executeSql(
                connection,
                "ALTER TABLE sensor_readings " + (index % 2 == 0 ? "ADD COLUMN probe int" : "DROP COLUMN probe"));
    }
}
