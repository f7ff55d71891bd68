package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Open bugs of sessions. */
class KnownClientBugsTest extends LoadTestBase {
    @Test
    void resetAllResetsLocalValues() throws SQLException {
        String initialZone = query("SHOW TimeZone").getFirst();
        execute("BEGIN READ ONLY", "SET LOCAL TIME ZONE 'Pacific/Chatham'", "RESET ALL");
        assertThat(query("SHOW TimeZone")).as("the time zone after RESET ALL").containsExactly(initialZone);
        assertThat(query("SHOW transaction_read_only")).containsExactly("on");
    }

    @Test
    void queryMessageMayDeclareCursor() throws SQLException {
        assertMessageSucceeds("DECLARE c CURSOR FOR SELECT 1; FETCH ALL c");
    }

    @Test
    void queryMessageKeepsItsAccessMode() throws SQLException {
        assertMessageSucceeds("SET default_transaction_read_only = on; CREATE TABLE t (id int)");
    }

    @Test
    void onlyAQueryMessageOfSeveralStatementsMayLockOrDeclare() throws SQLException {
        assertMessageSucceeds("CREATE TABLE t (id int); COMMIT; LOCK t IN ACCESS SHARE MODE");
        try (Connection simpleConnection = openConnection(0, Map.of("preferQueryMode", "simple"))) {
            assertFails(simpleConnection, "DECLARE c CURSOR FOR SELECT 1", "25P01");
            assertFails(simpleConnection, "SELECT 1; SAVEPOINT s", "25P01");
            query(simpleConnection, "SET default_transaction_read_only = on; INSERT INTO t VALUES (1)");
            assertFails(simpleConnection, "RESET ALL; INSERT INTO t VALUES (2)", "25006");
        }
    }

    private void assertMessageSucceeds(String sql) throws SQLException {
        try (Connection simpleConnection = openConnection(0, Map.of("preferQueryMode", "simple"))) {
            assertThat(catchThrowable(() -> query(simpleConnection, sql)))
                    .as("the error of the query message")
                    .isNull();
        }
    }
}
