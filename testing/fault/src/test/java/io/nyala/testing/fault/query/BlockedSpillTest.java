package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.cli.NyalaCommand;
import io.nyala.testing.harness.KnownBug;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An LD_PRELOAD library blocks one worker's spill writes. Spill files have random names, so named pipes cannot. */
@Timeout(300)
class BlockedSpillTest {
    private static final String QUERY = "SELECT count(*) FROM (SELECT md5(id::text) FROM facts GROUP BY 1) AS hashes";

    /** Intermittent because the scheduler decides whether worker-3 runs a fragment. */
    @Test
    @KnownBug(id = "runtime-30", failure = "the SELECT that spills on the blocked disk", isIntermittent = true)
    void selectAvoidsAnotherWorkersBlockedSpillDisk(@TempDir Path directory) throws Exception {
        Map<String, String> settings = Map.of("query-threads", "2", "spill-threshold", "256k");
        try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), 3, 1, 512 << 20, settings)) {
            Path markerFile = directory.resolve("blocked");
            restartWithBlockedSpillWrites(cluster, "worker-3", directory.resolve("faults.so"), markerFile);
            cluster.executeSql(0, """
                    CREATE TABLE facts (id int, part int) PARTITIONED BY (part);
                    INSERT INTO facts SELECT id, id % 12 FROM generate_series(1, 3000000) AS id""");

            List<List<@Nullable String>> rows = new ArrayList<>();
            Throwable error = catchThrowable(() -> rows.addAll(selectWithTimeout(cluster)));

            assertThat(markerFile)
                    .as(
                            "the marker of a blocked spill write, with error %s and node and spill counts %s",
                            error,
                            cluster.executeSql(
                                    0,
                                    "SELECT node_count, spilled_byte_count FROM system.queries WHERE text = '" + QUERY
                                            + "'"))
                    .exists();
            assertThat(error).as("the SELECT that spills on the blocked disk").isNull();
            assertThat(rows).containsExactly(List.of("3000000"));
        }
    }

    private static List<List<@Nullable String>> selectWithTimeout(LocalCluster cluster) throws SQLException {
        try (Connection connection = cluster.openConnection(0)) {
            // statement_timeout exceeds the 30 s after which DiskWatchdog reports a blocked disk.
            LocalCluster.executeSql(connection, "SET node_opening_micros = 0; SET statement_timeout = '40s'");
            return LocalCluster.executeSql(connection, QUERY);
        }
    }

    /** Restarts all workers, because a worker that restarts alone gets little work. */
    private static void restartWithBlockedSpillWrites(
            LocalCluster cluster, String workerName, Path library, Path markerFile) throws Exception {
        runProcess(new ProcessBuilder(
                "gcc", "-shared", "-fPIC", "-o", library.toString(), "src/test/c/block_spill_write.c"));
        cluster.killNodes(cluster.getWorkerNames().toArray(String[]::new));
        ProcessBuilder launcher = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                NyalaCommand.class.getName(),
                "cluster",
                "start",
                "--dir",
                cluster.getDirectory().getRoot().toString());
        launcher.environment()
                .putAll(Map.of(
                        "LD_PRELOAD",
                        library.toString(),
                        "FAULT_MARKER_FILE",
                        markerFile.toString(),
                        "FAULT_SPILL_DIRECTORY",
                        cluster.getDataDirectory(workerName)
                                .toRealPath()
                                .resolve("spill")
                                .toString()));
        runProcess(launcher);
    }

    private static void runProcess(ProcessBuilder builder) throws Exception {
        Process process = builder.redirectErrorStream(true).start();
        List<String> outputLines = process.inputReader().lines().toList();
        assertThat(process.waitFor())
                .as("the exit status after %s", outputLines)
                .isZero();
    }
}
