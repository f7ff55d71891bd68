package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.NyalaCommand;
import java.io.ByteArrayOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

class SqlShellTest extends ClientTestBase {
    private static final String QUERY =
            "SELECT * FROM (VALUES (1.50, 'a,\"b\"', true), (-20.25, NULL, false), (NULL, '', NULL)) v (weight, note, flag)";

    @Test
    void printsAlignedTables() {
        assertThat(runShell("-c", "SELECT * FROM (VALUES (1, '東京'), (200, E'a\\nb\\x1b')) v (n, city)"))
                .isEqualTo(new ProcessResult(0, """
                   n | city
                -----+-------
                   1 | 東京
                 200 | a
                     | b\\x1B
                (2 rows)
                """));
    }

    @Test
    void printsCsvAndJson() {
        assertThat(runShell("--format", "csv", "-c", QUERY).output())
                .isEqualTo("weight,note,flag\n1.50,\"a,\"\"b\"\"\",t\n-20.25,,f\n,\"\",\n");
        assertThat(runShell("--format", "json", "-c", QUERY).output()).isEqualTo("""
                [{"weight":1.50,"note":"a,\\"b\\"","flag":true},{"weight":-20.25,"note":null,"flag":false},{"weight":null,"note":"","flag":null}]
                """);
    }

    @Test
    void quotesTheEndOfDataMarkerInCsv() {
        assertThat(runShell("--format", "csv", "-c", "SELECT '\\.' AS note").output())
                .isEqualTo("note\n\"\\.\"\n");
    }

    @Test
    void printsArraysAsJsonArrays() {
        assertThat(runShell("--format", "json", "-c", "SELECT ARRAY[1.50, NULL] AS a, ARRAY['x,y'] AS b")
                        .output())
                .isEqualTo("[{\"a\":[1.50,null],\"b\":[\"x,y\"]}]\n");
    }

    @Test
    void stopsAtTheFirstErrorAndPointsAtIt() throws SQLException {
        ProcessResult result = runShell(
                "-c",
                "SET search_path = " + schemaName + "; CREATE TABLE t AS SELECT 1; SELECT 1,\n absent; DROP TABLE t");

        assertThat(result).isEqualTo(new ProcessResult(1, """
                OK
                OK, 1 row
                error 42703: column "absent" does not exist
                   absent
                   ^
                """));
        assertThat(query("SELECT * FROM t")).containsExactly("1");
    }

    @Test
    void writesBinaryCopyOutputUnchanged(@TempDir Path directory) throws Exception {
        String copy = "COPY (SELECT generate_series(1, 1000) AS id) TO STDOUT (FORMAT parquet)";
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        connection.unwrap(PGConnection.class).getCopyAPI().copyOut(copy, expected);
        Path file = directory.resolve("ids.parquet");
        assertThat(runProcess("> " + file, "-c", copy)).isEqualTo(new ProcessResult(0, ""));
        assertThat(file).hasBinaryContent(expected.toByteArray());
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "COPY (SELECT 1) TO STDOUT", "COPY (SELECT 1) TO STDOUT (FORMAT binary)"})
    void stopsIfTheOutputCannotBeWritten(String sql) throws Exception {
        ProcessResult result = runProcess("> /dev/full", "-c", sql + "; CREATE TABLE " + schemaName + ".t (n int)");
        assertThat(result.exitStatus()).as(result.output()).isOne();
        assertFails("TABLE t", "42P01");
    }

    @Test
    void skipsAByteOrderMark(@TempDir Path directory) throws Exception {
        ProcessResult result = runProcess("< " + Files.writeString(directory.resolve("a.sql"), "\uFEFFSELECT 6 * 7;"));
        assertThat(result.exitStatus()).as(result.output()).isZero();
        assertThat(result.output()).contains("42");
    }

    @Test
    void refusesStandardInputThatIsNotUtf8(@TempDir Path directory) throws Exception {
        Path script = Files.writeString(
                directory.resolve("a.sql"), "SELECT 1;\nSELECT 'Müller';", StandardCharsets.ISO_8859_1);
        ProcessResult result = runProcess("< " + script);
        assertThat(result.output()).contains("line 2 of standard input is not valid UTF-8");
        assertThat(result.exitStatus()).isOne();
    }

    @Test
    void usesTheTimeZoneOfTheRole() throws SQLException {
        execute("CREATE ROLE %1$s LOGIN PASSWORD 'secret'; ALTER ROLE %1$s SET TimeZone = 'Pacific/Chatham'"
                .formatted(schemaName));
        StringWriter output = new StringWriter();
        NyalaCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute(
                        "sql",
                        "--url",
                        cluster.getSqlUrl(0).replaceFirst("//.*@", "//" + schemaName + ":secret@"),
                        "-c",
                        "SHOW TimeZone");
        assertThat(output.toString()).contains("Pacific/Chatham");
    }

    @Test
    void theInteractiveShellCommitsAgainAfterAFailedCommit() throws Exception {
        execute("CREATE TABLE t (id int)");
        String input = """
                SET search_path = %s; SET load_label = 'a'; INSERT INTO t VALUES (1);
                WITH v AS (SELECT 2) INSERT INTO t TABLE v;
                RESET load_label; INSERT INTO t VALUES (3);
                quit;
                """.formatted(schemaName);
        ProcessResult result = runScript(input, "NYALA_HISTORY=/dev/null TERM=dumb script -qec \"${*@Q}\" /dev/null");
        assertThat(result.output()).contains("Connected.", "error 42710");
        assertThat(query("TABLE t ORDER BY id")).containsExactly("1", "3");
    }

    @Test
    void theInteractiveShellReportsACommitThatRolledBack() throws Exception {
        String input = """
                BEGIN;
                SELECT absent;
                /* end */ COMMIT;
                quit;
                """;
        ProcessResult result = runScript(input, "NYALA_HISTORY=/dev/null TERM=dumb script -qec \"${*@Q}\" /dev/null");
        assertThat(result.output()).containsOnlyOnce("OK").containsOnlyOnce("error: the transaction was rolled back");
    }

    private ProcessResult runProcess(String redirection, String... arguments) throws Exception {
        return runScript("", "exec \"$@\" " + redirection, arguments);
    }

    /** Runs a Bash script whose arguments are the command line of nyala sql. */
    private ProcessResult runScript(String input, String script, String... arguments) throws Exception {
        Stream<String> command = Stream.of(
                "bash",
                "-c",
                script,
                "bash",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                NyalaCommand.class.getName(),
                "sql",
                "--url",
                cluster.getSqlUrl(0));
        return runClient(input, Stream.concat(command, Stream.of(arguments)).toArray(String[]::new));
    }

    private static ProcessResult runShell(String... arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output);
        String[] command = Stream.concat(Stream.of("sql", "--url", cluster.getSqlUrl(0)), Stream.of(arguments))
                .toArray(String[]::new);
        int exitStatus =
                NyalaCommand.createCommandLine().setOut(writer).setErr(writer).execute(command);
        return new ProcessResult(exitStatus, output.toString());
    }
}
