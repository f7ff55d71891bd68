package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A SQL function means the same in a direct call, a view, a policy, a prepared statement and a restored dump. */
class FunctionDefinitionTest extends ClientTestBase {
    @Test
    void returnBodyKeepsTheValuesOfItsLiterals() throws Exception {
        execute(
                "SET TimeZone = 'Asia/Tokyo'",
                "CREATE TABLE scans AS SELECT timestamptz '2026-01-01' + hour * interval '1 hour' AS at FROM generate_series(0, 47) hour",
                "CREATE FUNCTION is_late(at timestamptz) RETURNS boolean RETURN at >= '2026-01-02'",
                "CREATE FUNCTION get_start() RETURNS timestamptz RETURN '2026-01-02'",
                "CREATE FUNCTION get_table() RETURNS oid RETURN 'scans'::regclass",
                "CREATE FUNCTION is_random_late(at timestamptz) RETURNS boolean"
                        + " RETURN (greatest(at, timestamptz '2026-01-01 12:00') + 0 * random() * interval '1 s') BETWEEN '2026-01-01 13:00' AND '2027-01-01'",
                "SET TimeZone = 'America/Lima'",
                "CREATE VIEW late AS SELECT at FROM scans WHERE is_late(at)",
                "ALTER TABLE scans RENAME TO renamed",
                "SET TimeZone = 'UTC'");
        String query = """
                SELECT (SELECT count(*) FROM late), count(*) FILTER (WHERE is_late(at)), count(*) FILTER (WHERE is_random_late(at)),
                    is_late('2026-01-01 20:00'), get_start(), get_table()::regclass FROM renamed""";
        String expectedRow = "24|24|35|t|2026-01-01 15:00:00+00|renamed";
        assertThat(query(query)).containsExactly(expectedRow);

        dumpAndRestore();
        assertThat(query(query)).containsExactly(expectedRow);
    }

    /** The stored bytes of the two executions differ, as they do before and after an upgrade. */
    @Test
    void repeatedReplacementUnderALoadLabelIsSkipped() throws Exception {
        String script = "BEGIN; SET LOCAL load_label = 'job'; INSERT INTO events VALUES (1);"
                + " CREATE OR REPLACE FUNCTION get_start() RETURNS timestamptz RETURN 'now'; COMMIT";
        execute("CREATE TABLE events (id int)", "CREATE FUNCTION get_start() RETURNS timestamptz RETURN now()", script);
        List<String> expectedRows = query("SELECT count(*), get_start() FROM events");

        execute(script);

        assertThat(query("SELECT count(*), get_start() FROM events")).isEqualTo(expectedRows);
    }

    @Test
    void quotedBodyIsReadByEachStatement() throws Exception {
        String reader = schemaName + "_reader";
        execute(
                "SET TimeZone = 'Asia/Tokyo'",
                "CREATE FUNCTION get_time() RETURNS timestamptz LANGUAGE sql AS $$ SELECT 'now'::timestamptz $$",
                "CREATE FUNCTION get_start() RETURNS timestamptz LANGUAGE sql AS $$ SELECT '2026-01-01' $$",
                "CREATE VIEW v AS SELECT get_time() = now() AS is_now, get_start() AS start, timestamptz '2026-01-02' AS own",
                "CREATE MATERIALIZED VIEW m AS SELECT get_time() = now() AS is_now",
                "CREATE TABLE offers (expires_at timestamptz)",
                "CREATE POLICY valid ON offers USING (expires_at > get_time())",
                "ALTER TABLE offers ENABLE ROW LEVEL SECURITY",
                "CREATE ROLE %1$s; GRANT USAGE ON SCHEMA %2$s TO %1$s; GRANT SELECT ON offers TO %1$s"
                        .formatted(reader, schemaName),
                "PREPARE prepared AS SELECT get_time() = now()",
                "INSERT INTO offers VALUES (now())",
                "CREATE OR REPLACE FUNCTION get_start() RETURNS timestamptz LANGUAGE sql AS $$ SELECT '2026-01-02' $$",
                "SET TimeZone = 'America/Lima'");
        for (int round = 0; round < 2; round++) {
            assertThat(query("TABLE v")).containsExactly("t|2026-01-02 00:00:00-05|2026-01-01 10:00:00-05");
            assertThat(query("EXECUTE prepared")).containsExactly("t");
            execute("REFRESH MATERIALIZED VIEW m");
            assertThat(query("TABLE m")).containsExactly("t");
            execute("SET ROLE " + reader);
            assertThat(query("TABLE offers")).isEmpty();
            execute("RESET ROLE");
            dumpAndRestore();
        }
    }

    @Test
    void listedStatementsCreateEqualFunctions() throws Exception {
        execute(
                "CREATE FUNCTION quoted(begin text) RETURNS text LANGUAGE sql AS $$ SELECT begin || $q$\\'$q$ $$",
                "CREATE FUNCTION returned(begin int) RETURNS int RETURN (begin + 1) * (2)");
        String query =
                "SELECT pg_get_functiondef(oid) FROM pg_proc WHERE pronamespace = current_schema::regnamespace ORDER BY 1";
        List<String> statements = query(query);

        execute("DROP FUNCTION quoted", "DROP FUNCTION returned");
        assertThat(runClient(String.join(";\n", statements) + ";\n", "psql", "--no-psqlrc", "--quiet")
                        .output())
                .isEmpty();
        assertThat(query(query)).isEqualTo(statements);
        assertThat(query("SELECT quoted('a'), returned(1)")).containsExactly("a\\'|4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"RETURN begin + (stop).begin", "LANGUAGE sql AS $$ SELECT begin + (stop).begin $$"})
    void restoreRunsNoRowAsAStatement(String body) throws Exception {
        execute(
                "CREATE FUNCTION add_days(begin date, stop struct(begin int)) RETURNS date " + body,
                "CREATE TABLE notes AS SELECT 'x end; end; CREATE TABLE %s.injected (n int); --' AS note"
                        .formatted(schemaName));

        dumpAndRestore();
        assertThat(query("SELECT count(*), to_regclass('injected') IS NULL FROM notes"))
                .containsExactly("1|t");
    }

    @Test
    void functionOrSchemaNamedBeginIsRefused() throws Exception {
        assertFails("CREATE FUNCTION begin() RETURNS int RETURN 1", "42939");
        execute(
                "CREATE FUNCTION get_one() RETURNS int RETURN 1",
                "ALTER SCHEMA %s RENAME TO begin".formatted(schemaName));
        try {
            assertFails("CREATE FUNCTION begin.get_two() RETURNS int RETURN 2", "42939");
            for (String option : List.of("--no-owner", "--quote-all-identifiers")) {
                ProcessResult dump = runClient("", "pg_dump", "--schema=begin", option);
                assertThat(dump.exitStatus()).as(option).isOne();
                assertThat(dump.output()).contains("function begin.get_one cannot be dumped");
            }
        } finally {
            execute("ALTER SCHEMA begin RENAME TO " + schemaName);
        }
    }

    @Test
    void viewFollowsTheScaleOfAReplacedBody() throws Exception {
        execute(
                "CREATE FUNCTION get_rate() RETURNS numeric RETURN 1.5::numeric(3,1)",
                "CREATE VIEW v AS SELECT get_rate() AS rate",
                "CREATE MATERIALIZED VIEW m AS SELECT get_rate() AS rate",
                "CREATE OR REPLACE FUNCTION get_rate() RETURNS numeric RETURN 1.2345::numeric(5,4)",
                "REFRESH MATERIALIZED VIEW m");

        assertThat(query("SELECT * FROM v, m")).containsExactly("1.2345|1.2345");
    }

    private void dumpAndRestore() throws Exception {
        ProcessResult dump = runClient("", "pg_dump", "--schema=" + schemaName);
        assertThat(dump.exitStatus()).as(dump.output()).isZero();
        execute("DROP SCHEMA " + schemaName + " CASCADE");
        ProcessResult restore = runClient(dump.output(), "psql", "--no-psqlrc", "--quiet");
        assertThat(restore.output()).as(dump.output()).doesNotContain("ERROR");
    }
}
