package io.nyala.benchmark.metadata;

import io.nyala.cli.cluster.NodeSpec;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** What happens when workers or services are paused or killed. */
final class OutageMeasurements {
    private static final String ALTER_SQL = "ALTER TABLE sensor_readings ALTER COLUMN firmware DROP NOT NULL";
    private static final String LOOKUP_SQL =
            "SELECT max(reading_id) FROM sensor_readings WHERE gateway_id = 1 AND reading_day = DATE '2026-12-01'";
    /** Longer than a false death would take to be declared. */
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(12);
    /** Lets the writer see that its connections have closed. A commit sent on one has an unknown outcome. */
    private static final Duration DISCONNECT_DELAY = Duration.ofSeconds(1);

    private static final int RESTART_COUNT = 5;

    private final MeasuredCluster cluster;
    private final RunLength length;
    private final Figures figures;
    private final NodeSpec writer;

    OutageMeasurements(MeasuredCluster cluster, RunLength length, Figures figures) {
        this.cluster = cluster;
        this.length = length;
        this.figures = figures;
        this.writer = cluster.listCoordinators().getLast();
    }

    /** A worker that has been marked dead rejoins under a new incarnation, so a false death cannot go unnoticed. */
    void measureHealthFaults() throws Exception {
        for (int pauseSeconds : List.of(length.scaleCount(10), length.scaleCount(60), 0)) {
            List<Double> before = readIncarnations();
            if (pauseSeconds > 0) {
                cluster.sendSignal("STOP", cluster.healthServices);
                Thread.sleep(Duration.ofSeconds(pauseSeconds));
                cluster.sendSignal("CONT", cluster.healthServices);
            } else {
                cluster.killNodes(cluster.healthServices);
                cluster.startNode(cluster.healthServices.getFirst());
            }
            length.sleepFor(OBSERVATION_TIME);
            List<Double> after = readIncarnations();
            figures.addFigure(
                    "Health service "
                            + (pauseSeconds > 0 ? "paused for " + pauseSeconds + " s" : "killed and restarted"),
                    IntStream.range(0, after.size())
                                    .filter(index -> !after.get(index).equals(before.get(index)))
                                    .count()
                            + " live workers marked dead");
        }
    }

    void measureDeathDetection(String signal, int victimCount) throws Exception {
        List<NodeSpec> victims = cluster.chooseVictims(Integer.MAX_VALUE).reversed().stream()
                .limit(victimCount)
                .toList();
        List<NodeSpec> survivors = cluster.listWorkersExcept(victims);
        long startNanos = System.nanoTime();
        cluster.sendSignal(signal, victims);
        try {
            MeasuredCluster.mapNodes(survivors, worker -> {
                MeasuredCluster.waitUntil(
                        () -> cluster.readMetric(worker, "nyala_workers{state=\"dead\"}") >= victims.size());
                return worker;
            });
            figures.addFigure(
                    "%d workers %s: marked dead on all others"
                            .formatted(victims.size(), signal.equals("KILL") ? "killed" : "frozen"),
                    "%.0f ms".formatted(Figures.getElapsedMillis(startNanos)));
        } finally {
            cluster.sendSignal("CONT", victims);
        }
        cluster.startAllNodes();
    }

    void measureFailover() throws Exception {
        for (String signal : List.of("KILL", "STOP")) {
            List<Double> delays = new ArrayList<>();
            try (Connection connection = cluster.openConnection(writer)) {
                for (int round = 0; round < length.scaleCount(3); round++) {
                    MeasuredCluster.executeSql(connection, ALTER_SQL);
                    List<Double> leaderFlags = MeasuredCluster.mapNodes(
                            cluster.catalogs, catalog -> cluster.readMetric(catalog, "nyala_catalog_leader"));
                    List<NodeSpec> leader = List.of(cluster.catalogs.get(leaderFlags.indexOf(1.0)));
                    cluster.sendSignal(signal, leader);
                    long startNanos = System.nanoTime();
                    MeasuredCluster.executeSql(connection, ALTER_SQL);
                    delays.add(Figures.getElapsedMillis(startNanos));
                    cluster.sendSignal("CONT", leader);
                    cluster.startAllNodes();
                    length.sleepFor(Duration.ofSeconds(2));
                }
            }
            figures.addDistribution(
                    "Sync ALTER sent as the catalog leader is " + (signal.equals("KILL") ? "killed" : "frozen"),
                    delays,
                    "ms");
        }
    }

    void measureFrozenCoordinator() throws Exception {
        NodeSpec victim = cluster.chooseVictims(Integer.MAX_VALUE).getLast();
        try (Connection writerConnection = cluster.openConnection(writer);
                Connection victimConnection = cluster.openConnection(victim)) {
            cluster.sendSignal("STOP", List.of(victim));
            // These fill the frozen worker's send window, so that the last write is not waiting in its socket.
            for (int index = 0; index < 6; index++) {
                MeasuredCluster.executeSql(
                        writerConnection,
                        "CREATE OR REPLACE VIEW window_filler AS SELECT '" + "x".repeat(64_000) + "'::text AS filler");
            }
            MeasuredCluster.executeSql(writerConnection, "DROP VIEW window_filler");
            long version = MeasuredCluster.readVersion(writerConnection);
            cluster.killNodes(cluster.catalogs);
            cluster.sendSignal("CONT", List.of(victim));
            figures.addFigure(
                    "Coordinator frozen through a sync write, woken without catalog",
                    MeasuredCluster.readVersion(victimConnection) >= version ? "sees the write" : "STALE");
        } finally {
            cluster.sendSignal("CONT", List.of(victim));
            cluster.startAllNodes();
        }
    }

    /** The nodes of services are down for duration, during which a write is tried and workers are restarted. */
    void measureServiceOutage(String condition, List<NodeSpec> services, Duration duration) throws Exception {
        try (Connection connection = cluster.openConnection(writer)) {
            cluster.killNodes(services);
            long endNanos = System.nanoTime() + duration.toNanos();
            Thread.sleep(DISCONNECT_DELAY);
            figures.addFigure("Write " + condition, timeWrite(connection));
            measureRestarts(condition);
            Thread.sleep(Duration.ofNanos(Math.max(0, endNanos - System.nanoTime())));
            long startNanos = System.nanoTime();
            MeasuredCluster.mapNodes(services, service -> {
                cluster.startNode(service);
                return service;
            });
            MeasuredCluster.waitUntil(() -> timeWrite(connection).startsWith("succeeded"));
            figures.addFigure(
                    "  from start-node until a write succeeds",
                    "%.0f ms".formatted(Figures.getElapsedMillis(startNanos)));
        } finally {
            cluster.startAllNodes();
        }
    }

    void measureRestarts(String condition) throws Exception {
        List<Double> times = new ArrayList<>();
        for (NodeSpec worker : cluster.chooseVictims(length.scaleCount(RESTART_COUNT))) {
            times.add(measureRestart(worker));
        }
        figures.addDistribution("start-node until a worker answers a query, " + condition, times, "ms");
    }

    /** Returns the milliseconds from the launcher's command until a query on the largest table has been answered. */
    private double measureRestart(NodeSpec worker) throws Exception {
        cluster.killNodes(List.of(worker));
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            long startNanos = System.nanoTime();
            Future<?> launcher = executor.submit(() -> {
                cluster.startNode(worker);
                return null;
            });
            MeasuredCluster.waitUntil(() -> {
                try (Connection connection = cluster.openConnection(worker)) {
                    return MeasuredCluster.executeSql(connection, LOOKUP_SQL).size() == 1;
                } catch (SQLException _) {
                    return false;
                }
            });
            double elapsedMillis = Figures.getElapsedMillis(startNanos);
            launcher.get();
            return elapsedMillis;
        }
    }

    private static String timeWrite(Connection connection) {
        long startNanos = System.nanoTime();
        try {
            MeasuredCluster.executeSql(connection, ALTER_SQL);
            return "succeeded after %.0f ms".formatted(Figures.getElapsedMillis(startNanos));
        } catch (SQLException e) {
            return "refused with %s after %.0f ms".formatted(e.getSQLState(), Figures.getElapsedMillis(startNanos));
        }
    }

    private List<Double> readIncarnations() throws InterruptedException, ExecutionException {
        return MeasuredCluster.mapNodes(cluster.workers, worker -> cluster.readMetric(worker, "nyala_incarnation"));
    }
}
