package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Takes each kind of definition through each change of the objects that it uses, and then through a dump and a restore. The owner
 * and a restricted role get the same rows at each step, or a statement is refused with the name of the cause.
 */
class StoredDefinitionTest extends ClientTestBase {
    private static final String DROP_VIEWS = "DROP VIEW v; DROP MATERIALIZED VIEW m; ";

    @BeforeEach
    void createDefinitions() throws SQLException {
        // The test's schema holds the dependents, and the one with the suffix _lib what they use.
        execute("""
            CREATE ROLE %1$s_reader;
            CREATE SCHEMA %1$s_lib;
            CREATE TABLE %1$s_lib.members (member text, area text, rate numeric(6,2));
            CREATE TABLE shipments (id int, region text, kg int);
            INSERT INTO %1$s_lib.members VALUES ('%1$s_reader', 'north', 1.25), ('other', 'south', 2);
            INSERT INTO shipments VALUES (1, 'north', 10), (2, 'south', 10), (3, 'north', 900), (4, 'north', 20);
            CREATE FUNCTION %1$s_lib.get_tax(kg bigint) RETURNS bigint RETURN kg * 19;
            CREATE FUNCTION get_gross(kg bigint) RETURNS bigint RETURN kg + %1$s_lib.get_tax(kg);
            CREATE FUNCTION get_quoted(kg bigint) RETURNS bigint LANGUAGE sql AS 'SELECT %1$s_lib.get_tax(kg) - 1';
            CREATE VIEW %1$s_lib.blocked AS SELECT 4 AS id;
            CREATE VIEW v AS SELECT id, %1$s_lib.get_tax(kg) AS tax, rate FROM shipments JOIN %1$s_lib.members ON area = region;
            CREATE MATERIALIZED VIEW m AS SELECT area, rate, %1$s_lib.get_tax(2) AS tax FROM %1$s_lib.members;
            CREATE POLICY everyone ON shipments USING (true);
            CREATE POLICY own_area ON shipments AS RESTRICTIVE
                USING (EXISTS (SELECT 1 FROM %1$s_lib.members WHERE area = region AND member = current_user AND rate > 0));
            CREATE POLICY light ON shipments AS RESTRICTIVE USING (%1$s_lib.get_tax(kg) < 1000);
            CREATE POLICY unblocked ON shipments AS RESTRICTIVE USING (NOT EXISTS (SELECT FROM %1$s_lib.blocked b WHERE b.id = shipments.id));
            CREATE INDEX by_id ON shipments (id);
            ALTER TABLE shipments ENABLE ROW LEVEL SECURITY;
            GRANT USAGE ON SCHEMA %1$s, %1$s_lib TO %1$s_reader;
            GRANT SELECT ON shipments, v, m, %1$s_lib.members, %1$s_lib.blocked TO %1$s_reader""".formatted(schemaName));
    }

    @AfterEach
    void dropOtherSchemas() throws SQLException {
        execute("RESET ROLE", "DROP SCHEMA IF EXISTS %1$s_lib, %1$s_moved CASCADE".formatted(schemaName));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE shipments RENAME region TO area",
                "ALTER TABLE shipments RENAME region TO member; ALTER TABLE shipments RENAME kg TO region",
                "ALTER TABLE %1$s_lib.members RENAME area TO region",
                "ALTER TABLE %1$s_lib.members ADD COLUMN region text",
                "ALTER TABLE shipments ADD COLUMN area text",
                "CREATE POLICY whole ON shipments AS RESTRICTIVE USING (to_json(shipments) ->> 'id' <> '9' AND (shipments).kg > 0);"
                        + " ALTER TABLE shipments RENAME TO renamed",
                "ALTER TABLE %1$s_lib.members RENAME TO shipments; ALTER TABLE %1$s_lib.shipments RENAME area TO region",
                "ALTER TABLE shipments RENAME TO b; CREATE VIEW shipments AS SELECT 1",
                "ALTER VIEW %1$s_lib.blocked RENAME id TO kg; ALTER VIEW %1$s_lib.blocked SET SCHEMA %1$s",
                "ALTER TABLE %1$s_lib.members SET SCHEMA %1$s; CREATE TABLE %1$s_lib.members (member text, area text)",
                "ALTER SCHEMA %1$s_lib RENAME TO %1$s_moved",
                "ALTER SCHEMA %1$s_lib RENAME TO %1$s_moved; CREATE SCHEMA %1$s_lib;"
                        + " CREATE FUNCTION %1$s_lib.get_tax(kg bigint) RETURNS bigint RETURN 0",
                "CREATE FUNCTION %1$s_lib.get_tax(kg int) RETURNS bigint RETURN 0",
                "DROP MATERIALIZED VIEW m; ALTER TABLE %1$s_lib.members RENAME rate TO tax; UNDROP TABLE m",
                "DROP VIEW v; ALTER TABLE shipments ALTER kg TYPE bigint",
                "CREATE TABLE n (x numeric(5,1)); CREATE POLICY p ON n USING (x * 2 > 1); ALTER TABLE n ALTER x TYPE numeric(8,2)",
                "DROP VIEW v; ALTER TABLE shipments ALTER id TYPE double precision, ALTER region TYPE varchar",
                DROP_VIEWS
                        + "DROP TABLE %1$s_lib.members, shipments; UNDROP TABLE shipments; UNDROP TABLE %1$s_lib.members; UNDROP TABLE m",
                "DROP TABLE %1$s_lib.members, shipments CASCADE; UNDROP TABLE %1$s_lib.members; UNDROP TABLE shipments; UNDROP TABLE m",
                "CREATE ROLE %1$s_gone; ALTER POLICY light ON shipments TO %1$s_gone, %1$s_reader; CREATE POLICY only_gone ON shipments TO %1$s_gone;"
                        + " DROP TABLE shipments CASCADE; DROP ROLE %1$s_gone; UNDROP TABLE shipments"
            })
    void changeAndRestoreKeepTheRows(String change) throws Exception {
        int tableId =
                Integer.parseInt(query("SELECT 'shipments'::regclass::oid").getFirst());
        Map<String, List<String>> expectedRows = readAll("shipments");
        assertThat(expectedRows.get("reader: shipments")).containsExactly("1");

        execute(change.formatted(schemaName));
        String tableName = query("SELECT %d::regclass".formatted(tableId)).getFirst();
        if (query("SELECT to_regclass('v') IS NULL").contains("t")) {
            expectedRows.keySet().removeIf(key -> key.endsWith(": v"));
        }
        assertThat(readAll(tableName)).as("after the change").isEqualTo(expectedRows);

        ProcessResult dump = runDump();
        assertThat(dump.exitStatus()).as(dump.output()).isZero();
        execute("DROP SCHEMA IF EXISTS %1$s, %1$s_lib, %1$s_moved CASCADE".formatted(schemaName));
        ProcessResult restore = runClient(dump.output(), "psql", "--no-psqlrc", "--quiet");
        assertThat(restore.output()).as(dump.output()).doesNotContain("ERROR");
        assertThat(readAll(tableName)).as(dump.output()).isEqualTo(expectedRows);
    }

    /** Each change leaves the table as depots (code, docks, rate) in the test's schema. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE depots RENAME TO other; ALTER TABLE other RENAME docks TO spare, RENAME rate TO docks;"
                        + " ALTER TABLE other RENAME docks TO rate, RENAME spare TO docks; ALTER TABLE other RENAME TO depots",
                "ALTER TABLE depots SET SCHEMA %1$s_lib; ALTER TABLE %1$s_lib.depots SET SCHEMA %1$s",
                "DROP TABLE depots; UNDROP TABLE depots",
                "ALTER TABLE depots DROP note",
                "ALTER TABLE depots ALTER code TYPE bigint, ALTER docks TYPE bigint, ALTER rate TYPE numeric(12,2)"
            })
    void keyRollupIndexAndPreparedStatementSurviveAChangeAndARestore(String change) throws Exception {
        String sql = "SELECT docks, sum(rate)::text FROM depots GROUP BY docks ORDER BY 1";
        execute("""
                CREATE TABLE depots (note text, code int PRIMARY KEY, docks int, rate numeric(6,2));
                INSERT INTO depots VALUES ('a', 1, 2, 1.25), ('b', 2, 2, 2), ('c', 3, 5, 2);
                CREATE ROLLUP by_docks AS SELECT docks, sum(rate) FROM depots GROUP BY docks;
                CREATE INDEX docks_index ON depots (docks);
                PREPARE totals AS SELECT string_agg(docks || '|' || sum, ' ' ORDER BY docks) FROM (%s) s""".formatted(sql));

        execute(change.formatted(schemaName));

        for (boolean isRestored : List.of(false, true)) {
            if (isRestored) {
                ProcessResult dump = runDump();
                execute("DROP SCHEMA %1$s, %1$s_lib CASCADE".formatted(schemaName));
                assertThat(runClient(dump.output(), "psql", "--no-psqlrc", "--quiet")
                                .output())
                        .as(dump.output())
                        .doesNotContain("ERROR");
            }
            assertThat(query(sql)).containsExactly("2|3.25", "5|2.00");
            assertThat(query("EXECUTE totals")).containsExactly("2|3.25 5|2.00");
            assertThat(
                            query(
                                    "SELECT indexname FROM pg_indexes WHERE schemaname = current_schema AND tablename = 'depots'"))
                    .containsExactlyInAnyOrder("depots_pkey", "by_docks", "docks_index");
            assertFails("INSERT INTO depots (code) VALUES (1)", "23505");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT 1 | DROP FUNCTION %1$s_lib.get_tax | 2BP01 | function "get_gross(bigint)"
            SELECT 1 | DROP VIEW %1$s_lib.blocked | 2BP01 | policy "unblocked"
            DROP VIEW v; DROP MATERIALIZED VIEW m | ALTER TABLE %1$s_lib.members DROP area | 2BP01 | policy "own_area"
            CREATE TABLE n (x numeric(5,1)); CREATE POLICY p ON n USING (to_json(n)::text <> 'a') | ALTER TABLE n ALTER x TYPE numeric(8,2) | 0A000 | policy "p"
            CREATE TABLE n (x numeric(5,1)); CREATE POLICY p ON shipments USING ((SELECT json_agg(x)::text FROM n) <> 'a') | ALTER TABLE n ALTER x TYPE numeric(8,2) | 0A000 | policy "p"
            CREATE TABLE n (x numeric(5,1)); CREATE POLICY p ON n USING (x / 3 < 0.67) | ALTER TABLE n ALTER x TYPE numeric(34,30) | 0A000 | policy "p"
            CREATE TABLE n (x numeric(5,1)); CREATE POLICY p ON shipments USING ((SELECT avg(x) FROM n) < 0.67) | ALTER TABLE n ALTER x TYPE numeric(34,30) | 0A000 | policy "p"
            CREATE TABLE n (x int); CREATE POLICY p ON n USING (x IN (1, 2.00000000000000000001)) | ALTER TABLE n ALTER x TYPE float8 | 0A000 | policy "p"
            CREATE TABLE n (x int); CREATE FUNCTION get_size() RETURNS bigint RETURN pg_relation_size('n'); DROP TABLE n; CREATE TABLE n (x int) | SELECT get_size() | 42P01 | literal 'n'
            CREATE TABLE n (x int); CREATE VIEW w AS SELECT pg_relation_size('n'); DROP TABLE n; CREATE TABLE n (x int) | TABLE w | 42P01 | literal 'n'
            CREATE TABLE n (x int); CREATE VIEW w AS SELECT relname FROM pg_class WHERE oid = ANY ('{shipments,n}'::regclass[]); DROP TABLE n; CREATE TABLE n (x int) | TABLE w | 42P01 | literal '{shipments,n}'
            CREATE SCHEMA %1$s_moved; CREATE VIEW w AS SELECT relname FROM pg_class WHERE relnamespace = '%1$s_moved'::regnamespace; DROP SCHEMA %1$s_moved; CREATE SCHEMA %1$s_moved | TABLE w | 3F000 | _moved' named has been dropped
            DROP VIEW v | ALTER TABLE shipments ALTER kg TYPE numeric(12,2) | 0A000 | policy "light"
            DROP VIEW v; CREATE POLICY p ON shipments USING (id / 2 <> 1) | ALTER TABLE shipments ALTER id TYPE numeric(12,2) | 0A000 | policy "p"
            DROP VIEW v; DROP MATERIALIZED VIEW m; CREATE POLICY p ON shipments USING ('1.25' IN (SELECT rate::text FROM %1$s_lib.members)) | ALTER TABLE %1$s_lib.members ALTER rate TYPE numeric(8,4) | 0A000 | policy "p"
            DROP VIEW v | ALTER TABLE %1$s_lib.members ALTER rate TYPE numeric(8,4) | 0A000 | view m
            DROP VIEW v; DROP MATERIALIZED VIEW m; ALTER TABLE %1$s_lib.members ALTER rate TYPE numeric(8,4) | UNDROP TABLE m | 0A000 | column "rate" of materialized view "m"
            DROP MATERIALIZED VIEW m; DROP VIEW v; ALTER TABLE %1$s_lib.members DROP rate CASCADE | UNDROP TABLE m | 42P01 | materialized view "m"
            CREATE MATERIALIZED VIEW n AS SELECT get_gross(1); DROP MATERIALIZED VIEW n; DROP FUNCTION get_gross | UNDROP TABLE n | 42P01 | materialized view "n"
            CREATE VIEW w AS SELECT 1.5::numeric(3,1) AS x; CREATE MATERIALIZED VIEW n AS TABLE w | CREATE OR REPLACE VIEW w AS SELECT 1.25::numeric(3,2) AS x | 0A000 | materialized view "n"
            CREATE VIEW w AS SELECT 1.5::numeric(3,1) AS x; CREATE VIEW u AS TABLE w; CREATE MATERIALIZED VIEW n AS TABLE u | CREATE OR REPLACE VIEW w AS SELECT 1.25::numeric(3,2) AS x | 0A000 | materialized view "n"
            CREATE INDEX by_id ON %1$s_lib.members (area) | ALTER TABLE shipments SET SCHEMA %1$s_lib | 42P07 | index "by_id"
            CREATE ROLLUP r AS SELECT count(*) FROM shipments; CREATE ROLLUP r AS SELECT count(*) FROM %1$s_lib.members | ALTER TABLE shipments SET SCHEMA %1$s_lib | 42P07 | rollup "r"
            DROP TABLE shipments CASCADE; CREATE INDEX by_id ON m (area) | UNDROP TABLE shipments | 42P07 | index "by_id"
            """)
    void changeThatWouldBreakADefinitionIsRefused(String setup, String change, String sqlState, String cause)
            throws SQLException {
        execute(setup.formatted(schemaName));

        assertFails(change.formatted(schemaName), sqlState).hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP VIEW %1$s_lib.blocked | 55000 | policy "unblocked"
            ALTER TABLE %1$s_lib.members ALTER rate TYPE numeric(8,4) | 55000 | policy "own_area"
            ALTER TABLE %1$s_lib.members DROP area | 55000 | policy "own_area"
            DROP FUNCTION get_gross; DROP FUNCTION get_quoted; DROP FUNCTION %1$s_lib.get_tax; CREATE FUNCTION %1$s_lib.get_tax(bigint) RETURNS bigint RETURN 0 | 42883 | policy "light"
            """)
    void restoredPolicyWithoutItsDependencyFailsReadersAndDumps(String drop, String sqlState, String policy)
            throws Exception {
        execute(DROP_VIEWS + "DROP TABLE shipments", drop.formatted(schemaName));
        try (Statement statement = connection.createStatement()) {
            statement.execute("UNDROP TABLE shipments");
            assertThat(statement.getWarnings().getMessage()).contains(policy);
        }

        ProcessResult dump = runDump();
        assertThat(dump.exitStatus()).isOne();
        assertThat(dump.output()).contains("cannot be dumped", policy);
        assertThat(runClient("", "pg_dump", "--schema=" + schemaName + "_lib").exitStatus())
                .isZero();
        assertThat(query("SELECT qual FROM pg_policies WHERE schemaname = current_schema"))
                .hasSize(4);
        execute("SET ROLE " + schemaName + "_reader");
        assertFails("TABLE shipments", sqlState);
    }

    /** The policy reads limits and zones, and no step may let it divide by the rules of numeric. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP TABLE parcels; %1$s numeric(12,2); DROP TABLE limits; UNDROP TABLE parcels; UNDROP TABLE limits | 55000
            DROP TABLE parcels, limits; UNDROP TABLE parcels; DROP TABLE parcels; UNDROP TABLE limits; %1$s numeric(12,2); UNDROP TABLE parcels | 55000
            DROP TABLE parcels, zones; UNDROP TABLE parcels; SET ROLE %2$s; %1$s numeric(12,2); RESET ROLE; UNDROP TABLE zones | 55000
            DROP TABLE parcels, zones; UNDROP TABLE parcels; ALTER TABLE parcels ALTER kg TYPE numeric(12,2); UNDROP TABLE zones | 55000
            DROP TABLE parcels; %1$s bigint; DROP TABLE limits; UNDROP TABLE parcels; UNDROP TABLE limits |
            DROP TABLE parcels, zones; UNDROP TABLE parcels; %1$s bigint; UNDROP TABLE zones |
            DROP TABLE parcels; ALTER TABLE limits ALTER unused TYPE numeric(12,2); DROP TABLE limits; UNDROP TABLE parcels; UNDROP TABLE limits |
            """)
    void policyThatIsRestoredBeforeItsRetypedTableRevealsNoRow(String steps, @Nullable String expectedSqlState)
            throws SQLException {
        String readerName = schemaName + "_reader";
        execute("""
            CREATE TABLE limits AS SELECT 3 AS kg, 0 AS unused;
            CREATE TABLE zones AS SELECT 1 AS id;
            CREATE TABLE parcels AS SELECT kg FROM generate_series(0, 1) kg;
            CREATE POLICY light ON parcels USING (kg < (SELECT limits.kg / 2 FROM limits, zones));
            ALTER TABLE parcels ENABLE ROW LEVEL SECURITY;
            ALTER TABLE limits OWNER TO %1$s;
            GRANT SELECT ON zones, parcels TO %1$s""".formatted(readerName));

        execute(steps.formatted("ALTER TABLE limits ALTER kg TYPE", readerName).split("; ", -1));

        execute("SET ROLE " + readerName);
        if (expectedSqlState == null) {
            assertThat(query("TABLE parcels")).containsExactly("0");
        } else {
            assertFails("TABLE parcels", expectedSqlState).hasMessageContaining("policy \"light\"");
        }
    }

    /** pg_dump writes USING (qual), which must not be nested more deeply than the original. */
    @ParameterizedTest
    @ValueSource(strings = {"n > 0", "(n > 0) AND (n < 9)", "(SELECT true)", "(n, 1) = (1, n)"})
    void policyKeepsItsTextWhenItIsDefinedAgain(String condition) throws SQLException {
        execute("CREATE TABLE numbers (n int)", "CREATE POLICY positive ON numbers USING (" + condition + ")");
        String sql = "SELECT qual FROM pg_policies WHERE schemaname = current_schema AND tablename = 'numbers'";
        List<String> expectedTexts = query(sql);

        execute("ALTER POLICY positive ON numbers USING (" + expectedTexts.getFirst() + ")");

        assertThat(query(sql)).isEqualTo(expectedTexts);
    }

    @Test
    void literalsOfExistingObjectsAndOfNumbersAreNotRefused() throws SQLException {
        execute("CREATE TEMPORARY TABLE scratch (x int)", """
                CREATE TEMPORARY VIEW w AS SELECT cardinality('{pg_class,m,v,scratch,NULL,999999}'::regclass[]) AS relations,
                    cardinality('{pg_catalog,information_schema,system,public,%s,999999}'::regnamespace[]) AS schemas,
                    '999999'::regnamespace::oid""".formatted(schemaName));

        assertThat(query("TABLE w")).containsExactly("6|6|999999");
    }

    @Test
    void dropOfSeveralSchemasKeepsThePoliciesOfTheirTables() throws SQLException {
        execute(
                "DROP SCHEMA %1$s_lib, %1$s CASCADE".formatted(schemaName),
                "CREATE SCHEMA " + schemaName,
                "UNDROP TABLE shipments");

        assertThat(query("SELECT policyname FROM pg_policies WHERE schemaname = current_schema"))
                .containsExactlyInAnyOrder("everyone", "own_area", "light", "unblocked");
    }

    @Test
    void dumpFailsForCallersOfAFunctionThatWasDroppedWithItsSchema() throws Exception {
        execute("CREATE VIEW w AS SELECT get_gross(1)", "DROP SCHEMA %s_lib CASCADE".formatted(schemaName));
        for (String drop : List.of(
                "DROP VIEW w",
                "DROP FUNCTION get_gross",
                "DROP FUNCTION get_quoted",
                "DROP POLICY light ON shipments")) {
            ProcessResult dump = runDump();
            assertThat(dump.exitStatus()).as(drop).isOne();
            assertThat(dump.output()).contains("cannot be dumped", "get_tax has been dropped");
            execute(drop);
        }
        assertThat(runDump().exitStatus()).isZero();
    }

    /** Whichever of two statements commits first, the other transaction fails. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE VIEW w AS SELECT get_gross(1) | DROP FUNCTION get_gross
            CREATE MATERIALIZED VIEW w AS SELECT get_gross(1) | DROP FUNCTION get_gross
            CREATE POLICY p ON shipments USING (get_gross(kg) > 0) | DROP FUNCTION get_gross
            CREATE FUNCTION get_more() RETURNS bigint RETURN get_gross(1) | DROP FUNCTION get_gross
            CREATE POLICY p ON shipments USING (id IN (SELECT id FROM %1$s_moved.allowed)) | DROP TABLE %1$s_moved.allowed CASCADE
            CREATE POLICY p ON shipments USING (id IN (SELECT id FROM %1$s_moved.allowed)) | ALTER TABLE %1$s_moved.allowed DROP id CASCADE
            ALTER POLICY light ON shipments USING (id IN (SELECT id FROM %1$s_moved.allowed)) | DROP SCHEMA %1$s_moved CASCADE
            CREATE POLICY p ON shipments USING (id IN (TABLE allowed_ids)) | DROP TABLE %1$s_moved.allowed CASCADE
            CREATE POLICY p ON %1$s_moved.allowed USING (kg / 2 <> 1) | ALTER TABLE %1$s_moved.allowed ALTER kg TYPE numeric(12,2)
            CREATE POLICY p ON shipments USING (id IN (SELECT kg / 2 FROM %1$s_moved.allowed)) | ALTER TABLE %1$s_moved.allowed ALTER kg TYPE numeric(12,2)
            CREATE INDEX by_id ON %1$s_moved.allowed (id) | ALTER TABLE %1$s_moved.allowed SET SCHEMA %1$s
            CREATE POLICY p ON shipments TO %1$s_other USING (true) | DROP ROLE %1$s_other
            CREATE ROLLUP r AS SELECT count(*) FROM m; CREATE ROLLUP r AS SELECT count(*) FROM %1$s_moved.allowed | ALTER TABLE %1$s_moved.allowed SET SCHEMA %1$s
            CREATE INDEX same ON shipments (kg) | CREATE INDEX same ON m (area)
            CREATE INDEX allowed_kg ON shipments (kg) | ALTER TABLE %1$s_moved.allowed SET SCHEMA %1$s
            """)
    void concurrentChangesDoNotBothCommit(String creation, String change) throws SQLException {
        List<String> statements = List.of(creation.formatted(schemaName), change.formatted(schemaName));
        for (List<String> order : List.of(statements, statements.reversed())) {
            execute("""
                    CREATE ROLE %1$s_other; CREATE SCHEMA %1$s_moved; CREATE TABLE %1$s_moved.allowed (id int, kg int);
                    CREATE INDEX allowed_kg ON %1$s_moved.allowed (kg);
                    CREATE VIEW allowed_ids AS SELECT id FROM %1$s_moved.allowed""".formatted(schemaName));
            execute("BEGIN", order.getFirst());
            try (Connection other = openConnection(1, Map.of())) {
                query(other, order.getLast());
            }

            assertThatThrownBy(() -> execute("COMMIT"), "%s", order)
                    .extracting("SQLState")
                    .isIn("40001", "42P01", "3F000");
            execute(
                    "DROP SCHEMA IF EXISTS %1$s, %1$s_lib, %1$s_moved CASCADE; DROP ROLE IF EXISTS %1$s_reader, %1$s_other; CREATE SCHEMA %1$s"
                            .formatted(schemaName));
            createDefinitions();
        }
    }

    @Test
    void dropOfAFunctionDoesNotConflictWithAnotherFunctionsCaller() throws SQLException {
        execute("BEGIN", "DROP FUNCTION get_gross");
        try (Connection other = openConnection(1, Map.of())) {
            query(other, "CREATE VIEW w AS SELECT get_quoted(1)");
        }
        execute("COMMIT");

        assertThat(query("TABLE w")).containsExactly("18");
    }

    private ProcessResult runDump() throws Exception {
        return runClient("", "pg_dump", "--schema=" + schemaName, "--schema=" + schemaName + "_*");
    }

    /** Returns the rows that each role gets from each definition. */
    private Map<String, List<String>> readAll(String tableName) throws SQLException {
        execute("REFRESH MATERIALIZED VIEW m");
        Map<String, String> queries = new TreeMap<>(Map.of(
                "shipments", "SELECT id FROM " + tableName + " ORDER BY 1",
                "m", "SELECT * FROM m ORDER BY 1",
                "functions", "SELECT get_gross(1), get_quoted(1)"));
        if (query("SELECT to_regclass('v') IS NULL").contains("f")) {
            queries.put("v", "SELECT * FROM v ORDER BY 1");
        }
        Map<String, List<String>> rows = new TreeMap<>();
        for (String role : List.of("owner", "reader")) {
            execute(role.equals("owner") ? "RESET ROLE" : "SET ROLE " + schemaName + "_reader");
            for (Map.Entry<String, String> entry : queries.entrySet()) {
                rows.put(role + ": " + entry.getKey(), query(entry.getValue()));
            }
        }
        execute("RESET ROLE");
        return rows;
    }
}
