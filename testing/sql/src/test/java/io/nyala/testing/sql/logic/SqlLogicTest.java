package io.nyala.testing.sql.logic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.sql.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs every .slt file unchanged on PostgreSQL, on one worker and on three. The property nyala.logic.files selects the
 * paths that contain its value, and nyala.logic.record=true first rewrites their expected results from PostgreSQL.
 */
class SqlLogicTest {
    private static final Path DIRECTORY = Path.of("src/test/resources/logic");

    @Test
    void matchesPostgres() throws Exception {
        try (PostgresServer server = PostgresServer.start()) {
            if (Boolean.getBoolean("nyala.logic.record")) {
                for (Path file : listFiles()) {
                    try (Connection connection = server.openConnection()) {
                        new LogicTestRunner(connection, LogicTestRunner.POSTGRESQL, "record_" + getSchemaName(file))
                                .recordOutcomes(file);
                    }
                }
            }
            checkFiles(server::openConnection, LogicTestRunner.POSTGRESQL);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void matchesCluster(int workerCount, @TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, workerCount).awaitFeatureLevel()) {
            checkFiles(() -> cluster.openConnection(0), LogicTestRunner.NYALA);
        }
    }

    private static void checkFiles(Callable<Connection> connections, String engineName) throws Exception {
        List<String> failures = new ArrayList<>();
        for (Path file : listFiles()) {
            try (Connection connection = connections.call()) {
                failures.addAll(new LogicTestRunner(connection, engineName, getSchemaName(file)).findFailures(file));
            }
        }
        assertThat(failures).withFailMessage(() -> String.join("\n", failures)).isEmpty();
    }

    private static List<Path> listFiles() throws IOException {
        String filter = System.getProperty("nyala.logic.files", "");
        try (Stream<Path> paths = Files.walk(DIRECTORY)) {
            List<Path> files = paths.filter(path ->
                            path.toString().endsWith(".slt") && path.toString().contains(filter))
                    .sorted()
                    .toList();
            assertThat(files).isNotEmpty();
            return files;
        }
    }

    private static String getSchemaName(Path file) {
        return DIRECTORY.relativize(file).toString().replaceAll("\\W", "_");
    }
}
