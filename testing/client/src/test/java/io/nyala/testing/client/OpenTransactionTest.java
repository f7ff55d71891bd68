package io.nyala.testing.client;

import static io.nyala.testing.client.WireClient.encodeMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The locks, the snapshot and the buffered rows of a transaction that stays open beside other sessions. */
class OpenTransactionTest extends ClientTestBase {
    @BeforeEach
    void createTable() throws SQLException {
        execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"before Sync", "during COPY", "while rows are sent"})
    void clientThatFallsSilentWithinARequestLosesItsLocks(String state) throws IOException, SQLException {
        try (WireClient holder = openWireClient()) {
            holder.sendBytes(encodeMessage('Q', "SET idle_lock_timeout = '1ms'; BEGIN; UPDATE t SET n = 1"));
            assertThat(holder.readSummaries('Z')).endsWith("Z:T");
            switch (state) {
                case "before Sync" -> {
                    short none = 0;
                    holder.sendBytes(
                            encodeMessage('P', "", "SELECT 1", none),
                            encodeMessage('B', "", "", none, none, none),
                            encodeMessage('E', "", 0),
                            encodeMessage('H'));
                    holder.readSummaries('C');
                }
                case "during COPY" -> {
                    holder.sendBytes(encodeMessage('Q', "COPY t FROM STDIN"));
                    holder.readSummaries('G');
                }
                default -> {
                    holder.sendBytes(
                            encodeMessage('Q', "SELECT repeat('x', 1000) || i FROM generate_series(1, 20000) AS i"));
                    holder.readSummaries('D');
                }
            }

            execute("SET lock_timeout = '20s'", "UPDATE t SET n = n + 2");
        }
        assertThat(query("SELECT n FROM t")).containsExactly("2");
    }

    /** The insert writes the buffered upsert, which waits for a lock and then takes a snapshot with the new column. */
    @Test
    void insertAfterABufferedUpsertSucceedsBesideANewColumn() throws Exception {
        try (Connection holder = openConnection(1, Map.of());
                Connection writer = openConnection(2, Map.of())) {
            query(holder, "BEGIN; INSERT INTO t SELECT 1, 1 ON CONFLICT DO NOTHING");
            query(writer, "BEGIN; INSERT INTO t VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET n = excluded.n");
            FutureTask<?> insert = new FutureTask<>(() -> query(writer, "INSERT INTO t VALUES (3, 0)"));
            long version = readVersion();
            Thread.startVirtualThread(insert);
            Await.waitUntil("the insert has asked for its lock", () -> readVersion() > version + 1);
            execute("ALTER TABLE t ADD note text");
            query(holder, "ROLLBACK");

            insert.get();
            query(writer, "COMMIT");
        }
        assertThat(query("SELECT id FROM t ORDER BY id")).containsExactly("1", "2", "3");
    }

    @Test
    void isolationLevelCannotChangeWithinASavepoint() throws SQLException {
        execute("BEGIN; SAVEPOINT s", "SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
        assertFails("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "25001");
        execute("ROLLBACK TO s; RELEASE s", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "ROLLBACK");
    }

    private long readVersion() throws SQLException {
        return Long.parseLong(query("SELECT metadata_version()").getFirst());
    }
}
