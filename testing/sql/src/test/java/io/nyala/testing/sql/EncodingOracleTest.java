package io.nyala.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.benchmark.suite.QueryAnswer;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares random queries with DuckDB on tables that are large enough for the paths that depend on a column's encoding: shared
 * dictionaries, runs, sparse and dense NULLs, and row group bounds with NaN. -Dnyala.oracle.seed and -Dnyala.oracle.schemas enlarge it.
 */
class EncodingOracleTest {
    private static final long FIRST_SEED = Long.getLong("nyala.oracle.seed", 1);
    private static final int TABLE_COUNT = Integer.getInteger("nyala.oracle.schemas", 2);
    private static final int QUERIES_PER_TABLE = Integer.getInteger("nyala.oracle.queries", 45);
    private static final int ROW_COUNT = 60_000;
    private static final int COLUMNS_PER_TYPE = 3;

    /** The prefixes of the bigint, double, timestamp and text columns. */
    private static final String PREFIXES = "idts";

    /** $i, $d, $t and $s stand for a column with that prefix. See expandSymbol for the others. */
    private static final List<String> QUERIES = List.of(
            "SELECT $a, $a, $a, $a FROM {table} WHERE $p",
            "SELECT $k, $a, $a FROM {table} WHERE $p GROUP BY 1 ORDER BY 1 $o LIMIT $n",
            "SELECT $k, $k, $a FROM {table} WHERE $p GROUP BY 1, 2 ORDER BY 1 $o, 2 $o LIMIT $n",
            "SELECT $k, $k, $k, $a FROM {table} WHERE $p AND $p GROUP BY 1, 2, 3 ORDER BY 4 $o, 1 $o, 2 $o, 3 $o LIMIT 500",
            "SELECT $k, $c, id FROM {table} WHERE $p ORDER BY 1 $o, id LIMIT $n",
            "SELECT $k, percentile_disc(0.5) WITHIN GROUP (ORDER BY $i) FROM {table} GROUP BY 1 ORDER BY 2 $o, 1 $o LIMIT $n",
            "SELECT $k, percentile_disc(0.25) WITHIN GROUP (ORDER BY i0), percentile_disc(1) WITHIN GROUP (ORDER BY i0), percentile_disc(0.5) WITHIN GROUP (ORDER BY $i) FROM {table} WHERE $p GROUP BY 1 ORDER BY 1 $o LIMIT $n",
            "SELECT sum(w), count(w) FROM (SELECT sum($i) OVER (PARTITION BY $k ORDER BY $c $o) AS w FROM {table} WHERE $p) AS totals",
            "SELECT sum(w), count(w) FROM (SELECT min($i) OVER (PARTITION BY $k ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND $n PRECEDING) AS w FROM {table}) AS minima",
            "SELECT $a, $a FROM {table} WHERE $d $r (SELECT min($d) FROM {table} WHERE id = $n)",
            "SELECT $a, $a FROM {table} JOIN (SELECT $t AS bound FROM {table} WHERE id % 20000 = $n) AS b ON bound $r $t",
            "SELECT $a, count(bound) FROM {table} $j (SELECT $i AS bound FROM {table} WHERE id % 20000 = $n) AS b ON $i $r bound",
            "SELECT $a, count(code) FROM {table} $j (SELECT DISTINCT $i AS code FROM {table} WHERE $p) AS b ON $i = code",
            "SELECT $a, max(code) FROM {table} $j (SELECT $s AS code FROM {table} WHERE id % 9000 = $n) AS b ON $s = code",
            "SELECT $a, $a FROM {table} WHERE $t::date IN (SELECT $t::date FROM {table} WHERE id % 9000 = $n) AND $p");

    private static final Map<String, List<String>> SYMBOLS = Map.of(
            "a",
                    List.of(
                            "count(*)",
                            "count(DISTINCT $c) FILTER (WHERE $p)",
                            "sum(CASE WHEN $p THEN $d WHEN $p THEN $d END)",
                            "count($c)",
                            "sum($i)",
                            "sum($d)",
                            "min($c)",
                            "max($c)",
                            "sum($i) FILTER (WHERE $p)"),
            "c", List.of("$i", "$d", "$t", "$s"),
            "j", List.of("JOIN", "LEFT JOIN", "RIGHT JOIN"),
            "k",
                    List.of(
                            "$c",
                            "$c",
                            "date_trunc('hour', $t)",
                            "$t::date",
                            "$i % 7",
                            "coalesce($d, $d)",
                            "CASE WHEN $p THEN $s WHEN $p THEN NULL ELSE 'x' END"),
            "o", List.of("NULLS FIRST", "NULLS LAST", "DESC NULLS FIRST", "DESC NULLS LAST"),
            "p",
                    List.of(
                            "true",
                            "true",
                            "$i $r $n",
                            "$i = $n",
                            "$d $r $n",
                            "$d > 1000000",
                            "$s <> 'v0'",
                            "$c IS NULL",
                            "id % $n = 0"),
            "r", List.of("<", "<=", ">", ">="));

    private static final Pattern SYMBOL = Pattern.compile("\\$(\\w)");

    @Test
    void matchesDuckDb(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 2, 1, 768 << 20, Map.of());
                Connection nyala = cluster.openConnection(0);
                Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
            for (long seed = FIRST_SEED; seed < FIRST_SEED + TABLE_COUNT; seed++) {
                Random random = new Random(seed);
                String name = "table_" + seed;
                createTables(
                        name,
                        Files.createDirectories(
                                cluster.getImportDirectory("worker-1").resolve(name)),
                        nyala,
                        duckDb,
                        random);
                for (int index = 0; index < QUERIES_PER_TABLE; index++) {
                    String query = expandTemplate(QUERIES.get(index % QUERIES.size()), random);
                    String sql = query.replace("{table}", random.nextBoolean() ? name : name + "_copy");
                    LocalCluster.executeSql(
                            nyala,
                            "SET disabled_optimizer_rules = '%s'"
                                    .formatted(random.nextBoolean() ? "check_benefits" : ""));
                    LocalCluster.executeSql(nyala, "SET query_cache = " + (random.nextInt(3) == 0 ? "on" : "off"));
                    assertThat(QueryAnswer.fetchAnswer(nyala, sql).rows())
                            .as("seed %d: %s", seed, sql)
                            .isEqualTo(QueryAnswer.fetchAnswer(duckDb, query.replace("{table}", name))
                                    .rows());
                }
            }
        }
    }

    /** Nyala imports DuckDB's files as the table name, and writes its own for name_copy. */
    private static void createTables(
            String name, Path importDirectory, Connection nyala, Connection duckDb, Random random) throws SQLException {
        List<String> definitions = new ArrayList<>(List.of("id bigint"));
        List<String> values = new ArrayList<>(List.of("range AS id"));
        for (int index = 0; index < PREFIXES.length() * COLUMNS_PER_TYPE; index++) {
            int typeIndex = index / COLUMNS_PER_TYPE;
            String column = PREFIXES.charAt(typeIndex) + Integer.toString(index % COLUMNS_PER_TYPE);
            String type =
                    List.of("bigint", "double precision", "timestamp", "text").get(typeIndex);
            String number = drawNumber(random);
            String value = List.of(
                            number + (random.nextInt(3) == 0 ? " * 1000003" : " - 2"),
                            "if(%s, 'nan'::double, %s / 4 - 3)"
                                    .formatted(drawFlag(random, List.of(0, 0, 3, 5000)), number),
                            "TIMESTAMP '2026-01-01' + to_seconds(%s * 600)".formatted(number),
                            "'v' || " + number)
                    .get(typeIndex);
            definitions.add(column + " " + type);
            values.add("if(%s, NULL, %s)::%s AS %s"
                    .formatted(drawFlag(random, List.of(0, 0, 5, 2000, 30_000, 97_000)), value, type, column));
        }
        LocalCluster.executeSql(
                duckDb,
                "CREATE TABLE %s AS SELECT %s FROM range(%d)".formatted(name, String.join(", ", values), ROW_COUNT));
        for (int part = 0; part < 2; part++) {
            LocalCluster.executeSql(
                    duckDb,
                    "COPY (FROM %s WHERE id // %d = %d) TO '%s' (ROW_GROUP_SIZE %d)"
                            .formatted(
                                    name,
                                    ROW_COUNT / 2,
                                    part,
                                    importDirectory.resolve(part + ".parquet"),
                                    4096 << random.nextInt(4)));
        }
        LocalCluster.executeSql(nyala, "CREATE TABLE %s (%s)".formatted(name, String.join(", ", definitions)));
        LocalCluster.executeSql(nyala, "ALTER TABLE %1$s IMPORT FILES FROM '%1$s'".formatted(name));
        LocalCluster.executeSql(nyala, "CREATE TABLE %1$s_copy AS SELECT * FROM %1$s".formatted(name));
    }

    /** Returns an expression whose values come in runs, and are random or cycle in ascending order. */
    private static String drawNumber(Random random) {
        String run = "(range // %d)".formatted(drawElement(List.of(1, 1, 5, 40, 700, 9000), random));
        return "(%s %% %d)::bigint"
                .formatted(
                        random.nextBoolean() ? run : "hash(%s + %d)".formatted(run, random.nextInt()),
                        drawElement(List.of(2, 9, 150, 1500, 100_000), random));
    }

    /** @param rates possible numbers of true rows per 100,000 */
    private static String drawFlag(Random random, List<Integer> rates) {
        return "hash(range // %d + %d) %% 100000 < %d"
                .formatted(drawElement(List.of(1, 1, 300), random), random.nextInt(), drawElement(rates, random));
    }

    private static String expandTemplate(String template, Random random) {
        return SYMBOL.matcher(template).replaceAll(match -> expandSymbol(match.group(1), random));
    }

    private static String expandSymbol(String symbol, Random random) {
        if (PREFIXES.contains(symbol)) {
            return symbol + random.nextInt(COLUMNS_PER_TYPE);
        }
        return symbol.equals("n")
                ? Integer.toString(1 + random.nextInt(1 << random.nextInt(10)))
                : expandTemplate(drawElement(SYMBOLS.get(symbol), random), random);
    }

    private static <T> T drawElement(List<T> elements, Random random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
