package io.nyala.testing.client;

import static io.nyala.testing.client.WireClient.encodeMessage;
import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A closed connection ends its statement, whatever the client has sent after it. */
class DisconnectTest extends ClientTestBase {
    enum UnreadInput {
        TERMINATE,
        MANY_MESSAGES,
        LARGE_MESSAGE
    }

    @ParameterizedTest
    @EnumSource
    void aDisconnectCancelsTheStatementAndRollsBack(UnreadInput input) throws Exception {
        execute("CREATE TABLE t AS SELECT 0 AS n");
        String sql = "SELECT pg_sleep(3600) AS " + schemaName;
        String countSql = "SELECT count(*) FROM system.queries WHERE state = 'running' AND text = '" + sql + "'";
        try (WireClient client = openWireClient()) {
            client.sendBytes(encodeMessage('Q', "BEGIN; UPDATE t SET n = 1"), encodeMessage('Q', sql));
            client.readMessages('Z');
            waitUntil("the statement runs", () -> query(countSql).contains("1"));
            sendInput(client, input);
        }
        waitUntil("the statement has ended", () -> query(countSql).contains("0"));
        assertThat(query("UPDATE t SET n = n + 2 RETURNING n")).containsExactly("2");
    }

    private static void sendInput(WireClient client, UnreadInput input) throws IOException {
        switch (input) {
            case TERMINATE -> client.sendBytes(encodeMessage('X'));
            case MANY_MESSAGES -> {
                for (int index = 0; index < 4500; index++) {
                    client.sendBytes(encodeMessage('H'));
                }
            }
            case LARGE_MESSAGE -> client.sendBytes(encodeMessage('Q', " ".repeat(1 << 17)));
        }
    }
}
