package io.nyala.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.cluster.Ports;
import io.nyala.common.PortReservation;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Restarts every node in turn, as docs/operations.md describes, while a client writes and reads on another worker. */
@Timeout(600)
class RollingRestartTest {
    private static final int WORKER_COUNT = 4;
    private static final int ROWS_PER_INSERT = 6;

    private interface Check {
        void run() throws SQLException;
    }

    private final AtomicInteger insertCount = new AtomicInteger();

    @Test
    void failsNoStatementOnTheOtherCoordinators(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, WORKER_COUNT, 3, 256L << 20, Map.of())) {
            restartAllNodes(cluster, () -> {});
        }
    }

    /** Each restart upgrades one node. The property names bin/nyala of the previous release. */
    @Test
    void upgradesFromThePreviousRelease(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        String command = System.getProperty("nyala.previousRelease", "");
        Prerequisite.require(!command.isEmpty(), "bin/test builds the previous release");
        PortReservation ports = Ports.reserveNodePorts(WORKER_COUNT + 4);
        ProcessBuilder builder = new ProcessBuilder(
                        command,
                        "cluster",
                        "start",
                        "--dir=" + directory,
                        "--workers=" + WORKER_COUNT,
                        "--heap=256m",
                        "--base-port=" + ports.getBasePort(),
                        "--set=parent-pid=" + ProcessHandle.current().pid())
                .redirectErrorStream(true);
        builder.environment().put("NYALA_AOT", "off");
        Process start = builder.start();
        String output = new String(start.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(start.waitFor()).as(output).isZero();
        try (LocalCluster cluster = LocalCluster.start(directory, ports, WORKER_COUNT, 3, 256L << 20, Map.of())) {
            MixedReleaseQueries queries = new MixedReleaseQueries(cluster);
            restartAllNodes(cluster, queries::checkAnswers);
            cluster.awaitFeatureLevel();
            restartUnderLoad(cluster, "worker-1", 1);
            queries.checkAnswers();
        }
    }

    /** @param checkAfterWorker runs after the restart of each worker */
    private void restartAllNodes(LocalCluster cluster, Check checkAfterWorker)
            throws SQLException, InterruptedException, ExecutionException {
        cluster.executeSql(0, "CREATE TABLE events (id bigint, part bigint) PARTITIONED BY (part)");
        for (int index = 0; index < WORKER_COUNT; index++) {
            restartUnderLoad(cluster, cluster.getWorkerNames().get(index), (index + 1) % WORKER_COUNT);
            checkAfterWorker.run();
        }
        restartUnderLoad(cluster, LocalCluster.HEALTH, 0);
        for (String name : cluster.getCatalogNames()) {
            restartUnderLoad(cluster, name, 0);
        }
    }

    private void restartUnderLoad(LocalCluster cluster, String name, int coordinatorIndex)
            throws SQLException, InterruptedException, ExecutionException {
        AtomicBoolean isRestarted = new AtomicBoolean();
        try (Connection connection = cluster.openConnection(coordinatorIndex)) {
            FutureTask<Boolean> load = new FutureTask<>(() -> {
                while (!isRestarted.get()) {
                    insertAndCountRows(connection);
                }
                return true;
            });
            Thread.startVirtualThread(load);
            awaitInserts(load);
            cluster.stopNodes(name);
            assertThat(cluster.readLog(name)).contains("Daemon - Stopped");
            awaitInserts(load);
            cluster.startNodes(name);
            Await.waitUntil(
                    name + " serves", () -> cluster.fetchPage(name, "/health").contains("\"serving\""));
            awaitInserts(load);
            isRestarted.set(true);
            assertThat(load.get()).isTrue();
        }
    }

    private void insertAndCountRows(Connection connection) throws SQLException {
        LocalCluster.executeSql(
                connection, "INSERT INTO events SELECT id, id FROM generate_series(1, " + ROWS_PER_INSERT + ") id");
        String expectedCount = Integer.toString(insertCount.incrementAndGet() * ROWS_PER_INSERT);
        assertThat(LocalCluster.executeSql(connection, "SELECT count(*) FROM events WHERE id + part > 0"))
                .containsExactly(List.of(expectedCount));
    }

    /** Also returns if load has failed, which the caller then reports. */
    private void awaitInserts(Future<?> load) {
        int targetCount = insertCount.get() + 2;
        Await.waitUntil("the client has inserted rows", () -> load.isDone() || insertCount.get() >= targetCount);
    }
}
