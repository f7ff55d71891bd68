package io.nyala.testing.sql;

import static io.nyala.testing.harness.LocalCluster.executeSql;
import static io.nyala.testing.sql.TopGroupOracleTest.compareAnswers;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares scans of files that several replicas share with DuckDB, with spilling. */
class DividedFileOracleTest {
    private static final String ROWS_QUERY = """
            SELECT id, id * 7919 % 100003 AS noise, 'label ' || id % 7 AS label, id - id % 1000 AS run
            FROM generate_series(1::bigint, 600000::bigint) AS series(id) ORDER BY id""";

    private static final String TOTALS = "SELECT label, count(*), sum(id) FROM %s GROUP BY 1 ORDER BY 1";

    private static final List<String> QUERIES = List.of(
            // These need only the metadata and the deletion vector.
            "SELECT count(*) FROM %s",
            "SELECT min(id), max(id) FROM %s",
            "SELECT count(*) FROM (SELECT 1 FROM %1$s UNION ALL SELECT 2 FROM %1$s) u",
            "SELECT label, count(*), sum(id), count(DISTINCT noise) FROM %s GROUP BY 1 ORDER BY 1",
            "SELECT count(*), sum(noise) FROM %s WHERE id BETWEEN 131000 AND 263000",
            "SELECT id FROM %s ORDER BY noise, id LIMIT 20",
            "SELECT id FROM %s ORDER BY id DESC LIMIT 20",
            "SELECT count(*) FROM (SELECT id FROM %s LIMIT 200000) f",
            "SELECT floor(noise / 10000.0) * 10000, count(*) FROM %s GROUP BY 1 ORDER BY 1",
            // Grouping and routing by file bounds need whole files.
            "SELECT count(*), max(n) FROM (SELECT noise, count(*) AS n FROM %s GROUP BY 1) g",
            "SELECT sum(n) FROM (SELECT row_number() OVER (PARTITION BY noise ORDER BY id) AS n FROM %s) w",
            "SELECT count(*), sum(a.noise), sum(b.noise) FROM %1$s a FULL JOIN %1$s b ON a.run = b.id",
            "SELECT count(*) FROM %1$s a WHERE EXISTS (SELECT 1 FROM %1$s b WHERE b.noise = a.id)");

    private static LocalCluster cluster;
    private static Connection nyala;
    private static Connection duckDb;
    private static Path importDirectory;

    @BeforeAll
    static void startCluster(@TempDir Path directory, @TempDir Path sourceDirectory) throws SQLException {
        importDirectory = sourceDirectory;
        Map<String, String> settings =
                Map.of("query-threads", "2", "spill-threshold", "2m", "import-directory", importDirectory.toString());
        cluster = LocalCluster.start(directory, 3, 1, 384 << 20, settings);
        nyala = cluster.openConnection(0);
        duckDb = DriverManager.getConnection("jdbc:duckdb:");
    }

    @BeforeEach
    void resetSettings() throws SQLException {
        executeSql(nyala, "RESET ALL; SET node_opening_micros = 0; SET query_cache = off");
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        duckDb.close();
        nyala.close();
        cluster.close();
    }

    @Test
    void scansAFileWithADeletionVector() throws SQLException {
        createTable("written");
        assertThat(
                        executeSql(
                                nyala,
                                "SELECT deleted_row_count > 0 FROM system.files WHERE table_name = 'written' AND kind = 'data'"))
                .containsOnly(List.of("t"));

        compareQueries("written");
    }

    @Test
    void scansRowGroupsThatCrossTheBoundariesOfParts() throws IOException, SQLException {
        importTable("small_groups", 50_000);
        compareQueries("small_groups");
    }

    /** DuckDB writes no offset index, so each row group belongs to one part, and the other parts are empty. */
    @Test
    void scansRowGroupsThatAreLargerThanAPart() throws IOException, SQLException {
        importTable("large_groups", 400_000);
        compareQueries("large_groups");
    }

    @Test
    void scansAColumnThatTheFileLacks() throws SQLException {
        createTable("altered");
        executeOnBothEngines("ALTER TABLE altered ADD COLUMN added bigint");
        executeOnBothEngines("ALTER TABLE altered RENAME COLUMN noise TO renamed");

        compareAnswers(nyala, duckDb, "SELECT added, count(*) FROM altered GROUP BY 1");
        compareAnswers(nyala, duckDb, "SELECT count(added), sum(renamed) FROM altered");
    }

    @Test
    void countsEachFileOnceInARollup() throws SQLException {
        createTable("summed");
        executeSql(nyala, "CREATE ROLLUP totals AS SELECT label, count(*), sum(id) FROM summed GROUP BY 1");

        assertThat(explainQuery(TOTALS.formatted("summed"))).contains("rollup files=" + countFiles("summed"));
        compareAnswers(nyala, duckDb, TOTALS.formatted("summed"));
        compareQueries("summed");
        compareAnswers(nyala, duckDb, TOTALS.formatted("summed"));
    }

    @Test
    void readsTheRowsOfAnIndexFromEveryPart() throws SQLException {
        createTable("indexed");
        executeSql(nyala, "CREATE INDEX by_noise ON indexed (noise)");
        executeSql(nyala, "SET disabled_optimizer_rules = 'check_benefits'");
        String lookup = "SELECT id, label FROM indexed WHERE noise IN (50, 51, 77777) ORDER BY id";

        assertThat(explainQuery(lookup)).contains("Index by_noise", "file parts=");
        compareAnswers(nyala, duckDb, lookup);
    }

    @Test
    void cachesTheStatesOfWholeFiles() throws SQLException {
        createTable("cached");
        executeSql(nyala, "SET query_cache = on");

        // Each offset misses the result cache.
        for (int offset = 1; offset <= 4; offset++) {
            compareAnswers(nyala, duckDb, TOTALS.formatted("cached") + " OFFSET " + offset);
        }
        assertThat(executeSql(
                        nyala,
                        "SELECT text FROM system.queries WHERE cached_file_count > 0 AND text LIKE '%FROM cached%'"))
                .isNotEmpty();
        executeOnBothEngines("DELETE FROM cached WHERE noise % 50 = 1");
        compareAnswers(nyala, duckDb, TOTALS.formatted("cached"));
        for (String sql : QUERIES) {
            compareAnswers(nyala, duckDb, sql.formatted("cached"));
            compareAnswers(nyala, duckDb, sql.formatted("cached"));
        }
    }

    @Test
    void writesFromWholeFiles() throws SQLException {
        createTable("modified");
        executeSql(nyala, "SET disabled_optimizer_rules = 'check_benefits'");
        executeOnBothEngines("UPDATE modified SET id = -id WHERE noise % 40 = 1");
        executeOnBothEngines("DELETE FROM modified WHERE run IN (SELECT noise FROM modified WHERE id < 90000)");
        executeOnBothEngines("CREATE TABLE copied AS SELECT * FROM modified");

        compareAnswers(nyala, duckDb, TOTALS.formatted("modified"));
        compareAnswers(nyala, duckDb, TOTALS.formatted("copied"));
    }

    /** Each file of the table has a deletion vector. */
    private static void createTable(String tableName) throws SQLException {
        executeOnBothEngines("CREATE TABLE %s AS %s".formatted(tableName, ROWS_QUERY));
        executeOnBothEngines("DELETE FROM " + tableName + " WHERE noise % 50 = 0 OR id IN (1, 131072, 131073, 600000)");
        assertDividedScan(tableName);
    }

    private static void importTable(String tableName, int groupRowCount) throws IOException, SQLException {
        Path file = Files.createDirectory(importDirectory.resolve(tableName)).resolve("rows.parquet");
        executeSql(duckDb, "COPY (%s) TO '%s' (ROW_GROUP_SIZE %d)".formatted(ROWS_QUERY, file, groupRowCount));
        executeSql(duckDb, "CREATE TABLE %s AS %s".formatted(tableName, ROWS_QUERY));
        executeSql(nyala, "CREATE TABLE %s (id bigint, noise bigint, label text, run bigint)".formatted(tableName));
        executeSql(nyala, "ALTER TABLE %1$s IMPORT FILES FROM '%1$s'".formatted(tableName));
        assertDividedScan(tableName);
    }

    private static void assertDividedScan(String tableName) throws SQLException {
        String sql = "SELECT sum(id + noise + run), max(label) FROM " + tableName;
        assertThat(explainQuery(sql)).contains("file parts=").containsPattern("files=" + countFiles(tableName) + "\\b");
        // The reported loads decide how many replicas take part.
        Await.waitUntil("all workers scan " + tableName, () -> explainQuery(sql).contains("nodes=3"));
    }

    private static int countFiles(String tableName) throws SQLException {
        return executeSql(nyala, "SELECT 1 FROM system.files WHERE kind = 'data' AND table_name = '" + tableName + "'")
                .size();
    }

    /** Without check_benefits, parts are smaller than row groups, and scans that read no stored column are divided too. */
    private static void compareQueries(String tableName) throws SQLException {
        for (String disabledRules :
                List.of("", "check_benefits", "check_benefits,replicate_scans,group_by_bounds,route_by_bounds")) {
            executeSql(nyala, "SET disabled_optimizer_rules = '" + disabledRules + "'");
            for (String sql : QUERIES) {
                compareAnswers(nyala, duckDb, sql.formatted(tableName));
            }
        }
    }

    private static String explainQuery(String sql) throws SQLException {
        return executeSql(nyala, "EXPLAIN ANALYZE " + sql).toString();
    }

    private static void executeOnBothEngines(String sql) throws SQLException {
        executeSql(nyala, sql);
        executeSql(duckDb, sql);
    }
}
