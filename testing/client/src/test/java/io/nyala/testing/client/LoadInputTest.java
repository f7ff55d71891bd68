package io.nyala.testing.client;

import static io.nyala.testing.client.ParquetFixtures.createRow;
import static io.nyala.testing.client.ParquetFixtures.writeFile;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.nyala.cli.NyalaCommand;
import io.nyala.vector.type.DataType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/** A load stores each row of its input once and in the right columns, or fails. */
class LoadInputTest extends LoadTestBase {
    private static final Path RESOURCES = Path.of("src/test/resources");

    @Test
    void aConcurrentAlterDoesNotChangeTheMeaningOfColumnNames() throws Exception {
        execute("CREATE TABLE t (note text, origin text, destination text)");
        writeFile(
                directory.resolve("a.parquet"),
                "origin,destination",
                List.of(DataType.TEXT, DataType.TEXT),
                createRow("Oslo", "Bergen"));
        writeText("b.csv", "note,origin,destination\nx,Riga,Tartu\n");
        // The warning about the missing column comes after DESCRIBE and before the first COPY.
        PrintWriter errorOutput = new PrintWriter(System.err, true, UTF_8) {
            @Override
            public void println(String line) {
                if (line.contains("\"note\" is missing")) {
                    assertThatCode(() -> execute(
                                    "ALTER TABLE t RENAME origin TO source",
                                    "ALTER TABLE t DROP note, ADD remark text"))
                            .doesNotThrowAnyException();
                }
            }
        };

        int exitStatus = NyalaCommand.createCommandLine()
                .setErr(errorOutput)
                .execute("load", "--url", cluster.getSqlUrl(1), "--table", schemaName + ".t", directory.toString());

        assertThat(exitStatus).isZero();
        assertThat(query("SELECT source, destination, remark FROM t ORDER BY 1"))
                .containsExactly("Oslo|Bergen|null", "Riga|Tartu|null");
    }

    @Test
    void refusesADamagedGzipMember() throws Exception {
        execute("CREATE TABLE t (id bigint)");
        byte[] member = compressText("2\n");
        for (byte[] tail : List.of(Arrays.copyOf(member, 8), new byte[] {'2', '\n'}, new byte[] {0, 0, 1})) {
            assertLoadFails(writeMembers(tail), "a.csv.gz");
        }
        assertLoadSucceeds(writeMembers(member));
        assertThat(query("SELECT id FROM t ORDER BY id")).containsExactly("1", "2");
    }

    @Test
    void refusesAPointThatCouldSeparateThousands() throws Exception {
        execute("CREATE TABLE t (quantity bigint, price numeric(8,2))");
        assertLoadFails(
                writeText("a.csv", "quantity;price\n25.000;1\n"), "line 2, column quantity: the point in \"25.000\"");
        assertLoadFails(writeText("quantity=25.000/a.csv", "price\n1\n"), "--decimal-point");
        Path file = writeText("a.csv", "quantity;price\n7;1.500\n");
        assertLoadFails(file, "--decimal-point");
        assertLoadSucceeds(file, "--decimal-point");
        assertLoadSucceeds(file, "--decimal-comma");
        assertLoadSucceeds(writeText("a.csv", "quantity,price\n1250.000,2.500\n"));
        assertThat(query("TABLE t ORDER BY 1, 2")).containsExactly("7|1.50", "7|1500.00", "1250|2.50");
    }

    @Test
    void refusesARoundedInterval() throws Exception {
        execute("CREATE TABLE t (age interval)");
        for (String text : List.of(
                "1.05 years", "0.4 microseconds", "0.0001 ms", "P0.1Y", "0.00000000001 days", "0:00:00.0000001")) {
            assertLoadFails(writeText("a.csv", "age\n" + text), "cannot hold \"" + text + "\" exactly");
        }
        assertLoadSucceeds(writeText("a.csv", "age\n1.5 years\n0.1 days\n1.5 mons\n"));
        assertThat(query("SELECT age::text FROM t ORDER BY t.age"))
                .containsExactly("02:24:00", "1 mon 15 days", "1 year 6 mons");
    }

    @Test
    void loadsAFileOnceThatASymbolicLinkGivesASecondPath() throws Exception {
        Path batch = writeText("day=1/batch-2/a.csv", "id\n1\n").getParent();
        Files.createSymbolicLink(directory.resolve("day=1/latest"), batch);
        assertLoadSucceeds(directory, "--create");
        Files.createSymbolicLink(directory.resolve("day=2"), batch);
        assertLoadFails(directory, "are one file");
        assertThat(query("TABLE t")).containsExactly("1|1");
    }

    @Test
    void aCreatedTableLacksTheExcludedFields() throws Exception {
        DataType person = DataType.ofStruct(List.of("name", "SSN"), List.of(DataType.TEXT, DataType.TEXT));
        Path file = writeFile(
                cluster.getImportDirectory(cluster.getWorkerNames().getFirst()).resolve(schemaName, "a.parquet"),
                "people,roles",
                List.of(DataType.ofArray(person), DataType.ofMap(DataType.TEXT, person)),
                createRow(List.of(List.of("a", "1")), List.of(List.of("k", List.of("b", "2")))));
        assertLoadSucceeds(file, "--create", "--exclude-column", "people.ssn,roles.value.ssn");
        execute("CREATE TABLE imported FROM FILES '" + schemaName
                + "' (EXCLUDE_COLUMNS (\"people.ssn\", \"roles.value.ssn\"))");
        assertThat(query("TABLE t UNION ALL TABLE imported"))
                .hasSize(2)
                .containsOnly("[{\"name\":\"a\"}]|{\"k\":{\"name\":\"b\"}}");
    }

    @Test
    void refusesTimesThatHaveSeveralMeanings() throws Exception {
        execute("CREATE TABLE t (at timestamptz, age interval)");
        for (String text : List.of(
                "Mon Jan 05 10:00:00 GMT+02:00 2026",
                "2026-01-05 10:00:00 UTC+2",
                "2026-01-05 10:00:00 IST",
                "2026-01-05 10:30.5")) {
            assertLoadFails(writeText("a.csv", "at\n" + text), text);
        }
        assertLoadFails(writeText("a.csv", "at;age\n;1,5 hours"), "1,5 hours");
        assertLoadSucceeds(writeText(
                "a.csv",
                "at\n2026-01-05 08:00 GMT+00:00\n2026-01-05 11:00 Europe/Istanbul\n2026-01-05 09:00:00.0 CET\n"));
        assertThat(query("SELECT count(*) FROM t WHERE at = '2026-01-05 08:00Z'"))
                .containsExactly("3");
    }

    @Test
    void refusesSpacesThatThePaddingOfTheHeaderDoesNotExplain() throws Exception {
        execute("CREATE TABLE t (id int, note text)");
        Path file = writeText("a.csv", "id, note\n1,   indented\n");
        assertLoadFails(file, "line 2, column note");
        assertLoadSucceeds(file, "--trim");
        assertLoadSucceeds(file, "--no-trim");
        assertLoadSucceeds(writeText("a.csv", "id,    note\n2, aligned  \n"));
        assertThat(query("TABLE t ORDER BY 1, 2")).containsExactly("1|   indented", "1|indented", "2|aligned");
    }

    @Test
    void normalizesJsonbThatAnotherProgramHasRewritten() throws Exception {
        execute("CREATE TABLE t (details jsonb, history jsonb[])");
        Path tree = Files.createDirectories(
                cluster.getImportDirectory(cluster.getWorkerNames().getFirst()).resolve(schemaName));
        assertLoadSucceeds(Files.copy(RESOURCES.resolve("pyarrow-edited-jsonb.parquet"), tree.resolve("a.parquet")));
        assertThat(
                        query(
                                "SELECT count(*) FROM t WHERE details::text = history[1]::text AND details @> '{\"city\": \"München\"}'"))
                .containsExactly("1");
        assertFails("ALTER TABLE t IMPORT FILES FROM '" + schemaName + "'", "42804");
    }

    @Test
    void loadsAnArrowDurationAsAnInterval() throws Exception {
        assertLoadSucceeds(RESOURCES.resolve("pyarrow-duration.parquet"), "--create");
        assertThat(query("SELECT age::text FROM t"))
                .as("a duration keeps its unit")
                .containsExactly("00:01:30");
    }

    @Test
    void loadsAndImportsDurationsOfEveryUnitAndDepth() throws Exception {
        assertLoadSucceeds(copyToImportDirectory("pyarrow-durations.parquet"), "--create");
        execute("CREATE TABLE imported FROM FILES '" + schemaName + "'");
        for (String table : List.of("t", "imported")) {
            assertThat(query("SELECT concat_ws(' ', id, s, ms, us, ns, legs) FROM " + table + " ORDER BY id"))
                    .containsExactly(
                            "1 00:01:30 00:01:30 00:01:30 00:01:30 {\"a\":{\"stops\":2,\"waits\":[\"00:00:01.5\",null]}}",
                            "2 -49:00:00 -49:00:00 -49:00:00 -49:00:00",
                            "3");
            assertThat(query("SELECT id FROM " + table + " WHERE s = '-2 days -1 hour' AND ns < '-1 day'"))
                    .containsExactly("2");
        }
    }

    @Test
    void refusesADurationThatWouldLoseItsUnitOrItsNanoseconds() throws Exception {
        Path file = RESOURCES.resolve("pyarrow-nanosecond-duration.parquet");
        assertLoadFails(file, "SQL types hold only microseconds", "--create");
        assertLoadSucceeds(file, "--create", "--allow-rounding");
        assertThat(query("SELECT age::text FROM t")).containsExactly("00:00:01");

        for (String type : List.of("bigint", "integer", "numeric(12,2)", "float8")) {
            execute("DROP TABLE t", "CREATE TABLE t (age " + type + ")");
            assertLoadFails(file, "a duration in nanoseconds would lose its unit");
            assertLoadSucceeds(file, "--allow-rounding");
            assertThat(query("SELECT age::bigint FROM t")).containsExactly("1000000001");
        }
    }

    /** The file is DataFrame({"v": period_range("2025-01", periods=2, freq="M")}).to_parquet(). */
    @Test
    void refusesAPandasPeriod() throws Exception {
        Path file = RESOURCES.resolve("pandas-period.parquet");
        assertLoadFails(file, "column \"v\": a pandas period", "--create");
        assertLoadSucceeds(file, "--create", "--allow-rounding");
        assertThat(query("TABLE t ORDER BY 1")).containsExactly("660", "661");
    }

    /** The file is DataFrame({"shipment_id": [1001, 1002, 1003], "weight": [5, 6, 7]}).set_index("shipment_id") of pandas 3. */
    @Test
    void refusesANamedRangeIndexOfPandas() throws Exception {
        Path file = copyToImportDirectory("pandas-range-index.parquet");
        assertLoadFails(file, "column \"shipment_id\" is a pandas range index", "--create");
        assertFails("CREATE TABLE t FROM FILES '" + schemaName + "'", "0A000");
        execute("CREATE TABLE t (shipment_id bigint, weight bigint)");
        assertLoadFails(file, "reset_index()");

        execute("ALTER TABLE t DROP COLUMN shipment_id");
        assertLoadFails(file, "column \"shipment_id\" is not in the table");
        assertLoadSucceeds(file, "--exclude-column", "shipment_id");
        execute("ALTER TABLE t IMPORT FILES FROM '" + schemaName + "' (EXCLUDE_COLUMNS (shipment_id))");
        assertThat(query("SELECT sum(weight) FROM t")).containsExactly("36");
    }

    /** The file is from Spark 4.1. Its column lease is interval '1-2' year to month. */
    @Test
    void keepsTheUnitOfSparkIntervals() throws Exception {
        Path file = copyToImportDirectory("spark-intervals.parquet");
        assertLoadFails(file, "column \"lease\": a year-month interval", "--create");
        assertLoadSucceeds(file, "--create", "--allow-rounding");
        assertThat(query("SELECT concat_ws(' ', transit, lease, diff, days) FROM t"))
                .containsExactly("26:00:00 14 01:00:00 72:00:00");
        execute("CREATE TABLE imported FROM FILES '" + schemaName + "' (EXCLUDE_COLUMNS (lease))");
        assertThat(query("SELECT days::text FROM imported")).containsExactly("72:00:00");

        execute("DROP TABLE t", "CREATE TABLE t (days bigint)");
        assertLoadFails(file, "a duration in microseconds would lose its unit", "--exclude-column", "*");
    }

    /** pyarrow wrote the file, with a schema in Spark's notation and no Arrow schema. */
    @Test
    void keepsTheUnitOfANestedSparkInterval() throws Exception {
        assertLoadSucceeds(RESOURCES.resolve("spark-nested-interval.parquet"), "--create");
        assertThat(query("SELECT legs::text FROM t"))
                .containsExactly("{\"a\":{\"stops\":2,\"waits\":[\"00:00:01.5\"]}}");
    }

    @Test
    void doesNotGuessThatAQuotedEmptyFieldIsNull() throws Exception {
        execute("CREATE TABLE t (id int, note text)");
        Path file = writeText("a.csv", "id,note\n\"1\",\"\"\n");
        assertLoadFails(file, "line 2, column note: the row quotes every field");
        assertLoadSucceeds(file, "--quoted-null", "TEXT");
        assertLoadSucceeds(file, "--quoted-null", "NULL");
        assertLoadSucceeds(writeText("a.csv", "id,note\n\"2\",\"NA\"\n\"\",\"a\"\n"), "--null", "NA");
        assertThat(query("TABLE t ORDER BY 1, 2")).containsExactly("1|", "1|null", "2|null", "null|a");
    }

    @Test
    void keepsAnEmptyOrBlankChar() throws Exception {
        execute("CREATE TABLE t (id int, flag \"char\")");
        assertLoadSucceeds(writeText("a.csv", "id,flag\n1,\"\"\n2,\" \"\n3,\n"));
        assertThat(query("TABLE t ORDER BY id")).containsExactly("1|", "2| ", "3|null");
    }

    @Test
    void doubledCarriageReturnEndsOneLine() throws Exception {
        int rowCount = 100_000;
        assertLoadSucceeds(
                writeText("a.csv", "note\r\r\n\"a\r\r\nb\"\r\r\n\r\r\n" + "xy\r\r\n".repeat(rowCount)),
                "--create",
                "--header");
        assertThat(query("SELECT note, count(*) FROM t GROUP BY 1 ORDER BY 1"))
                .containsExactly("a\r\r\nb|1", "xy|" + rowCount, "null|1");
    }

    @Test
    void errorOfAnUpsertNamesTheTable() throws Exception {
        execute("CREATE TABLE t (id int PRIMARY KEY, kg int NOT NULL)");
        assertLoadFails(
                writeText("a.csv", "id,kg\n1,\n"), "relation " + schemaName + ".t violates not-null", "--upsert");
    }

    @Test
    void refusesAStrayCarriageReturn() throws Exception {
        execute("CREATE TABLE t (note text)");
        assertLoadFails(
                writeText("a.csv", "note\nfirst\nleft\rright\nlast\n"),
                "line 3: some lines end with a lone carriage return");
        assertLoadSucceeds(writeText("a.csv", "note\r\n\"a\rb\"\nc\r\r\n"));
        assertThat(query("TABLE t ORDER BY 1")).startsWith("a\rb", "c");
    }

    private Path copyToImportDirectory(String resourceName) throws IOException {
        Path tree = Files.createDirectories(
                cluster.getImportDirectory(cluster.getWorkerNames().getFirst()).resolve(schemaName));
        return Files.copy(RESOURCES.resolve(resourceName), tree.resolve("a.parquet"));
    }

    private Path writeMembers(byte[] tail) throws IOException {
        return Files.write(
                Files.write(directory.resolve("a.csv.gz"), compressText("id\n1\n")), tail, StandardOpenOption.APPEND);
    }

    private static byte[] compressText(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
