package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.cli.NyalaCommand;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** The rules of nyala load for names and values hold in every format, and at every position in a nested value. */
class LoadValueRulesTest extends LoadTestBase {
    /** @param fieldSql selects the one scalar of column c */
    private record Position(String typeFormat, String jsonFormat, String fieldSql) {}

    private static final List<Position> POSITIONS = List.of(
            new Position("%s", "%s", "c"),
            new Position("%s[]", "[%s]", "c[1]"),
            new Position("struct(f %s)", "{\"f\": %s}", "(c).f"),
            new Position("map(text, struct(f %s[]))", "{\"k\": {\"F\" : [ %s ] } }", "(c['k']).f[1]"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bytea    | "aGVsbG8="   | --trim           | error: Base64
            interval | 90000        | --trim           | error: has no unit
            time     | 1200         | --trim           | error: has no unit
            numeric  | "1.234"      | --decimal-comma  | 1234
            numeric  | 1.234        | --decimal-comma  | 1.234
            text     | "NA"         | --null NA        | null
            float8   | NaN          | --null NaN       | null
            int      | 7.0          | --trim           | 7
            date     | "01/02/2026" | --date-order dmy | 2026-02-01
            """)
    void jsonRuleHoldsAtEveryPosition(String type, String json, String options, String expected) throws Exception {
        for (Position position : POSITIONS) {
            execute("DROP TABLE IF EXISTS t; CREATE TABLE t (c " + position.typeFormat.replace("%s", type) + ")");
            String value = position.jsonFormat.replace("%s", json);
            List<Path> files = new ArrayList<>(List.of(writeText("a.jsonl", "{\"c\": " + value + "}")));
            if (value.startsWith("{") && !type.equals("text")) {
                files.add(writeText("a.csv", "c\n\"" + value.replace("\"", "\"\"") + "\"\n"));
            }
            for (Path file : files) {
                if (expected.startsWith("error: ")) {
                    assertLoadFails(file, expected.replace("error: ", ""), options.split(" ", -1));
                } else {
                    assertLoadSucceeds(file, options.split(" ", -1));
                    assertThat(query("SELECT DISTINCT " + position.fieldSql + " FROM t"))
                            .as(value)
                            .containsExactly(expected);
                }
            }
        }
    }

    @Test
    void optionsApplyToMapKeysButNotToTheNotationOfArrays() throws Exception {
        execute("CREATE TABLE t (m map(date, int), a numeric[], s struct(j json, n jsonb))");
        Path file = writeText(
                "a.csv",
                "m;a;s\n\"{\"\"01/02/2026\"\": 1}\";{1.234,1.5,NULL};\"{\"\"j\"\": {\"\"a\"\":  1}, \"\"n\"\": null\t}\"\n");
        assertLoadSucceeds(file, "--date-order", "dmy", "--decimal-comma", "--null", "NA");
        assertThat(query("SELECT m[DATE '2026-02-01'], a, (s).j, (s).n IS NULL FROM t"))
                .containsExactly("1|{1.234,1.5,NULL}|{\"a\":  1}|f");
    }

    @Test
    void pointInTheNotationOfArraysIsADecimalPoint() throws Exception {
        execute("CREATE TABLE t (id int, weights numeric(5,3)[], counts int[])");
        assertLoadFails(writeText("a.csv", "id;weights;counts\n1;{};{12.000,1.500}\n"), "12.000");
        assertLoadSucceeds(writeText("b.csv", "id;weights;counts\n1;{12.000,1.500};{}\n"));
        assertThat(query("SELECT weights FROM t")).containsExactly("{12.000,1.500}");
    }

    @Test
    void quotedMembersOfACsvFieldStayText() throws Exception {
        execute("CREATE TABLE t (a text[], s struct(f text, j jsonb, n int, b bytea), bytes bytea[])");
        String fields = """
          {"NULL",NULL,""}|{"f": "NULL", "j": "NULL", "n": "NULL", "b": "a\\\\001"}|{abcd}
          """;
        Path file = writeText("a.csv", "a|s|bytes\n" + fields);
        assertLoadFails(file, "Base64", "--no-quotes", "--null", "NULL");
        assertLoadSucceeds(file, "--no-quotes", "--null", "NULL", "--null", "", "--allow-rounding");
        assertThat(query("SELECT a, (s).f, (s).j, (s).n, length((s).b), length(bytes[1]) FROM t"))
                .containsExactly("{\"NULL\",NULL,\"\"}|NULL|\"NULL\"|null|2|4");
    }

    @Test
    void jsonFieldCanBeExcludedUnlessTheTableHasIt() throws Exception {
        execute("CREATE TABLE t (s struct(a int))");
        Path file = writeText("a.jsonl", "{\"s\": {\"a\": 1, \"other\": 2}}");
        assertLoadFails(file, "field \"s.other\" is not in the table");
        assertLoadFails(file, "field \"s.a\" is in the table", "--exclude-column", "s.a,s.other");
        assertLoadSucceeds(file, "--exclude-column", "s.other");
        assertThat(query("SELECT (s).a FROM t")).containsExactly("1");
    }

    @Test
    void exclusionDenotesOnlyTheNamedColumn() throws Exception {
        writeText("tree/a.jsonl", """
                {"n": 1, "status": "held", "_id": "x"}
                {"n": 2, "status": "sent", "Status": "404", "_id": "y", "id": "B"}""");
        writeText("tree/b.csv", "n,Status,status,_id\n3,200,lost,z\n");
        assertLoadSucceeds(directory.resolve("tree"), "--create", "--exclude-column", "Status,_id");
        assertThat(query("SELECT n, status, id FROM t"))
                .containsExactlyInAnyOrder("1|held|null", "2|sent|B", "3|lost|null");
    }

    @Test
    void upsertOfParquetKeepsAnExcludedColumn() throws Exception {
        execute("CREATE TABLE t (n int PRIMARY KEY, kg int, secret text); INSERT INTO t VALUES (1, 1, 'old')");
        CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
        Path file = directory.resolve("a.parquet");
        try (OutputStream output = Files.newOutputStream(file)) {
            copies.copyOut("COPY (SELECT 1 AS n, 2 AS kg, 'new' AS secret) TO STDOUT (FORMAT parquet)", output);
        }
        assertThat(assertLoadSucceeds(file, "--upsert", "--exclude-column", "secret"))
                .doesNotContain("warning");
        assertThat(query("TABLE t")).containsExactly("1|2|old");

        // Release 0.5 sends this statement, and then assigns the column.
        assertThat(catchThrowable(() -> copies.copyIn(
                        "COPY t FROM STDIN (FORMAT parquet_tree, EXCLUDE_COLUMNS 'secret')",
                        new ByteArrayInputStream(new byte[4]))))
                .hasMessageContaining("Upgrade the command");
    }

    @Test
    void upsertKeepsAnExcludedColumn() throws Exception {
        execute("CREATE TABLE t (n int PRIMARY KEY, kg int, secret text); INSERT INTO t VALUES (1, 1, 'old')");
        Path file = writeText("a.csv", "n,kg,secret\n1,2,new\n2,3,new\n");
        assertLoadFails(file, "\"Secret\" is not in the input", "--upsert", "--exclude-column", "Secret");
        assertLoadSucceeds(file, "--upsert", "--exclude-column", "secret");
        assertThat(query("TABLE t")).containsExactlyInAnyOrder("1|2|old", "2|3|null");

        execute("ALTER TABLE t RENAME secret TO secret_code");
        assertLoadSucceeds(
                writeText("b.csv", "n,kg,secretCode\n1,4,new\n"), "--upsert", "--exclude-column", "secret_code");
        assertThat(query("SELECT * FROM t WHERE n = 1")).containsExactly("1|4|old");
    }

    @ParameterizedTest
    @ValueSource(strings = {"d;n\nKiel;2.155\nUlm;640\nJena;12.000\n", "d\tn\tprice\nKiel\t2.155\t19,47\n"})
    void pointsThatCouldAllSeparateThousandsAreRefused(String text) throws Exception {
        writeText("tree/a.csv", text);
        writeText("tree/b.csv", "d,n\nBonn,1.5\n");
        assertLoadFails(directory.resolve("tree"), "line 2, column n: the point in \"2.155\"", "--create");
        assertLoadSucceeds(directory.resolve("tree/a.csv"), "--create", "--decimal-comma");
        assertThat(query("SELECT n FROM t WHERE d = 'Kiel'")).containsExactly("2155");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            struct(net numeric(10,2)) | n;note | "{""net"": ""12.000""}";a
            struct(net float8)[] | n;note | "[{""net"": ""12.000""}]";a
            float8 | n,note | 12.000," 19,47"
            float8 | n,price | 12.000,"19,47"
            """)
    void pointIsAmbiguousInAFieldAndBesideAnyDecimalComma(String type, String header, String row) throws Exception {
        execute("CREATE TABLE t (n " + type + ", note text)");
        Path file = writeText("a.csv", header + "\n" + row + "\n");
        assertLoadFails(file, "the point in \"12.000\"", "--exclude-column", "*");
        assertLoadSucceeds(file, "--exclude-column", "*", "--decimal-point");
    }

    @Test
    void jsonNumberOrAnotherValueOfTheFieldShowsADecimalPoint() throws Exception {
        execute("CREATE TABLE t (id int, n struct(net float8, kg float8))");
        assertLoadSucceeds(writeText("a.csv", """
                id;n
                1;"{""net"": ""2.155"", ""kg"": 12.000}"
                2;"{""net"": ""0.5""}"
                """));
        assertThat(query("SELECT sum((n).net), sum((n).kg) FROM t")).containsExactly("2.655|12");
    }

    @Test
    void anotherValueOfTheColumnShowsADecimalPoint() throws Exception {
        assertLoadSucceeds(writeText("a.csv", "d;n\nKiel;2.155\nUlm;0.125\n"), "--create");
        assertThat(query("SELECT sum(n) FROM t")).containsExactly("2.280");
    }

    @ParameterizedTest
    @CsvSource({
        "timestamp, 46023.125, spreadsheet",
        "date, 46023.125, spreadsheet",
        "date, '46023,125', spreadsheet",
        "interval, 90, has no unit",
        "bytea, aGVsbG8=, Base64"
    })
    void ambiguousCsvValueIsRefused(String type, String value, String expectedText) throws Exception {
        execute("CREATE TABLE t (a " + type + ")");
        assertLoadFails(writeText("a.csv", "a\n" + value + "\n"), expectedText, "--delimiter", ";");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            spark-microseconds | 1960-06-01 12:00:00.0005,1960-06-01 12:00:00.0015,1969-07-20 20:17:40.000001
            spark-oslo         | 1947-07-01 00:00:00,1965-07-01 00:00:00,1985-07-01 00:00:00
            hive-pst           | 1985-07-01 00:00:00
            """)
    void orcTimestampsAreThoseThatTheWriterSaw(String name, String expectedTexts) throws Exception {
        assertLoadSucceeds(getOrcFile(name), "--create");
        assertThat(query("TABLE t")).contains(expectedTexts.split(",", -1));
    }

    /** pyarrow has written the file in several stripes and row groups. Row n has n - 1500 times 1.000501 s since 1970, unless n % 7 = 0. */
    @Test
    void orcFractionsStayWithTheirSeconds() throws Exception {
        assertLoadSucceeds(getOrcFile("pyarrow-stripes"), "--create");
        assertThat(query("""
                SELECT count(*) FROM (SELECT *, CASE WHEN n % 7 > 0 THEN TIMESTAMP '1970-01-01' + (n - 1500) * INTERVAL '1.000501 s' END AS expected FROM t) r
                WHERE seen IS NOT DISTINCT FROM expected AND stops['b'] IS NOT DISTINCT FROM expected""")).containsExactly("3000");
    }

    @Test
    void orcCharLosesItsPaddingAndAMapKeepsItsEntries() throws Exception {
        Path file = getOrcFile("hive-types");
        assertLoadFails(file, "column \"fees\": a map has a NULL key", "--create");
        assertLoadFails(file, "more than 18 fractional digits", "--create", "--exclude-column", "fees");
        assertLoadSucceeds(file, "--create", "--exclude-column", "fees,fine");
        assertThat(query("SELECT depot, depots[1], price::float8, (legs[1]).value FROM t"))
                .containsExactly("OSL|A B|12.5|7");
    }

    @Test
    void loadFoldsTableNameAsSqlDoes() throws IOException, SQLException {
        execute("CREATE TABLE Übergaben (id int)");
        ProcessResult result = loadTable("Übergaben", writeText("rows.csv", "id\n1\n"), "--create");
        assertThat(result.exitStatus()).as(result.output()).isZero();
        assertThat(query("TABLE Übergaben")).as("the rows of the named table").containsExactly("1");
    }

    @Test
    void jsonOutputLoadsBackAsDocuments() throws IOException, SQLException {
        execute("CREATE TABLE t (document jsonb)");
        StringWriter output = new StringWriter();
        int exitStatus = NyalaCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute(
                        "sql",
                        "--url",
                        cluster.getSqlUrl(0),
                        "--format",
                        "json",
                        "-c",
                        "SELECT '{\"kg\": 7}'::jsonb AS document");
        assertThat(exitStatus).isZero();
        assertLoadSucceeds(writeText("rows.json", output.toString()));
        assertThat(query("SELECT jsonb_typeof(document) FROM t"))
                .as("the type of the loaded document")
                .containsExactly("object");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'b'", "string_agg(md5(i::text), '') FROM generate_series(1, 100) i"})
    void copyRefusesConcatenatedParquetFiles(String lastValue) throws IOException, SQLException {
        execute("CREATE TABLE t (id text)");
        CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
        ByteArrayOutputStream files = new ByteArrayOutputStream();
        copies.copyOut("COPY (SELECT 'a' AS id) TO STDOUT (FORMAT parquet)", files);
        copies.copyOut("COPY (SELECT (SELECT " + lastValue + ") AS id) TO STDOUT (FORMAT parquet)", files);
        assertThat(catchThrowable(() -> copies.copyIn(
                        "COPY t FROM STDIN (FORMAT parquet)", new ByteArrayInputStream(files.toByteArray()))))
                .as("the error of COPY")
                .hasMessageContaining("concatenation");
    }

    private static Path getOrcFile(String name) {
        return Path.of("src/test/resources/orc", name + ".orc");
    }
}
