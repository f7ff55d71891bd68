package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.LocalCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.CommandRun;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TemporaryTableFaultTest {
    private static final String CREATE_SQL = "CREATE TEMP TABLE scratch AS SELECT n FROM generate_series(1, 100) n";
    private static final long HEAP_BYTES = 512L << 20;

    @Test
    void tableOutlivesAReplicaAndTheCatalogButNotItsCoordinator(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 3, 1);
                Connection session = cluster.openConnection(0)) {
            List<String> workerNames = cluster.getWorkerNames();
            executeSql(session, CREATE_SQL);
            assertThat(countDataFiles(cluster)).isEqualTo(3);

            cluster.killNodes(workerNames.getLast(), cluster.getCatalogNames().getFirst());
            assertThat(executeSql(session, "SELECT sum(n) FROM scratch")).containsExactly(List.of("5050"));

            cluster.killNodes(workerNames.getFirst());
            cluster.startAllNodes();
            Await.waitUntil("the files of the killed session are deleted", () -> countDataFiles(cluster) == 0);
        }
    }

    @Test
    void tableExpiresOnlyIfItsWorkerIsUnreachableForTheWriteTimeout(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, 1, HEAP_BYTES, Map.of("write-timeout", "5s"));
                Connection session = cluster.openConnection(0)) {
            executeSql(session, CREATE_SQL);
            try (Connection other = cluster.openConnection(0)) {
                executeSql(other, "BEGIN; CREATE TABLE uncommitted AS SELECT 1 AS n");
                Await.waitUntil("a later write has expired", () -> countDataFiles(cluster) < 2);
            }
            assertThat(executeSql(session, "SELECT sum(n) FROM scratch")).containsExactly(List.of("5050"));

            executeSql(session, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE scratch");
            cluster.freezeNodes("worker-1");
            double version = cluster.readMetric("catalog-1", "nyala_metadata_version");
            Await.waitUntil(
                    "the write is aborted", () -> cluster.readMetric("catalog-1", "nyala_metadata_version") > version);
            cluster.resumeNodes("worker-1");
            Await.waitUntil("the write has expired", () -> countDataFiles(cluster) == 0);

            assertThatThrownBy(() -> executeSql(session, "SELECT (SELECT count(*) FROM scratch)"))
                    .hasFieldOrPropertyWithValue("SQLState", "55000");
            executeSql(session, "ROLLBACK");
            assertThatThrownBy(() -> executeSql(session, "SELECT sum(n) FROM scratch"))
                    .hasFieldOrPropertyWithValue("SQLState", "55000")
                    .hasMessageContaining("has expired");
            executeSql(session, "TRUNCATE scratch");
            assertThat(executeSql(session, "SELECT count(n) FROM scratch")).containsExactly(List.of("0"));
        }
    }

    @Test
    void tableOutlivesTheRemovalOrLossOfAllItsHolders(@TempDir Path directory) throws Exception {
        Map<String, String> settings = Map.of("repair-delay", "1s", "repair-rate", "200k");
        try (LocalCluster cluster = LocalCluster.start(directory, 4, 1, HEAP_BYTES, settings);
                Connection session = cluster.openConnection(0)) {
            executeSql(session, "SET query_cache = off");
            // A coordinator would otherwise keep a replica itself.
            cluster.executeSql(0, "CALL system.set_worker_lifecycle('worker-1', 'draining')");
            executeSql(session, "CREATE TEMP TABLE scratch AS SELECT n, md5(n::text) FROM generate_series(1, 30000) n");
            executeSql(session, "INSERT INTO scratch VALUES (1, '')");
            cluster.executeSql(0, "CALL system.set_worker_lifecycle('worker-1', 'active')");
            assertThat(new StorageCluster(cluster).listStoredFiles("worker-1")).isEmpty();

            cluster.killNodes("worker-4");
            Await.waitUntil(
                    "worker-1 replaces the lost holder",
                    () -> new StorageCluster(cluster)
                                    .listStoredFiles("worker-1")
                                    .size()
                            == 2);
            cluster.executeSql(0, "CALL system.set_worker_lifecycle('worker-4', 'removed')");
            for (String name : List.of("worker-2", "worker-3")) {
                CommandRun.executeCommand("node", "remove", "--url", cluster.getSqlUrl(0), name)
                        .checkSuccess();
                Await.waitUntil(name + " exits", () -> cluster.findProcess(name).isEmpty());
            }

            assertThat(executeSql(session, "SELECT sum(n) FROM scratch")).containsExactly(List.of("450015001"));
            executeSql(session, "UPDATE scratch SET n = 2 WHERE md5 = ''");
            assertThat(executeSql(session, "SELECT sum(n) FROM scratch")).containsExactly(List.of("450015002"));
            executeSql(session, "DROP TABLE scratch");
            Await.waitUntil(
                    "the copies are deleted",
                    () -> new StorageCluster(cluster)
                            .listStoredFiles("worker-1")
                            .isEmpty());
        }
    }

    @Test
    void aRemovalKeepsATemporaryTableAndAnOpenSnapshotReadable(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 2, 1, HEAP_BYTES, Map.of("repair-rate", "200k"));
                Connection session = cluster.openConnection(0);
                Connection reader = cluster.openConnection(0);
                Connection writer = cluster.openConnection(0)) {
            cluster.executeSql(0, "CALL system.set_worker_lifecycle('worker-1', 'draining')");
            Await.waitUntil(
                    "worker-2 is the only witness",
                    () -> cluster.fetchPage("worker-1", "/health").contains("\"witness_count\":1"));
            executeSql(session, "CREATE TEMP TABLE scratch AS SELECT n, md5(n::text) FROM generate_series(1, 30000) n");
            executeSql(reader, "CREATE TABLE orders AS SELECT 7 AS id");
            executeSql(writer, "CREATE TEMP TABLE staging AS SELECT 1 AS id");
            executeSql(
                    writer,
                    "BEGIN; INSERT INTO staging SELECT generate_series FROM generate_series(2, 9); TABLE staging");
            executeSql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT max(id) FROM orders");
            assertThat(new StorageCluster(cluster).listStoredFiles("worker-1")).isEmpty();
            cluster.executeSql(0, "CALL system.set_worker_lifecycle('worker-1', 'active')");

            CommandRun.executeCommand("node", "remove", "--url", cluster.getSqlUrl(0), "worker-2")
                    .checkSuccess();
            Await.waitUntil(
                    "worker-2 exits", () -> cluster.findProcess("worker-2").isEmpty());

            assertThat(executeSql(session, "SELECT sum(n) FROM scratch")).containsExactly(List.of("450015000"));
            assertThat(executeSql(reader, "SELECT sum(id + 1) FROM orders")).containsExactly(List.of("8"));
            assertThatThrownBy(() -> executeSql(writer, "COMMIT")).hasFieldOrPropertyWithValue("SQLState", "40001");
            assertThat(executeSql(writer, "SELECT sum(id) FROM staging")).containsExactly(List.of("1"));
        }
    }

    @Test
    void aRemovalKeepsTheTemporaryTableOfAPausedWorker(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 3, 1, HEAP_BYTES, Map.of());
                Connection session = cluster.openConnection(0)) {
            createTableAndPauseCoordinator(cluster, session);
            CommandRun.executeCommand("node", "remove", "--url", cluster.getSqlUrl(2), "worker-2")
                    .checkSuccess();
            Await.waitUntil(
                    "worker-2 exits", () -> cluster.findProcess("worker-2").isEmpty());
            cluster.resumeNodes("worker-1");
            Await.waitUntil(
                    "worker-1 answers",
                    () -> !cluster.executeSql(0, "SELECT count(*) FROM system.tables")
                            .isEmpty());

            Await.waitUntil(
                    "worker-1 has found the files of its temporary table",
                    () -> executeSql(session, "SELECT sum(n) FROM scratch").equals(List.of(List.of("5050"))));
        }
    }

    @Test
    void theStoppedHolderOfThePausedWorkersTableIsNotRemoved(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 3, 1, HEAP_BYTES, Map.of());
                Connection session = cluster.openConnection(0)) {
            createTableAndPauseCoordinator(cluster, session);
            cluster.killNodes("worker-2");

            Throwable error = catchThrowable(() -> cluster.executeSql(
                    2, "SET sync_mode = off; CALL system.set_worker_lifecycle('worker-2', 'removed')"));

            cluster.resumeNodes("worker-1");
            assertThat(error).as("the removal of the only holder").hasFieldOrPropertyWithValue("SQLState", "55000");
        }
    }

    @Test
    void aNewLeaderDoesNotRemoveTheStoppedHolderEither(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 3, 1, HEAP_BYTES, Map.of());
                Connection session = cluster.openConnection(0)) {
            createTableAndPauseCoordinator(cluster, session);
            cluster.killNodes("catalog-1");
            cluster.startNodes("catalog-1");
            Await.waitUntil(
                    "the catalog serves",
                    () -> cluster.executeSql(2, "CREATE SCHEMA IF NOT EXISTS later")
                            .isEmpty());
            cluster.killNodes("worker-2");

            Throwable error = catchThrowable(() -> cluster.executeSql(
                    2, "SET sync_mode = off; CALL system.set_worker_lifecycle('worker-2', 'removed')"));

            cluster.resumeNodes("worker-1");
            assertThat(error)
                    .as("the removal after a restart of the catalog")
                    .hasFieldOrPropertyWithValue("SQLState", "55000")
                    .hasMessageContaining("temporary table on worker-1");
        }
    }

    /** Creates a temporary table in session, whose only holder is worker-2, and pauses worker-1 until it is marked dead. */
    private static void createTableAndPauseCoordinator(LocalCluster cluster, Connection session) throws Exception {
        // Draining workers get no file, so worker-2 is the only holder.
        for (String name : List.of("worker-1", "worker-3")) {
            cluster.executeSql(0, "CALL system.set_worker_lifecycle('" + name + "', 'draining')");
        }
        Await.waitUntil(
                "worker-2 is the only witness",
                () -> cluster.fetchPage("worker-1", "/health").contains("\"witness_count\":1"));
        executeSql(session, CREATE_SQL);
        cluster.freezeNodes("worker-1");
        Await.waitUntil(
                "worker-1 is marked dead",
                () -> cluster.executeSql(2, "SELECT state FROM system.nodes WHERE name = 'worker-1'")
                        .equals(List.of(List.of("dead"))));
        cluster.executeSql(2, "CALL system.set_worker_lifecycle('worker-3', 'active')");
    }

    @Test
    void concurrentRemovalsKeepOneHolderOfATemporaryFile(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 7, 1, HEAP_BYTES, Map.of());
                Connection session = cluster.openConnection(6)) {
            executeSql(
                    session,
                    "CREATE TEMP TABLE scratch PARTITIONED BY (p) AS SELECT n, md5(n::text), n % 24 AS p"
                            + " FROM generate_series(1, 1200000) n");
            List<String> holderNames = findHoldersExcluding(cluster, "worker-7");
            assertThat(holderNames).hasSize(3);

            CyclicBarrier barrier = new CyclicBarrier(holderNames.size());
            List<Callable<Boolean>> removals = holderNames.stream()
                    .<Callable<Boolean>>map(name -> () -> tryRemoveWorker(cluster, name, barrier))
                    .toList();
            int remainingCount = 0;
            try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
                for (Future<Boolean> isRemoved : executor.invokeAll(removals)) {
                    remainingCount += isRemoved.get() ? 0 : 1;
                }
            }

            assertThat(remainingCount).as("the holders that remain").isPositive();
            assertThat(executeSql(session, "SELECT sum(n) FROM scratch")).containsExactly(List.of("720000600000"));
        }
    }

    /** Returns the holders of a file that has no replica on excludedName, preferring the last workers. */
    private static List<String> findHoldersExcluding(LocalCluster cluster, String excludedName) throws IOException {
        Map<Path, List<String>> holderNamesByFile = new HashMap<>();
        for (String name : cluster.getWorkerNames()) {
            for (Path path : new StorageCluster(cluster).listStoredFiles(name)) {
                holderNamesByFile
                        .computeIfAbsent(path.getFileName(), _ -> new ArrayList<>())
                        .add(name);
            }
        }
        return holderNamesByFile.values().stream()
                .filter(names -> !names.contains(excludedName))
                .max(Comparator.comparing(Object::toString))
                .orElseThrow();
    }

    /** Sends the removal through worker-7 once barrier trips. Returns false if it is refused with 40001 or 55000. */
    private static boolean tryRemoveWorker(LocalCluster cluster, String name, CyclicBarrier barrier) throws Exception {
        try (Connection connection = cluster.openConnection(6)) {
            barrier.await(Await.DEFAULT_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            executeSql(connection, "CALL system.set_worker_lifecycle('" + name + "', 'removed')");
            return true;
        } catch (SQLException e) {
            assertThat(e.getSQLState()).as(e.toString()).isIn("40001", "55000");
            return false;
        }
    }

    private static long countDataFiles(LocalCluster cluster) throws IOException {
        long fileCount = 0;
        for (String name : cluster.getWorkerNames()) {
            fileCount += new StorageCluster(cluster).listStoredFiles(name).size();
        }
        return fileCount;
    }
}
