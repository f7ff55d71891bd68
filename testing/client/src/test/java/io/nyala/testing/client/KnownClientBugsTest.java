package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.cli.NyalaCommand;
import io.nyala.testing.harness.KnownBug;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Open bugs of nyala load, nyala sql, COPY and session settings. */
class KnownClientBugsTest extends LoadTestBase {
    @Test
    @KnownBug(id = "lake-822", failure = "the rows of the named table")
    void loadFoldsTableNameAsSqlDoes() throws IOException, SQLException {
        execute("CREATE TABLE Übergaben (id int)");
        ProcessResult result = loadTable("Übergaben", writeText("rows.csv", "id\n1\n"), "--create");
        assertThat(result.exitStatus()).as(result.output()).isZero();
        assertThat(query("TABLE Übergaben")).as("the rows of the named table").containsExactly("1");
    }

    @Test
    @KnownBug(id = "lake-824", failure = "the type of the loaded document")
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

    @Test
    @KnownBug(id = "lake-825", failure = "the error of COPY")
    void copyRefusesConcatenatedParquetFiles() throws IOException, SQLException {
        execute("CREATE TABLE t (id int)");
        CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
        ByteArrayOutputStream files = new ByteArrayOutputStream();
        copies.copyOut("COPY (SELECT 1 AS id) TO STDOUT (FORMAT parquet)", files);
        copies.copyOut("COPY (SELECT 2 AS id) TO STDOUT (FORMAT parquet)", files);
        assertThat(catchThrowable(() -> copies.copyIn(
                        "COPY t FROM STDIN (FORMAT parquet)", new ByteArrayInputStream(files.toByteArray()))))
                .as("the error of COPY")
                .isInstanceOf(SQLException.class);
    }

    @Test
    void resetAllResetsLocalValues() throws SQLException {
        String initialZone = query("SHOW TimeZone").getFirst();
        execute("BEGIN READ ONLY", "SET LOCAL TIME ZONE 'Pacific/Chatham'", "RESET ALL");
        assertThat(query("SHOW TimeZone")).as("the time zone after RESET ALL").containsExactly(initialZone);
        assertThat(query("SHOW transaction_read_only")).containsExactly("on");
    }

    @Test
    @KnownBug(id = "answer-828", failure = "the error of the query message")
    void queryMessageMayDeclareCursor() throws SQLException {
        assertMessageSucceeds("DECLARE c CURSOR FOR SELECT 1; FETCH ALL c");
    }

    @Test
    @KnownBug(id = "answer-828", failure = "the error of the query message")
    void queryMessageKeepsItsAccessMode() throws SQLException {
        assertMessageSucceeds("SET default_transaction_read_only = on; CREATE TABLE t (id int)");
    }

    private void assertMessageSucceeds(String sql) throws SQLException {
        try (Connection simpleConnection = openConnection(0, Map.of("preferQueryMode", "simple"))) {
            assertThat(catchThrowable(() -> query(simpleConnection, sql)))
                    .as("the error of the query message")
                    .isNull();
        }
    }
}
