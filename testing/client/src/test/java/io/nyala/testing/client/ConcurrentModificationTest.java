package io.nyala.testing.client;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Schedules of DELETE and UPDATE in two sessions on different workers. Ids 1 and 2 share a file, and id 3 has its own. */
class ConcurrentModificationTest extends ClientTestBase {
    private static final int PROBED_FILE_COUNT = 100;
    private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(5);

    private Connection other;
    private int probeCount;

    @BeforeEach
    void createTable() throws SQLException {
        execute(
                "CREATE TABLE t (id integer, n integer, part integer) PARTITIONED BY (part)",
                "INSERT INTO t VALUES (1, 0, 1), (2, 0, 1), (3, 0, 2)");
        other = openConnection(1, Map.of());
    }

    @AfterEach
    void closeOther() throws SQLException {
        other.close();
    }

    @Test
    void aWaiterStartsAgainOnTheCommittedRows() throws Exception {
        execute("BEGIN", "DELETE FROM t WHERE id = 1", "UPDATE t SET n = 10 WHERE id = 2");
        Future<List<String>> update = startBlocked("UPDATE t SET n = n + 1 WHERE part = 1 RETURNING id, n");
        execute("COMMIT");
        assertThat(update.get()).containsExactly("2|11");
        assertThat(listRows()).containsExactly("2|11", "3|0");
    }

    @Test
    void otherFilesAppendsAndNewColumnsDoNotConflict() throws SQLException {
        execute("BEGIN", "DELETE FROM t WHERE id = 1");
        query(other, "UPDATE t SET n = 3 WHERE id = 3; INSERT INTO t VALUES (1, 7, 1)");
        query(other, "ALTER TABLE t ADD extra text, ALTER n TYPE bigint; ALTER TABLE t RENAME n TO m");
        execute("COMMIT");
        assertThat(query("SELECT id, m, extra FROM t ORDER BY id")).containsExactly("1|7|null", "2|0|null", "3|3|null");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"TRUNCATE t", "ALTER TABLE t DROP PARTITION (part = 1)", "INSERT OVERWRITE t VALUES (9, 9, 1)"})
    void aRewriteDoesNotRestoreRemovedRows(String removal) throws SQLException {
        execute("BEGIN", "UPDATE t SET part = 5 WHERE id = 1");
        query(other, removal);
        assertFails("COMMIT", "40001");
        assertThat(query("SELECT id FROM t WHERE id < 3")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM t WHERE id = 3", "UPDATE t SET n = 1 WHERE id = 1"})
    void anOverwriteDoesNotUndoAModification(String modification) throws SQLException {
        execute("BEGIN", "INSERT OVERWRITE t SELECT * FROM t");
        query(other, modification);
        assertFails("COMMIT", "40001");
    }

    @Test
    void repeatableReadRefusesAReplacedFile() throws SQLException {
        execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE t");
        query(other, "UPDATE t SET n = 1 WHERE id = 1; INSERT INTO t VALUES (4, 0, 2)");
        assertThat(query("DELETE FROM t WHERE part = 2 RETURNING id")).containsExactly("3");
        execute("SAVEPOINT s");
        assertFails("UPDATE t SET n = n + 1 WHERE id = 1", "40001");
        execute("ROLLBACK TO s", "COMMIT");
        assertThat(listRows()).containsExactly("1|1", "2|0", "4|0");
    }

    @Test
    void everyEndOfATransactionReleasesItsLocks() throws SQLException {
        String increment = "UPDATE t SET n = n + 1 WHERE id = 1";
        execute("BEGIN", "SAVEPOINT s", increment);
        assertFails(other, "SET LOCAL lock_timeout = 20; " + increment, "55P03");
        query(other, "SET statement_timeout = 300");
        assertFails(other, increment, "57014");
        query(other, "RESET statement_timeout");
        execute("ROLLBACK TO s");
        query(other, increment);

        execute("RELEASE s", increment);
        assertFails("SELECT 1 / 0", "22012");
        query(other, increment);
        execute("ROLLBACK");

        query(other, "BEGIN; " + increment);
        other.close();
        execute(increment);
        assertThat(listRows()).containsExactly("1|3", "2|0", "3|0");
    }

    @Test
    void aDeadlockFailsTheYoungerTransaction() throws Exception {
        execute("BEGIN", "UPDATE t SET n = 1 WHERE id = 1");
        query(other, "BEGIN; UPDATE t SET n = 2 WHERE id = 3");
        Future<List<String>> update = startBlocked("UPDATE t SET n = 2 WHERE id = 1");
        execute("UPDATE t SET n = 1 WHERE id = 3", "COMMIT");
        assertThatThrownBy(update::get).cause().hasFieldOrPropertyWithValue("SQLState", "40P01");
        assertThat(listRows()).containsExactly("1|1", "2|0", "3|1");
    }

    @Test
    void aWaiterBehindAnIdleTransactionDoesNotBlockOtherFiles() throws Exception {
        execute("BEGIN", "UPDATE t SET n = 1 WHERE id = 1");
        Future<List<String>> update = startBlocked("UPDATE t SET n = n + 10");
        try (Connection third = openConnection(2, Map.of())) {
            query(third, "SET lock_timeout = '60s'; UPDATE t SET n = 5 WHERE id = 3");
        }
        execute("COMMIT");
        update.get();
        assertThat(listRows()).containsExactly("1|11", "2|10", "3|15");
    }

    @Test
    void aLaterRequestDoesNotOvertakeAWaiter() throws Exception {
        query(other, "SET lock_reservation_timeout = 0");
        execute("BEGIN", "UPDATE t SET n = 1 WHERE id = 1");
        Future<List<String>> update = startBlocked("UPDATE t SET n = n + 10 WHERE id > 1");
        try (Connection third = openConnection(2, Map.of())) {
            query(third, "SET lock_timeout = 1000");
            waitUntil("a request for the free file waits behind the earlier one", () -> {
                try {
                    query(third, "BEGIN; UPDATE t SET n = 5 WHERE id = 3");
                    return false;
                } catch (SQLException e) {
                    return e.getSQLState().equals("55P03");
                } finally {
                    query(third, "ROLLBACK");
                }
            });
        }

        // The waiter depends on this transaction, which therefore goes ahead of it.
        execute("UPDATE t SET n = 1 WHERE id = 3", "COMMIT");

        update.get();
        assertThat(listRows()).containsExactly("1|1", "2|10", "3|11");
    }

    @Test
    void aWaiterKeepsItsPositionAfterTheDefaultReservationHasExpired() throws Exception {
        checkOrderOfWaiters("SELECT 1");
    }

    @Test
    void aWaiterKeepsItsPositionAfterAnotherOfItsFilesHasChanged() throws Exception {
        checkOrderOfWaiters("UPDATE t SET n = 5 WHERE id = 3");
    }

    @Test
    void aRestartThatNeedsNoLockLeavesTheQueue() throws Exception {
        execute("BEGIN", "UPDATE t SET n = 1 WHERE id = 1");
        query(other, "BEGIN");
        Future<List<String>> update =
                startBlocked("UPDATE t SET n = n + 10 WHERE (SELECT max(n) FROM t WHERE id = 3) = 0");
        try (Connection third = openConnection(2, Map.of())) {
            query(third, "SET lock_timeout = '60s'; UPDATE t SET n = 5 WHERE id = 3");
            update.get();
            execute("ROLLBACK");

            query(third, "UPDATE t SET n = 7 WHERE id = 1");
        }
        query(other, "COMMIT");
        assertThat(listRows()).containsExactly("1|7", "2|0", "3|5");
    }

    /** @param concurrentSql runs after the reservation of the first waiter has expired */
    private void checkOrderOfWaiters(String concurrentSql) throws Exception {
        execute("INSERT INTO t SELECT -i, 0, -i FROM generate_series(1, %d) i".formatted(PROBED_FILE_COUNT));
        execute("BEGIN", "UPDATE t SET n = 1 WHERE id = 1");
        try (Connection prober = openConnection(2, Map.of());
                Connection later = openConnection(2, Map.of())) {
            query(prober, "SET lock_timeout = 1");
            Future<List<String>> first = startQueued("UPDATE t SET n = n + 10", prober);
            Future<List<String>> second = startBlocked(later, "UPDATE t SET n = n * 2 WHERE id = 1");
            waitUntil("the reservation has expired", () -> !isFreeFileReserved(prober));
            query(prober, "RESET lock_timeout; " + concurrentSql);
            execute("ROLLBACK");
            first.get();
            second.get();
        }
        assertThat(query("SELECT n FROM t WHERE id = 1"))
                .as("the result of the two waiters")
                .containsExactly("20");
    }

    @Test
    void aWaitThatHasEndedIsNeitherADeadlockNorInTheQueue() throws SQLException {
        execute("INSERT INTO t VALUES (4, 0, 3)", "BEGIN", "SET LOCAL lock_timeout = 1500");
        execute("UPDATE t SET n = 1 WHERE id = 1", "SAVEPOINT s");
        query(other, "BEGIN; SET LOCAL lock_timeout = 1500; UPDATE t SET n = 2 WHERE id = 3");
        assertFails("UPDATE t SET n = 1 WHERE id > 2", "55P03");
        execute("ROLLBACK TO s");

        cluster.executeSql(2, "UPDATE " + schemaName + ".t SET n = 3 WHERE id = 4");
        assertFails(other, "UPDATE t SET n = 2 WHERE id = 1", "55P03");
    }

    @Test
    void anIdleTransactionEndsAfterItsTimeout() throws SQLException {
        query(other, "BEGIN; UPDATE t SET n = 1 WHERE id = 1; SET idle_in_transaction_session_timeout = '1200ms'");

        execute("UPDATE t SET n = n + 2 WHERE id = 1");

        assertThat(listRows()).containsExactly("1|2", "2|0", "3|0");
        assertThatThrownBy(() -> query(other, "COMMIT")).isInstanceOf(SQLException.class);
    }

    @Test
    void anIdleTransactionLosesItsLocksOnlyToAWaiter() throws SQLException {
        assertThat(query("SHOW idle_lock_timeout")).containsExactly("10min");
        query(other, "SET idle_lock_timeout = '1ms'");
        try (Connection unawaited = openConnection(2, Map.of())) {
            query(unawaited, "SET idle_lock_timeout = '1ms'");
            query(unawaited, "BEGIN; UPDATE t SET n = 3 WHERE id = 3");
            query(other, "BEGIN; UPDATE t SET n = 1 WHERE id = 1");

            execute("SET lock_timeout = '60s'", "UPDATE t SET n = n + 2 WHERE id = 1");

            assertFails(other, "COMMIT", "40001").hasMessageContaining("idle_lock_timeout");
            query(unawaited, "COMMIT");
        }
        assertThat(listRows()).containsExactly("1|2", "2|0", "3|3");
    }

    @Test
    void concurrentIncrementsAllSucceedAndAllCount() throws Exception {
        List<Callable<Void>> clients = IntStream.range(0, 4)
                .<Callable<Void>>mapToObj(index -> () -> {
                    try (Connection client = openConnection(index % 3, Map.of())) {
                        for (int count = 0; count < 8; count++) {
                            assertThat(query(
                                            client,
                                            "UPDATE t SET n = n + 1, part = 3 - part WHERE id = 1 RETURNING id"))
                                    .hasSize(1);
                        }
                    }
                    return null;
                })
                .toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Void> result : executor.invokeAll(clients)) {
                result.get();
            }
        }
        assertThat(listRows()).containsExactly("1|32", "2|0", "3|0");
    }

    /**
     * Starts sql in the other session, and returns once its reservation has refused a later request. On an overloaded machine
     * the reservation can begin and expire between two probes, so sql starts again after QUEUE_TIMEOUT.
     */
    private Future<List<String>> startQueued(String sql, Connection prober) throws Exception {
        while (true) {
            Future<List<String>> task = startBlocked(sql);
            long deadlineNanos = System.nanoTime() + QUEUE_TIMEOUT.toNanos();
            while (System.nanoTime() - deadlineNanos < 0) {
                if (isFreeFileReserved(prober)) {
                    return task;
                }
            }
            other.unwrap(PGConnection.class).cancelQuery();
            assertThatThrownBy(task::get).cause().hasFieldOrPropertyWithValue("SQLState", "57014");
        }
    }

    /** Each call requests another file, since ROLLBACK releases the lock of the previous call in the background. */
    private boolean isFreeFileReserved(Connection prober) throws SQLException {
        try {
            query(prober, "BEGIN; UPDATE t SET n = 5 WHERE part = " + (-1 - probeCount++ % PROBED_FILE_COUNT));
            return false;
        } catch (SQLException e) {
            assertThat(e.getSQLState()).isEqualTo("55P03");
            return true;
        } finally {
            query(prober, "ROLLBACK");
        }
    }

    private Future<List<String>> startBlocked(String sql) {
        return startBlocked(other, sql);
    }

    /** Starts sql in session, and returns once it has taken its snapshot. */
    private Future<List<String>> startBlocked(Connection session, String sql) {
        FutureTask<List<String>> task = new FutureTask<>(() -> query(session, sql));
        Thread.startVirtualThread(task);
        waitUntil(
                "the statement has searched its rows",
                () -> !query("SELECT 1 FROM system.queries WHERE attempt_count > 0 AND text = '" + sql + "'")
                        .isEmpty());
        assertThat(task).isNotDone();
        return task;
    }

    private List<String> listRows() throws SQLException {
        return query("SELECT id, n FROM t ORDER BY id");
    }
}
