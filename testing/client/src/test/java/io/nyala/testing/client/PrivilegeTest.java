package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.Await;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PrivilegeTest extends ClientTestBase {
    private static final String PASSWORD = "pässword-for-tests";

    private String userName;
    private Connection user;

    @BeforeEach
    void createUser() throws SQLException {
        userName = schemaName + "_user";
        execute(
                "CREATE USER " + userName + " PASSWORD '" + PASSWORD + "'",
                "GRANT USAGE ON SCHEMA " + schemaName + " TO " + userName,
                "CREATE TABLE t PARTITIONED BY (part) AS SELECT 1 AS n, 'confidential' AS part");
        user = logIn(userName, PASSWORD);
    }

    @AfterEach
    void closeUser() throws SQLException {
        user.close();
    }

    @Test
    void everyPathIsDeniedWithoutAGrant() throws SQLException {
        execute("CREATE VIEW v AS SELECT n FROM t");
        List<String> statements = List.of(
                "SELECT * FROM t",
                "SELECT count(*) FROM v",
                "SELECT 1 WHERE EXISTS (SELECT FROM t)",
                "EXPLAIN SELECT * FROM t",
                "COPY t TO STDOUT",
                "COPY t FROM STDIN",
                "DECLARE c CURSOR WITH HOLD FOR SELECT * FROM t",
                "SHOW PARTITIONS t",
                "INSERT INTO t VALUES (2, 'a')",
                "INSERT OVERWRITE t VALUES (2, 'a')",
                "TRUNCATE t",
                "ALTER TABLE t ADD COLUMN m int",
                "ALTER TABLE t DROP PARTITION (part = 'a')",
                "ALTER TABLE t IMPORT FILES FROM 'a'",
                "ALTER TABLE t OWNER TO " + userName,
                "DROP TABLE t",
                "DROP VIEW v",
                "CREATE TABLE u (n int)",
                "CREATE TABLE public.u (n int)",
                "CREATE OR REPLACE VIEW v AS SELECT 2 AS n",
                "CREATE INDEX ON t (n)",
                "GRANT SELECT ON t TO " + userName,
                "GRANT CREATE ON SCHEMA " + schemaName + " TO PUBLIC",
                "CREATE SCHEMA s",
                "DROP SCHEMA " + schemaName + " CASCADE",
                "ALTER SCHEMA " + schemaName + " RENAME TO s",
                "CREATE ROLE r",
                "DROP ROLE admin",
                "ALTER ROLE admin PASSWORD 'a'",
                "ALTER ROLE " + userName + " SUPERUSER",
                "GRANT admin TO " + userName,
                "SET ROLE admin",
                "CALL system.set_worker_lifecycle('worker-1', 'draining')");

        statements.forEach(sql -> assertFails(user, sql, "42501"));

        assertThat(query(user, "SELECT partition FROM system.partitions UNION ALL SELECT partition FROM system.files"))
                .noneMatch(row -> row.contains("confidential"));
        assertThat(query(user, "SELECT table_name FROM information_schema.columns WHERE table_schema = current_schema"))
                .isEmpty();
        assertThat(query(user, "SHOW TABLES")).isEmpty();
    }

    @Test
    void grantAndRevokeTakeEffectAtOnceOnOtherWorkers() throws SQLException {
        execute("GRANT SELECT, INSERT ON ALL TABLES IN SCHEMA " + schemaName + " TO " + userName);
        query(user, "INSERT INTO t VALUES (2, 'a')");
        assertThat(query(
                        user,
                        "SELECT sum(n), has_table_privilege('t', 'insert'), has_table_privilege('t', 'delete') FROM t"))
                .containsExactly("3|t|f");
        assertFails(user, "INSERT OVERWRITE t VALUES (3, 'a')", "42501");

        execute("REVOKE SELECT ON t FROM " + userName);
        assertFails(user, "SELECT * FROM t", "42501");
        assertFails(user, "INSERT INTO t SELECT * FROM t", "42501");
        execute("REVOKE USAGE ON SCHEMA " + schemaName + " FROM " + userName);
        assertFails(user, "INSERT INTO " + schemaName + ".t VALUES (2, 'a')", "42501");
    }

    @Test
    void viewReadsWithThePrivilegesOfItsOwner() throws SQLException {
        execute(
                "CREATE VIEW v AS SELECT n FROM t",
                "GRANT SELECT ON v TO " + userName,
                "GRANT CREATE ON SCHEMA " + schemaName + " TO " + userName);

        assertThat(query(user, "SELECT * FROM v")).containsExactly("1");
        assertFails(user, "CREATE VIEW w AS SELECT * FROM t", "42501");
        assertFails(user, "CREATE TABLE u AS SELECT * FROM t", "42501");
        query(user, "CREATE VIEW w AS SELECT * FROM v");
        execute("REVOKE ALL ON v FROM " + userName);
        assertFails(user, "SELECT * FROM w", "42501");
    }

    @Test
    void membersInheritPrivilegesUntilRevoked() throws SQLException {
        String groupName = schemaName + "_group";
        execute(
                "CREATE ROLE " + groupName,
                "GRANT SELECT ON t TO " + groupName,
                "GRANT " + groupName + " TO " + userName);
        assertThat(query(user, "SELECT n FROM t")).containsExactly("1");
        query(user, "SET ROLE " + groupName);
        assertThat(query(user, "SELECT current_user, session_user")).containsExactly(groupName + "|" + userName);

        execute("REVOKE " + groupName + " FROM " + userName);

        assertFails(user, "SELECT n FROM " + schemaName + ".t", "42501");
        query(user, "RESET ROLE");
        assertFails(user, "SELECT n FROM t", "42501");
        assertFails("DROP ROLE " + groupName, "2BP01");
    }

    @Test
    void loginFailsAlikeForWrongPasswordsAndUnknownOrDisabledUsers() throws SQLException {
        query(user, "ALTER ROLE " + userName + " PASSWORD 'changed'");
        logIn(userName, "changed").close();

        assertThatThrownBy(() -> logIn(userName, PASSWORD)).hasFieldOrPropertyWithValue("SQLState", "28P01");
        assertThatThrownBy(() -> logIn("unknown", PASSWORD)).hasFieldOrPropertyWithValue("SQLState", "28P01");
        execute("ALTER ROLE " + userName + " NOLOGIN");
        assertThatThrownBy(() -> logIn(userName, "changed")).hasFieldOrPropertyWithValue("SQLState", "28P01");
    }

    @Test
    void openTransactionNeitherKeepsNorRestoresRevokedPrivileges() throws SQLException {
        execute("ALTER ROLE " + userName + " SUPERUSER");
        query(user, "BEGIN; ALTER ROLE " + userName + " PASSWORD 'changed'");
        execute("ALTER ROLE " + userName + " NOSUPERUSER", "GRANT SELECT ON t TO " + userName);
        assertFails(user, "COMMIT", "40001");

        query(user, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t");
        execute("REVOKE SELECT ON t FROM " + userName);
        assertFails(user, "SELECT * FROM t", "40001");
    }

    @Test
    void droppedUserLosesItsSession() throws SQLException {
        execute("REVOKE ALL ON SCHEMA " + schemaName + " FROM " + userName, "DROP USER " + userName);

        assertFails(user, "SELECT * FROM pg_class", "28000");
    }

    @Test
    void passwordsStayOutOfHistoryCatalogAndLogs() throws SQLException {
        assertFails("CREATE USER " + userName + " PASSWORD '" + PASSWORD + "'", "42710");
        assertFails("CREATE USER other PASSWORD '" + PASSWORD + "' MISSPELLED", "42601");

        assertThat(query("SELECT * FROM system.queries"))
                .anyMatch(row -> row.contains("<redacted>"))
                .noneMatch(row -> row.contains(PASSWORD));
        assertThat(query("SELECT * FROM pg_roles")).noneMatch(row -> row.contains("SCRAM"));
        assertThat(cluster.getWorkerNames())
                .allSatisfy(name -> assertThat(cluster.readLog(name)).doesNotContain(PASSWORD, "SCRAM-SHA-256$"));
    }

    @Test
    void usersSeeAndCancelOnlyTheirOwnQueries() throws SQLException {
        String sql = "SELECT count(*) AS " + userName + " FROM generate_series(1, 1000000000000) n WHERE n % 7 = 3";
        String idQuery = "SELECT query_id FROM system.queries WHERE state = 'running' AND text = '" + sql + "'";
        try (Connection administrator = openConnection(2, Map.of())) {
            CompletableFuture<?> execution = CompletableFuture.runAsync(() -> assertFails(administrator, sql, "57014"));
            Await.waitUntil("the query runs", () -> !query(idQuery).isEmpty());
            String cancelQuery = "SELECT cancel_query('" + query(idQuery).getFirst() + "')";

            assertThat(query(user, "SELECT DISTINCT user_name FROM system.queries"))
                    .containsExactly(userName);
            assertThat(query(user, "SELECT DISTINCT usename FROM pg_stat_activity"))
                    .containsExactly(userName);
            assertThat(query(user, cancelQuery)).containsExactly("f");
            assertThat(query(cancelQuery)).containsExactly("t");
            assertThat(execution).succeedsWithin(Duration.ofMinutes(1));
        }
    }

    private Connection logIn(String name, String password) throws SQLException {
        return openConnection(1, Map.of("user", name, "password", password));
    }
}
