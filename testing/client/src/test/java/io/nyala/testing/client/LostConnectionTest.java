package io.nyala.testing.client;

import static io.nyala.testing.client.WireClient.encodeMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.KnownBug;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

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
}
