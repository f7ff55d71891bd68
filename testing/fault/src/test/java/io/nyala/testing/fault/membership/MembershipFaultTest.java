package io.nyala.testing.fault.membership;

import static io.nyala.testing.harness.LocalCluster.HEALTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Faults of the health service, of workers and of subscribers, on real processes under read load. The system properties
 * nyala.workerCount, nyala.outageSeconds and nyala.changeCount set the size.
 */
class MembershipFaultTest {
    private static final int WORKER_COUNT = Integer.getInteger("nyala.workerCount", 7);
    private static final Duration OUTAGE = Duration.ofSeconds(Integer.getInteger("nyala.outageSeconds", 10));
    private static final int CHANGE_COUNT = Integer.getInteger("nyala.changeCount", 300);
    private static final Duration DETECTION_BOUND = Duration.ofSeconds(10);
    private static final String METADATA_BYTES = "nyala_topic_received_bytes_total{topic=\"metadata\"}";
    private static final String METADATA_VERSION = "nyala_metadata_version";
    private static final String LIST_NODES = "SELECT name, state, incarnation FROM system.nodes ORDER BY name";

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws SQLException {
        cluster = LocalCluster.start(directory, WORKER_COUNT, 1, 256L << 20, Map.of());
        cluster.executeSql(0, ReadLoad.CREATE_TABLE);
        cluster.executeSql(0, ReadLoad.FILL_TABLE);
    }

    @AfterEach
    void repairCluster() {
        cluster.resumeNodes(HEALTH);
        cluster.resumeNodes(cluster.getWorkerNames().toArray(String[]::new));
        cluster.startAllNodes();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void pauseAndRestartOfTheHealthServiceHarmNoWorkerAndNoQuery() throws SQLException {
        List<List<String>> nodes = cluster.executeSql(0, LIST_NODES);
        try (ReadLoad load = new ReadLoad(cluster, 0, 1)) {
            cluster.freezeNodes(HEALTH);
            load.runFor(OUTAGE);
            cluster.resumeNodes(HEALTH);
            load.runFor(Duration.ofSeconds(6));
            cluster.killNodes(HEALTH);
            cluster.startAllNodes();
            load.runFor(Duration.ofSeconds(6));
        }
        assertThat(cluster.executeSql(0, LIST_NODES))
                .as("a worker that was marked dead has a new incarnation")
                .isEqualTo(nodes);
    }

    @Test
    void killedWorkersAreMarkedDeadEverywhere() throws SQLException {
        String[] faultyNames = getLastWorkers(Math.max(2, WORKER_COUNT / 5));
        cluster.killNodes(faultyNames);
        awaitDeath(faultyNames);
        assertThat(cluster.executeSql(0, "SELECT name FROM system.nodes WHERE state = 'dead'"))
                .flatMap(row -> row)
                .containsExactlyInAnyOrder(faultyNames);
    }

    @Test
    void frozenWorkerIsMarkedDeadEverywhereAndRejoinsUnderANewIncarnation() throws SQLException {
        String faultyName = getLastWorkers(1)[0];
        double incarnation = cluster.readMetric(faultyName, "nyala_incarnation");
        try (ReadLoad load = new ReadLoad(cluster, 0, 1)) {
            cluster.freezeNodes(faultyName);
            awaitDeath(faultyName);
            cluster.resumeNodes(faultyName);
            cluster.startAllNodes();
            load.awaitQueries(5);
        }
        assertThat(cluster.readMetric(faultyName, "nyala_incarnation")).isGreaterThan(incarnation);
        assertThat(cluster.executeSql(WORKER_COUNT - 1, "SELECT count(*) FROM loaded"))
                .containsExactly(List.of("20000"));
    }

    @Test
    void readsAndWorkerRestartsNeedNeitherService() throws SQLException {
        cluster.executeSql(0, "CREATE TABLE never_queried AS SELECT id FROM generate_series(1, 100) AS series (id)");
        String restarted = getLastWorkers(1)[0];
        try (ReadLoad load = new ReadLoad(cluster, 0, 1)) {
            cluster.killNodes(HEALTH, "catalog-1", restarted);
            load.awaitQueries(5);
            cluster.startNodes(restarted);
            Await.waitUntil(
                    "a peer sees the restarted worker",
                    () -> cluster.readMetric("worker-1", "nyala_workers{state=\"alive\"}") == WORKER_COUNT);
            for (int workerIndex : new int[] {2, WORKER_COUNT - 1}) {
                assertThat(cluster.executeSql(workerIndex, "SELECT sum(id) FROM never_queried"))
                        .containsExactly(List.of("5050"));
            }
            assertThatThrownBy(() -> cluster.executeSql(2, "CREATE TABLE refused (id bigint)"))
                    .hasMessageContaining("catalog");
            load.runFor(OUTAGE.minusSeconds(10));
            cluster.startAllNodes();
            cluster.executeSql(2, "CREATE TABLE refused (id bigint)");
        }
    }

    @Test
    void frozenSubscriberDelaysNobodyAndCatchesUpFromDeltas() throws SQLException {
        String faultyName = getLastWorkers(1)[0];
        double startBytes = cluster.readMetric(faultyName, METADATA_BYTES);
        cluster.freezeNodes(faultyName);
        try (Connection connection = cluster.openConnection(0)) {
            LocalCluster.executeSql(connection, "SET sync_mode = off; CREATE TABLE renamed (column_0 bigint)");
            for (int index = 0; index < CHANGE_COUNT; index++) {
                LocalCluster.executeSql(
                        connection,
                        "ALTER TABLE renamed RENAME COLUMN column_%d TO column_%d".formatted(index, index + 1));
            }
        }
        awaitVersion(cluster.getWorkerNames().subList(0, WORKER_COUNT - 1), Duration.ofSeconds(10));
        cluster.resumeNodes(faultyName);
        awaitVersion(List.of(faultyName), Duration.ofSeconds(60));

        // A delta can arrive by the old and the new subscription and by a fetch.
        assertThat(cluster.readMetric(faultyName, METADATA_BYTES) - startBytes)
                .isBetween(10.0 * CHANGE_COUNT, 400.0 * CHANGE_COUNT);
        assertThat(cluster.executeSql(WORKER_COUNT - 1, "SELECT column_" + CHANGE_COUNT + " FROM renamed"))
                .isEmpty();
    }

    /** Has a cluster of its own, because a load of the system logs would add to the counted bytes. */
    @Test
    void changeOfALargeTableCostsEachSubscriberLessThanAKilobyte(@TempDir Path directory) throws SQLException {
        LocalCluster sharedCluster = cluster;
        try (LocalCluster quietCluster =
                LocalCluster.start(directory, WORKER_COUNT, 1, 256L << 20, LocalCluster.WITHOUT_SYSTEM_LOGS)) {
            cluster = quietCluster;
            checkBytesPerChange();
        } finally {
            cluster = sharedCluster;
        }
    }

    private static void checkBytesPerChange() throws SQLException {
        cluster.executeSql(0, "CREATE TABLE large (id bigint, part bigint) PARTITIONED BY (part)");
        cluster.executeSql(0, "INSERT INTO large SELECT id, id FROM generate_series(1, 500) AS series (id)");
        for (String change : List.of(
                "ALTER TABLE large ADD COLUMN note text",
                "INSERT INTO large (id, part) VALUES (1, 0)",
                "DROP TABLE large")) {
            awaitVersion(cluster.getWorkerNames(), Duration.ofSeconds(10));
            double startBytes = cluster.readMetric("worker-2", METADATA_BYTES);
            cluster.executeSql(0, change);
            awaitVersion(cluster.getWorkerNames(), Duration.ofSeconds(10));
            assertThat(cluster.readMetric("worker-2", METADATA_BYTES) - startBytes)
                    .as(change)
                    .isBetween(1.0, 1000.0);
        }
    }

    @Test
    void rollingRestartFailsNoQueryOnTheOtherCoordinators() throws SQLException {
        try (ReadLoad load = new ReadLoad(cluster, 0, 1)) {
            for (String name : getLastWorkers(4)) {
                cluster.stopNodes(name);
                assertThat(cluster.readLog(name)).endsWith("Stopped\n");
                cluster.startNodes(name);
                load.awaitQueries(3);
            }
        }
    }

    @Test
    void workerStaysWithinItsThreadAndMemoryBounds() throws IOException {
        String name = getLastWorkers(1)[0];
        cluster.killNodes(name);
        cluster.startAllNodes();
        Path statusFile = Path.of(
                "/proc", Long.toString(cluster.findProcess(name).orElseThrow().pid()), "status");
        assumeTrue(Files.exists(statusFile));
        Map<String, String> status = Files.readAllLines(statusFile).stream()
                .map(line -> line.split(":\\s*", 2))
                .collect(Collectors.toMap(fields -> fields[0], fields -> fields[1].replace(" kB", "")));
        assertThat(Integer.parseInt(status.get("Threads"))).isLessThanOrEqualTo(60);
        assertThat(Integer.parseInt(status.get("RssAnon"))).isLessThanOrEqualTo(300 << 10);
    }

    private static String[] getLastWorkers(int count) {
        return cluster.getWorkerNames()
                .subList(WORKER_COUNT - count, WORKER_COUNT)
                .toArray(String[]::new);
    }

    private static void awaitDeath(String... faultyNames) {
        List<String> observers = new ArrayList<>(cluster.getWorkerNames());
        observers.removeAll(List.of(faultyNames));
        Await.waitUntil("all workers see the deaths", DETECTION_BOUND, () -> {
            observers.removeIf(name -> cluster.readMetric(name, "nyala_workers{state=\"dead\"}") == faultyNames.length);
            return observers.isEmpty();
        });
    }

    private static void awaitVersion(List<String> names, Duration timeout) {
        double version = cluster.readMetric("catalog-1", METADATA_VERSION);
        Await.waitUntil(
                "the workers have version " + version,
                timeout,
                () -> names.stream().allMatch(name -> cluster.readMetric(name, METADATA_VERSION) >= version));
    }
}
