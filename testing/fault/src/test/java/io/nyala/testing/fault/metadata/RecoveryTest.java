package io.nyala.testing.fault.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.cli.NyalaCommand;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.harness.Replicas;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What clients and operators see of a recovery, on real processes. The simulation covers the schedules. */
@Timeout(300)
class RecoveryTest {
    private static final String COUNT_ROWS = "SELECT count(*) FROM events";

    @TempDir
    Path directory;

    @Test
    void clusterWaitsForTheIntactMachineUntilAnOperatorGivesItUp() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 3, 3)) {
            cluster.executeSql(0, "CREATE TABLE events AS SELECT 0 AS id");
            cluster.killNodes("catalog-1", "worker-1");
            List<Path> oldDisks = List.of(cluster.copyDisk("catalog-1"), cluster.copyDisk("worker-1"));
            cluster.startAllNodes();
            cluster.killNodes("catalog-3", "worker-3");
            cluster.executeSql(0, "INSERT INTO events VALUES (1)");
            cluster.killNodes("catalog-1", "worker-1", "catalog-2", "worker-2");
            cluster.replaceDisk("catalog-1", oldDisks.getFirst());
            cluster.replaceDisk("worker-1", oldDisks.getLast());
            cluster.startNodes("catalog-1", "catalog-3", "worker-1", "worker-3");

            String replicaAddress = "127.0.0.1:" + cluster.getNode("catalog-2").getPeerPort();
            String awaitedNames = "\"waiting_for\":[\"" + replicaAddress + "\",\"worker-2\"]";
            for (String name : List.of("catalog-1", "worker-3")) {
                Await.waitUntil(
                        name + " names the awaited nodes",
                        () -> cluster.fetchPage(name, "/health").contains(awaitedNames));
            }
            assertThat(cluster.readLog("catalog-1")).contains("waits for " + replicaAddress + ", worker-2");
            assertThatThrownBy(() -> cluster.executeSql(2, COUNT_ROWS))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).isEqualTo("57P03"))
                    .hasMessageContaining("worker-2");
            assertThat(runRecover()).isOne();
            assertThat(runRecover("--without", "worker-1"))
                    .as("a node that is not awaited")
                    .isOne();

            List<Path> intactFiles = listDataFiles(cluster, "worker-2");
            assertThat(runRecover("--without", replicaAddress + ",worker-2")).isZero();
            assertThat(cluster.executeSql(2, COUNT_ROWS)).containsExactly(List.of("1"));
            cluster.executeSql(2, "INSERT INTO events VALUES (2), (3)");

            cluster.startNodes("catalog-2", "worker-2");
            waitUntilHalted(cluster, "worker-2", "has forked");
            Await.waitUntil(
                    "catalog-2 keeps its log",
                    () -> cluster.fetchPage("catalog-2", "/health").contains("raft-diverged"));
            assertThat(cluster.executeSql(0, COUNT_ROWS)).containsExactly(List.of("3"));

            Path metadataDirectory = cluster.getDataDirectory("worker-2").resolve("metadata");
            cluster.killNodes("worker-2");
            Files.move(metadataDirectory, directory.resolve("forked-metadata"));
            cluster.startAllNodes();
            assertThat(cluster.executeSql(1, COUNT_ROWS)).containsExactly(List.of("3"));
            assertThat(listDataFiles(cluster, "worker-2")).containsAll(intactFiles);
        }
    }

    @Test
    void workerWithDiskOfAnotherClusterHaltsAndChangesNothing() throws Exception {
        Path foreignDisk;
        try (LocalCluster other = LocalCluster.start(directory.resolve("other"), 1)) {
            for (int index = 0; index < 20; index++) {
                other.executeSql(0, "CREATE TABLE staging_" + index + " AS SELECT 1 AS id");
            }
            other.killAllNodes();
            foreignDisk = other.copyDisk("worker-1");
        }
        try (LocalCluster cluster = LocalCluster.start(directory.resolve("live"), 3)) {
            cluster.executeSql(1, "CREATE TABLE events AS SELECT 0 AS id");
            cluster.killNodes("worker-1");
            cluster.replaceDisk("worker-1", foreignDisk);
            cluster.startNodes("worker-1");
            waitUntilHalted(cluster, "worker-1", "belongs to cluster");
            cluster.executeSql(1, "INSERT INTO events VALUES (1)");
            assertThat(cluster.executeSql(2, "SELECT table_name FROM system.tables"))
                    .containsExactly(List.of("events"));
            assertThat(listDataFiles(cluster, "worker-1")).hasSize(20);
        }
    }

    private int runRecover(String... options) {
        String configFile = directory.resolve("run/worker-1.conf").toString();
        return NyalaCommand.createCommandLine()
                .execute(Stream.concat(Stream.of("recover", "--config", configFile), Stream.of(options))
                        .toArray(String[]::new));
    }

    private static void waitUntilHalted(LocalCluster cluster, String name, String expectedAlert) {
        Await.waitUntil(name + " halts", () -> cluster.readMetric(name, "nyala_halted") == 1);
        assertThat(cluster.fetchPage(name, "/health")).contains("\"halted\"", expectedAlert);
    }

    private static List<Path> listDataFiles(LocalCluster cluster, String name) throws IOException {
        return Replicas.listUserFiles(cluster.getDataDirectory(name).resolve("files/files"));
    }
}
