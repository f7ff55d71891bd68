package io.nyala.testing.client;

import static io.nyala.testing.client.ClientTestBase.assertFails;
import static io.nyala.testing.client.ClientTestBase.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** system.audit_log, on a cluster of its own that records it. */
@Timeout(240)
class AuditLogTest {
    private static LocalCluster cluster;

    private static Path lakeDirectory;

    private Connection admin;

    @BeforeAll
    static void startCluster(@TempDir Path root) throws SQLException {
        lakeDirectory = root.resolve("lake");
        cluster = LocalCluster.start(
                        root.resolve("cluster"),
                        2,
                        1,
                        512 << 20,
                        Map.of(
                                "audit-log-days",
                                "30",
                                "query-history-interval",
                                "300ms",
                                "external-locations",
                                "file://" + lakeDirectory))
                .awaitFeatureLevel();
        cluster.executeSql(0, "CREATE USER kim PASSWORD 'secret-1'; CREATE TABLE payroll (salary int)");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void openConnection() throws SQLException {
        admin = cluster.openConnection(0);
    }

    @AfterEach
    void closeConnection() throws SQLException {
        admin.close();
    }

    @Test
    void onlyCommittedChangesOfDefinitionsAreRecorded() throws SQLException {
        query(admin, """
                BEGIN; CREATE TABLE ledger AS SELECT 1 AS id; INSERT INTO ledger VALUES (2); TABLE ledger;
                SAVEPOINT s; GRANT ALL ON ledger TO kim; ROLLBACK TO s; UPDATE ledger SET id = 3;
                CREATE TEMPORARY TABLE ledger_copy (id int); CREATE POLICY own ON ledger USING (true);
                ALTER TABLE ledger /* comment */ RENAME TO ledger_old; COMMIT""");
        query(admin, "BEGIN; DROP TABLE ledger_old; ROLLBACK");
        query(admin, "TRUNCATE ledger_old; DROP TABLE ledger_old");

        assertThat(
                        query(
                                admin,
                                "SELECT detail, object_names, text FROM system.audit_log WHERE text ~ 'ledger' ORDER BY event_time, query_id"))
                .containsExactly(
                        "CREATE TABLE AS|{public.ledger}|CREATE TABLE ledger AS SELECT 1 AS id",
                        "CREATE POLICY|{public.ledger.own,public.ledger}|CREATE POLICY own ON ledger USING (true)",
                        "ALTER TABLE|{public.ledger,public.ledger_old}|ALTER TABLE ledger RENAME TO ledger_old",
                        "TRUNCATE TABLE|{public.ledger_old}|TRUNCATE ledger_old",
                        "DROP TABLE|{public.ledger_old}|DROP TABLE ledger_old");
        assertThat(
                        query(
                                admin,
                                "SELECT DISTINCT event, user_name, role_name, client_address, coordinator_name FROM system.audit_log WHERE text ~ 'ledger'"))
                .containsExactly("change|admin|admin|127.0.0.1|worker-1");
    }

    @Test
    void recordOfALifecycleNamesItAndItsWorker() throws SQLException {
        try (PreparedStatement call = admin.prepareStatement("CALL system.set_worker_lifecycle(?, ?)")) {
            call.setString(1, "worker-2");
            call.setString(2, "active");
            call.execute();
        }

        String sql = "SELECT detail, object_names FROM system.audit_log WHERE text ~ 'set_worker_lifecycle'";
        Await.waitUntil("the audit log has the call", () -> !query(admin, sql).isEmpty());
        assertThat(query(admin, sql)).containsExactly("CALL (active)|{worker-2}");
    }

    @Test
    void loginsAndDenialsAreRecordedWithoutPasswords() throws SQLException {
        query(admin, "CREATE USER lee PASSWORD 'secret'\n'-2' CONNECTION LIMIT 5");
        assertThatThrownBy(() -> logIn("lee", "secret-3")).isInstanceOf(SQLException.class);
        assertThatThrownBy(() -> logIn("secret-2", "lee")).isInstanceOf(SQLException.class);
        try (Connection lee = logIn("lee", "secret-2");
                PreparedStatement described = lee.prepareStatement("SELECT salary FROM payroll")) {
            assertFails(lee, "TABLE payroll", "42501");
            assertFails(lee, "ALTER ROLE kim PASSWORD 'secret-4'", "42501");
            assertThatThrownBy(described::getMetaData).hasMessageContaining("permission denied");
        }

        String sql =
                "SELECT event, client_address, coalesce(text, detail) FROM system.audit_log WHERE coalesce(user_name, 'lee') = 'lee' ORDER BY event_time";
        Await.waitUntil("the records are loaded", () -> query(admin, sql).size() >= 6);
        assertThat(query(admin, sql))
                .containsExactly(
                        "failed login|127.0.0.1|password",
                        "failed login|127.0.0.1|password",
                        "login|127.0.0.1|password",
                        "denial|127.0.0.1|TABLE payroll",
                        "denial|127.0.0.1|ALTER ROLE kim PASSWORD <redacted>",
                        "denial|127.0.0.1|SELECT salary FROM payroll");
        assertThat(query(admin, "SELECT text FROM system.audit_log WHERE object_names = '{lee}'"))
                .containsExactly("CREATE USER lee PASSWORD <redacted> CONNECTION LIMIT 5");
        assertThat(query(admin, "SELECT * FROM system.audit_log a WHERE a::text ~ 'secret'"))
                .isEmpty();
    }

    @Test
    void onlyMonitorsReadItAndNobodyEditsIt() throws SQLException {
        waitForLoad();
        for (String sql : List.of(
                "DELETE FROM %s",
                "UPDATE %s SET text = ''",
                "INSERT INTO %s (text) VALUES ('')",
                "TRUNCATE %s",
                "DROP TABLE %s",
                "ALTER TABLE %s DROP COLUMN text",
                "GRANT ALL ON %s TO kim")) {
            assertFails(admin, sql.formatted("system.audit_log"), "42501");
            assertFails(admin, sql.formatted("pg_log.audit_log"), "42P01");
        }
        assertFails(admin, "DROP SCHEMA pg_log CASCADE", "42501");
        try (Connection kim = logIn("kim", "secret-1")) {
            assertFails(kim, "TABLE system.audit_log", "42501");
            query(admin, "GRANT pg_monitor TO kim");
            assertThat(query(kim, "SELECT text FROM system.audit_log")).contains("GRANT pg_monitor TO kim");
        }
    }

    @Test
    void columnThatAScheduledRefreshAddsIsRecorded() throws Exception {
        writeParquet("a.parquet", "SELECT 1 AS id");
        query(
                admin,
                "CREATE EXTERNAL TABLE e STORED AS PARQUET LOCATION 'file://" + lakeDirectory
                        + "' WITH (refresh_interval = '1 s')");
        writeParquet("b.parquet", "SELECT 2 AS id, 3 AS weight");
        Await.waitUntil("the refresh", () -> query(admin, "TABLE e").size() == 2);

        assertThat(query(admin, "SELECT object_names FROM system.audit_log WHERE detail = 'maintenance'"))
                .containsExactly("{public.e}");
        query(admin, "DROP TABLE e");
    }

    @Test
    void eachChangeHasOneRecordAfterACrash() throws Exception {
        String rolesSql = "SELECT rolname::text FROM pg_roles WHERE rolname ~ '^crash'";
        String recordsSql = "SELECT object_names[1] FROM system.audit_log WHERE text ~ 'ROLE crash'";
        String differenceSql =
                "(%1$s EXCEPT ALL %2$s) UNION ALL (%2$s EXCEPT ALL %1$s)".formatted(rolesSql, recordsSql);
        FutureTask<Void> writer = new FutureTask<>(() -> {
            try (Connection connection = cluster.openConnection(1)) {
                for (int index = 0; ; index++) {
                    query(connection, "CREATE ROLE crash" + index);
                }
            }
        });
        Thread.startVirtualThread(writer);
        Await.waitUntil("some roles exist", () -> query(admin, rolesSql).size() > 20);
        waitForLoad();
        assertThat(query(admin, differenceSql)).isEmpty();
        cluster.killAllNodes();
        assertThatThrownBy(writer::get).hasCauseInstanceOf(SQLException.class);

        cluster.startAllNodes();
        admin.close();
        openConnection();
        Await.waitUntil("the cluster answers", () -> !query(admin, recordsSql).isEmpty());
        assertThat(query(admin, differenceSql)).isEmpty();
        waitForLoad();
        assertThat(query(admin, differenceSql)).isEmpty();
    }

    /** Waits for a round that loads a new login. */
    private void waitForLoad() throws SQLException {
        String time = query(admin, "SELECT now()").getFirst();
        cluster.openConnection(0).close();
        Await.waitUntil(
                "a new login is loaded",
                () -> !query(
                                admin,
                                "SELECT 1 FROM system.audit_log WHERE event = 'login' AND event_time > '" + time + "'")
                        .isEmpty());
    }

    private static Connection logIn(String userName, String password) throws SQLException {
        return DriverManager.getConnection(cluster.getJdbcUrl(1), userName, password);
    }

    private void writeParquet(String fileName, String sql) throws IOException, SQLException {
        Path temporaryFile = Files.createDirectories(lakeDirectory).resolve("." + fileName);
        try (OutputStream output = Files.newOutputStream(temporaryFile)) {
            admin.unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (" + sql + ") TO STDOUT (FORMAT parquet)", output);
        }
        Files.move(temporaryFile, lakeDirectory.resolve(fileName));
    }
}
