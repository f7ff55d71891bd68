package io.nyala.testing.sql;

import static io.nyala.testing.sql.TopGroupOracleTest.compareAnswers;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares scans of many batches with DuckDB: filters on packed ids, reused arrays, frozen tables and bitmaps of distinct keys. */
class LongScanOracleTest {
    private static final int FILE_COUNT = 3;
    private static final int FILE_ROW_COUNT = 110_003;
    private static final List<String> CONDITIONS = List.of(
            "label = 'label 2'",
            "label <> 'label 0' AND percent >= 30",
            "label LIKE '%1' AND medium_value < 900 AND id % 3 = 0",
            "percent IS NULL",
            "percent > 10 AND percent % 2 = 0",
            "coalesce(percent, 7) = 7",
            "percent < 2 AND medium_value IS NOT NULL",
            "medium_value = 1234",
            "rare_value IS NOT NULL AND percent > 50",
            "run_value IN (1, 4)",
            "run_value = 2 AND 10 % (run_value - 1) = 0",
            "percent IN (SELECT id FROM facts WHERE id < 20)");
    private static final List<String> DISTINCT_KEYS = List.of(
            "dense_key",
            "label, dense_key",
            "dense_key, nullif(id % 3, 0)",
            "skewed_key",
            "CASE WHEN id % 110003 < 60000 THEN id ELSE id * 1000003 END",
            "CASE WHEN id < 110003 THEN id END, CASE WHEN id >= 110003 THEN id END",
            "CASE WHEN id % 2 = 0 THEN 9223372036854775807 - id ELSE -9223372036854775807 + (id - 2) END");
    private static final List<String> QUERIES = List.of(
            "SELECT count(*), sum(total % 1009 * (id % 1013)) FROM (SELECT id, sum(tag) AS total FROM (SELECT id, 1 AS tag FROM facts UNION ALL SELECT noise, 2 FROM facts UNION ALL SELECT id, percent FROM facts) u JOIN facts USING (id) GROUP BY 1) g",
            "SELECT id, noise FROM facts WHERE percent > 5 ORDER BY noise, id LIMIT 50",
            "SELECT id, noise FROM facts ORDER BY id % 100000 DESC, id LIMIT 5000",
            "SELECT label, percentile_disc(0.5) WITHIN GROUP (ORDER BY noise) FROM facts GROUP BY 1 ORDER BY 1",
            "SELECT a.label, sum(a.noise), sum(b.noise) FROM facts a LEFT JOIN facts b ON a.dense_key = b.id GROUP BY 1 ORDER BY 1",
            "SELECT count(*), sum(noise) FROM facts a WHERE NOT EXISTS (SELECT 1 FROM facts b WHERE b.id = a.noise)",
            "SELECT label, sum(id * 20000000000000), sum(percent * 90000000000000000), min(noise), max(id) FROM facts GROUP BY 1 ORDER BY 1",
            "SELECT count(*), sum(total % 1009 * (skewed_key % 1013)) FROM (SELECT skewed_key, sum(noise + skewed_key) AS total, max(skewed_key) FROM facts GROUP BY 1) g",
            "SELECT count(*), sum(total % 1009 * (pair[1] % 1013)) FROM (SELECT ARRAY[skewed_key] AS pair, sum(noise) AS total FROM facts GROUP BY 1) g");

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "3, true"})
    void matchesDuckDb(int workerCount, boolean forcesSpilling, @TempDir Path directory) throws Exception {
        // With more threads, each one's share of this heap is too small for a bitmap.
        Map<String, String> settings =
                forcesSpilling ? Map.of("query-threads", "4", "spill-threshold", "2m") : Map.of("query-threads", "4");
        try (LocalCluster cluster = LocalCluster.start(directory, workerCount, 1, 384 << 20, settings);
                Connection nyala = cluster.openConnection(0);
                Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
            for (int file = 0; file < FILE_COUNT; file++) {
                String sql = (file == 0 ? "CREATE TABLE facts AS " : "INSERT INTO facts ") + formatFileQuery(file);
                LocalCluster.executeSql(nyala, sql);
                LocalCluster.executeSql(duckDb, sql);
            }
            LocalCluster.executeSql(nyala, "SET node_opening_micros = 0; SET query_cache = off");
            compareFilters(nyala, duckDb);
            for (String sql : QUERIES) {
                compareAnswers(nyala, duckDb, sql);
            }
            for (String keys : DISTINCT_KEYS) {
                compareAnswers(nyala, duckDb, """
                        SELECT right(concat(b, a), 2), count(*), min(concat(a, b)), max(concat(a, b))
                        FROM (SELECT DISTINCT %s, 0 FROM facts) AS distinct_rows(a, b) GROUP BY 1 ORDER BY 1""".formatted(keys));
            }
            assertThat(LocalCluster.executeSql(nyala, "EXPLAIN ANALYZE SELECT count(DISTINCT id + 1) FROM facts")
                            .toString())
                    .contains("bitmaps=");
            // The inputs choose different columns for their bitmaps, in which each other's keys would take one page
            // each.
            compareAnswers(nyala, duckDb, """
                    SELECT count(*) FROM (SELECT id, 0::bigint FROM facts UNION SELECT 0, id FROM facts
                        UNION SELECT 1, id FROM facts UNION SELECT id, 1 FROM facts) AS united_rows""");
            for (Connection connection : List.of(nyala, duckDb)) {
                LocalCluster.executeSql(connection, "DELETE FROM facts WHERE noise % 50 = 0");
            }
            compareFilters(nyala, duckDb);
        }
    }

    private static void compareFilters(Connection nyala, Connection duckDb) throws SQLException {
        for (String condition : CONDITIONS) {
            compareAnswers(
                    nyala,
                    duckDb,
                    "SELECT label, count(*), sum(id), sum(percent), sum(medium_value), max(rare_value) FROM facts WHERE %s GROUP BY 1 ORDER BY 1"
                            .formatted(condition));
        }
    }

    private static String formatFileQuery(int file) {
        return """
                SELECT id, noise, 'label ' || noise %% 5 AS label,
                    CASE WHEN noise %% 7 > 0 THEN noise %% 101 END AS percent,
                    CASE WHEN id %% 40000 > 9000 OR noise %% 11 > 0 THEN noise %% 3001 END AS medium_value,
                    CASE WHEN noise %% 97 = 0 THEN id %% 3 END AS rare_value,
                    CASE WHEN id %% 1000 < 700 THEN (id - id %% 100) %% 7 ELSE noise %% 13 END AS run_value,
                    CASE WHEN id %% 1000 > 0 THEN noise %% 400000 - 100000 END AS dense_key,
                    (noise * 31 + id) %% (2 << (id %% 24)::int) * 1000003 AS skewed_key
                FROM (SELECT id, (id * id %% 1000003 * 7919 + id * 48271) %% 1000003 AS noise
                    FROM generate_series(%d::bigint, %d::bigint) AS series(id)) AS source_rows""".formatted(file * FILE_ROW_COUNT, (file + 1) * FILE_ROW_COUNT - 1);
    }
}
