package io.nyala.testing.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.external.store.ConnectionsFile;
import io.nyala.external.store.ObjectInfo;
import io.nyala.external.store.ObjectStores;
import io.nyala.external.store.ObjectUrl;
import io.nyala.parquet.ByteRange;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.CommandRun;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.NullType;
import org.apache.parquet.format.Statistics;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** The values, statistics and directories of a Parquet tree give the right answer, or an error. */
class ForeignValuesTest extends LakeTestBase {
    /** A column that holds a value at some depth, and the expression that selects that value. */
    private record Position(String name, String valueFormat, String typeFormat, String access) {}

    private static final List<Position> POSITIONS = List.of(
            new Position("plain", "%s", "%s", "plain"),
            new Position("fields", "{'f': %s}", "struct(f %s)", "(fields).f"),
            new Position("elements", "[%s]", "%s[]", "elements[1]"),
            new Position("by_number", "map([1], [%s])", "map(int, %s)", "by_number[1]"),
            new Position("by_value", "map([%s], [1])", "map(%s, int)", "(map_keys(by_value))[1]"));

    @BeforeAll
    static void startServers() throws IOException {
        startCluster(1, "", Map.of());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'infinity'::timestamptz        | false
            '-infinity'::date              | true
            {'ends': ['infinity'::date]}   | false
            """)
    void valueOutsideTheRangeOfItsTypeIsRefused(String value, boolean allowsRounding) throws Exception {
        writeParquet(directory.resolve("a.parquet"), "SELECT 1 AS id, " + value + " AS c");
        execute(formatCreate() + " WITH (allow_rounding = " + allowsRounding + ")");
        assertThat(queryRows("SELECT id FROM e")).containsExactly("1");
        assertFails("CREATE TABLE copied AS TABLE e", "22008").hasMessageContaining("column \"c");
    }

    /** Each row has a value in DuckDB's syntax, the declared type, and the text or SQLSTATE that every path must give. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            255::utinyint                                 | smallint      | 255
            (-9223372036854775808)::bigint                | bigint        | -9223372036854775808
            18446744073709551615::ubigint                 | numeric(20,0) | 18446744073709551615
            '-inf'::float                                 | real          | -Infinity
            '5e-324'::double                              | float8        | 5e-324
            DATE '5874897-12-31'                          | date          | 5874897-12-31
            '1969-12-31 23:59:59.999'::timestamp_ms       | timestamp     | 1969-12-31 23:59:59.999
            TIME '24:00:00'                               | time          | 24:00:00
            INTERVAL '1 month 3 ms'                       | interval      | 1 mon 00:00:00.003
            'NULL'                                        | text          | NULL
            unhex('ff00')                                 | bytea         | \\xff00
            DATE '5874898-01-01'                          | date          | ERROR 22008
            '-infinity'::timestamp                        | timestamp     | ERROR 22008
            '2026-01-01 00:00:00.0000005'::timestamp_ns   | timestamp     | ERROR 22000
            'abc'                                         | varchar(2)    | ERROR 22001
            unhex('ff')                                   | text          | ERROR 22021
            """)
    void edgeValueHasOneOutcomeInEveryPositionAndOnEveryPath(String value, String type, String expected)
            throws Exception {
        boolean isRefused = expected.startsWith("ERROR ");
        // One refused value would hide the outcome of the other positions in its file.
        List<List<Position>> groups =
                isRefused ? POSITIONS.stream().map(List::of).toList() : List.of(POSITIONS);
        for (List<Position> positions : groups) {
            Path file = writeParquet(
                    directory.resolve("a.parquet"),
                    "SELECT "
                            + formatList(
                                    positions,
                                    position -> position.valueFormat.formatted(value) + " AS " + position.name));
            copyToImportDirectory(file, "a.parquet");
            String columns =
                    formatList(positions, position -> position.name + " " + position.typeFormat.formatted(type));
            execute("DROP TABLE IF EXISTS e, t; CREATE TABLE t (%s)".formatted(columns));
            Map<String, ThrowingCallable> actionsByPath = createActions(" (" + columns + ")", file);
            actionsByPath.put("COPY", () -> copyFile("COPY t FROM STDIN (FORMAT parquet)", file));
            checkOutcomes(
                    actionsByPath,
                    expected,
                    path -> List.of(path.equals("COPY") ? "" : "a.parquet", "column \"" + positions.getFirst().name));
            assertThat(queryRows("SELECT unnest(ARRAY[%s]) FROM t"
                            .formatted(formatList(positions, position -> position.access + "::text"))))
                    .isEqualTo(Collections.nCopies(isRefused ? 0 : actionsByPath.size() * positions.size(), expected));
        }
    }

    /** Each row has the value in a directory's name, the declared type, and the text or SQLSTATE that every path must give. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            -9223372036854775808              | bigint        | -9223372036854775808
            18446744073709551615              | numeric(20,0) | 18446744073709551615
            -inf                              | real          | -Infinity
            5e-324                            | float8        | 5e-324
            5874897-12-31                     | date          | 5874897-12-31
            1969-12-31 23%3A59%3A59.999       | timestamp     | 1969-12-31 23:59:59.999
            24%3A00%3A00                      | time          | 24:00:00
            1 month 3 ms                      | interval      | 1 mon 00:00:00.003
            NULL                              | text          | NULL
            NULL                              | int           | null
            %5Cxff00                          | bytea         | \\xff00
            32768                             | smallint      | ERROR 22003
            1.555                             | numeric(8,2)  | ERROR 22000
            16777217                          | real          | ERROR 22000
            5874898-01-01                     | date          | ERROR 22008
            -infinity                         | timestamp     | ERROR 0A000
            2026-01-01 00%3A00%3A00.0000005   | timestamp     | ERROR 22000
            abc                               | varchar(2)    | ERROR 22001
            a%00                              | text          | ERROR 22021
            """)
    void edgeValueOfADirectoryHasOneOutcomeOnEveryPath(String text, String type, String expected) throws Exception {
        String pathInTree = "k=" + text + "/a.parquet";
        copyToImportDirectory(writeParquet(directory.resolve(pathInTree), "SELECT 1 AS id"), pathInTree);
        String definition = " (id int, k " + type + ") PARTITIONED BY (k)";
        execute("CREATE TABLE t" + definition);
        Map<String, ThrowingCallable> actionsByPath = createActions(definition, directory);
        checkOutcomes(actionsByPath, expected, _ -> List.of(text));
        assertThat(queryRows("SELECT k::text FROM t"))
                .isEqualTo(Collections.nCopies(expected.startsWith("ERROR ") ? 0 : actionsByPath.size(), expected));
    }

    /** Returns the actions that fill table t from source: a file or tree in directory, and its copy for imports. */
    private Map<String, ThrowingCallable> createActions(String definition, Path source) {
        return new HashMap<>(Map.of(
                "external table",
                () -> execute(formatCreate().replace(" STORED", definition + " STORED") + "; INSERT INTO t TABLE e"),
                "IMPORT FILES",
                () -> execute("ALTER TABLE t IMPORT FILES FROM '" + schemaName + "'"),
                "nyala load",
                () -> CommandRun.executeCommand(
                                "load", "--url", cluster.getSqlUrl(0), "--table", schemaName + ".t", source)
                        .checkSuccess()));
    }

    /** @param messageParts returns, for a key of actionsByPath, what its refusal must contain */
    private static void checkOutcomes(
            Map<String, ThrowingCallable> actionsByPath, String expected, Function<String, List<String>> messageParts) {
        actionsByPath.forEach((path, action) -> {
            if (expected.startsWith("ERROR ")) {
                assertThatThrownBy(action, "%s", path)
                        .hasMessageContainingAll(messageParts.apply(path).toArray(String[]::new))
                        .matches(error ->
                                !(error instanceof SQLException refusal) || expected.endsWith(refusal.getSQLState()));
            } else {
                assertThatCode(action).as(path).doesNotThrowAnyException();
            }
        });
    }

    /** psql drops the rest of a line at a zero byte, so the dump of such a value would restore other rows. */
    @Test
    void textWithAZeroByteIsReadButNotStored() throws Exception {
        writeParquet(
                directory.resolve("a.parquet"), "SELECT 'é' || chr(0) AS note, {'tags': [note]} AS parts, 'é' AS name");
        execute(formatCreate());
        assertThat(queryRows("SELECT length(note) FROM e")).containsExactly("2");
        assertFails("CREATE TABLE t AS SELECT note FROM e", "22021").hasMessageContaining("column \"note\"");
        assertFails("CREATE TABLE t AS SELECT parts FROM e", "22021").hasMessageContaining("column \"parts.tags\"");
        execute("""
                CREATE TABLE t AS SELECT regexp_replace(note, '\\x00', '', 'g') AS note, name::char(2), NULL::text AS missing,
                    convert_to(name, 'UTF8') || '\\x00' AS bytes, to_json(name), CASE WHEN name = '' THEN parts END AS parts FROM e""");
        assertFails("UPDATE t SET note = e.note FROM e", "22021");
        assertFails("MERGE INTO t USING e ON false WHEN NOT MATCHED THEN INSERT (note) VALUES (e.note)", "22021");
        execute("CREATE TABLE keyed (id int PRIMARY KEY, note text); INSERT INTO keyed VALUES (1, 'a')");
        assertFails("INSERT INTO keyed SELECT 2, note FROM e ON CONFLICT DO NOTHING", "22021");
        execute("DELETE FROM keyed USING e WHERE e.note > keyed.note RETURNING e.note");
        execute("UPDATE t SET note = e.name FROM e WHERE e.note > ''");
        assertThat(queryRows("SELECT note FROM t")).containsExactly("é");
    }

    @Test
    void zeroByteReachesNoSettingAndNoQueryHistory() throws Exception {
        writeParquet(directory.resolve("a.parquet"), "SELECT 'a' || chr(0) || 'b' AS note");
        execute(formatCreate());
        for (String arguments : List.of("'test.note', note", "'application_name', note", "concat('test.', note), ''")) {
            assertFails("SELECT set_config(" + arguments + ", false) FROM e", "22021");
        }
        assertFails("SELECT note::int FROM e", "22P02");
        String errorQuery =
                "SELECT error_message FROM system.queries WHERE text = 'SELECT note::int FROM e' AND state = 'failed'";
        Await.waitUntil(
                "the failure to be recorded",
                () -> !cluster.executeSql(0, errorQuery).isEmpty());
        assertThat(queryRows(errorQuery)).containsExactly("invalid input syntax for type integer: \"a b\"");
    }

    private static String formatList(List<Position> positions, Function<Position, String> formatter) {
        return positions.stream().map(formatter).collect(Collectors.joining(", "));
    }

    @Test
    void truncatedNanosecondsDecideNoCondition() throws Exception {
        writeParquet(directory.resolve("a.parquet"), "SELECT '2026-01-01 00:00:00.0000005'::timestamp_ns AS seen");
        execute(formatCreate());
        assertFails("SELECT count(*) FROM e WHERE seen > '2026-01-01'", "22000");
        assertFails("SELECT count(*) FROM e WHERE seen <= '2026-01-01'", "22000");
        assertThat(queryRows("SELECT count(*) FROM e WHERE seen > '2026-01-02'"))
                .containsExactly("0");
    }

    @Test
    void statisticsOfADurationDecideNoConditionOnANumber() throws Exception {
        Files.copy(Path.of("../client/src/test/resources/pyarrow-durations.parquet"), directory.resolve("a.parquet"));
        execute(formatCreate().replace(" STORED", " (ms bigint) STORED"));
        assertFails("SELECT count(*) FROM e WHERE ms > 100000", "22000");
        assertFails("SELECT max(ms) FROM e", "22000");
    }

    @ParameterizedTest
    @CsvSource({"pyarrow-5-dictionary, status", "required-dictionary-field, customs.status"})
    void wrongNullCountOfArrowIsIgnored(String name, String column) throws Exception {
        copyResource(name);
        execute(formatCreate());
        assertThat(queryRows("SELECT id FROM e WHERE " + column + " = 'held' ORDER BY 1"))
                .containsExactly("1", "3");
        assertThat(queryRows("SELECT id FROM e WHERE " + column + " IS NULL ORDER BY 1"))
                .containsExactly("2", "4");
    }

    /** The minimum of 1.0 is 2.0 here, as if its page had a NaN. */
    @Test
    void floatBoundsOfPolarsAreIgnored() throws Exception {
        byte[] bound = ByteBuffer.allocate(Double.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putDouble(2)
                .array();
        editFooter(writeParquet(directory.resolve("a.parquet"), "SELECT unnest([1, 2])::double AS reading"), footer -> {
            footer.setCreated_by("Polars (python) version 1.44.2");
            footer.getRow_groups()
                    .getFirst()
                    .getColumns()
                    .getFirst()
                    .getMeta_data()
                    .setStatistics(new Statistics()
                            .setMin_value(bound)
                            .setMax_value(bound)
                            .setMin(bound)
                            .setMax(bound));
        });
        execute(formatCreate());
        assertThat(queryRows("SELECT count(*) FROM e WHERE reading < 2")).containsExactly("1");
    }

    @Test
    void timestampBoundsOfParquetNetAreIgnored() throws Exception {
        editFooter(writeParquet(directory.resolve("a.parquet"), "SELECT TIMESTAMP '2026-01-01' AS seen"), footer -> {
            footer.setCreated_by("Parquet.Net version 4.25.0");
            footer.getRow_groups()
                    .getFirst()
                    .getColumns()
                    .getFirst()
                    .getMeta_data()
                    .setStatistics(new Statistics()
                            .setMin_value(new byte[8])
                            .setMax_value(new byte[8])
                            .setMin(new byte[8])
                            .setMax(new byte[8]));
        });
        execute(formatCreate());
        assertThat(queryRows("SELECT count(*) FROM e WHERE seen > '2025-01-01'"))
                .containsExactly("1");
    }

    @Test
    void signExtendedUnsignedIntegerIsNotNegative() throws Exception {
        Path file = writeParquet(directory.resolve("a.parquet"), "SELECT (-56)::tinyint AS level");
        editFooter(
                file, footer -> footer.getSchema().get(1).setLogicalType(null).setConverted_type(ConvertedType.UINT_8));
        execute(formatCreate() + " WITH (allow_rounding = true)");
        assertThat(queryRows("SELECT level FROM e WHERE level = 200")).containsExactly("200");
        assertFails("ALTER EXTERNAL TABLE e SET (allow_rounding = false); TABLE e", "22000")
                .hasMessageContaining("stored as -56");
        execute("CREATE TABLE t (level smallint)");
        copyFile("COPY t FROM STDIN (FORMAT parquet, ALLOW_ROUNDING)", file);
        assertThat(queryRows("TABLE t")).containsExactly("200");
    }

    @Test
    void directoriesMaySpellAValueOfTheirFilesInTwoWays() throws Exception {
        for (String text : List.of("2026-01-01", "2026-01-01 00%3A00%3A00")) {
            writeParquet(directory.resolve("k=" + text + "/a.parquet"), "SELECT 1 AS id, TIMESTAMP '2026-01-01' AS k");
        }
        execute(formatCreate());
        assertThat(queryRows("SELECT count(*) FROM e WHERE k = '2026-01-01'")).containsExactly("2");
    }

    @ParameterizedTest
    @CsvSource({"01, 1, integer", "1.0, 1::double, double precision"})
    void keyThatEveryFileStoresAsANumberHasThatType(String text, String value, String expectedType) throws Exception {
        writeParquet(directory.resolve("k=" + text + "/a.parquet"), "SELECT 1 AS id, " + value + " AS k");
        writeParquet(directory.resolve("k=007/a.parquet"), "SELECT 2 AS id, 7 * " + value + " AS k");
        execute(formatCreate());
        assertThat(queryRows("SELECT k, pg_typeof(k) FROM e ORDER BY id"))
                .containsExactly("1|" + expectedType, "7|" + expectedType);
    }

    @Test
    void keyOfTheNullTypeDoesNotMakeAPaddedNumberText() throws Exception {
        writeParquet(directory.resolve("k=02/a.parquet"), "SELECT 2 AS k, 1 AS id");
        editFooter(
                writeParquet(
                        directory.resolve("k=__HIVE_DEFAULT_PARTITION__/a.parquet"), "SELECT NULL::int AS k, 2 AS id"),
                footer -> footer.getSchema()
                        .get(1)
                        .setConverted_type(null)
                        .setLogicalType(LogicalType.UNKNOWN(new NullType())));
        execute(formatCreate());
        assertThat(queryRows("SELECT k + 1 FROM e ORDER BY 1")).containsExactly("3", "null");
    }

    @ParameterizedTest
    @CsvSource({"7, 007", "1.1, 1.10"})
    void refreshMergesNoDirectories(String first, String second) throws Exception {
        writeParquet(directory.resolve("k=" + first + "/a.parquet"), "SELECT 1 AS id");
        execute(formatCreate());
        writeParquet(directory.resolve("k=08/a.parquet"), "SELECT 2 AS id");
        execute("REFRESH TABLE e");
        writeParquet(directory.resolve("k=" + second + "/a.parquet"), "SELECT 3 AS id");
        assertFails("REFRESH TABLE e", "22000").hasMessageContainingAll("\"k=" + first + "\"", "\"k=" + second + "\"");
        assertThat(queryRows("SELECT id FROM e WHERE k = '" + first + "'")).containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource({"tree, day=1", "tree/day=1, day=1", "tree/a.parquet, day=1/a.parquet"})
    void linkIntoADeltaTableIsRefused(String linkPath, String targetPath) throws Exception {
        writeParquet(directory.resolve("delta/day=1/a.parquet"), "SELECT 1 AS id");
        Files.writeString(
                Files.createDirectories(directory.resolve("delta/_delta_log")).resolve("0.json"), "{}");
        Files.createDirectories(directory.resolve(linkPath).getParent());
        Files.createSymbolicLink(directory.resolve(linkPath), directory.resolve("delta/" + targetPath));
        assertFails("CREATE EXTERNAL TABLE e STORED AS PARQUET LOCATION 'file://" + directory + "/tree'", "0A000")
                .hasMessageContaining("Delta Lake");
    }

    @Test
    void excludedColumnSuppliesNoOther() throws Exception {
        writeParquet(directory.resolve("a.parquet"), "SELECT 1 AS n, 'secret' AS _id");
        writeParquet(directory.resolve("b.parquet"), "SELECT 2 AS n, 'secret' AS _id, 'B' AS id");
        execute(formatCreate() + " WITH (exclude_columns = '_id')");
        assertThat(queryRows("SELECT n, id FROM e ORDER BY n")).containsExactly("1|null", "2|B");
    }

    @Test
    void fieldWithoutValuesGetsTheTypeOfALaterFile() throws Exception {
        copyResource("null-fields");
        execute(formatCreate());
        writeParquet(directory.resolve("b.parquet"), "SELECT {'lat': 2.5::double, 'alt': 7} AS gps, [3] AS stops");
        assertThat(execute("REFRESH TABLE e")).hasSize(2);
        assertThat(queryRows("SELECT gps.lat, gps.alt + 1, stops FROM e ORDER BY 1"))
                .containsExactly("1.5|null|{}", "2.5|8|{3}");
    }

    @Test
    void refreshIntervalWithoutAUnitIsInSeconds() throws Exception {
        writeParquet(directory.resolve("a.parquet"), "SELECT 1 AS id");
        execute(formatCreate() + " WITH (refresh_interval = '3600')");
        assertFails("ALTER EXTERNAL TABLE e SET (refresh_interval = '0.5')", "22023");
    }

    @Test
    void refreshWidensIntegersToFractions() throws Exception {
        writeParquet(directory.resolve("a.parquet"), "SELECT 1 AS price, 1 AS kg");
        execute(formatCreate());
        writeParquet(directory.resolve("b.parquet"), "SELECT 2.25::decimal(5,2) AS price, 2.5::real AS kg");
        execute("REFRESH TABLE e");
        assertThat(queryRows("SELECT sum(price), sum(kg) FROM e")).containsExactly("3.25|3.5");
        writeParquet(directory.resolve("c.parquet"), "SELECT 9000000000000 AS price");
        execute("REFRESH TABLE e");
        assertThat(queryRows("SELECT sum(price) FROM e")).containsExactly("9000000000003.25");
    }

    @Test
    void refreshWidensTheColumnOfAViewThatItsTransactionCreatesAgain() throws Exception {
        writeParquet(directory.resolve("a.parquet"), "SELECT {'lat': 1} AS gps");
        String createView = "CREATE VIEW v AS SELECT gps.lat FROM e";
        execute(formatCreate() + "; " + createView);
        writeParquet(directory.resolve("b.parquet"), "SELECT {'lat': 2, 'alt': 9} AS gps");
        assertFails("REFRESH TABLE e", "0A000").hasMessageContaining("view v");
        execute("BEGIN; DROP VIEW v; REFRESH TABLE e; " + createView + "; COMMIT");
        assertThat(queryRows("TABLE v ORDER BY 1")).containsExactly("1", "2");
    }

    /** Each footer has 40,000 column chunks. */
    @Test
    void largeFootersFitTheHeap() throws Exception {
        Path file = writeParquet(
                directory.resolve("0.parquet"),
                "SELECT "
                        + IntStream.range(0, 200)
                                .mapToObj(index -> "1 AS sensor_" + index)
                                .collect(Collectors.joining(", ")));
        editFooter(
                file,
                footer -> footer.setRow_groups(
                        Collections.nCopies(200, footer.getRow_groups().getFirst())));
        for (int index = 1; index < 64; index++) {
            Files.createLink(directory.resolve(index + ".parquet"), file);
        }
        execute(formatCreate());
        assertThat(queryRows("SELECT count(*) FROM e")).containsExactly("12800");
    }

    /** A rewrite within the same tick of the file system's clock would keep the version of the cached bytes. */
    @Test
    void fileIsNotReadWithinTheTickOfItsChangeTime() throws Exception {
        ObjectStores stores =
                new ObjectStores(List.of(ObjectUrl.parseUrl(directory.toString())), new ConnectionsFile(null));
        for (int index = 0; index < 5; index++) {
            ObjectInfo object = stores.getObject(ObjectUrl.parseUrl(
                    Files.writeString(directory.resolve("a"), "x").toString()));
            stores.readBytes(object, new ByteRange(0, 1));
            assertThat(Instant.now())
                    .isAfter(Instant.EPOCH.plusNanos(object.version()).plusMillis(10));
        }
    }

    private void copyFile(String sql, Path file) throws IOException, SQLException {
        connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn(sql, new ByteArrayInputStream(Files.readAllBytes(file)));
    }

    private String formatCreate() {
        return "CREATE EXTERNAL TABLE e STORED AS PARQUET LOCATION 'file://" + directory + "'";
    }

    private void copyResource(String name) throws IOException {
        Files.copy(Path.of("src/test/resources", name + ".parquet"), directory.resolve("a.parquet"));
    }
}
