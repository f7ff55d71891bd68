package io.nyala.testing.fault.query;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Named pipes at the paths of a worker's next files block its writes, while it still answers pings. */
@Timeout(400)
class BlockedDiskTest {
    @Test
    void writeAvoidsOneBlockedDiskAndFailsWithTwoOfThree(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 3, 1, 512 << 20, Map.of("query-threads", "1"));
                Connection connection = cluster.openConnection(0)) {
            LocalCluster.executeSql(connection, """
                    CREATE TABLE facts PARTITIONED BY (part) AS SELECT id, id % 12 AS part FROM generate_series(1, 6000000) AS id;
                    CREATE TABLE copied (id int, part int);
                    CREATE TABLE unchanged PARTITIONED BY (part) AS SELECT * FROM facts;
                    CREATE TABLE totals (total float8);
                    SET node_opening_micros = 0; SET query_cache = off""");
            LocalCluster.executeSql(connection, "SET statement_timeout = '110s'");

            List<Path> pipes = new ArrayList<>(blockDisk(cluster, "worker-3"));
            // Each worker rewrites the files that it scans.
            LocalCluster.executeSql(connection, "UPDATE facts SET id = -id");
            LocalCluster.executeSql(connection, "INSERT INTO totals SELECT sum(id) FROM unchanged");
            assertThat(LocalCluster.executeSql(
                            connection,
                            "SELECT attempt_count FROM system.queries WHERE text LIKE 'INSERT INTO totals%'"))
                    .as("a write that only scans on the blocked disk")
                    .containsExactly(List.of("1"));

            pipes.addAll(blockDisk(cluster, "worker-2"));
            assertThatThrownBy(() -> LocalCluster.executeSql(connection, "INSERT INTO copied VALUES (0, 0)"))
                    .hasFieldOrPropertyWithValue("SQLState", "08006")
                    .hasMessageContaining("has completed no write for 30 s");
            assertThat(cluster.fetchPage("worker-2", "/health")).contains("disk_failed");

            for (Path pipe : pipes) {
                removePipe(pipe);
            }
            waitUntil("a write succeeds", () -> {
                LocalCluster.executeSql(connection, "INSERT INTO copied SELECT * FROM facts");
                return true;
            });
            assertThat(cluster.executeSql(1, "SELECT count(*), max(id) FROM copied"))
                    .containsExactly(List.of("6000000", "-1"));
        }
    }

    private static List<Path> blockDisk(LocalCluster cluster, String name) throws Exception {
        Path directory = cluster.getDataDirectory(name).resolve("files/temporary");
        List<Path> pipes = Stream.concat(
                        Stream.of("latency-probe"), IntStream.range(1, 300).mapToObj(index -> index + ".parquet"))
                .map(directory::resolve)
                .toList();
        List<String> command = Stream.concat(Stream.of("mkfifo"), pipes.stream().map(Path::toString))
                .toList();
        waitUntil(name + " has no temporary file", () -> directory.toFile().list().length == 0);
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        return pipes;
    }

    /** A write that was blocked on pipe fails. */
    private static void removePipe(Path pipe) throws IOException {
        if (Files.exists(pipe)) {
            try (FileChannel _ = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                Files.deleteIfExists(pipe);
            }
        }
    }
}
