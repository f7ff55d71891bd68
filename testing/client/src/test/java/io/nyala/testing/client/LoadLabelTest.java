package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Which transactions count as the same under one load label. */
class LoadLabelTest extends ClientTestBase {
    private Connection labelled;

    @BeforeEach
    void createTables() throws SQLException {
        labelled = openConnection(1, Map.of("preferQueryMode", "simple"));
        query(renewLabel(labelled), """
                CREATE TABLE t (n int, part int) PARTITIONED BY (part); INSERT INTO t VALUES (1, 1), (2, 2);
                CREATE TABLE u (n int, part int) PARTITIONED BY (part)""");
        query(labelled, "SET load_label = 'monday'");
    }

    @AfterEach
    void closeLabelled() throws SQLException {
        labelled.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO t VALUES (3, 1), (4, 1); INSERT INTO u VALUES (5, 1) | INSERT INTO t VALUES (3, 1); INSERT INTO u VALUES (4, 1), (5, 1)
            INSERT INTO t VALUES (3, 1) | DELETE FROM t WHERE n = 1; INSERT INTO t VALUES (3, 1)
            INSERT INTO t VALUES (3, 1) | TRUNCATE t; INSERT INTO t VALUES (3, 1)
            INSERT INTO t VALUES (3, 1) | INSERT OVERWRITE t VALUES (3, 1)
            INSERT INTO t VALUES (3, 1) | INSERT INTO t VALUES (3, 1); CREATE TABLE v (n int)
            DELETE FROM t WHERE n = 1 | DELETE FROM t WHERE n = 2
            CREATE TEMP VIEW s AS SELECT 1 n; DELETE FROM t USING s WHERE t.n = s.n | CREATE OR REPLACE TEMP VIEW s AS SELECT 2 n; DELETE FROM t USING s WHERE t.n = s.n
            SET job.n = 1; DELETE FROM t WHERE n = current_setting('job.n')::int | SET job.n = 2; DELETE FROM t WHERE n = current_setting('job.n')::int
            UPDATE t SET n = n + 1 | INSERT INTO t VALUES (3, 1)
            DELETE FROM t WHERE n = 1; INSERT INTO t VALUES (3, 1) | DELETE FROM t WHERE n = 1; INSERT INTO t VALUES (4, 1)
            CREATE TEMP TABLE s AS SELECT 1 n; DELETE FROM t USING s WHERE t.n = s.n; DROP TABLE s | CREATE TEMP TABLE s AS SELECT 2 n; DELETE FROM t USING s WHERE t.n = s.n; DROP TABLE s
            """)
    void otherTransactionIsAnError(String first, String second) throws SQLException {
        query(renewLabel(labelled), first);

        assertFails(renewLabel(labelled), second, "42710");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE t",
                "ALTER TABLE t DROP PARTITION (part = 3)",
                "ALTER TABLE t DROP PARTITION (part < 10 + metadata_version()::int)",
                "CREATE TEMP TABLE IF NOT EXISTS s (n int); INSERT INTO s VALUES (1); TRUNCATE t",
                "ALTER TABLE IF EXISTS z RENAME TO z2; CREATE TEMP TABLE IF NOT EXISTS z (n int); TRUNCATE t",
                "DELETE FROM t WHERE part = 3",
                "INSERT INTO u SELECT * FROM t; DELETE FROM t",
                "INSERT INTO u VALUES (5, 1); ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u",
                "DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT 1 n, 1 part"
            })
    void repetitionSucceedsAndKeepsLaterRows(String sql) throws SQLException {
        query(renewLabel(labelled), sql);
        execute("INSERT INTO t VALUES (9, 3)");

        query(
                renewLabel(labelled),
                "/* second attempt */ " + sql.replace("TRUNCATE t", "truncate TABLE " + schemaName + ".t"));

        assertThat(query("SELECT count(*), has_load_label('t', 'monday') FROM t WHERE n = 9"))
                .containsExactly("1|t");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            interval | '1 mon' | '30 days'
            numeric(30,2) | 4294967296 | 31
            bytea | '\\x01' | '\\x0001'
            interval[] | '{1 mon}' | '{30 days}'
            """)
    void otherValueIsAnError(String type, String first, String second) throws SQLException {
        execute("CREATE TABLE v (x " + type + ")");
        query(renewLabel(labelled), "INSERT INTO v VALUES (" + first + ")");

        assertFails(renewLabel(labelled), "INSERT INTO v VALUES (" + second + ")", "42710");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            int | numeric(12,2) | 700
            int | double precision | -7
            bigint | numeric(30,2) | 9000000000000000000
            numeric(6,2) | numeric(38,10) | 1.50
            numeric(30,2) | numeric(38,4) | 1234567890123456789012345.60
            real | double precision | 1.5
            int[] | numeric(12,2)[] | '{1,NULL,20}'
            struct(a int) | struct(a bigint, b text) | '{"a": 1}'
            """)
    void sameValueAfterAWideningIsARepetition(String type, String widerType, String value) throws SQLException {
        execute("CREATE TABLE v (x " + type + ")");
        query(renewLabel(labelled), "INSERT INTO v VALUES (" + value + ")");
        execute("ALTER TABLE v ALTER x TYPE " + widerType);
        query(renewLabel(labelled), "INSERT INTO v VALUES (" + value + ")");

        assertThat(query("SELECT count(*) FROM v")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO v VALUES ('2026-01-01 12:00+00', 0.1, '{2026-01-01 12:00+00}')",
                "INSERT INTO v SELECT at, ratio, ARRAY[at] FROM (VALUES (timestamptz '2026-01-01 12:00+00', 0.1)) s (at, ratio)",
                "ALTER TABLE v DROP PARTITION (at = '2026-01-02 12:00+00')"
            })
    void loadOrRemovalIsARepetitionUnderOtherOutputSettings(String sql) throws SQLException {
        execute("CREATE TABLE v (at timestamptz, ratio float8, times timestamptz[]) PARTITIONED BY (at)");
        query(renewLabel(labelled), sql);
        execute("INSERT INTO v (at) VALUES ('2026-01-02 12:00+00')");
        List<String> expectedRows = query("TABLE v");

        query(renewLabel(labelled), "SET TimeZone = 'Asia/Kolkata'; SET extra_float_digits = 2; SET DateStyle = 'ISO'");
        query(renewLabel(labelled), sql);

        assertThat(query("TABLE v")).containsExactlyInAnyOrderElementsOf(expectedRows);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO v VALUES ('2026-01-01', 1)",
                "DELETE FROM v WHERE at < '2026-01-01'",
                "ALTER TABLE v DROP PARTITION (at < '2026-01-01')"
            })
    void sameTextWithAnotherMeaningInAnotherTimeZoneIsAnError(String sql) throws SQLException {
        execute("CREATE TABLE v (at timestamptz, n int) PARTITIONED BY (at)");
        query(renewLabel(labelled), "SET TimeZone = 'Asia/Kolkata'");
        query(renewLabel(labelled), sql);
        query(renewLabel(labelled), "SET TimeZone = 'UTC'");

        assertFails(renewLabel(labelled), sql, "42710");
    }

    @Test
    void repetitionStillChangesTemporaryTables() throws SQLException {
        query(renewLabel(labelled), "CREATE TEMP TABLE s (n int, part int)");
        for (int executionCount = 1; executionCount <= 2; executionCount++) {
            query(renewLabel(labelled), "INSERT INTO s VALUES (3, 1)");
            query(renewLabel(labelled), "INSERT INTO u SELECT * FROM s; TRUNCATE s");

            assertThat(query(renewLabel(labelled), "SELECT (SELECT count(*) FROM s), count(*) FROM u"))
                    .containsExactly("0|1");
        }
    }

    @Test
    void repeatedTruncateBeforeAnImportOfNewFilesKeepsTheirRows() throws IOException, SQLException {
        String sql = "ALTER TABLE v IMPORT NEW FILES FROM '" + schemaName + "'";
        execute("CREATE TABLE v (n int)");
        writeSource(schemaName);
        query(renewLabel(labelled), "TRUNCATE v; " + sql);

        assertFails(renewLabel(labelled), "TRUNCATE v; " + sql, "42710");
        query(labelled, "SET load_label = 'tuesday'; " + sql);
        assertThat(query("SELECT n, has_load_label('v', 'tuesday') FROM v")).containsExactly("5|f");
    }

    @Test
    void repetitionIsRecognizedAfterTheSchemaOfItsRoleHasAppeared() throws SQLException {
        String roleName = schemaName + "_job";
        execute("CREATE ROLE " + roleName + " SUPERUSER");
        query(renewLabel(labelled), "SET ROLE %s; SET search_path = \"$user\", %s".formatted(roleName, schemaName));
        String sql = "CREATE SCHEMA IF NOT EXISTS " + roleName + "; TRUNCATE t";
        query(renewLabel(labelled), sql);
        execute("INSERT INTO t VALUES (9, 3)");
        query(renewLabel(labelled), sql);

        assertThat(query("SELECT n FROM t")).containsExactly("9");
        execute("DROP SCHEMA " + roleName, "DROP ROLE " + roleName);
    }

    @Test
    void defaultPrivilegesOfAnotherRoleAreApplied() throws SQLException {
        String roleNames = "%1$s_a, %1$s_b".formatted(schemaName);
        for (String roleName : roleNames.split(", ", -1)) {
            execute("CREATE ROLE " + roleName + " SUPERUSER");
            query(renewLabel(labelled), "SET ROLE " + roleName);
            query(
                    renewLabel(labelled),
                    "ALTER DEFAULT PRIVILEGES IN SCHEMA %s GRANT SELECT ON TABLES TO PUBLIC".formatted(schemaName));
            query(renewLabel(labelled), "CREATE TABLE %s (n int)".formatted(roleName));

            assertThat(query("SELECT has_table_privilege('public', '%s', 'SELECT')".formatted(roleName)))
                    .containsExactly("t");
        }
    }

    @Test
    void repeatedTruncateBesideASkippedCreationFromFilesKeepsLaterRows() throws IOException, SQLException {
        String sql = "CREATE TABLE IF NOT EXISTS v FROM FILES '" + schemaName + "'; TRUNCATE t";
        writeSource(schemaName);
        query(renewLabel(labelled), sql);
        execute("INSERT INTO t VALUES (9, 3)");

        assertFails(renewLabel(labelled), sql, "42710");
        assertThat(query("SELECT n FROM t")).containsExactly("9");
    }

    @Test
    void recordOfOtherFilesIsAnError() throws IOException, SQLException {
        String sql = "ALTER TABLE v IMPORT FILES FROM '%s' (RECORD_ONLY)";
        execute("CREATE TABLE v (n int)");
        writeSource(schemaName + "/a");
        writeSource(schemaName + "/b");
        query(renewLabel(labelled), sql.formatted(schemaName + "/a"));
        query(renewLabel(labelled), sql.formatted(schemaName + "/a"));

        assertFails(renewLabel(labelled), sql.formatted(schemaName + "/b"), "42710");
    }

    @Test
    void jobOfSeveralTransactionsIsAppliedOnce() throws SQLException {
        for (int executionCount = 1; executionCount <= 2; executionCount++) {
            query(renewLabel(labelled), "ALTER TABLE t DROP PARTITION (part = 1)");
            query(renewLabel(labelled), "ALTER TABLE t DROP PARTITION (part = 2)");
            query(renewLabel(labelled), "INSERT INTO t VALUES (3, 1)");

            assertThat(query("SELECT n FROM t")).containsExactly("3");
        }
    }

    @Test
    void tableThatIsCreatedAgainCanBeLoadedAgain() throws SQLException {
        query(renewLabel(labelled), "CREATE TABLE v (n int); INSERT INTO v VALUES (1)");
        query(renewLabel(labelled), "INSERT INTO v VALUES (1)");
        execute("DROP TABLE v");
        query(renewLabel(labelled), "CREATE TABLE v (n int); INSERT INTO v VALUES (1)");

        assertThat(query("SELECT n FROM v")).containsExactly("1");
    }

    @Test
    void repeatedLoadOfMissingRowsSucceeds() throws SQLException {
        query(renewLabel(labelled), "INSERT INTO u SELECT * FROM t EXCEPT SELECT * FROM u");
        query(renewLabel(labelled), "INSERT INTO u SELECT * FROM t EXCEPT SELECT * FROM u");

        assertThat(query("SELECT count(*) FROM u")).containsExactly("2");
    }

    @Test
    void sameStatementInAnotherSchemaIsApplied() throws SQLException {
        String otherSchema = schemaName + "_other";
        execute("CREATE SCHEMA " + otherSchema, "CREATE TABLE " + otherSchema + ".t (n int)");
        query(renewLabel(labelled), "DROP TABLE t");
        query(renewLabel(labelled), "SET search_path = " + otherSchema);
        query(renewLabel(labelled), "DROP TABLE t");

        execute("DROP SCHEMA " + otherSchema);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE @.t RENAME TO x; ALTER TABLE @.u RENAME TO t; ALTER TABLE @.x RENAME TO u |
            ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u |
            DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT 1 n, 1 part | 42710
            DROP TABLE IF EXISTS @.v | 42710
            ALTER TABLE t DROP PARTITION (part < 10 + metadata_version()::int) |
            """)
    void repetitionUnderAnotherSearchPathWithTheSameTargetsIsNotApplied(
            String pattern, @Nullable String expectedSqlState) throws SQLException {
        String sql = pattern.replace("@", schemaName);
        query(renewLabel(labelled), sql);
        execute("INSERT INTO t VALUES (9, 3); CREATE TABLE v AS SELECT 9 AS n");
        query(renewLabel(labelled), "SET search_path = \"$user\", " + schemaName);

        if (expectedSqlState == null) {
            query(renewLabel(labelled), sql);
        } else {
            assertFails(renewLabel(labelled), sql, expectedSqlState);
        }

        assertThat(query("SELECT n FROM t JOIN v USING (n)")).containsExactly("9");
    }

    @ParameterizedTest
    @ValueSource(strings = {"@, public", "public, @"})
    void repetitionUnderAnotherSearchPathDoesNotDropWhatItHadSkipped(String searchPath) throws SQLException {
        String sql = "DROP TABLE IF EXISTS previous; ALTER TABLE t RENAME TO previous; ALTER TABLE u RENAME TO t";
        query(renewLabel(labelled), "SET search_path = " + searchPath.replace("@", schemaName));
        query(renewLabel(labelled), sql);
        execute("CREATE TABLE u (n int)");
        query(renewLabel(labelled), "SET search_path = " + schemaName);

        try {
            query(renewLabel(labelled), sql);
        } catch (SQLException e) {
            assertThat(e.getSQLState()).isEqualTo("42710");
        }

        assertThat(query("SELECT count(*) FROM previous")).containsExactly("2");
    }

    @Test
    void sameScriptIsAppliedToEachSchemaOfAReorderedSearchPath() throws SQLException {
        String otherSchema = schemaName + "_other";
        String sql = "DROP TABLE IF EXISTS absent; ALTER TABLE t RENAME TO renamed";
        execute("CREATE SCHEMA " + otherSchema, "CREATE TABLE " + otherSchema + ".t (n int)");
        query(renewLabel(labelled), "SET search_path = %s, %s".formatted(schemaName, otherSchema));
        query(renewLabel(labelled), sql);
        query(renewLabel(labelled), "SET search_path = %s, %s".formatted(otherSchema, schemaName));

        query(renewLabel(labelled), sql);

        assertThat(query("SELECT count(*) FROM " + otherSchema + ".renamed")).containsExactly("0");
        execute("DROP SCHEMA " + otherSchema + " CASCADE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"$user\", %s, %s", "%s, %s, public", "%s, public, %s"})
    void repetitionUnderAnotherSearchPathDoesNotSwapAgainAfterItHasDroppedFromALaterSchema(String searchPath)
            throws SQLException {
        assertSwapIsNotRepeated("ALTER TABLE", searchPath);
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s, %s, public", "%s, public, %s", "public, %s, %s", "public, %s"})
    void repetitionOfOnlyConditionalStatementsUnderALongerSearchPathDoesNotSwapAgain(String searchPath)
            throws SQLException {
        assertSwapIsNotRepeated("ALTER TABLE IF EXISTS", searchPath);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE IF EXISTS | %s, %s, public
            ALTER TABLE IF EXISTS | %s
            ALTER TABLE | %s, %s, public
            ALTER TABLE | %s
            """)
    void repetitionUnderAnotherSearchPathDoesNotSwapAgainIfItFindsWhatWasSkipped(String command, String firstPath)
            throws SQLException {
        String otherSchema = schemaName + "_other";
        String sql = "DROP TABLE IF EXISTS raw_rows; %1$s t RENAME TO x; %1$s u RENAME TO t; %1$s x RENAME TO u"
                .formatted(command);
        execute("CREATE SCHEMA " + otherSchema);
        query(renewLabel(labelled), "SET search_path = " + firstPath.formatted(schemaName, otherSchema));
        query(renewLabel(labelled), sql);
        execute("CREATE TABLE " + otherSchema + ".raw_rows (n int)");
        query(renewLabel(labelled), "SET search_path = %s, %s".formatted(schemaName, otherSchema));

        assertFails(renewLabel(labelled), sql, "42710");
        execute("DROP SCHEMA " + otherSchema + " CASCADE");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            @_a, @ | @_b, @ | DROP TABLE IF EXISTS t
            @_a, @_b | @_b | DROP TABLE IF EXISTS absent
            @_a | @_b | TRUNCATE @.t
            @_a, @ | @_b, @ | COMMENT ON TABLE t IS 'migrated'
            """)
    void scriptWithConditionalStatementsIsAppliedOnceToEachSchema(
            String firstPath, String secondPath, String sharedStatement) throws SQLException {
        String sql = sharedStatement.replace("@", schemaName) + "; ALTER TABLE IF EXISTS live RENAME TO previous";
        execute("CREATE SCHEMA @_a; CREATE SCHEMA @_b".replace("@", schemaName));
        for (int executionCount = 1; executionCount <= 2; executionCount++) {
            execute("CREATE TABLE @_a.live (n int); CREATE TABLE @_b.live (n int)".replace("@", schemaName));
            for (String searchPath : List.of(firstPath, secondPath)) {
                execute("CREATE TABLE IF NOT EXISTS t (n int)");
                query(renewLabel(labelled), "SET search_path = " + searchPath.replace("@", schemaName));
                if (executionCount == 1) {
                    query(renewLabel(labelled), sql);
                } else {
                    assertFails(renewLabel(labelled), sql, "42710").hasMessageContaining("has changed since");
                }
            }
            execute("DROP TABLE @_a.%1$s, @_b.%1$s"
                    .formatted(executionCount == 1 ? "previous" : "live")
                    .replace("@", schemaName));
        }
        execute("DROP SCHEMA @_a, @_b".replace("@", schemaName));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE @.t RENAME TO x; ALTER TABLE @.u RENAME TO t; ALTER TABLE @.x RENAME TO u",
                "ALTER TABLE IF EXISTS t RENAME TO x; ALTER TABLE IF EXISTS u RENAME TO t; ALTER TABLE IF EXISTS x RENAME TO u",
                "ALTER TABLE t RENAME n TO x; ALTER TABLE t RENAME part TO n; ALTER TABLE t RENAME x TO part"
            })
    void swapIsNotRepeatedBesideADropFromANewLeadingSchema(String swap) throws SQLException {
        String otherSchema = schemaName + "_other";
        String sql = "DROP TABLE IF EXISTS scratch; " + swap.replace("@", schemaName);
        execute("CREATE SCHEMA " + otherSchema, "CREATE TABLE " + otherSchema + ".scratch (n int)");
        query(renewLabel(labelled), sql);
        query(renewLabel(labelled), "SET search_path = %s, %s".formatted(otherSchema, schemaName));

        assertFails(renewLabel(labelled), sql, "42710");
        execute("DROP SCHEMA " + otherSchema + " CASCADE");
    }

    @Test
    void swapOfSchemasIsNotRepeatedBesideADropFromANewLeadingSchema() throws SQLException {
        String sql = ("DROP TABLE IF EXISTS scratch; ALTER SCHEMA @_a RENAME TO @_x;"
                        + "ALTER SCHEMA @_b RENAME TO @_a; ALTER SCHEMA @_x RENAME TO @_b")
                .replace("@", schemaName);
        execute("CREATE SCHEMA @_a; CREATE SCHEMA @_b; CREATE SCHEMA @_other".replace("@", schemaName));
        query(renewLabel(labelled), sql);
        query(renewLabel(labelled), "SET search_path = @_other, @".replace("@", schemaName));

        assertFails(renewLabel(labelled), sql, "42710");
        execute("DROP SCHEMA @_a, @_b, @_other".replace("@", schemaName));
    }

    private void assertSwapIsNotRepeated(String command, String searchPath) throws SQLException {
        String otherSchema = schemaName + "_other";
        String sql = "DROP TABLE IF EXISTS raw_rows; %1$s t RENAME TO x; %1$s u RENAME TO t; %1$s x RENAME TO u"
                .formatted(command);
        execute("CREATE SCHEMA " + otherSchema, "CREATE TABLE " + otherSchema + ".raw_rows (n int)");
        query(renewLabel(labelled), "SET search_path = %s, %s".formatted(schemaName, otherSchema));
        query(renewLabel(labelled), sql);
        List<String> expectedIds = query("SELECT 't'::regclass::oid");
        query(renewLabel(labelled), "SET search_path = " + searchPath.formatted(schemaName, otherSchema));

        try {
            query(renewLabel(labelled), sql);
        } catch (SQLException e) {
            assertThat(e.getSQLState()).isEqualTo("42710");
        }

        execute("DROP SCHEMA " + otherSchema);
        assertThat(query("SELECT 't'::regclass::oid")).as("the swapped table").isEqualTo(expectedIds);
    }

    @Test
    void sameViewTextOverAnotherSchemaIsAnError() throws SQLException {
        String otherSchema = schemaName + "_other";
        String sql = "CREATE OR REPLACE VIEW " + schemaName + ".v AS SELECT n FROM t";
        execute("CREATE SCHEMA " + otherSchema, "CREATE TABLE " + otherSchema + ".t (n int)");
        query(renewLabel(labelled), "DROP TABLE IF EXISTS absent");
        query(renewLabel(labelled), sql);
        query(renewLabel(labelled), "SET search_path = " + otherSchema);

        query(renewLabel(labelled), "DROP TABLE IF EXISTS absent");
        assertFails(renewLabel(labelled), sql, "42710");
        execute("DROP SCHEMA " + otherSchema + " CASCADE");
    }

    private void writeSource(String path) throws IOException, SQLException {
        Path directory =
                Files.createDirectories(cluster.getImportDirectory("worker-1").resolve(path));
        try (OutputStream output = Files.newOutputStream(directory.resolve("rows.parquet"))) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SELECT 5 AS n) TO STDOUT (FORMAT parquet)", output);
        }
    }
}
