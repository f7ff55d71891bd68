package io.nyala.testing.fault.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Writes that begin after a commit has ended with 40003, while the fault lasts. */
@Timeout(240)
class UnknownOutcomeTest {
    /** Exceeds the time in which a query gives up on the frozen witness, and reads the last stable version. */
    private static final Duration SNAPSHOT_DELAY = Duration.ofSeconds(3);

    private static final String BEGIN_REPEATABLE_READ = "BEGIN ISOLATION LEVEL REPEATABLE READ";

    @Test
    void laterWritesSeeTheCommitThatPrecedesThemInTheLog(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 2, 1);
                Connection connection = cluster.openConnection(0);
                Connection earlierTransaction = cluster.openConnection(0);
                Connection earlierWriter = cluster.openConnection(0)) {
            LocalCluster.executeSql(
                    connection, "CREATE TABLE loads (id int); CREATE TEMP VIEW scratch AS SELECT 1 AS id");
            LocalCluster.executeSql(connection, "CREATE SCHEMA tenant; CREATE TABLE events (id int)");
            LocalCluster.executeSql(connection, "BEGIN; INSERT INTO loads SELECT 1; CREATE TABLE staging (id int)");
            LocalCluster.executeSql(connection, "CREATE TABLE tenant.events (id int)");
            LocalCluster.executeSql(earlierTransaction, BEGIN_REPEATABLE_READ + "; SELECT 1");
            LocalCluster.executeSql(
                    earlierWriter, "SET search_path = tenant, public; CREATE TABLE public.batches (id int)");
            LocalCluster.executeSql(earlierWriter, "BEGIN; INSERT INTO batches VALUES (1)");
            cluster.freezeNodes("worker-2");
            assertThatThrownBy(() -> LocalCluster.executeSql(connection, "COMMIT"))
                    .hasFieldOrPropertyWithValue("SQLState", "40003");
            LocalCluster.executeSql(connection, "DROP VIEW scratch");
            LocalCluster.executeSql(connection, BEGIN_REPEATABLE_READ + "; SELECT 1");

            List<FutureTask<?>> writes = List.of(
                    startWrite(cluster, "DELETE FROM loads"),
                    startWrite(cluster, "DROP TABLE IF EXISTS staging"),
                    startWrite(cluster, "COPY events FROM STDIN"),
                    startRetrying("the buffered INSERT", () -> tryBufferedInsert(earlierWriter)));
            Thread.sleep(SNAPSHOT_DELAY);
            cluster.resumeNodes("worker-2");
            for (FutureTask<?> write : writes) {
                write.get();
            }
            LocalCluster.executeSql(earlierWriter, "COMMIT");

            assertThat(cluster.executeSql(0, "SELECT count(*), to_regclass('staging') IS NULL FROM loads"))
                    .containsExactly(List.of("0", "t"));
            assertThat(cluster.executeSql(
                            0, "SELECT (SELECT count(*) FROM tenant.events), count(*) FROM public.events"))
                    .as("the row counts of the table that search_path finds, and of the one that it shadows")
                    .containsExactly(List.of("2", "0"));
            assertThatThrownBy(() -> LocalCluster.executeSql(connection, "DELETE FROM loads"))
                    .as("a write on a snapshot from after the 40003 that lacks the commit")
                    .hasFieldOrPropertyWithValue("SQLState", "40001");
            LocalCluster.executeSql(earlierTransaction, "INSERT INTO loads VALUES (2); COMMIT");
        }
    }

    private static FutureTask<?> startWrite(LocalCluster cluster, String sql) {
        return startRetrying(sql, () -> tryWrite(cluster, sql));
    }

    /** Repeats attempt until it is acknowledged. */
    private static FutureTask<?> startRetrying(String description, Callable<Boolean> attempt) {
        FutureTask<?> write = new FutureTask<>(() -> Await.waitUntil(description + " succeeds", attempt), null);
        Thread.startVirtualThread(write);
        return write;
    }

    /** The first call continues the open transaction of connection. After an error, the next call begins a new one. */
    private static boolean tryBufferedInsert(Connection connection) throws SQLException {
        try {
            LocalCluster.executeSql(connection, "INSERT INTO events VALUES (2)");
            return true;
        } catch (SQLException e) {
            LocalCluster.executeSql(connection, "ROLLBACK; BEGIN");
            throw e;
        }
    }

    private static boolean tryWrite(LocalCluster cluster, String sql) throws SQLException, IOException {
        try (Connection connection = cluster.openConnection(0)) {
            LocalCluster.executeSql(connection, "SET search_path = tenant, public");
            if (sql.startsWith("COPY")) {
                connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader("1\n"));
            } else {
                LocalCluster.executeSql(connection, sql);
            }
        }
        return true;
    }
}
