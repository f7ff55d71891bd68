package io.nyala.testing.sql.derived;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.function.datetime.DateField;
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
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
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

    /**
     * Makes a table large enough for automatic rollups, with partitions from 3. Few rows are valid, so a scan is cheap, and noise raises
     * the size limit of a file's groups.
     */
    private static final String PADDING_ROWS = """
            SELECT 0 AS sensor, 3 + i % 16 AS part_number, i % 1001 = 0 AS is_valid, (i::bigint * i % 2147483647)::int AS noise
            FROM generate_series(1, 4100000) g (i)""";

    /** More than all replicas of the other files, since the advisor drops a rollup that skips most files. */
    private static final int PADDING_FILE_COUNT = 16;

    /** With more, the definition of an automatic rollup could exceed its size limit. */
    private static final int MAX_AUTOMATIC_CALL_COUNT = 36;

    private static final Map<DateField, String> IRREGULAR_FIELD_NAMES = Map.of(
            DateField.DAY_OF_WEEK, "dow",
            DateField.ISO_DAY_OF_WEEK, "isodow",
            DateField.DAY_OF_YEAR, "doy",
            DateField.ISO_YEAR, "isoyear");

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
        createExternalReadings("%d.parquet", READINGS, 3);
        List<String> calls = createRollupOfAllAggregates();
        Await.waitUntil(
                "the files without failing values are covered",
                () -> readCounter("SELECT sum(wide_integer) FROM readings WHERE is_valid", "rollup files") > 0);
        checkExcludedRows(calls);
    }

    @Test
    void everyAggregateIgnoresExcludedRowsOfAnAutomaticRollup() throws SQLException {
        execute("CREATE TABLE readings PARTITIONED BY (part_number) AS " + READINGS);
        List<String> allCalls = createRollupOfAllAggregates();
        // The writer may divide a partition into two files. With one noise column, 18 files are too small for the
        // estimated sketches.
        execute("""
                DROP ROLLUP totals; ALTER TABLE readings ADD COLUMN noise int, ADD COLUMN noise_copy int;
                INSERT INTO readings (sensor, part_number, is_valid, noise, wide_float, narrow_float, wide_decimal, wide_integer, narrow_integer, noise_copy)
                    SELECT *, 2, 2, 2, 2, 2, noise FROM (%s) p""".formatted(PADDING_ROWS));
        for (List<String> calls : allCalls.stream()
                .gather(Gatherers.windowFixed(MAX_AUTOMATIC_CALL_COUNT))
                .toList()) {
            checkAutomaticRollup(calls);
        }
    }

    /** The calls are those of wide_float, for which every sum and moment overflows. Without a partition key, the estimated sketches are too large. */
    @Test
    void everyAggregateIgnoresExcludedRowsOfAnAutomaticExternalRollup() throws Exception {
        createExternalReadings(
                "part_number=%d/0.parquet",
                "SELECT *, 0 AS noise FROM (%s) UNION ALL SELECT sensor, part_number, is_valid, 'x', 2, 2, 2, 2, 2, noise FROM (%s)"
                        .formatted(READINGS, PADDING_ROWS),
                3 + PADDING_FILE_COUNT);
        List<String> calls = createRollupOfAllAggregates().stream()
                .filter(call -> call.contains("(wide_float"))
                .toList();
        execute("DROP ROLLUP totals");
        checkAutomaticRollup(calls);
    }

    /** Creates the external table readings with a file for each part_number of the rows of duckDbSql. */
    private void createExternalReadings(String pathFormat, String duckDbSql, int partCount) throws Exception {
        Path directory = externalDirectory.resolve(schemaName);
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("CREATE TABLE readings AS " + duckDbSql);
            for (int part = 0; part < partCount; part++) {
                Path file = directory.resolve(pathFormat.formatted(part));
                Files.createDirectories(file.getParent());
                statement.execute("COPY (FROM readings WHERE part_number = %d) TO '%s'".formatted(part, file));
            }
        }
        execute("CREATE EXTERNAL TABLE readings STORED AS PARQUET LOCATION '%s'".formatted(directory.toUri()));
    }

    /** Compares each of calls on their automatic rollup. The queries that are compared read too few rows to propose another one. */
    private void checkAutomaticRollup(List<String> calls) throws SQLException {
        String sql =
                "SELECT %s IS NULL FROM readings WHERE is_valid AND sensor IN (SELECT 1 - sensor FROM faulty_sensors)"
                        .formatted(String.join(" IS NULL, ", calls));
        waitForCoveredAutomaticRollup(sql + " AND part_number >= 3");
        assertThat(execute("EXPLAIN " + sql + " AND part_number <= 3")).contains("using rollup automatic_");
        assertThat(checkOutcome(sql + " AND part_number <= 3")).startsWith("[");
        assertThat(checkOutcome(sql.replace("1 - sensor", "sensor") + " AND part_number <= 3"))
                .isEqualTo("22003");
        for (String call : calls) {
            String coveredSql = "SELECT %s FROM readings WHERE is_valid AND part_number IN (0, 2, 3)".formatted(call);
            assertThat(execute("EXPLAIN " + coveredSql)).as(call).contains("using rollup automatic_");
            checkResult(coveredSql);
            for (String format : QUERY_FORMATS) {
                checkOutcome(format.formatted(call) + " AND part_number <= 3");
            }
        }
    }

    /** The table has a pair of columns for each unit, so that one rollup has the keys of all units. */
    @Test
    void everyTimeFieldEqualsThatOfTheRowsOnAnAutomaticRollupByUnits() throws SQLException {
        String columnsFormat = joinForUnits("%%1$s AS at_%s, (%%1$s)::timestamp AS local_%1$s");
        execute("SET TIME ZONE 'UTC'");
        createAutomaticRollupOfEvents(
                columnsFormat, joinForUnits("date_trunc('%s', at_%1$s), date_trunc('%1$s', local_%1$s)"));
        for (String unit : TIME_UNITS) {
            String ownKeys = "date_trunc('%s', at_%1$s), date_trunc('%1$s', local_%1$s)".formatted(unit);
            assertThat(execute("EXPLAIN " + formatEventQuery(ownKeys, "part_number = 0")))
                    .contains("using rollup automatic_");
            for (DateField field : DateField.values()) {
                checkResult(
                        formatEventQuery(formatFieldCalls(field, "at_" + unit, "local_" + unit), "part_number = 0"));
                if (field.getMicros() > 0
                        || field.getMonths() > 0
                        || field == DateField.DAY
                        || field == DateField.WEEK) {
                    checkEventKeys("date_trunc('%s', at_%s), date_trunc('%1$s', local_%2$s)"
                            .formatted(getFieldName(field), unit));
                }
            }
        }
        assertThat(checkOutcome(formatEventQuery("date_trunc('year', at_year)", "part_number = 1")))
                .isEqualTo("22008");
    }

    @Test
    void everyTimeFieldEqualsThatOfTheRowsAsAKeyOfAnAutomaticRollup() throws SQLException {
        List<String> keyLists = Arrays.stream(DateField.values())
                .map(field -> formatFieldCalls(field, "at", "local_at"))
                .toList();
        createAutomaticRollupOfEvents("%1$s AS at, (%1$s)::timestamp AS local_at", String.join(", ", keyLists));
        for (String keys : keyLists) {
            assertThat(execute("EXPLAIN " + formatEventQuery(keys, "part_number = 0")))
                    .contains("using rollup automatic_");
            checkEventKeys(keys);
        }
    }

    /**
     * Creates the table events with an automatic rollup by keys that covers partition 0. Only sensor 1 of partition 1 has a time whose
     * year starts out of range. Those partitions are added last, because no rollup is proposed for many distinct times.
     *
     * @param columnsFormat the select list of the time columns, given the expression of a time
     */
    private void createAutomaticRollupOfEvents(String columnsFormat, String keys) throws SQLException {
        execute(
                "CREATE TABLE faulty_sensors AS SELECT 1 AS sensor; CREATE TABLE events PARTITIONED BY (part_number) AS SELECT *, %s FROM (%s) p"
                        .formatted(columnsFormat.formatted("timestamptz '2025-01-01 00:00:00.5'"), PADDING_ROWS));
        waitForCoveredAutomaticRollup(formatEventQuery("sensor, " + keys, "true"));
        execute("""
                INSERT INTO events SELECT i %% 2, i / 60000, true, i::bigint * i %% 2147483647, %s
                FROM (SELECT i, CASE WHEN i = 60001 THEN '4714-11-25 00:00+00 BC'
                    ELSE timestamptz '2024-12-31 23:59:58' + i %% 30 * interval '0.375 s' + i %% 5 * interval '1001 hours' END AS at
                    FROM generate_series(1, 60009) i) t""".formatted(columnsFormat.formatted("at")));
        waitForCoveredFiles(formatEventQuery(keys, "part_number = 0"), 1);
    }

    /** Compares the groups of a covered file, and of an uncovered one whose failing row a join excludes. */
    private void checkEventKeys(String keys) throws SQLException {
        checkResult(formatEventQuery(keys, "part_number = 0"));
        checkResult(formatEventQuery(keys, "part_number <= 1 AND sensor NOT IN (TABLE faulty_sensors)"));
    }

    private static String formatEventQuery(String keys, String condition) {
        return "SELECT %s, count(*) FROM events WHERE is_valid AND %s GROUP BY ALL".formatted(keys, condition);
    }

    private static String joinForUnits(String format) {
        return TIME_UNITS.stream().map(format::formatted).collect(Collectors.joining(", "));
    }

    /** Returns two calls. A timestamp without a zone has no field of the zone, so both then use zonedColumn. */
    private static String formatFieldCalls(DateField field, String zonedColumn, String localColumn) {
        String name = getFieldName(field);
        return "extract(%s FROM %s), date_part('%1$s', %3$s)"
                .formatted(name, zonedColumn, name.startsWith("timezone") ? zonedColumn : localColumn);
    }

    private static String getFieldName(DateField field) {
        return IRREGULAR_FIELD_NAMES.getOrDefault(field, field.name().toLowerCase(Locale.ROOT));
    }

    /** Repeats sql, which must read only PADDING_ROWS, until an automatic rollup covers their files. */
    private void waitForCoveredAutomaticRollup(String sql) throws SQLException {
        execute("SET query_cache = on");
        waitForCoveredFiles(sql, PADDING_FILE_COUNT);
    }

    /** Repeats sql past the query cache until it reads fileCount files from a rollup. */
    private void waitForCoveredFiles(String sql, int fileCount) {
        Await.waitUntil("a rollup covers %d files of %s".formatted(fileCount, sql), () -> {
            executeUncached(sql);
            execute("SET query_cache_tag = '%s'".formatted(UUID.randomUUID()));
            return readCounter(sql, "rollup files") >= fileCount;
        });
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
            for (DateField field : DateField.values()) {
                checkResult("SELECT %s, count(*) FROM events GROUP BY 1, 2"
                        .formatted(formatFieldCalls(field, "at", "local_at")));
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
