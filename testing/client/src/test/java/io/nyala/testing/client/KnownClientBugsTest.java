package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.testing.harness.KnownBug;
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
