package io.nyala.testing.sql.derived;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every build ends and fails alone, and its entries leave the disks with their files. */
class RollupBuildTest extends DerivedDataTestBase {
    private static final String ERASED_TEXT = "erased@example.com";

    @Test
    void buildOfAHugeJoinEndsAndDelaysNoOtherObject() throws SQLException {
        execute("""
                CREATE TABLE events AS SELECT 1 AS depot, i AS weight FROM generate_series(1, 200000) i;
                CREATE TABLE rates (depot int, rate bigint);
                CREATE ROLLUP costs AS SELECT max((weight * rate)::text) FROM events JOIN rates USING (depot)""");
        execute("INSERT INTO rates SELECT 1, i FROM generate_series(1, 200000) i");
        execute("SET statement_timeout = '50s'");
        execute("CREATE INDEX ON kinds (kind)");
        execute("CREATE ROLLUP totals AS SELECT kind, sum(price) FROM facts GROUP BY 1");
        assertThat(execute("SELECT coverage FROM system.rollups WHERE rollup_name = 'totals'"))
                .isEqualTo("[[1]]");
        Await.waitUntil(
                "the build has exceeded its limit",
                Await.DEFAULT_TIMEOUT.multipliedBy(3),
                () -> execute("SELECT error FROM system.rollups WHERE rollup_name = 'costs'")
                        .contains("processor time"));
    }

    @Test
    void rollupWithALongConditionIsBuiltAfterARestart() throws Exception {
        String sum = "(((id" + (" + id".repeat(900) + ")").repeat(3);
        execute("SET statement_timeout = '50s'");
        execute("CREATE ROLLUP deep AS SELECT kind, count(*) FROM facts WHERE %s > 0 GROUP BY 1".formatted(sum));
        restartWorkers();
        execute("SET statement_timeout = '50s'");
        execute("CREATE ROLLUP totals AS SELECT name, sum(factor) FROM kinds GROUP BY 1");
        Await.waitUntil(
                "both rollups are built",
                () -> execute("SELECT coverage FROM system.rollups").equals("[[1], [1]]"));
    }

    @Test
    void erasedRowLeavesDeclaredAndAutomaticRollups() throws Exception {
        execute("""
                CREATE TABLE orders PARTITIONED BY (region) AS
                    SELECT i % 4 AS region, CASE WHEN i = 4 THEN '%s' ELSE 'other ' || i % 9 END AS email, i * 7919::bigint % 99991 AS amount
                    FROM generate_series(1, 4100000) i""".replace("%s", ERASED_TEXT));
        String sql = "SELECT email, max(amount::text) FROM orders GROUP BY 1";
        createAutomaticRollup(sql);
        Await.waitUntil("the automatic rollup has the row", () -> {
            executeUncached(sql);
            return hasErasedText();
        });
        execute("CREATE ROLLUP totals AS SELECT email, sum(amount) FROM orders GROUP BY 1");
        execute("DELETE FROM orders WHERE email = '%s'".formatted(ERASED_TEXT));
        execute("VACUUM FULL orders");
        restartWorkers();
        Await.waitUntil("no derived file has the row", () -> !hasErasedText());
        Await.waitUntil(
                "the other files are covered",
                () -> readCounter("SELECT sum(amount) FROM orders", "rollup files") >= 4);
    }

    @Test
    void automaticRollupDoesNotFailALabeledRepetition() throws SQLException {
        String job = """
                SET load_label = '%s'; DROP TABLE IF EXISTS daily;
                CREATE TABLE daily AS SELECT i %% 10 AS depot, i %% 1000 AS weight FROM generate_series(1, 4100000) i""".formatted(schemaName);
        execute(job);
        execute("RESET load_label");
        createAutomaticRollup("SELECT depot, max(weight::text) FROM daily GROUP BY 1");
        assertThat(fetchOutcome(job)).isEqualTo("[]");
        assertThat(execute("SELECT count(*) FROM system.rollups")).isEqualTo("[[1]]");
    }

    @Test
    void sparseDistinctValuesGetNoBitmaps() throws Exception {
        execute("""
                CREATE TABLE pings (depot int, device bigint);
                CREATE ROLLUP devices AS SELECT depot, count(DISTINCT device) FROM pings GROUP BY 1""");
        execute("INSERT INTO pings SELECT i % 83, i % 10007 * 922337203685::bigint FROM generate_series(1, 1000000) i");
        assertThat(execute("EXPLAIN SELECT depot, count(DISTINCT device) FROM pings GROUP BY 1"))
                .doesNotContain("using rollup");

        // These bitmaps fit into memory, but have a container for each value.
        assertThat(execute("EXPLAIN SELECT count(DISTINCT device) FROM pings")).doesNotContain("using rollup");

        // An external table has no distinct counts.
        Path directory = Files.createDirectory(externalDirectory.resolve("pings"));
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (SELECT i * 4611686018427 AS device FROM range(2000000) r (i)) TO '%s/0.parquet'"
                    .formatted(directory));
        }
        execute("CREATE EXTERNAL TABLE lake_pings STORED AS PARQUET LOCATION '%s'".formatted(directory.toUri()));
        execute("CREATE ROLLUP lake_devices AS SELECT count(DISTINCT device) FROM lake_pings");
        assertThat(execute("EXPLAIN SELECT count(DISTINCT device) FROM lake_pings"))
                .doesNotContain("using rollup");
    }

    private void restartWorkers() throws SQLException {
        String[] workerNames = cluster.getWorkerNames().toArray(String[]::new);
        cluster.killNodes(workerNames);
        cluster.startNodes(workerNames);
        session.close();
        session = cluster.openConnection(0);
        execute("SET search_path = %s; SET query_cache = off".formatted(schemaName));
    }

    private static boolean hasErasedText() throws IOException {
        List<File> files = listDerivedFiles();
        try {
            for (File file : files) {
                if (Files.readString(file.toPath(), StandardCharsets.ISO_8859_1).contains(ERASED_TEXT)) {
                    return true;
                }
            }
            return false;
        } catch (NoSuchFileException _) {
            return hasErasedText(); // Its worker has rewritten it.
        }
    }
}
