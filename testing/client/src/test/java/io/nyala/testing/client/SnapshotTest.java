package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the statements of one transaction read while the tables or a cursor change. */
class SnapshotTest extends ClientTestBase {
    @Test
    void aQueryOfConstantsTakesTheSnapshotOfRepeatableRead() throws SQLException {
        execute("CREATE TABLE t (n int)", "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
        executeElsewhere("INSERT INTO t VALUES (1)");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("0");
    }

    @Test
    void repeatableReadRefusesAMinimumVersionAboveItsSnapshot() throws SQLException {
        execute("CREATE TABLE t (n int)", "BEGIN ISOLATION LEVEL REPEATABLE READ");
        long version = Long.parseLong(query("SELECT metadata_version() FROM (SELECT count(*) FROM t) s")
                .getFirst());
        executeElsewhere("INSERT INTO t VALUES (1)");
        execute("SET min_metadata_version = " + version);
        assertThat(query("SELECT count(*) FROM t")).containsExactly("0");
        execute("SET min_metadata_version = " + (version + 1));
        assertFails("SELECT count(*) FROM t", "40001").hasMessageContaining("min_metadata_version");
    }

    @Test
    void regclassParametersAndResultsUseTheSnapshot() throws SQLException {
        execute("CREATE TABLE t (n int)", "BEGIN ISOLATION LEVEL REPEATABLE READ");
        String expectedOid = query("SELECT 't'::regclass::oid").getFirst();
        executeElsewhere("ALTER TABLE t RENAME TO old; CREATE TABLE t (n int)");
        try (PreparedStatement statement = connection.prepareStatement("SELECT ?::regclass::oid")) {
            statement.setObject(1, "t", Types.OTHER);
            ResultSet rows = statement.executeQuery();
            assertThat(rows.next()).isTrue();
            assertThat(rows.getString(1)).isEqualTo(expectedOid);
        }
        assertThat(query("SELECT oid::regclass FROM pg_class WHERE oid = " + expectedOid))
                .containsExactly("t");
    }

    @ParameterizedTest
    @CsvSource({"FETCH 1 FROM c, 30001", "MOVE 5 IN c; FETCH 1 FROM c, 30006", "CLOSE c; SELECT 0, 0"})
    void aSuspendedFetchKeepsItsRows(String laterSql, String expectedValue) throws SQLException {
        connection.setAutoCommit(false);
        execute("DECLARE c CURSOR FOR SELECT n FROM generate_series(1, 40000) n ORDER BY n");
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(100);
            ResultSet rows = statement.executeQuery("FETCH 30000 FROM c");
            String value = "";
            for (String sql : laterSql.split(";", -1)) {
                value = String.join("", query(sql));
            }
            assertThat(value).isEqualTo(expectedValue);
            int rowCount = 0;
            while (rows.next()) {
                assertThat(rows.getInt(1)).isEqualTo(++rowCount);
            }
            assertThat(rowCount).isEqualTo(30000);
        }
    }

    /** The client discards the rows of a failed FETCH, so continuing after them would give a partial result. */
    @Test
    void aCursorCannotBeReadAfterAFailedFetch() throws Exception {
        try (WireClient client = openWireClient()) {
            client.sendBytes(WireClient.encodeMessage(
                    'Q', "DECLARE c CURSOR WITH HOLD FOR SELECT repeat('x', 1000) FROM generate_series(1, 50000)"));
            assertThat(client.readSummaries('Z')).containsExactly("C:DECLARE CURSOR", "Z:I");
            // The result exceeds the socket buffers, so the statement runs until the client reads on.
            client.sendBytes(WireClient.encodeMessage('Q', "FETCH ALL FROM c"));
            client.readMessages('D');
            client.cancelStatement();
            assertThat(client.readMessages('Z'))
                    .extracting(WireClient.Message::type)
                    .contains('E');
            client.sendBytes(WireClient.encodeMessage('Q', "FETCH 1 FROM c"));
            assertThat(client.readSummaries('Z')).contains("E:55000");
        }
    }

    @Test
    void aParameterOfPrepareHasNoTypeModifier() throws SQLException {
        execute("PREPARE p (numeric(4,1), varchar(2)) AS SELECT $1, $2");
        assertThat(query("EXECUTE p (1.25, 'long')")).containsExactly("1.25|long");
        execute(
                "PREPARE nested (numeric(4,1)[], varchar(2)[], struct(price numeric(4,1))) AS SELECT $1, $2, ($3).price");
        assertThat(query("EXECUTE nested ('{1.25}', ARRAY['long'], '{\"price\": 1.25}')"))
                .containsExactly("{1.25}|{long}|1.25");
    }

    private void executeElsewhere(String sql) throws SQLException {
        try (Connection other = openConnection(0, Map.of())) {
            query(other, sql);
        }
    }
}
