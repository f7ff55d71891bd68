package io.nyala.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.sql.random.PruningRun;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** File bounds on real processes. -Dnyala.oracle.seed and -Dnyala.oracle.schemas enlarge the comparison with PostgreSQL. */
class FilePruningOracleTest {
    private static final long FIRST_SEED = Long.getLong("nyala.oracle.seed", 1);
    private static final int TABLE_COUNT = Integer.getInteger("nyala.oracle.schemas", 4);
    private static final int QUERIES_PER_TABLE = Integer.getInteger("nyala.oracle.queries", 50);
    private static final long HEAP_BYTES = 512 << 20;
    private static final Pattern FILE_COUNT = Pattern.compile("files: (\\d+)");

    @Test
    void matchesPostgres(@TempDir Path directory) throws SQLException {
        try (PostgresServer postgres = PostgresServer.start();
                LocalCluster cluster = LocalCluster.start(directory, 1, 1, HEAP_BYTES, Map.of());
                Connection postgresConnection = postgres.openConnection();
                Connection nyalaConnection = cluster.openConnection(0)) {
            int prunedCount = 0;
            for (long seed = FIRST_SEED; seed < FIRST_SEED + TABLE_COUNT; seed++) {
                PruningRun.Report report =
                        new PruningRun(nyalaConnection, postgresConnection, seed).compareQueries(QUERIES_PER_TABLE);
                assertThat(report.differences()).as("seed %d", seed).isEmpty();
                prunedCount += report.prunedCount();
            }
            assertThat(prunedCount).isGreaterThan(TABLE_COUNT * QUERIES_PER_TABLE / 3);
        }
    }

    @Test
    void boundsReachImportedMergedAndExistingFiles(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 2, 1, HEAP_BYTES, Map.of("compaction-delay", "1s"));
                Connection connection = cluster.openConnection(0)) {
            // The budget's first choice leaves out code, which is the only clustered column.
            String rows =
                    "SELECT i %% 5 AS a, i %% 5 AS b, i %% 5 AS c, i %% 5 AS d, i %% 5 AS e, 'code-' || 1000 + i AS code, i / 10 AS part FROM generate_series(%d::bigint, %d) i";
            LocalCluster.executeSql(connection, "CREATE TABLE t PARTITIONED BY (part) AS " + rows.formatted(0, 199));
            waitForFileCount(connection, "SELECT * FROM t WHERE code = 'code-1042'", 1);
            assertThat(LocalCluster.executeSql(connection, "SELECT a, part FROM t WHERE code = 'code-1042'"))
                    .containsExactly(List.of("2", "4"));

            for (int id = 200; id < 204; id++) {
                LocalCluster.executeSql(connection, "INSERT INTO t " + rows.formatted(id, id));
                assertThat(countFiles(connection, "SELECT * FROM t WHERE code = 'code-1042'"))
                        .isEqualTo(1);
            }
            waitForFileCount(connection, "SELECT * FROM t WHERE part = 20", 1);
            assertThat(countFiles(connection, "SELECT max(a) FROM t WHERE part = 20"))
                    .isZero();

            LocalCluster.executeSql(connection, "CREATE TABLE imported (id bigint)");
            Path tree = Files.createDirectories(directory.resolve("import/worker-1/tree"));
            for (long id = 0; id < 3; id++) {
                try (BatchFileWriter writer =
                        new BatchFileWriter(tree.resolve(id + ".parquet"), List.of("id"), List.of(DataType.BIGINT))) {
                    writer.writeBatch(
                            Batch.fromRows(List.of(DataType.BIGINT), List.of(List.of(2 * id), List.of(2 * id + 1))));
                    writer.finishFile();
                }
            }
            LocalCluster.executeSql(connection, "ALTER TABLE imported IMPORT FILES FROM 'tree'");
            assertThat(countFiles(connection, "SELECT * FROM imported WHERE id = 3"))
                    .isEqualTo(1);
            assertThat(countFiles(connection, "SELECT min(id), max(id) FROM imported"))
                    .isZero();
            assertThat(LocalCluster.executeSql(connection, "SELECT min(id), max(id) FROM imported"))
                    .containsExactly(List.of("0", "5"));

            LocalCluster.executeSql(
                    connection, "CREATE TABLE large AS SELECT i % 3 AS code FROM generate_series(1, 4200000) i");
            assertThat(countFiles(connection, "SELECT count(*) FROM large")).isZero();
            assertThat(LocalCluster.executeSql(
                            connection, "SELECT (SELECT count(*) FROM large), count(*) FROM large WHERE code = 1"))
                    .containsExactly(List.of("4200000", "1400000"));
            LocalCluster.executeSql(connection, "INSERT INTO large VALUES (NULL)");
            assertThat(LocalCluster.executeSql(
                            connection, "SELECT (SELECT count(*) FROM large), count(*) FROM large WHERE code = 1"))
                    .containsExactly(List.of("4200001", "1400000"));
        }
    }

    private static void waitForFileCount(Connection connection, String query, int expectedCount) {
        Await.waitUntil(expectedCount + " files for " + query, () -> countFiles(connection, query) == expectedCount);
    }

    private static int countFiles(Connection connection, String query) throws SQLException {
        return FILE_COUNT
                .matcher(LocalCluster.executeSql(connection, "EXPLAIN " + query).toString())
                .results()
                .mapToInt(match -> Integer.parseInt(match.group(1)))
                .sum();
    }
}
