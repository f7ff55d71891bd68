package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.Await;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Paths beside plain queries apply the same privileges and policies: system tables in views, COPY, SHOW and upserts. */
class AccessPathTest extends ClientTestBase {
    private static final String PASSWORD = "password-for-tests";

    private String kimName;
    private Connection kim;

    @BeforeEach
    void createRole() throws SQLException {
        kimName = schemaName + "_kim";
        execute(
                "CREATE USER " + kimName + " PASSWORD '" + PASSWORD + "'",
                "GRANT USAGE, CREATE ON SCHEMA " + schemaName + " TO " + kimName,
                "CREATE TABLE bids (id int, company text) PARTITIONED BY (company)",
                "INSERT INTO bids VALUES (1, 'private-" + schemaName + "')");
        kim = openConnection(1, Map.of("user", kimName, "password", PASSWORD));
    }

    @AfterEach
    void closeConnection() throws SQLException {
        kim.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT partition FROM system.partitions WHERE schema_name = '%s'",
                "SELECT table_name FROM system.files WHERE schema_name = '%s'",
                "SELECT table_name FROM system.tables WHERE schema_name = '%s' AND table_name = 'bids'",
                "SELECT column_name::text FROM information_schema.columns WHERE table_schema = '%s' AND table_name = 'bids'",
                "SELECT text FROM system.queries WHERE text LIKE 'INSERT%%private-%s''%%'",
                "SELECT query FROM pg_stat_activity WHERE usename = 'admin' AND '%s' <> ''",
                "SELECT path FROM system.disks WHERE path <> '%s'"
            })
    void viewShowsOnlyTheSystemRowsThatItsOwnerAndItsReaderMaySee(String pattern) throws SQLException {
        String sql = pattern.formatted(schemaName);
        execute("CREATE VIEW of_admin AS " + sql, "GRANT SELECT ON of_admin TO " + kimName);
        query(kim, "CREATE VIEW direct AS " + sql);
        query(kim, "CREATE VIEW nested AS TABLE of_admin");

        assertThat(query("TABLE of_admin")).isNotEmpty();
        assertThat(query(kim, "TABLE of_admin")).isEmpty();
        assertThat(query("TABLE direct")).isEmpty();
        assertThat(query("TABLE nested")).isEmpty();

        execute("CREATE MATERIALIZED VIEW report AS TABLE direct", "REFRESH MATERIALIZED VIEW report");
        assertThat(query("TABLE report")).isEmpty();
    }

    @Test
    void viewShowsOnlyTheSizeThatItsOwnerMaySee() throws SQLException {
        execute("ALTER TABLE bids ENABLE ROW LEVEL SECURITY", "GRANT SELECT, INSERT ON bids TO " + kimName);
        query(kim, "CREATE FUNCTION get_size() RETURNS bigint RETURN pg_relation_size('bids')");
        query(
                kim,
                "CREATE VIEW sizes AS SELECT pg_table_size('bids') AS direct, get_size() WHERE pg_database_size('nyala') > 0");
        assertThat(query("SELECT pg_table_size('bids')")).doesNotContain("16");
        assertThat(query("TABLE sizes")).containsExactly("16|16");
        assertThat(query("SELECT pg_get_viewdef('sizes')").getFirst()).contains("pg_table_size(");
    }

    @Test
    void viewWithASizeFunctionIsDumped() throws Exception {
        execute("CREATE VIEW sizes AS SELECT relname, pg_total_relation_size(oid) FROM pg_class");
        ProcessResult dump = runClient("", "pg_dump", "--schema", schemaName);
        assertThat(dump.exitStatus()).as(dump.output()).isZero();
        assertThat(dump.output()).contains("pg_total_relation_size(");
    }

    @Test
    void functionCannotEndSetRole() throws SQLException {
        execute("SET ROLE " + kimName);
        assertFails("SELECT set_config('session_authorization', NULL, false)", "55P02");
        assertThat(query("SELECT current_user")).containsExactly(kimName);
        execute("RESET ROLE");
    }

    @Test
    void viewShowsTheStatementsOfItsOwnerToASuperuser() throws SQLException {
        query(kim, "CREATE VIEW statements AS SELECT user_name FROM system.queries");
        query(kim, "SELECT 1");
        assertThat(query("SELECT DISTINCT * FROM statements")).containsExactly(kimName);
    }

    @Test
    void viewOfAnOrdinaryRoleDoesNotReadTheAuditLog() throws SQLException {
        execute("GRANT pg_monitor TO " + kimName);
        query(kim, "CREATE VIEW records AS SELECT text FROM system.audit_log");
        assertThat(query("TABLE records")).isNotEmpty();
        execute("REVOKE pg_monitor FROM " + kimName);
        assertFails("TABLE records", "42501");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE bids ENABLE ROW LEVEL SECURITY",
                "REVOKE SELECT (company), INSERT (company) ON bids FROM %s"
            })
    void repeatableReadAppliesALaterRestrictionOnEveryPath(String restriction) throws SQLException {
        execute("GRANT SELECT (id, company), INSERT (id, company) ON bids TO " + kimName);
        kim.setAutoCommit(false);
        kim.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        query(kim, "SELECT count(*) FROM bids; SAVEPOINT before");
        execute(restriction.formatted(kimName));

        assertThatThrownBy(() -> kim.unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY bids FROM STDIN", new StringReader("2\tother\n")))
                .hasFieldOrPropertyWithValue("SQLState", "40001");
        query(kim, "ROLLBACK TO before");
        assertFails(kim, "SHOW PARTITIONS bids", "40001");
    }

    @Test
    void repeatableReadListsNoPartitionOfATableThatHasGainedRowSecurity() throws SQLException {
        String sql = "SELECT partition FROM system.partitions WHERE schema_name = '" + schemaName + "'";
        execute("GRANT SELECT ON bids TO " + kimName);
        query(kim, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        assertThat(query(kim, sql)).hasSize(1);
        execute("ALTER TABLE bids ENABLE ROW LEVEL SECURITY");
        assertThat(query(kim, sql)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SET SESSION AUTHORIZATION DEFAULT", "RESET SESSION AUTHORIZATION", "RESET session_authorization"
            })
    void resetOfTheSessionAuthorizationEndsSetRole(String reset) throws SQLException {
        execute("SET ROLE " + kimName, "RESET ALL");
        assertThat(query("SELECT current_user")).containsExactly(kimName);
        execute(reset);
        assertThat(query("SELECT current_user")).containsExactly("admin");
    }

    /** The outcomes are those of PostgreSQL 15. */
    @Test
    void upsertWithAConflictTargetAppliesTheSelectPolicies() throws SQLException {
        execute(
                "CREATE TABLE tickets (id int PRIMARY KEY, assignee text)",
                "INSERT INTO tickets VALUES (1, '%1$s'), (2, '%1$s')".formatted(kimName),
                "GRANT SELECT, INSERT, UPDATE ON tickets TO " + kimName,
                "CREATE POLICY reads ON tickets FOR SELECT USING (assignee = current_user)",
                "CREATE POLICY inserts ON tickets FOR INSERT WITH CHECK (true)",
                "CREATE POLICY updates ON tickets FOR UPDATE USING (true)",
                "ALTER TABLE tickets ENABLE ROW LEVEL SECURITY");
        for (String clauses : List.of(
                "(1, 'lee') ON CONFLICT (id) DO UPDATE SET assignee = excluded.assignee",
                "(2, current_user) ON CONFLICT (id) DO UPDATE SET assignee = 'lee'",
                "(3, 'lee') ON CONFLICT (id) DO UPDATE SET assignee = current_user",
                "(3, 'lee') ON CONFLICT (id) DO NOTHING")) {
            assertFails(kim, "INSERT INTO tickets VALUES " + clauses, "42501");
        }
        query(kim, "INSERT INTO tickets VALUES (4, 'lee') ON CONFLICT DO NOTHING");
        assertThat(query("SELECT id FROM tickets WHERE assignee = 'lee'")).containsExactly("4");
    }

    @Test
    void countersOfARewriteOfUnreadableColumnsAreWithheld() throws SQLException {
        execute(
                "CREATE TABLE accounts AS SELECT id, md5(id::text) AS api_key FROM generate_series(1, 3) id",
                "GRANT SELECT (id), UPDATE (api_key) ON accounts TO " + kimName);
        query(kim, "SET deletion_vectors = never");
        query(kim, "UPDATE accounts SET api_key = 'guess' WHERE id = 2");
        assertThat(query(
                        kim,
                        "SELECT coalesce(scanned_byte_count, 0) FROM system.queries WHERE text LIKE 'UPDATE%guess%'"))
                .containsExactly("0");
    }

    /** The scanned bytes stand for the run time, which the reader can measure. */
    @Test
    void workOfAStatementDoesNotDependOnTheBoundsOfHiddenRows() throws SQLException {
        execute(
                "CREATE TABLE salaries AS SELECT id, id % 2 = 0 AS is_public, CASE id % 2 WHEN 0 THEN 100 ELSE id END AS amount FROM generate_series(1, 7001) id",
                "CREATE VIEW public_salaries AS SELECT id, amount FROM salaries WHERE is_public",
                "GRANT SELECT ON public_salaries TO " + kimName);
        query(kim, "SET query_cache = off");
        List<String> scannedCounts = new ArrayList<>();
        for (int guess : List.of(7000, 7001)) {
            String sql = "SELECT id FROM " + schemaName + ".public_salaries WHERE amount > " + guess;
            assertThat(query(kim, sql)).isEmpty();
            scannedCounts.addAll(query("SELECT scanned_byte_count FROM system.queries WHERE text = '" + sql + "'"));
        }
        assertThat(scannedCounts).hasSize(2);
        assertThat(scannedCounts.getLast())
                .as("the bytes scanned for a guess above the hidden maximum")
                .isEqualTo(scannedCounts.getFirst());
    }

    @Test
    void historyShowsAllOfAStatementButItsPassword() throws SQLException {
        execute("ALTER ROLE " + kimName + " CREATEROLE PASSWORD 'other' CONNECTION LIMIT 9");
        assertThat(query("SELECT text FROM system.queries WHERE text LIKE 'ALTER ROLE " + kimName + " %'"))
                .containsExactly("ALTER ROLE " + kimName + " CREATEROLE PASSWORD <redacted> CONNECTION LIMIT 9");
    }

    @Test
    void denialOfAParameterIsAudited() throws SQLException {
        String privateName = schemaName + "_private";
        execute("CREATE SCHEMA " + privateName);
        try (PreparedStatement statement = kim.prepareStatement("SELECT ?::regclass")) {
            statement.setObject(1, privateName + ".payroll", Types.OTHER);
            assertThatThrownBy(statement::executeQuery).hasFieldOrPropertyWithValue("SQLState", "42501");
        }
        execute("DROP SCHEMA " + privateName);
        Await.waitUntil(
                "the audit log has the denial",
                Duration.ofSeconds(90),
                () -> !query("SELECT detail FROM system.audit_log WHERE event = 'denial' AND user_name = '" + kimName
                                + "'")
                        .isEmpty());
    }

    @Test
    void deniedCursorHasOneAuditRecord() throws SQLException {
        assertFails(kim, "DECLARE denied CURSOR WITH HOLD FOR TABLE bids", "42501");
        try (Connection simple =
                openConnection(1, Map.of("user", kimName, "password", PASSWORD, "preferQueryMode", "simple"))) {
            assertFails(simple, "DECLARE denied CURSOR WITH HOLD FOR TABLE bids", "42501");
        }
        assertFails(kim, "TABLE bids", "42501");

        // A worker's records are loaded in their order.
        String sql = "SELECT text FROM system.audit_log WHERE event = 'denial' AND user_name = '" + kimName + "'";
        Await.waitUntil(
                "the audit log has the last denial",
                Duration.ofSeconds(90),
                () -> query(sql).contains("TABLE bids"));
        assertThat(query(sql)).hasSize(3);
    }

    @Test
    void viewShowsOnlyTheLabelsAndProducersThatItsOwnerMaySee() throws SQLException {
        String labelSql = "SELECT has_load_label('" + schemaName + ".bids', 'monday')";
        String producerSql = "SELECT producer_sequence('" + schemaName + "')";
        query(kim, "CREATE VIEW labels AS " + labelSql + "; CREATE VIEW producers AS " + producerSql);
        execute("CREATE VIEW shared_producers AS " + producerSql, "GRANT SELECT ON shared_producers TO " + kimName);

        assertFails("CREATE MATERIALIZED VIEW copied AS TABLE labels", "42501");
        assertFails("CREATE MATERIALIZED VIEW copied AS TABLE producers", "42501");

        execute("GRANT INSERT ON bids TO " + kimName);
        query(kim, "SET producer_id = '" + schemaName + "'; SET producer_sequence = 7");
        query(kim, "INSERT INTO bids VALUES (2, 'own')");
        assertThat(query("TABLE labels")).containsExactly("f");
        assertThat(query(kim, "TABLE producers UNION ALL TABLE shared_producers"))
                .containsExactly("7", "7");
        assertThat(query("SELECT pg_get_viewdef('labels')").getFirst()).contains("has_load_label");
    }

    @Test
    void conditionsOfAReaderSkipNoQueryHistory() throws SQLException {
        Await.waitUntil(
                "the history has a table",
                Duration.ofSeconds(90),
                () -> !query("SELECT 1 FROM system.query_history LIMIT 1").isEmpty());

        assertThat(
                        query(
                                kim,
                                "EXPLAIN SELECT 1 FROM system.query_history WHERE text > 'guess' AND start_time > '2026-01-01'"))
                .filteredOn(line -> line.contains("Scan query_history"))
                .singleElement()
                .asString()
                .contains("role_id")
                .doesNotContain("guess", "start_time >");
    }

    @Test
    void repeatableReadAppliesTheLossOfAFunction() throws SQLException {
        query(kim, "CREATE FUNCTION get_one() RETURNS int RETURN 1");
        query(kim, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT get_one()");
        execute("CREATE FUNCTION get_two() RETURNS int RETURN 2");
        assertThat(query(kim, "SELECT get_one()")).containsExactly("1");

        execute("ALTER FUNCTION get_one OWNER TO admin");

        assertFails(kim, "SELECT get_one()", "40001");
    }

    @Test
    void upsertUnderAPolicySearchesOnlyItsPartitions() throws SQLException {
        execute(
                "CREATE TABLE cards (tenant int, id int, code int, PRIMARY KEY (tenant, id)) PARTITIONED BY (tenant)",
                "INSERT INTO cards SELECT least(n, 2), n, 0 FROM generate_series(1, 100000) n",
                "CREATE POLICY own ON cards USING (tenant = 1)",
                "ALTER TABLE cards ENABLE ROW LEVEL SECURITY",
                "GRANT ALL ON cards TO " + kimName);
        query(kim, "SET disabled_optimizer_rules = 'check_benefits'");
        String sql = "INSERT INTO " + schemaName
                + ".cards VALUES (1, 1, 1), (1, 7, 1) ON CONFLICT (tenant, id) DO UPDATE SET code = 1";

        query(kim, sql);

        assertThat(Long.parseLong(query("SELECT scanned_row_count FROM system.queries WHERE text = '" + sql + "'")
                        .getFirst()))
                .isBetween(1L, 100L);
    }

    @Test
    void auditRecordNamesEveryObjectOfAChange() throws SQLException, IOException {
        String groupName = schemaName + "_group";
        execute("CREATE ROLE " + groupName);
        Map<String, String> expectedNames = new LinkedHashMap<>();
        expectedNames.put("CREATE POLICY everyone ON " + schemaName + ".bids USING (true)", schemaName + ".bids");
        expectedNames.put("DROP POLICY everyone ON " + schemaName + ".bids", schemaName + ".bids");
        expectedNames.put("GRANT " + groupName + " TO " + kimName, groupName);
        expectedNames.put("REVOKE " + groupName + " FROM " + kimName, groupName);
        Path batch =
                Files.createDirectories(cluster.getImportDirectory("worker-1").resolve(schemaName));
        execute("CREATE TABLE payroll (salary bigint)");
        try (OutputStream output = Files.newOutputStream(batch.resolve("part.parquet"))) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SELECT 1::bigint AS salary) TO STDOUT (FORMAT parquet)", output);
        }
        expectedNames.put("ALTER TABLE payroll IMPORT FILES FROM '" + schemaName + "' MOVE", schemaName + ".payroll");
        for (Map.Entry<String, String> entry : expectedNames.entrySet()) {
            execute(entry.getKey());
            assertThat(query("SELECT unnest(object_names) FROM system.audit_log WHERE text = $$" + entry.getKey()
                            + "$$"))
                    .as(entry.getKey())
                    .contains(entry.getValue());
        }
    }
}
