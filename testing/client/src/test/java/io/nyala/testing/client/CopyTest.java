package io.nyala.testing.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

class CopyTest extends ClientTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "(DELIMITER '|', NULL 'nil')",
                "CSV HEADER",
                "(FORMAT csv, QUOTE '''', ESCAPE '\\', DELIMITER ';')",
                "(FORMAT binary)"
            })
    void outputLoadsBackUnchangedWhenSplitAtAnyByte(String options) throws Exception {
        execute("""
                CREATE TABLE source AS
                SELECT n, note, (n / 7.0)::numeric(20,4) AS weight, DATE '2026-01-01' + n AS day, ARRAY[note, NULL] AS tags
                FROM generate_series(-3, 3) n,
                     unnest(ARRAY[NULL, '', 'a,b;c|d', E'line\\nbreak\\r\\ttab', '"''', '\\N', '\\.', '\\', 'é🚚']) note""", "CREATE TABLE target AS SELECT * FROM source WITH NO DATA");
        byte[] data = copyOut("COPY source TO STDOUT " + options);

        long rowCount = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY target FROM STDIN " + options, new ByteArrayInputStream(data), 3);

        assertThat(rowCount).isEqualTo(63);
        assertThat(query("SELECT * FROM target ORDER BY 1, 2")).isEqualTo(query("SELECT * FROM source ORDER BY 1, 2"));
    }

    @Test
    void binaryOutputOfTheFirstAndLastDatesLoadsBack() throws Exception {
        execute(
                "CREATE TABLE t (day date, at timestamp)",
                "INSERT INTO t VALUES ('4714-11-24 BC', '4714-11-24 BC'), ('5874897-12-31', '294246-12-31 23:59:59.999999')");
        byte[] data = copyOut("COPY t TO STDOUT (FORMAT binary)");

        connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY t FROM STDIN (FORMAT binary)", new ByteArrayInputStream(data));

        assertThat(query("SELECT count(*) FROM t GROUP BY day, at")).containsExactly("2", "2");
    }

    @Test
    void refusesAStrayCarriageReturn() throws Exception {
        execute("CREATE TABLE t (note text)");
        assertThatThrownBy(() -> copyIn("COPY t FROM STDIN", "a\nb\rc\n"))
                .hasMessageContainingAll("literal carriage return", "line 2");
        assertThatThrownBy(() -> copyIn("COPY t FROM STDIN (FORMAT csv)", "a\rb\r\n"))
                .hasMessageContaining("unquoted newline");
        copyIn("COPY t FROM STDIN (FORMAT csv)", "a\rb\r");
        assertThat(query("TABLE t ORDER BY 1")).containsExactly("a", "b");
    }

    @Test
    void optionActsOnlyOnTheColumnWithAQuotedName() throws Exception {
        execute("CREATE TABLE names (a text, b text, \"a,b\" text, \"*\" text)");
        for (String name : List.of("*", "a,b")) {
            copyIn("COPY names FROM STDIN (FORMAT csv, FORCE_NOT_NULL (\"" + name + "\"))", ",,,\n");
        }
        assertThat(query("TABLE names")).containsExactlyInAnyOrder("null|null|null|", "null|null||null");
    }

    @Test
    void followsPostgresqlTextAndCsvRules() throws Exception {
        execute("CREATE TABLE t (n int, note text, unlisted int)");

        copyIn("COPY t (note, n) FROM STDIN", "\\x41\\102\\q\t1\r\n\\N\t2\n\\.\nignored");
        copyIn(
                "COPY t (n, note) FROM STDIN (FORMAT csv, HEADER match)",
                "n,note\n3,\n4,\"\"\n5,a\"b,c\"d\n6,\"x\"\"y\"");
        copyIn("COPY t (n, note) FROM STDIN (FORMAT csv, FORCE_NULL (n), FORCE_NOT_NULL (note))", "\"\",\n");

        assertThat(query("SELECT n, note FROM t ORDER BY n"))
                .containsExactly("1|ABq", "2|null", "3|null", "4|", "5|ab,cd", "6|x\"y", "null|");
        assertThat(new String(
                        copyOut(
                                "COPY (SELECT n, note FROM t WHERE n IN (3, 4, 6) ORDER BY n) TO STDOUT (FORMAT csv, HEADER)"),
                        UTF_8))
                .isEqualTo("n,note\n3,\n4,\"\"\n6,\"x\"\"y\"\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            x,b     | 22P02 | line 10003, column n
            1,abcd  | 22001 | line 10003, column code
            ,b      | 23502 | line 10003
            1       | 22P04 | missing data for column "code" (COPY t, line 10003)
            1,b,c   | 22P04 | extra data after last expected column (COPY t, line 10003)
            1,"b    | 22P04 | unterminated CSV quoted field (COPY t, line 10003)
            """)
    void failedLoadNamesTheLineAndStoresNothing(String badLine, String expectedSqlState, String expectedMessage)
            throws SQLException {
        execute("CREATE TABLE t (n int NOT NULL, code varchar(3))");

        assertThatThrownBy(() -> copyIn(
                        "COPY t FROM STDIN CSV",
                        "1,\"a\nb\"\n" + "2,b\n".repeat(10_000) + badLine + "\n" + "3,c\n".repeat(10_000)))
                .hasFieldOrPropertyWithValue("SQLState", expectedSqlState)
                .hasMessageContaining(expectedMessage);

        assertThat(query("SELECT count(*) FROM t")).containsExactly("0");
    }

    @Test
    void onlyALargeInputIsShuffledToOtherWorkers() throws Exception {
        execute("CREATE TABLE t (note text, day int) PARTITIONED BY (day)");
        String rows = IntStream.range(0, 1000)
                .mapToObj(index -> "x".repeat(100) + "\t" + index % 9 + "\n")
                .collect(Collectors.joining());
        String sql = "COPY " + schemaName + ".t FROM STDIN";
        copyIn(sql, rows);
        copyIn(sql, rows.repeat(200));
        assertThat(query("SELECT node_count > 1 FROM system.queries WHERE text = '" + sql + "' ORDER BY start_time"))
                .containsExactly("f", "t");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("201000");
    }

    @Test
    void reportsTheFirstErrorOfChunksThatAreParsedInParallel() throws Exception {
        execute("CREATE TABLE t (n int, note text)");
        String rows = "1,\"two\nlines, \"\"quoted\"\"\"\r\n".repeat(30_000);
        String sql = "COPY t FROM STDIN (FORMAT csv, HEADER MATCH)";

        assertThatThrownBy(() -> copyIn(sql, "n,note\n" + rows + "x,a\n" + rows + "2\n" + rows + "3,\"open"))
                .hasMessageContaining("line 60002, column n");
        assertThatThrownBy(() -> copyIn(sql, "n,note\n" + rows + "3,\"open"))
                .hasMessageContaining("unterminated CSV quoted field (COPY t, line 60002)");
        copyIn(sql, "n,note\n" + rows + "\\.\n" + rows);

        assertThat(query("SELECT note, sum(n) FROM t GROUP BY 1")).containsExactly("two\nlines, \"quoted\"|30000");
    }

    @Test
    void abortedLoadStoresNothing() throws SQLException {
        execute("CREATE TABLE t (n int)");
        org.postgresql.copy.CopyIn copy =
                connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t FROM STDIN");
        copy.writeToCopy("1\n".getBytes(UTF_8), 0, 2);

        copy.cancelCopy();

        assertThat(query("SELECT count(*) FROM t")).containsExactly("0");
    }

    @Test
    void refusesServerFilesAndUnknownOptions() throws SQLException {
        execute("CREATE TABLE t (n int)");

        assertFails("COPY t FROM 'data.csv'", "0A000");
        assertFails("COPY t FROM STDIN (COLOR 'red')", "42601");
        assertFails("COPY t TO STDOUT (DELIMITER 'ab')", "0A000");
    }

    private void copyIn(String sql, String data) throws SQLException, IOException {
        connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(data));
    }

    private byte[] copyOut(String sql) throws SQLException, IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, output);
        return output.toByteArray();
    }
}
