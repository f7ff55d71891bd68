package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** IMPORT FILES ... MOVE while the worker with the sources, or the coordinator, is down. */
@Timeout(300)
class MovedSourcesFaultTest {
    private static final String MOVE = "ALTER TABLE t IMPORT FILES FROM 'tree' MOVE";

    @Test
    void sourcesFollowTheOutcomeOfTheirWrite(@TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 4, Map.of())) {
            checkCommitDuringOutageOfHolder(cluster);
            checkDeathOfCoordinator(cluster);
            checkRestartWithDisplacedSource(cluster);
            checkLateImportDirectory(cluster);
        }
    }

    private static void checkCommitDuringOutageOfHolder(StorageCluster cluster) throws Exception {
        String holderName = cluster.getName(3);
        Path source = cluster.writeSource(3, 1);
        cluster.query("CREATE TABLE t (id bigint)");
        try (Connection connection = cluster.nodes().openConnection(0)) {
            LocalCluster.executeSql(connection, "BEGIN; " + MOVE);
            cluster.nodes().killNodes(holderName);
            LocalCluster.executeSql(connection, "COMMIT");
        }
        cluster.query("CREATE TABLE archive AS TABLE t");
        cluster.query("DROP TABLE t");
        for (int index = 0; index < 3; index++) {
            cluster.waitUntilDiskMatchesMetadata(cluster.getName(index));
        }
        cluster.nodes().startNodes(holderName);
        waitUntil("the holder has finished the write", () -> {
            try (Stream<Path> writes =
                    Files.list(cluster.nodes().getImportDirectory(holderName).resolve(".moving-" + holderName))) {
                return writes.findAny().isEmpty();
            }
        });
        assertThat(source).doesNotExist();
    }

    /** The worker also cannot look up its staged sources when it starts. */
    private static void checkRestartWithDisplacedSource(StorageCluster cluster) throws Exception {
        String holderName = cluster.getName(2);
        String importNew = MOVE.replace("FILES", "NEW FILES");
        Path source = cluster.writeSource(2, 3);
        try (Connection connection = cluster.nodes().openConnection(1)) {
            LocalCluster.executeSql(connection, "BEGIN; " + importNew);
            Files.move(cluster.writeSource(2, 4), source);
        }
        waitUntil("the import succeeds", () -> cluster.query(1, importNew).isEmpty());

        cluster.nodes().killNodes(holderName);
        Path staging = cluster.nodes().getImportDirectory(holderName).resolve(".moving-" + holderName);
        Path savedStaging = Files.move(staging, staging.resolveSibling("saved"));
        Files.createSymbolicLink(staging, staging);
        cluster.nodes().startNodes(holderName);
        waitUntil(
                "imports report the error",
                () -> String.valueOf(catchThrowable(() -> cluster.query(2, importNew)))
                        .contains("unfinished MOVE"));
        cluster.nodes().killNodes(holderName);
        Files.delete(staging);
        Files.move(savedStaging, staging);
        cluster.nodes().startNodes(holderName);
        waitUntil("the import succeeds", () -> cluster.query(2, importNew).isEmpty());
        assertThat(cluster.query(2, "TABLE t ORDER BY id")).containsExactly("2", "4");
    }

    private static void checkLateImportDirectory(StorageCluster cluster) throws Exception {
        String holderName = cluster.getName(2);
        Path source = cluster.writeSource(2, 5);
        try (Connection connection = cluster.nodes().openConnection(1)) {
            LocalCluster.executeSql(connection, "BEGIN; " + MOVE.replace("FILES", "NEW FILES"));
            cluster.nodes().killNodes(holderName);
        }
        Path staging = cluster.nodes().getImportDirectory(holderName).resolve(".moving-" + holderName);
        Path savedStaging = Files.move(staging, staging.resolveSibling("saved"));
        cluster.nodes().startNodes(holderName);
        waitUntil(
                "the holder has listed its tree",
                () -> cluster.query(2, MOVE.replace("FILES", "NEW FILES")).isEmpty());
        Files.move(savedStaging, staging);
        waitUntil("the source is back", () -> Files.exists(source));
    }

    private static void checkDeathOfCoordinator(StorageCluster cluster) throws Exception {
        Path source = cluster.writeSource(1, 2);
        cluster.query("CREATE TABLE t (id bigint)");
        try (Connection connection = cluster.nodes().openConnection(0)) {
            LocalCluster.executeSql(connection, "BEGIN; " + MOVE);
            cluster.nodes().killNodes(cluster.getName(0));
        }
        waitUntil("the source is back", () -> Files.exists(source));
        waitUntil(
                "the import succeeds",
                () -> cluster.query(1, MOVE.replace("FILES", "NEW FILES")).isEmpty());
        assertThat(cluster.query(1, "TABLE t")).containsExactly("2");
    }
}
