package io.nyala.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.benchmark.suite.QueryAnswer;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares top-N queries over groups with DuckDB, on data that frozen tables and the bounds of a TopGroupFilter could get wrong. */
class TopGroupOracleTest {
    private static final int WORKER_COUNT = 4;
    private static final int FILE_COUNT = 8;
    private static final int FILE_ROW_COUNT = 5000;
    private static final Pattern FILTER_AND_INPUT_ROWS =
            Pattern.compile("Top Group Filter .*?\\(rows=(\\d+).*?Partial Aggregate .*?\\(rows=(\\d+)");

    private static final List<String> ORDERS = List.of(
            "count(*) DESC",
            "count(negative_value) DESC",
            "sum(amount) DESC",
            "sum(amount) FILTER (WHERE id % 5 = 0) DESC NULLS LAST",
            "sum(refundable) DESC",
            "sum(wide_value) DESC",
            "sum(negative_value) DESC NULLS LAST",
            "sum(float_value) DESC NULLS FIRST",
            "sum(float_value) DESC NULLS LAST",
            "sum(special_value) DESC",
            "sum(spread_value) DESC",
            "sum(cancelled_value) DESC",
            "max(event_time) DESC",
            "max(wide_value) DESC",
            "max(negative_value) DESC NULLS LAST",
            "max(float_value) DESC NULLS FIRST",
            "min(refundable)",
            "min(special_value)");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void matchesDuckDb(boolean forcesSpilling, @TempDir Path directory) throws Exception {
        Map<String, String> settings = forcesSpilling ? Map.of("spill-threshold", "16k") : Map.of();
        try (LocalCluster cluster = LocalCluster.start(directory, WORKER_COUNT, 1, 384 << 20, settings);
                Connection nyala = cluster.openConnection(0);
                Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
            for (int file = 0; file < FILE_COUNT; file++) {
                String sql = (file == 0 ? "CREATE TABLE facts AS " : "INSERT INTO facts ") + formatFileQuery(file);
                cluster.executeSql(file % WORKER_COUNT, sql);
                LocalCluster.executeSql(duckDb, sql);
            }
            LocalCluster.executeSql(nyala, "SET node_opening_micros = 0");
            compareOrders(nyala, duckDb);
            compareContexts(nyala, duckDb);

            LocalCluster.executeSql(nyala, "SET query_cache = off");
            // A busy machine may deliver the candidates after their timeout.
            Await.waitUntil("the filter drops most states", () -> {
                String plan = LocalCluster.executeSql(
                                nyala,
                                "EXPLAIN ANALYZE " + formatQuery("facts", "skewed_key", "sum(refundable) DESC", 5))
                        .toString();
                Matcher rowCounts = FILTER_AND_INPUT_ROWS.matcher(plan);
                assertThat(rowCounts.find()).as(plan).isTrue();
                return Long.parseLong(rowCounts.group(1)) < Long.parseLong(rowCounts.group(2)) / 20;
            });
        }
    }

    private static void compareOrders(Connection nyala, Connection duckDb) throws SQLException {
        Random random = new Random(1);
        List<String> otherKeys =
                List.of("id", "'key ' || skewed_key", "nullif(skewed_key, 1), id % 3", "skewed_key * 0.5::float8");
        for (String order : ORDERS) {
            for (String keys : List.of("skewed_key", "uniform_key", otherKeys.get(random.nextInt(otherKeys.size())))) {
                LocalCluster.executeSql(
                        nyala,
                        "SET disabled_optimizer_rules = 'check_benefits,group_by_bounds%s'; SET query_cache = %s"
                                .formatted(random.nextBoolean() ? ",gather_small_inputs" : "", random.nextInt(3) == 0));
                compareAnswers(nyala, duckDb, formatQuery("facts", keys, order, 1 + random.nextInt(30)));
            }
        }
    }

    /** Covers the placements of the filter's fragment, consumers that end early, cached states and frozen tables. */
    private static void compareContexts(Connection nyala, Connection duckDb) throws SQLException {
        LocalCluster.executeSql(nyala, """
                SET query_cache = on;
                SET disabled_optimizer_rules = 'check_benefits,gather_small_inputs,broadcast_joins,replicate_scans,route_by_bounds'""");
        String topKeys = formatQuery("facts", "skewed_key", "count(*) DESC", 7);
        for (String sql : List.of(
                topKeys + " OFFSET 3",
                topKeys + " OFFSET 4",
                topKeys + " OFFSET 5",
                formatQuery("facts", "id % 3", "count(*) DESC", 10),
                formatQuery("facts WHERE amount + id < 0", "skewed_key", "count(*) DESC", 10),
                formatQuery(
                        "facts JOIN (SELECT id + 1 AS id FROM facts) AS other USING (id)",
                        "skewed_key",
                        "sum(amount) DESC",
                        9),
                formatQuery("facts", "skewed_key", "count(DISTINCT amount) DESC", 9),
                formatQuery(
                        "facts, generate_series(0, 23) AS copies(bit)",
                        "id * 2654435761 % 999999937 % (2::bigint << bit::int) * 1000003",
                        "sum(amount) DESC",
                        40),
                "SELECT * FROM (%s) AS a JOIN (SELECT id FROM facts WHERE amount + id < 0) AS b ON id = skewed_key"
                        .formatted(topKeys),
                "SELECT * FROM ((%s) UNION ALL (%s OFFSET 2)) AS united ORDER BY 1".formatted(topKeys, topKeys),
                "WITH kept AS MATERIALIZED (SELECT * FROM facts WHERE random() < 2) SELECT *, (SELECT count(*) FROM kept) FROM (%s) AS a ORDER BY 1"
                        .formatted(formatQuery("kept", "skewed_key", "sum(amount) DESC", 7)))) {
            compareAnswers(nyala, duckDb, sql);
        }
    }

    /**
     * Each file has every uniform_key once. By spread_value, the groups that lead overall lead in no file. By
     * cancelled_value, those that lead in the first file have a negative sum in the others.
     */
    private static String formatFileQuery(int file) {
        return """
            SELECT id, noise %% (2 << (id %% 15)::int) AS skewed_key, id %% 5000 AS uniform_key, noise %% 1000 AS amount,
                (CASE WHEN id %% 97 = 0 THEN -900 ELSE noise %% 1000 END * 0.01)::numeric(12, 2) AS refundable,
                (noise %% 1000 - 3)::numeric(38, 0) * 10000000000000000000000 AS wide_value,
                CASE WHEN id %% 3 > 0 THEN noise %% 1000 - 2000 END AS negative_value,
                CASE WHEN id %% 9000 <> 14 THEN (noise %% 1000) * 0.25::float8 END AS float_value,
                CASE WHEN id = 12014 THEN 'NaN'::float8 WHEN id = 30000 THEN '-Infinity'::float8 ELSE 1 END AS special_value,
                CASE WHEN id %% 5000 < 10 THEN 1000 WHEN id %% 8 = %1$d THEN 6000 + id %% 5000 %% 1999 ELSE 0 END AS spread_value,
                CASE WHEN id %% 5000 < 40 THEN CASE WHEN %1$d = 0 THEN 70000 ELSE -10000 END
                    WHEN id %% 5000 < 80 THEN 500 ELSE 0 END AS cancelled_value,
                timestamp '2026-01-01' + noise * interval '1 microsecond' AS event_time
            FROM (SELECT id, (id * id %% 1000003 * 7919 + id * 48271) %% 1000003 AS noise
                FROM generate_series(%2$d::bigint, %3$d::bigint) AS series(id)) AS source_rows""".formatted(file, file * FILE_ROW_COUNT, (file + 1) * FILE_ROW_COUNT - 1);
    }

    private static String formatQuery(String source, String keys, String order, int limit) {
        String keyOrder = keys.replace("), ", ") NULLS LAST, ") + " NULLS LAST";
        return "SELECT %s, count(*), sum(id) FROM %s GROUP BY %s ORDER BY %s, %s LIMIT %d"
                .formatted(keys, source, keys, order, keyOrder, limit);
    }

    static void compareAnswers(Connection nyala, Connection duckDb, String sql) throws SQLException {
        assertThat(QueryAnswer.fetchAnswer(nyala, sql).rows())
                .as(sql)
                .isEqualTo(QueryAnswer.fetchAnswer(duckDb, sql).rows());
    }
}
