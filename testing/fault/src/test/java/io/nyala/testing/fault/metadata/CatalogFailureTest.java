package io.nyala.testing.fault.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.NyalaCommand;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A catalog of three replica processes that are killed, frozen, and given other disks. */
class CatalogFailureTest {
    private static final String[] CATALOGS = {"catalog-1", "catalog-2", "catalog-3"};

    @TempDir
    Path directory;

    @Test
    void everyInsertIsAppliedOnceWhileLeadersAreKilledAndFrozen() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 3, 3);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.executeSql(0, "CREATE TABLE events (id int)");
            AtomicInteger insertCount = new AtomicInteger();
            AtomicBoolean stopped = new AtomicBoolean();
            Future<?> writer = executor.submit(() -> {
                try (Connection connection = cluster.openConnection(0)) {
                    while (!stopped.get()) {
                        LocalCluster.executeSql(connection, "INSERT INTO events VALUES (" + insertCount.get() + ")");
                        insertCount.incrementAndGet();
                    }
                }
                return null;
            });
            try {
                for (boolean freezes : List.of(false, true, false)) {
                    String leader = findLeader(cluster);
                    if (freezes) {
                        cluster.freezeNodes(leader);
                    } else {
                        cluster.killNodes(leader);
                    }
                    int countAtFault = insertCount.get();
                    Await.waitUntil("inserts resume", () -> writer.isDone() || insertCount.get() > countAtFault + 10);
                    cluster.resumeNodes(CATALOGS);
                    cluster.startAllNodes();
                }
            } finally {
                stopped.set(true);
            }
            writer.get();

            cluster.killAllNodes();
            cluster.startAllNodes();
            String expectedCount = Integer.toString(insertCount.get());
            assertThat(cluster.executeSql(2, "SELECT count(*), count(DISTINCT id) FROM events"))
                    .containsExactly(List.of(expectedCount, expectedCount));
        }
    }

    @Test
    void catalogRecoversFromWorkersAndFromBackup() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 3, 3)) {
            cluster.killNodes(CATALOGS);
            List<Path> olderDisks = Stream.of(CATALOGS).map(cluster::copyDisk).toList();
            cluster.startNodes(CATALOGS);
            cluster.executeSql(0, "CREATE TABLE kept AS SELECT 1 AS id");

            cluster.killNodes(CATALOGS);
            IntStream.range(0, CATALOGS.length)
                    .forEach(index -> cluster.replaceDisk(CATALOGS[index], olderDisks.get(index)));
            cluster.startNodes(CATALOGS);
            cluster.executeSql(1, "INSERT INTO kept VALUES (2)");

            String backup = directory.resolve("backup").toString();
            assertThat(NyalaCommand.createCommandLine()
                            .execute(
                                    "backup",
                                    "create",
                                    "--config",
                                    directory.resolve("run/worker-1.conf").toString(),
                                    backup))
                    .isZero();
            cluster.killAllNodes();
            for (String name : cluster.getWorkerNames()) {
                Files.move(cluster.getDataDirectory(name).resolve("metadata"), directory.resolve("lost-" + name));
            }
            for (String name : CATALOGS) {
                cluster.wipeDisk(name);
                assertThat(NyalaCommand.createCommandLine()
                                .execute(
                                        "backup",
                                        "restore",
                                        "--data-directory",
                                        cluster.getDataDirectory(name).toString(),
                                        backup))
                        .isZero();
            }
            cluster.startAllNodes();
            cluster.executeSql(2, "INSERT INTO kept VALUES (3)");

            assertThat(cluster.executeSql(0, "SELECT id FROM kept ORDER BY id"))
                    .containsExactly(List.of("1"), List.of("2"), List.of("3"));
        }
    }

    private static String findLeader(LocalCluster cluster) {
        AtomicReference<String> leader = new AtomicReference<>();
        Await.waitUntil("a replica serves", () -> {
            Stream.of(CATALOGS)
                    .filter(name -> cluster.readMetric(name, "nyala_catalog_leader") == 1)
                    .forEach(leader::set);
            return leader.get() != null;
        });
        return leader.get();
    }
}
