package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** pg_dump, and the statements that administration tools send. */
class ToolSupportTest extends ClientTestBase {
    @Test
    void dumpRestoresDefinitionsRowsCommentsAndPrivileges() throws Exception {
        String roleName = "\"" + schemaName + " reader\"";
        execute(
                "CREATE ROLE " + roleName,
                "ALTER DEFAULT PRIVILEGES IN SCHEMA %s GRANT SELECT, INSERT ON TABLES TO %s"
                        .formatted(schemaName, roleName),
                "CREATE TABLE t (id bigint NOT NULL, old int, note text, at timestamptz, \"Day\" date) PARTITIONED BY (\"Day\") SORT BY (id, at)",
                "INSERT INTO t VALUES (1, 0, E'a\\tb', '2026-01-01 00:00+00', '2026-01-01'), (2, 0, NULL, NULL, NULL)",
                "CREATE VIEW z (key, remark) AS SELECT id, note FROM t WHERE id < 10",
                "CREATE VIEW a AS SELECT * FROM z",
                "ALTER TABLE t DROP old, ADD gps struct(\"Lat\" float8, tags map(text, int)), ADD stops struct(code int)[]",
                "UPDATE t SET gps = '{\"Lat\": 1.5, \"tags\": {\"k\": 2}}', stops = '[{\"code\": 3}]' WHERE id = 1",
                "COMMENT ON COLUMN t.note IS 'it''s free text'",
                "COMMENT ON SCHEMA " + schemaName + " IS 'freight'");
        List<String> expectedDump = dumpSchema();
        List<String> expectedDefinition = query("SHOW CREATE TABLE t");
        execute("DROP SCHEMA " + schemaName + " CASCADE");

        ProcessResult restore =
                runClient(String.join("\n", expectedDump), "psql", "--no-psqlrc", "--set=ON_ERROR_STOP=on");

        assertThat(restore.exitStatus()).as(restore.output()).isZero();
        assertThat(dumpSchema()).containsExactlyInAnyOrderElementsOf(expectedDump);
        assertThat(String.join("\n", expectedDump))
                .contains("it''s free text", "'freight'", "ALTER DEFAULT PRIVILEGES", "GRANT SELECT,INSERT ON TABLE ");
        assertThat(query("SHOW CREATE TABLE t")).isEqualTo(expectedDefinition);
        assertThat(query("SELECT key, remark FROM a ORDER BY key")).containsExactly("1|a\tb", "2|null");
    }

    @Test
    void dumpRestoresUnboundedCharactersJsonNullsAndViewsOnViews() throws Exception {
        String analyst = schemaName + "_analyst";
        execute(
                "CREATE ROLE " + analyst,
                "GRANT ALL ON SCHEMA %s TO %s".formatted(schemaName, analyst),
                "CREATE TABLE t AS SELECT coalesce(country, 'XX') AS country, ARRAY[coalesce(country, 'XX')] AS countries,"
                        + " named_struct('country', coalesce(country, 'XX'), 'a', 'null'::jsonb, 'b', NULL::jsonb,"
                        + " 'c', ARRAY['null', NULL]::json[]) AS event, map(ARRAY[1, 2], ARRAY['null', NULL]::jsonb[]) AS tags"
                        + " FROM (VALUES ('NO'::char(2))) AS v (country)",
                "GRANT SELECT ON t TO " + analyst,
                "SET ROLE " + analyst,
                "CREATE VIEW inner_view AS TABLE t",
                "CREATE VIEW outer_view AS TABLE inner_view",
                "RESET ROLE");
        List<String> dump = dumpSchema();
        execute("DROP SCHEMA " + schemaName + " CASCADE");

        ProcessResult restore = runClient(String.join("\n", dump), "psql", "--no-psqlrc", "--set=ON_ERROR_STOP=on");

        assertThat(restore.exitStatus()).as(restore.output()).isZero();
        assertThat(query(
                        "SELECT country, countries, event.country, event.a IS NULL, event.b IS NULL, event.c[1] IS NULL,"
                                + " event.c[2] IS NULL, tags[1] IS NULL, tags[2] IS NULL FROM outer_view"))
                .containsExactly("NO|{NO}|NO|f|t|f|t|f|t");
        execute("REVOKE SELECT ON t FROM " + analyst);
        assertFails("TABLE outer_view", "42501");
    }

    @Test
    void dumpWithAllIdentifiersQuotedRestores() throws Exception {
        execute(
                "CREATE TABLE t (id int, day date, gps struct(lat float8), \"Note\" text) PARTITIONED BY (day) SORT BY (id)",
                "INSERT INTO t VALUES (1, '2026-01-01', named_struct('lat', 1.5), 'a')",
                "COMMENT ON COLUMN t.id IS 'key'",
                "CREATE VIEW v AS SELECT gps.lat, \"Note\" FROM t",
                "GRANT SELECT ON v TO PUBLIC");
        List<String> expectedDump = dumpSchema();
        List<String> quotedDump = dumpSchema("--quote-all-identifiers");
        execute("DROP SCHEMA " + schemaName + " CASCADE");

        ProcessResult restore =
                runClient(String.join("\n", quotedDump), "psql", "--no-psqlrc", "--set=ON_ERROR_STOP=on");

        assertThat(restore.exitStatus()).as(restore.output()).isZero();
        assertThat(dumpSchema()).isEqualTo(expectedDump);
    }

    @Test
    void archiveOfTheDatabaseOmitsSystemTables(@TempDir Path directory) throws Exception {
        execute("CREATE TABLE t (n int)");
        String archive = directory.resolve("archive").toString();

        assertThat(runClient("", "pg_dump", "--format=custom", "--schema-only", "--file=" + archive))
                .isEqualTo(new ProcessResult(0, ""));

        assertThat(runClient("", "pg_restore", "--list", archive).output())
                .contains("TABLE " + schemaName + " t ")
                .doesNotContain(" system ", "EXTENSION");
    }

    @Test
    void dumpOfRolesRestoresMemberships() throws Exception {
        execute("""
                CREATE ROLE @_group; CREATE ROLE @_member LOGIN CONNECTION LIMIT 3 IN ROLE @_group;
                CREATE ROLE @_manager CREATEROLE; GRANT @_group TO @_manager WITH ADMIN OPTION;
                ALTER ROLE @_member SET statement_timeout = '5min'""".replace("@", schemaName));
        List<String> expectedDump = dumpRoles();
        assertThat(expectedDump).filteredOn(line -> line.startsWith("GRANT")).hasSize(2);
        execute("DROP ROLE @_member, @_manager, @_group".replace("@", schemaName));

        ProcessResult restore =
                runClient(String.join("\n", expectedDump), "psql", "--no-psqlrc", "--set=ON_ERROR_STOP=on");

        assertThat(restore.exitStatus()).as(restore.output()).isZero();
        assertThat(dumpRoles()).containsExactlyInAnyOrderElementsOf(expectedDump);
    }

    @Test
    void defaultPrivilegesApplyToLaterObjectsOfTheirOwnerAndSchema() throws SQLException {
        String owner = schemaName + "_owner";
        String reader = schemaName + "_reader";
        execute(
                "CREATE ROLE " + owner,
                "CREATE ROLE " + reader,
                "GRANT ALL ON SCHEMA %s TO %s".formatted(schemaName, owner),
                "SET ROLE " + owner,
                "CREATE TABLE earlier (n int)",
                "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO " + reader,
                "ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT INSERT ON TABLES TO " + reader,
                "CREATE TABLE granted (n int)",
                "CREATE VIEW granted_view AS SELECT 1 AS n");
        assertFails("ALTER DEFAULT PRIVILEGES FOR ROLE admin GRANT SELECT ON TABLES TO " + owner, "42501");
        assertFails("COMMENT ON SCHEMA " + schemaName + " IS 'x'", "42501");
        execute(
                "RESET ROLE",
                "CREATE TABLE of_admin (n int)",
                "ALTER DEFAULT PRIVILEGES FOR ROLE %s REVOKE ALL ON TABLES FROM %s".formatted(owner, reader),
                "SET ROLE " + owner,
                "CREATE TABLE later (n int)");
        assertFails("COMMENT ON TABLE of_admin IS 'x'", "42501");
        assertFails("CREATE TEMP TABLE copied (LIKE of_admin)", "42501");
        execute("RESET ROLE");

        assertThat(query("SELECT table_name, privilege_type FROM information_schema.table_privileges WHERE grantee = '"
                        + reader + "'"))
                .containsExactlyInAnyOrder("granted|SELECT", "granted_view|SELECT");
        execute("DROP TABLE granted", "DROP VIEW granted_view");
        assertFails("DROP ROLE " + reader, "2BP01").hasMessageContaining("default privileges");
    }

    @Test
    void cancelsOnlyTheNamedSessionOfAnotherWorker() throws Exception {
        execute("CREATE USER " + schemaName + " PASSWORD 'password-for-tests'");
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
                Connection target = openConnection(1, Map.of());
                Connection otherUser =
                        openConnection(2, Map.of("user", schemaName, "password", "password-for-tests"))) {
            String processId = query(target, "SELECT pg_backend_pid()").getFirst();
            String cancelSql = "SELECT pg_cancel_backend(" + processId + ")";
            assertThat(query(cancelSql)).containsExactly("f");
            Future<?> sleep = executor.submit(() -> assertFails(target, "SELECT pg_sleep(100)", "57014"));
            Await.waitUntil(
                    "the statement runs",
                    () -> !query("SELECT FROM pg_stat_activity WHERE state = 'active' AND pid = " + processId)
                            .isEmpty());

            assertThat(query(otherUser, cancelSql)).containsExactly("f");
            assertThat(query(cancelSql)).containsExactly("t");

            sleep.get();
            assertThat(query(target, "SELECT 1")).containsExactly("1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"active", "idle in transaction"})
    void terminatesASessionOfAnotherWorkerAndReleasesItsLocks(String state) throws Exception {
        execute("CREATE USER " + schemaName + " PASSWORD 'password-for-tests'", "CREATE TABLE t AS SELECT 1 AS n");
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
                Connection target = openConnection(1, Map.of());
                Connection otherUser =
                        openConnection(2, Map.of("user", schemaName, "password", "password-for-tests"))) {
            String processId = query(target, "SELECT pg_backend_pid()").getFirst();
            String stateSql = "SELECT state FROM pg_stat_activity WHERE pid = " + processId;
            String terminateSql = "SELECT pg_terminate_backend(" + processId + ")";
            query(target, "BEGIN; UPDATE t SET n = 100");
            FutureTask<?> sleep = new FutureTask<>(() -> assertFails(target, "SELECT pg_sleep(100)", "57P01"));
            if (state.equals("active")) {
                executor.execute(sleep);
            }
            Await.waitUntil("the session is " + state, () -> query(stateSql).equals(List.of(state)));

            assertThat(query(otherUser, terminateSql)).containsExactly("f");
            assertThat(query(terminateSql)).containsExactly("t");
            assertThat(query("UPDATE t SET n = n + 1 RETURNING n")).containsExactly("2");
            sleep.run();
            sleep.get();
            assertThat(query(stateSql)).isEmpty();
        }
    }

    @Test
    void explainsAsJson() throws SQLException {
        execute("CREATE TABLE t PARTITIONED BY (part) AS SELECT n, n % 4 AS part FROM generate_series(1, 100) n");

        JsonNode estimated = explainQuery("FORMAT JSON");
        JsonNode measured = explainQuery("ANALYZE, FORMAT JSON");

        assertThat(estimated.at("/0/Plan/Plan Rows").asInt()).isEqualTo(50);
        assertThat(estimated.findValues("Actual Rows")).isEmpty();
        assertThat(measured.findParent("Relation Name").get("Actual Rows").asInt())
                .isEqualTo(50);
        assertThat(measured.findValue("Files").asInt()).isEqualTo(2);
        assertThat(measured.at("/0/Execution Time").asDouble()).isPositive();
    }

    private JsonNode explainQuery(String options) throws SQLException {
        return new JsonMapper()
                .readTree(query("EXPLAIN (" + options + ") SELECT n FROM t WHERE part < 2")
                        .getFirst());
    }

    /** Returns the lines that name a role of this test. */
    private List<String> dumpRoles() throws Exception {
        ProcessResult dump = runClient("", "pg_dumpall", "--database=nyala", "--roles-only", "--no-role-passwords");
        assertThat(dump.exitStatus()).as(dump.output()).isZero();
        return dump.output()
                .lines()
                .filter(line -> line.contains(schemaName + "_"))
                .toList();
    }

    /** Omits the lines with a key that differs for each dump. */
    private List<String> dumpSchema(String... options) throws Exception {
        ProcessResult dump = runClient(
                "",
                Stream.concat(Stream.of("pg_dump", "--schema=" + schemaName), Stream.of(options))
                        .toArray(String[]::new));
        assertThat(dump.exitStatus()).as(dump.output()).isZero();
        return dump.output()
                .lines()
                .filter(line -> !line.matches("\\\\(un)?restrict .*"))
                .toList();
    }
}
