package io.nyala.testing.fault.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.NyalaCommand;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Grows each size that users control until it is refused, on workers with small heaps. */
class MetadataLimitsTest {
    private static final long HEAP_BYTES = 256 << 20;
    private static final int MAX_STATEMENT_COUNT = 200;

    /** Their grants exceed the space that the last refused table leaves. */
    private static final int GRANTEE_COUNT = 30;

    private static final String COMMENT = "x".repeat(65_000);

    @TempDir
    Path root;

    @Test
    void clusterAtEveryLimitRestartsGrowsAndRestores() throws SQLException {
        try (LocalCluster cluster = LocalCluster.start(root.resolve("cluster"), 2, 1, HEAP_BYTES, Map.of())) {
            try (Connection connection = cluster.openConnection(0)) {
                growMetadata(connection);
            }
            String backup = root.resolve("backup").toString();

            cluster.killAllNodes();
            cluster.addWorkers(1);
            cluster.executeSql(2, "INSERT INTO readings VALUES (1, 'south')");
            assertThat(runCommand(
                            "create",
                            "--config",
                            root.resolve("cluster/run/worker-1.conf").toString(),
                            backup))
                    .isZero();
            for (String name : cluster.getWorkerNames()) {
                assertThat(cluster.readLog(name)).doesNotContain("OutOfMemoryError");
            }
            cluster.killAllNodes();
            cluster.getWorkerNames().forEach(cluster::wipeDisk);
            cluster.wipeDisk("catalog-1");
            assertThat(runCommand(
                            "restore",
                            "--data-directory",
                            cluster.getDataDirectory("catalog-1").toString(),
                            backup))
                    .isZero();
            cluster.startAllNodes();

            assertThat(cluster.executeSql(1, "SELECT (SELECT id FROM v0), (SELECT count(renamed_59) FROM wide)"))
                    .containsExactly(List.of("0", "0"));
            cluster.executeSql(1, "DROP VIEW v0, v1; CREATE ROLE kim; CREATE TABLE later (id int)");
        }
    }

    private static void growMetadata(Connection connection) throws SQLException {
        LocalCluster.executeSql(connection, "CREATE TABLE readings (id int, region text) PARTITIONED BY (region)");
        executeUntilRefused(
                connection, index -> "INSERT INTO readings VALUES (1, repeat('x', %d))".formatted(index * 3000));

        LocalCluster.executeSql(
                connection,
                IntStream.range(0, MAX_STATEMENT_COUNT)
                        .mapToObj(index -> "c" + index + " int")
                        .collect(Collectors.joining(", ", "CREATE TABLE wide (", ")")));
        executeUntilRefused(connection, index -> "COMMENT ON COLUMN wide.c%d IS '%s'".formatted(index, COMMENT));
        LocalCluster.executeSql(connection, "COMMENT ON COLUMN wide.c0 IS NULL");
        // With a whole definition in each undo entry, these would take twice the heap.
        for (int index = 0; index < 60; index++) {
            LocalCluster.executeSql(
                    connection, "ALTER TABLE wide RENAME COLUMN c%d TO renamed_%d".formatted(index, index));
        }

        for (int index = 0; index < GRANTEE_COUNT; index++) {
            LocalCluster.executeSql(connection, "CREATE ROLE grantee_" + index);
        }
        executeUntilRefused(
                connection,
                index -> "CREATE VIEW v%d AS SELECT /* %s */ %d AS id".formatted(index, "x".repeat(1 << 20), index));
        executeUntilRefused(
                connection,
                index -> "CREATE SCHEMA s%d; COMMENT ON SCHEMA s%d IS '%s'".formatted(index, index, COMMENT));
        executeUntilRefused(
                connection,
                index -> IntStream.range(index * 20, (index + 1) * 20)
                        .mapToObj(number -> "CREATE ROLE r" + number)
                        .collect(Collectors.joining("; ")));
        executeUntilRefused(connection, index -> "CREATE TABLE t%d (id int)".formatted(index));
        executeUntilRefused(connection, index -> "GRANT SELECT ON readings TO grantee_" + index);
        executeUntilRefused(connection, index -> "GRANT grantee_0 TO grantee_" + (index + 1));
        executeUntilRefused(
                connection, index -> "ALTER ROLE grantee_%d SET search_path = '%s'".formatted(index, "x".repeat(60)));
        executeUntilRefused(connection, index -> "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO grantee_" + index);
    }

    private static void executeUntilRefused(Connection connection, IntFunction<String> statements) {
        String sqlState = null;
        int index = 0;
        try {
            for (; index < MAX_STATEMENT_COUNT; index++) {
                LocalCluster.executeSql(connection, statements.apply(index));
            }
        } catch (SQLException e) {
            sqlState = e.getSQLState();
        }
        assertThat(sqlState).as("the SQLSTATE of statement %d", index).isEqualTo("54000");
    }

    private static int runCommand(String action, String option, String value, String backup) {
        return NyalaCommand.createCommandLine().execute("backup", action, option, value, backup);
    }
}
