package io.nyala.testing.client;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** What the later statements of one request read under READ COMMITTED. */
class ScriptSnapshotTest extends ClientTestBase {
    @Test
    void laterStatementSeesACommitThatFollowedTheFirstOne() throws Exception {
        execute("CREATE TABLE t (n int)", "CREATE TABLE counts (row_count bigint)");
        try (Connection other = openConnection(0, Map.of())) {
            waitUntil("an INSERT has ended between two statements of the script", () -> insertDuringScript(other));
        }
        assertThat(query("SELECT row_count FROM counts")).containsExactly("1");
    }

    /** Returns false if the script may have passed its sleep before the INSERT ended. */
    private boolean insertDuringScript(Connection other) throws Exception {
        execute("TRUNCATE t, counts");
        String sleepSql = "SELECT pg_sleep(2) AS " + schemaName;
        FutureTask<List<String>> script = new FutureTask<>(
                () -> query("SELECT count(*) FROM t; " + sleepSql + "; INSERT INTO counts SELECT count(*) FROM t"));
        Thread.startVirtualThread(script);
        waitUntil("the script sleeps", () -> script.isDone() || isRunning(other, sleepSql));
        query(other, "INSERT INTO t VALUES (1)");
        boolean isSleeping = isRunning(other, sleepSql);
        script.get();
        return isSleeping;
    }

    private static boolean isRunning(Connection target, String sql) throws SQLException {
        return !query(target, "SELECT 1 FROM system.queries WHERE state = 'running' AND text = '" + sql + "'")
                .isEmpty();
    }
}
