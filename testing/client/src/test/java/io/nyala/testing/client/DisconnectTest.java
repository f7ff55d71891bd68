package io.nyala.testing.client;

import static io.nyala.testing.client.WireClient.encodeMessage;
import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** A closed connection ends its statement, whatever the client has sent after it. */
class DisconnectTest extends ClientTestBase {
    private static final int COPY_ROW_COUNT = 80 << 10;

    enum UnreadInput {
        TERMINATE,
        MANY_MESSAGES,
        LARGE_MESSAGE,
        COPY_DATA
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

    /** The COPY waits for its role's only query slot. Its spool is full, so the server reads no further data. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWaitingCopyEndsOnlyIfItsClientDisconnects(boolean disconnects) throws Exception {
        execute("CREATE TABLE t (note text)");
        execute("CREATE USER %1$s PASSWORD 'secret'; GRANT ALL ON SCHEMA %1$s TO %1$s; GRANT ALL ON t TO %1$s"
                .formatted(schemaName));
        execute("ALTER ROLE %s SET max_concurrent_queries = 1".formatted(schemaName));
        Map<String, String> login = Map.of("user", schemaName, "password", "secret");
        String countSql = "SELECT count(*) FROM system.queries WHERE state IN ('running', 'queued') AND user_name = '"
                + schemaName + "' AND ";
        try (Connection blocker = openConnection(0, login);
                Connection loader = openConnection(0, login)) {
            Thread.startVirtualThread(new FutureTask<>(
                    () -> query(blocker, "SELECT max(id % 7) FROM generate_series(1, 1000000000000) AS id")));
            waitUntil("the query runs", () -> query(countSql + "node_count > 0").contains("1"));
            FutureTask<Long> copy = new FutureTask<>(() -> loader.unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn(
                            "COPY " + schemaName + ".t FROM STDIN",
                            new StringReader(("x".repeat(1023) + "\n").repeat(COPY_ROW_COUNT))));
            Thread.startVirtualThread(copy);
            waitUntil(
                    "the COPY has been probed",
                    () -> query(countSql + "state = 'queued' AND queued_ms > 6500")
                            .contains("1"));

            if (disconnects) {
                loader.abort(Runnable::run);
                waitUntil(
                        "the COPY has ended",
                        () -> query(countSql + "text LIKE 'COPY%'").contains("0"));
            }
            blocker.unwrap(PGConnection.class).cancelQuery();
            if (!disconnects) {
                assertThat(copy.get()).isEqualTo(COPY_ROW_COUNT);
            }
        }
        assertThat(query("SELECT count(*) FROM t")).containsExactly(Integer.toString(disconnects ? 0 : COPY_ROW_COUNT));
    }

    /** Go's lib/pq accepts only notices, errors and the completion while it sends COPY data. */
    @Test
    void theProbeBehindCopyDataIsANotice() throws Exception {
        try (WireClient client = openWireClient()) {
            client.sendBytes(encodeMessage('Q', "SELECT pg_sleep(3600)"), encodeMessage('d', "1"));
            sendInput(client, UnreadInput.COPY_DATA);

            assertThat(client.readMessageOrProbe().type()).isEqualTo('N');
        }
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
            case COPY_DATA -> {
                for (int index = 0; index < 4500; index++) {
                    client.sendBytes(encodeMessage('d', "1"));
                }
            }
        }
    }
}
