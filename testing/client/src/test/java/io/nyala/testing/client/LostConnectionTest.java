package io.nyala.testing.client;

import static io.nyala.testing.client.WireClient.encodeMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.KnownBug;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each WireClient stands for a relay, such as a load balancer, whose own client has given up a request that the network delays.
 * The relay has not seen that close yet. See journal/bugs/commit-52-close-hidden-by-partition.md.
 */
class LostConnectionTest extends ClientTestBase {
    @Test
    @KnownBug(id = "commit-52", failure = "the row of the later write")
    void abandonedRequestDoesNotFollowALaterWrite() throws IOException, SQLException {
        execute("CREATE TABLE t (id int)");
        try (WireClient relay = openWireClient()) {
            execute("TRUNCATE t", "INSERT INTO t VALUES (1)");

            relay.sendBytes(encodeMessage('Q', "TRUNCATE t"));
            relay.readSummaries('Z');
        }
        assertThat(query("TABLE t")).as("the row of the later write").containsExactly("1");
    }

    /** The pause is shorter than those after which every commit probes its client. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TRUNCATE t | INSERT INTO t VALUES (1)
            DELETE FROM t | INSERT INTO t VALUES (1)
            UPDATE t SET id = 2 | INSERT INTO t VALUES (1)
            INSERT OVERWRITE t VALUES (2) | INSERT INTO t VALUES (1)
            DROP TABLE t | INSERT INTO t VALUES (1)
            ALTER TABLE t DROP COLUMN id | INSERT INTO t VALUES (1)
            GRANT SELECT ON t TO PUBLIC | REVOKE SELECT ON t FROM PUBLIC; INSERT INTO t VALUES (1)
            """)
    void requestThatArrivesWithItsCloseDoesNotFollowALaterWrite(String sql, String laterSql)
            throws IOException, SQLException {
        execute("CREATE TABLE t (id int, note text)");
        String relayQuery = "SELECT FROM pg_stat_activity WHERE pid = ";
        try (WireClient relay = openWireClient()) {
            relayQuery += relay.getProcessId();
            execute(laterSql);

            cluster.freezeNodes("worker-1");
            relay.sendBytes(encodeMessage('Q', sql), encodeMessage('X'));
        } finally {
            cluster.resumeNodes("worker-1");
        }
        waitUntilEmpty(relayQuery);

        assertThat(query("SELECT id, has_table_privilege('public', 't', 'SELECT') FROM t"))
                .containsExactly("1|f");
    }

    @Test
    void abandonedRequestDoesNotFollowItsLabelledRepetition() throws IOException, SQLException {
        String sql = "SET LOCAL load_label = 'monday'; TRUNCATE t";
        execute("CREATE TABLE t (id int)");
        try (WireClient relay = openWireClient()) {
            execute("BEGIN; " + sql + "; COMMIT", "INSERT INTO t VALUES (1)");

            relay.sendBytes(encodeMessage('Q', sql));
            assertThat(relay.readSummaries('Z')).contains("C:TRUNCATE TABLE", "N");
        }
        assertThat(query("TABLE t")).containsExactly("1");
    }

    private void waitUntilEmpty(String sql) {
        Await.waitUntil(sql + " returns no row", () -> query(sql).isEmpty());
    }
}
