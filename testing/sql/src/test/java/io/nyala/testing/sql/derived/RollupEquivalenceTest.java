package io.nyala.testing.sql.derived;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.function.library.FunctionFamily;
import io.nyala.testing.harness.Await;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A query has the same rows and the same SQLSTATE with a rollup as without. */
class RollupEquivalenceTest extends DerivedDataTestBase {
    /** Only sensor 1 of partition 1 has values that make an aggregate fail. No row of partition 2 is valid. */
    private static final String READINGS = """
            SELECT i % 3 AS sensor, (i - i % 30) / 30 AS part_number, i < 60 AS is_valid, 'x' AS label,
                CASE WHEN is_extreme THEN '1.7e308' ELSE '2' END::float8 AS wide_float,
                CASE WHEN is_extreme THEN '3e38' ELSE '2' END::float4 AS narrow_float,
                CASE WHEN is_extreme THEN repeat('9', 38) ELSE '2' END::numeric(38,0) AS wide_decimal,
                CASE WHEN is_extreme THEN 9223372036854775807 ELSE 2 END::bigint AS wide_integer,
                CASE WHEN is_extreme THEN 2147483647 ELSE 2 END::int AS narrow_integer
            FROM (SELECT i, i % 3 = 1 AND i BETWEEN 30 AND 59 AS is_extreme FROM generate_series(0, 89) g (i)) n""";

    private static final List<String> ARGUMENT_LISTS = List.of(
            "wide_float",
            "narrow_float",
            "wide_decimal",
            "wide_integer",
            "narrow_integer * narrow_integer",
            "narrow_integer * interval '1 month'",
            "DISTINCT wide_integer",
            "is_valid",
            "wide_float, wide_float / 4");

    private static final List<String> TIME_UNITS =
            List.of("second", "minute", "hour", "day", "week", "month", "quarter", "year");

    /** Each takes a call, and excludes the failing rows above the scan or not at all. */
    private static final List<String> QUERY_FORMATS = List.of(
            // The rounding of a result with extreme values depends on the plan.
            "SELECT %s IS NULL FROM readings WHERE is_valid",
            "SELECT %s FILTER (WHERE sensor <> 1) FROM readings WHERE is_valid",
            "SELECT %s FROM readings WHERE is_valid AND sensor NOT IN (TABLE faulty_sensors)");

    @Test
    void everyAggregateIgnoresExcludedRowsOfANativeTable() throws SQLException {
        execute("CREATE TABLE readings PARTITIONED BY (part_number) AS " + READINGS);
        List<String> calls = createRollupOfAllAggregates();
        assertThat(execute("SELECT round(coverage::numeric, 2) FROM system.rollups"))
                .isEqualTo("[[0.67]]");
        checkExcludedRows(calls);

        execute("""
                CREATE ROLE sensor_reader; GRANT USAGE ON SCHEMA %s TO sensor_reader;
                GRANT SELECT ON readings, faulty_sensors TO sensor_reader; ALTER TABLE readings ENABLE ROW LEVEL SECURITY;
                CREATE POLICY visible ON readings USING (sensor NOT IN (TABLE faulty_sensors)); SET ROLE sensor_reader""".formatted(schemaName));
        for (String call : calls) {
            assertThat(checkOutcome("SELECT %s FROM readings WHERE is_valid AND sensor = 1".formatted(call)))
                    .startsWith("[");
        }
        execute(
                "RESET ROLE; ALTER POLICY visible ON readings USING (sensor <> 1); SET ROLE sensor_reader; SET disabled_optimizer_rules = 'all'");
        for (String call : calls) {
            assertThat(checkOutcome("SELECT %s FROM readings WHERE is_valid".formatted(call)))
                    .startsWith("[");
        }
    }

    @Test
    void everyAggregateIgnoresExcludedRowsOfAnExternalTable() throws Exception {
        Path directory = Files.createDirectory(externalDirectory.resolve("readings"));
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            for (int part = 0; part < 3; part++) {
                statement.execute("COPY (FROM (%s) WHERE part_number = %d) TO '%s/%2$d.parquet'"
                        .formatted(READINGS, part, directory));
            }
        }
        execute("CREATE EXTERNAL TABLE readings STORED AS PARQUET LOCATION '%s'".formatted(directory.toUri()));
        List<String> calls = createRollupOfAllAggregates();
        Await.waitUntil(
                "the files without failing values are covered",
                () -> readCounter("SELECT sum(wide_integer) FROM readings WHERE is_valid", "rollup files") > 0);
        checkExcludedRows(calls);
    }

    /** The calls are those of wide_float, for which every sum and moment overflows. The advisor would drop a rollup that skips most files. */
    @Test
    void everyAggregateIgnoresExcludedRowsOfAnAutomaticRollup() throws SQLException {
        execute("CREATE TABLE readings PARTITIONED BY (part_number) AS " + READINGS);
        String results = createRollupOfAllAggregates().stream()
                .filter(call -> call.endsWith("(wide_float)"))
                .map(call -> call + " IS NULL")
                .collect(Collectors.joining(", "));
        execute("""
                DROP ROLLUP totals;
                INSERT INTO readings (sensor, part_number, is_valid, wide_float) SELECT 0, 3 + i % 8, true, 2 FROM generate_series(1, 4100000) i""");
        String sql = "SELECT " + results
                + " FROM readings WHERE is_valid AND sensor IN (SELECT 1 - sensor FROM faulty_sensors)";
        createAutomaticRollup(sql);
        Await.waitUntil("a file is covered", () -> {
            execute("SET query_cache_tag = '%s'".formatted(UUID.randomUUID()));
            assertThat(checkOutcome(sql)).startsWith("[");
            return readCounter(
                            "SELECT sum(wide_float) FROM readings WHERE is_valid AND part_number >= 3", "rollup files")
                    > 0;
        });
        assertThat(execute("EXPLAIN " + sql)).contains("using rollup automatic_");
        execute("SET query_cache_tag = 'covered'");
        assertThat(checkOutcome(sql)).startsWith("[");
        assertThat(checkOutcome(sql.replace("1 - sensor", "sensor"))).isEqualTo("22003");
    }

    @Test
    void automaticRollupEvaluatesNoGuardedBranch() throws SQLException {
        execute("""
                CREATE TABLE shipments AS SELECT i % 100 AS lane, 3 AS price, CASE WHEN i = 7 THEN 2000000000 ELSE i % 10 END AS quantity
                    FROM generate_series(1, 4100000) i;
                CREATE TABLE lanes AS SELECT i AS lane, i = 7 AS is_test, i % 3 AS region FROM generate_series(0, 99) i""");
        String sql =
                "SELECT region, sum(CASE WHEN NOT is_test THEN quantity * price END) FROM shipments JOIN lanes USING (lane) GROUP BY 1";
        createAutomaticRollup(sql);
        execute("SET query_cache_tag = 'last'");
        assertThat(execute("EXPLAIN " + sql)).contains("using rollup automatic_");
        assertThat(checkOutcome(sql)).startsWith("[");
    }

    @Test
    void fileWithoutMatchingRowsHasNoGroup() throws SQLException {
        execute("""
                CREATE TABLE parcels AS SELECT i, i % 2 AS parity FROM generate_series(1, 99) i;
                CREATE TABLE others AS SELECT 100 - i AS i FROM generate_series(0, 100, 100) i;
                CREATE ROLLUP filtered AS SELECT max(i) FROM parcels WHERE i % 2 > parity;
                CREATE ROLLUP joined AS SELECT max(parity) FROM parcels JOIN others USING (i)""");
        for (String rows : List.of("parcels WHERE i % 2 > parity", "parcels JOIN others USING (i)")) {
            for (String sql : List.of(
                    "SELECT 'key', count(*) FROM " + rows + " GROUP BY 1",
                    "SELECT DISTINCT name FROM kinds, " + rows,
                    "SELECT count(*), max(factor), count(DISTINCT name) FROM kinds, " + rows,
                    "SELECT count(*) FROM " + rows)) {
                checkResult(sql);
            }
            assertThat(readCounter("SELECT count(*) FROM " + rows, "rollup files"))
                    .as(rows)
                    .isPositive();
        }
    }

    @Test
    void everyTimeFieldEqualsThatOfTheRows() throws SQLException {
        execute("""
                SET TIME ZONE 'UTC';
                CREATE TABLE events AS SELECT at, at::timestamp AS local_at
                FROM (SELECT timestamptz '2024-12-31 23:59:58' + i * interval '0.375 s' + i % 5 * interval '1001 hours' AS at FROM generate_series(1, 200) i) t""");
        checkTimeFields(TIME_UNITS);
    }

    /** A worker covers an external file only after it has scanned it, so the first units are computed from the rows. */
    @Test
    void everyTimeFieldOfAnExternalTableEqualsThatOfTheRows() throws Exception {
        Path directory = Files.createDirectory(externalDirectory.resolve("events"));
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("""
                    COPY (SELECT local_at::timestamptz AS "at", local_at FROM (SELECT make_timestamp(1735689598000000 + i * 375000 + i %% 5 * 3603600000000) AS local_at
                        FROM range(200) r (i))) TO '%s/0.parquet'""".formatted(directory));
        }
        execute("SET TIME ZONE 'UTC'; CREATE EXTERNAL TABLE events STORED AS PARQUET LOCATION '%s'"
                .formatted(directory.toUri()));
        checkTimeFields(List.of("second", "day"));
    }

    /** Compares every field and unit of the table events on a rollup by each of rollupUnits. */
    private void checkTimeFields(List<String> rollupUnits) throws SQLException {
        List<String> fields = new ArrayList<>(TIME_UNITS);
        fields.addAll(List.of(
                "microseconds",
                "milliseconds",
                "dow",
                "isodow",
                "doy",
                "isoyear",
                "decade",
                "century",
                "millennium",
                "epoch",
                "julian"));
        for (String unit : rollupUnits) {
            execute(
                    "CREATE ROLLUP by_time AS SELECT date_trunc('%s', at), date_trunc('%1$s', local_at) FROM events GROUP BY 1, 2"
                            .formatted(unit));
            for (String otherUnit : TIME_UNITS) {
                checkResult("SELECT date_trunc('%s', at), count(*) FROM events GROUP BY 1".formatted(otherUnit));
            }
            Await.waitUntil(
                    "a file is covered",
                    () -> readCounter(
                                    "SELECT date_trunc('%s', at), count(*) FROM events GROUP BY 1".formatted(unit),
                                    "rollup files")
                            > 0);
            for (String field : fields) {
                checkResult(
                        "SELECT extract(%s FROM at), date_part('%1$s', local_at), count(*) FROM events GROUP BY 1, 2"
                                .formatted(field));
            }
            execute("DROP ROLLUP by_time");
        }
    }

    @Test
    void zonesWithEqualOffsetsKeepTheirNames() throws SQLException {
        execute(
                "SET TIME ZONE 'UTC'; CREATE ROLLUP by_zone AS SELECT to_char(at, 'YYYY TZ'), at::date FROM facts GROUP BY 1, 2; SET TIME ZONE 'GMT'");
        checkResult("SELECT to_char(at, 'YYYY TZ'), count(*) FROM facts GROUP BY 1");
        assertThat(readCounter("SELECT at::date, count(*) FROM facts GROUP BY 1", "rollup files"))
                .isPositive();
    }

    /** Returns the calls of all aggregates that a rollup can store, for each of ARGUMENT_LISTS that they accept. */
    private List<String> createRollupOfAllAggregates() throws SQLException {
        execute("CREATE TABLE faulty_sensors AS SELECT 1 AS sensor");
        List<String> calls = new ArrayList<>();
        for (String name : Arrays.stream(FunctionFamily.values())
                .filter(family -> family.name().endsWith("_AGGREGATE"))
                .flatMap(family -> family.getNames().stream())
                .filter(name -> !name.startsWith("$"))
                .toList()) {
            for (String arguments : ARGUMENT_LISTS) {
                String call = name + "(" + arguments + ")";
                if (fetchOutcome("BEGIN; CREATE ROLLUP trial AS SELECT %s FROM readings".formatted(call))
                        .equals("[]")) {
                    calls.add(call);
                }
                execute("ROLLBACK");
            }
        }
        assertThat(calls)
                .contains(
                        "sum(wide_float)",
                        "count(DISTINCT wide_integer)",
                        "approx_percentile(wide_float, wide_float / 4)");
        execute("CREATE ROLLUP totals AS SELECT sensor, %s FROM readings WHERE is_valid GROUP BY 1"
                .formatted(String.join(", ", calls)));
        return calls;
    }

    private void checkExcludedRows(List<String> calls) throws SQLException {
        for (String format : QUERY_FORMATS) {
            assertThat(execute("EXPLAIN " + format.formatted("avg(wide_float)")))
                    .contains("using rollup totals");
            for (String call : calls) {
                checkOutcome(format.formatted(call));
            }
        }
    }
}
