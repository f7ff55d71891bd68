package io.nyala.testing.fault.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.fault.network.LinkProxy.Link;
import io.nyala.testing.fault.network.ProxiedCluster;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Partitions around the catalog leader, on real processes. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LeaderPartitionTest {
    private static final int PENDING_COMMIT_COUNT = 200;

    private ProxiedCluster cluster;
    private LocalCluster nodes;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = ProxiedCluster.start(directory, 3, 3, 384L << 20, Map.of());
        nodes = cluster.nodes();
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void leaderThatReachesNoWorkerMakesWay() throws SQLException {
        assertStepDownWithoutWorkers(waitForLeader(nodes.getCatalogNames()));
    }

    /** The supervisor reads the term file at each poll, and opening a named pipe blocks as a hung disk does. */
    @Test
    void leaderStepsDownWhileItsSupervisorIsBlockedOnTheDisk(@TempDir Path directory) throws Exception {
        String leaderName = waitForLeader(nodes.getCatalogNames());
        Path termFile;
        try (Stream<Path> paths = Files.walk(nodes.getDataDirectory(leaderName))) {
            termFile =
                    paths.filter(path -> path.endsWith("raft-meta")).findAny().orElseThrow();
        }
        Path savedTermFile = Files.copy(termFile, directory.resolve("saved"));
        Path pipe = directory.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Files.move(Files.createLink(directory.resolve("link"), pipe), termFile, StandardCopyOption.ATOMIC_MOVE);
        try {
            assertStepDownWithoutWorkers(leaderName);
        } finally {
            if (Files.isSameFile(pipe, termFile)) {
                Files.move(savedTermFile, termFile, StandardCopyOption.ATOMIC_MOVE);
            }
            // The blocked reader gets an empty file.
            new RandomAccessFile(pipe.toFile(), "rw").close();
        }
    }

    private void assertStepDownWithoutWorkers(String leaderName) throws SQLException {
        List<Link> links = listLinks(List.of(leaderName), nodes.getWorkerNames());
        cluster.proxy().blockLinks(links);
        try {
            waitForLeader(listOtherReplicas(leaderName));
            Await.waitUntil(
                    "a write succeeds",
                    () -> nodes.executeSql(0, "CREATE TABLE IF NOT EXISTS moved (id integer)")
                            .isEmpty());
        } finally {
            cluster.proxy().unblockLinks(links);
        }
        assertThat(nodes.executeSql(1, "SELECT count(*) FROM moved")).containsExactly(List.of("0"));
    }

    /** The new leader's snapshot ends within the uncommitted entries of the former. */
    @Test
    void deposedLeaderInstallsASnapshotWithoutAnAlert() throws Exception {
        String leaderName = waitForLeader(nodes.getCatalogNames());
        List<Link> links = listLinks(List.of(leaderName, "worker-1"), listOtherReplicas(leaderName));
        List<Connection> connections = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < PENDING_COMMIT_COUNT; index++) {
                connections.add(nodes.openConnection(0));
                LocalCluster.executeSql(connections.getLast(), "BEGIN; CREATE SCHEMA pending_" + index);
            }
            cluster.proxy().blockLinks(links);
            try {
                connections.forEach(connection -> executor.submit(() -> LocalCluster.executeSql(connection, "COMMIT")));
                String newLeaderName = waitForLeader(listOtherReplicas(leaderName));
                String largeView = "CREATE OR REPLACE VIEW large AS SELECT '" + "x".repeat(500_000) + "' AS text";
                Await.waitUntil("the new leader has purged its log", Duration.ofMinutes(3), () -> {
                    nodes.executeSql(1, largeView);
                    return isLogPurged(newLeaderName);
                });
            } finally {
                cluster.proxy().unblockLinks(links);
            }
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
        nodes.executeSql(1, "DROP VIEW large");
        double version = nodes.readMetric("worker-2", "nyala_metadata_version");

        Await.waitUntil(
                "the former leader catches up",
                () -> nodes.readMetric(leaderName, "nyala_metadata_version") >= version);

        assertThat(nodes.readMetric(leaderName, "nyala_catalog_alerts")).isZero();
    }

    private boolean isLogPurged(String name) throws IOException {
        try (Stream<Path> paths = Files.walk(nodes.getDataDirectory(name))) {
            return paths.noneMatch(path -> path.getFileName().toString().matches("log_(inprogress_0|0-[0-9]+)"));
        }
    }

    private String waitForLeader(List<String> names) {
        AtomicReference<String> leaderName = new AtomicReference<>();
        Await.waitUntil("one of " + names + " serves", () -> {
            names.stream()
                    .filter(name -> nodes.readMetric(name, "nyala_catalog_leader") == 1)
                    .forEach(leaderName::set);
            return leaderName.get() != null;
        });
        return leaderName.get();
    }

    private List<String> listOtherReplicas(String name) {
        return nodes.getCatalogNames().stream()
                .filter(other -> !other.equals(name))
                .toList();
    }

    private static List<Link> listLinks(List<String> names, List<String> otherNames) {
        return names.stream()
                .flatMap(name ->
                        otherNames.stream().flatMap(other -> Stream.of(new Link(name, other), new Link(other, name))))
                .toList();
    }
}
