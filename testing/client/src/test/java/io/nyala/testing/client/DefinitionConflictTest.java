package io.nyala.testing.client;

import static io.nyala.testing.client.WireClient.encodeMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The interleavings with concurrent changes of definitions that TransactionPairTest does not produce. */
class DefinitionConflictTest extends ClientTestBase {
    private static final String SWAP =
            "ALTER TABLE live RENAME TO x; ALTER TABLE staging RENAME TO live; ALTER TABLE x RENAME TO staging";

    private Connection other;

    @BeforeEach
    void createTables() throws SQLException {
        other = openConnection(1, Map.of("preferQueryMode", "simple"));
        query(other, """
                CREATE TABLE live (id int, w int, day int) PARTITIONED BY (day); INSERT INTO live VALUES (1, 10, 1);
                CREATE TABLE staging (id int, w int, day int) PARTITIONED BY (day)""");
    }

    @AfterEach
    void closeOther() throws SQLException {
        other.close();
    }

    /** @param concurrentSql runs in another session before the COMMIT */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            @defaults; @all                        | CREATE TABLE @.late (id int) | true
            @all; @defaults                        | CREATE VIEW @.late AS SELECT 1 | true
            @defaults; @all                        | CREATE ROLE @_owner; CREATE TABLE @.late (id int); GRANT SELECT ON @.late TO PUBLIC; ALTER TABLE @.late OWNER TO @_owner | true
            @all                                   | CREATE TABLE @.late (id int) | false
            @defaults                              | CREATE TABLE @.late (id int) | false
            SAVEPOINT s; @all; ROLLBACK TO s; @defaults | CREATE TABLE @.late (id int) | false
            @defaults; @all; CREATE TABLE own (id int) | CREATE TEMP TABLE late (id int) | false
            @defaults; @all                        | CREATE ROLE @_other SUPERUSER; SET ROLE @_other; CREATE TABLE @.late (id int) | false
            """)
    void newRelationCannotMissBothAGrantOnAllTablesAndNewDefaultPrivileges(
            String statements, String concurrentSql, boolean isConflict) throws SQLException {
        execute(
                "BEGIN",
                statements
                        .replace(
                                "@defaults", "ALTER DEFAULT PRIVILEGES IN SCHEMA @ REVOKE SELECT ON TABLES FROM PUBLIC")
                        .replace("@all", "REVOKE SELECT ON ALL TABLES IN SCHEMA @ FROM PUBLIC")
                        .replace("@", schemaName));
        cluster.executeSql(1, concurrentSql.replace("@", schemaName));

        if (isConflict) {
            assertFails("COMMIT", "40001").hasMessageContaining("the tables and views of schema");
        } else {
            execute("COMMIT");
        }
    }

    /** @param concurrentSql runs in another session before the COMMIT */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE @.late (id int); ALTER TABLE @.late OWNER TO @_owner | true
            CREATE VIEW @.late AS SELECT 1; ALTER VIEW @.late OWNER TO @_owner | true
            CREATE TABLE @_other.late (id int); ALTER TABLE @_other.late OWNER TO @_owner; ALTER TABLE @_other.late SET SCHEMA @ | true
            CREATE TABLE @_other.late (id int); ALTER TABLE @_other.late OWNER TO @_owner | false
            SET ROLE @_owner; CREATE TABLE @.late (id int); ALTER TABLE @.late OWNER TO @_reader | false
            ALTER TABLE @.live OWNER TO admin | false
            """)
    void transferredTableCannotMissBothAGrantOnAllTablesAndNewDefaultPrivileges(
            String concurrentSql, boolean isConflict) throws SQLException {
        execute("""
                CREATE ROLE @_reader; CREATE ROLE @_owner SUPERUSER; CREATE SCHEMA @_other;
                CREATE TABLE transferred (id int); ALTER TABLE transferred OWNER TO @_owner""".replace("@", schemaName));
        execute("BEGIN", """
                GRANT SELECT ON ALL TABLES IN SCHEMA @ TO @_reader;
                ALTER DEFAULT PRIVILEGES IN SCHEMA @ GRANT SELECT ON TABLES TO @_reader""".replace("@", schemaName));
        cluster.executeSql(1, concurrentSql.replace("@", schemaName));

        if (isConflict) {
            assertFails("COMMIT", "40001").hasMessageContaining("the tables and views of schema");
        } else {
            execute("COMMIT");
        }
        execute("DROP SCHEMA " + schemaName + "_other CASCADE");
    }

    @Test
    void autocommitTruncateIsExecutedAgainAfterASwap() throws IOException, SQLException {
        assertThat(commitAfter("TRUNCATE staging", "INSERT INTO staging VALUES (2, 20, 1); " + SWAP))
                .containsExactly("C:TRUNCATE TABLE", "Z:I");

        assertThat(query("SELECT id FROM live")).containsExactly("2");
        assertThat(query("SELECT id FROM staging")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE live; INSERT INTO live (id, w, day) SELECT id, w, day FROM copy",
                "INSERT OVERWRITE live (id, w, day) SELECT id, w, day FROM copy",
                "UPDATE live SET w = (SELECT w + 1 FROM copy)"
            })
    void rowsThatWereReadAreNotWrittenBackAfterASwapOfColumnNames(String sql) throws SQLException {
        execute("BEGIN", "CREATE TEMP TABLE copy AS SELECT * FROM live");
        query(
                other,
                "ALTER TABLE live RENAME id TO x; ALTER TABLE live RENAME w TO id; ALTER TABLE live RENAME x TO w");

        assertFails(sql + "; COMMIT", "40001");
        assertThat(query(other, "SELECT id, w FROM live")).containsExactly("10|1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP id, ADD crates int | TRUNCATE plain; INSERT INTO plain SELECT * FROM copy
            DROP id, ADD crates int | MERGE INTO plain USING copy ON false WHEN NOT MATCHED THEN INSERT VALUES (copy.id, copy.w) WHEN NOT MATCHED BY SOURCE THEN DELETE
            DROP w, ADD crates int | INSERT OVERWRITE plain SELECT * FROM copy
            DROP id, ADD crates int | INSERT INTO plain SELECT * FROM copy; DELETE FROM plain WHERE w = 10
            RENAME w TO pounds; ALTER TABLE plain ADD w int | DELETE FROM plain; INSERT INTO plain (id, w) VALUES (1, 10)
            """)
    void rowsThatWereReadDoNotReplaceThoseOfATableWhoseColumnsHaveMoved(String action, String sql) throws SQLException {
        execute("CREATE TABLE plain AS SELECT 1 id, 10 w", "BEGIN", "CREATE TEMP TABLE copy AS SELECT * FROM plain");
        query(other, "ALTER TABLE plain " + action);

        assertFails(sql + "; COMMIT", "40001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            RENAME w TO pounds; ALTER TABLE plain ADD w int | UPDATE plain SET w = (SELECT w + 1 FROM copy)
            RENAME w TO pounds; ALTER TABLE plain ADD w int | UPDATE plain SET id = 2 FROM copy WHERE plain.w = copy.w
            RENAME w TO pounds; ALTER TABLE plain ADD w int | DELETE FROM plain WHERE w IS DISTINCT FROM (SELECT w FROM copy)
            DROP w, ADD w int | CREATE TEMP TABLE ids AS SELECT id FROM plain WHERE w IS NULL; DELETE FROM plain WHERE id IN (TABLE ids)
            DROP w, ADD w int | CREATE TEMP VIEW ids AS SELECT id FROM plain WHERE w IS NULL; DELETE FROM plain WHERE id IN (TABLE ids)
            DROP w, ADD w int | MERGE INTO plain USING copy ON plain.id = copy.id WHEN MATCHED THEN UPDATE SET w = copy.w
            """)
    void rowChangeDoesNotUseANewColumnUnderTheNameOfOneThatWasRead(String action, String sql) throws SQLException {
        execute("CREATE TABLE plain AS SELECT 1 id, 10 w", "BEGIN", "CREATE TEMP TABLE copy AS SELECT * FROM plain");
        query(other, "ALTER TABLE plain " + action);

        assertFails(sql + "; COMMIT", "40001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ADD note text | ALTER TABLE plain DROP PARTITION (id = 1)
            ADD note text | TRUNCATE plain
            RENAME w TO crates | DELETE FROM plain WHERE id = 1
            DROP w; ALTER TABLE plain RENAME pounds TO w | DELETE FROM plain WHERE id = 1
            """)
    void rowsAreNotRemovedAfterAReadOfAReplacedColumn(String laterAction, String sql) throws SQLException {
        execute("CREATE TABLE plain PARTITIONED BY (id) AS SELECT 1 id, 10 w", "BEGIN", "TABLE plain");
        query(other, "ALTER TABLE plain RENAME w TO pounds; ALTER TABLE plain ADD w int");
        assertThat(query("SELECT id FROM plain WHERE w IS NULL")).containsExactly("1");
        query(other, "ALTER TABLE plain " + laterAction);

        assertFails(sql + "; COMMIT", "40001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            RENAME w TO pounds; ALTER TABLE plain ADD w int | UPDATE plain SET pounds = copy.w + 1 FROM copy WHERE plain.id = copy.id
            ADD crates int | UPDATE plain SET crates = w
            ADD crates int | TRUNCATE plain; INSERT INTO plain SELECT * FROM copy
            RENAME w TO pounds | TRUNCATE plain; INSERT INTO plain SELECT * FROM copy
            DROP w | DELETE FROM plain; INSERT INTO plain SELECT id FROM copy
            DROP id | UPDATE plain SET w = w + 1
            DROP id | SAVEPOINT s; TRUNCATE plain; ROLLBACK TO s; INSERT INTO plain VALUES (20)
            """)
    void rowsThatWereReadAreChangedAfterOtherChangesOfColumns(String action, String sql) throws SQLException {
        execute("CREATE TABLE plain AS SELECT 1 id, 10 w", "BEGIN", "CREATE TEMP TABLE copy AS SELECT * FROM plain");
        query(other, "ALTER TABLE plain " + action);

        execute(sql + "; COMMIT");
        assertThat(query(other, "SELECT count(*) FROM plain")).containsExactly(sql.contains("VALUES") ? "2" : "1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            prices | ALTER TABLE prices ALTER price TYPE numeric(12,6)
            charges | CREATE OR REPLACE VIEW charges AS SELECT price * 1.1999 AS price FROM other_prices
            """)
    void uncommittedTemporaryViewDoesNotOutlastTheTypeOfItsColumn(String relationName, String change)
            throws SQLException {
        execute(
                "CREATE TABLE prices (price numeric(6,2)); CREATE TABLE other_prices (price numeric(6,2))",
                "CREATE VIEW charges AS SELECT price * 1.2 AS price FROM other_prices",
                "BEGIN",
                "CREATE TEMP VIEW mine AS SELECT price FROM " + relationName);
        query(other, change);

        assertFails("SELECT * FROM mine", "40001");
        execute("ROLLBACK");
    }

    @Test
    void bufferedRowsOfAReloadFollowALaterChangeOfPositions() throws SQLException {
        execute(
                "CREATE TABLE plain AS SELECT 1 id, 5 v, 10 w",
                "BEGIN",
                "DELETE FROM plain",
                "INSERT INTO plain (id, w) VALUES (1, 11)");
        query(other, "ALTER TABLE plain DROP v");
        execute("COMMIT");

        assertThat(query("TABLE plain")).containsExactly("1|11");
    }

    @Test
    void rowsThatWereCopiedAreNotDeletedFromTheTableThatHasTakenTheirName() throws SQLException {
        execute("BEGIN", "CREATE TABLE archive AS SELECT * FROM live");
        query(other, "INSERT INTO staging VALUES (2, 20, 1); " + SWAP);

        assertFails("DELETE FROM live; COMMIT", "40001");
        assertThat(query(other, "SELECT id FROM live")).containsExactly("2");
    }

    @Test
    void rowsThatWereReadAreWrittenBackAfterOtherChangesOfColumns() throws SQLException {
        execute("BEGIN", "CREATE TEMP TABLE copy AS SELECT * FROM live");
        query(other, "ALTER TABLE live RENAME w TO x; ALTER TABLE live ADD w int");

        execute("INSERT INTO live (id, w, day) SELECT id + 1, w, day FROM copy", "COMMIT");
        assertThat(query("SELECT id, w FROM live ORDER BY id")).containsExactly("1|null", "2|10");
    }

    @Test
    void autocommitInsertIsExecutedAgainAfterASwap() throws IOException, SQLException {
        assertThat(commitAfter("INSERT INTO live VALUES (2, 20, 1)", SWAP)).containsExactly("C:INSERT 0 1", "Z:I");

        assertThat(query("SELECT id FROM live")).containsExactly("2");
        assertThat(query("SELECT id FROM staging")).containsExactly("1");
    }

    @Test
    void autocommitStatementFailsIfItsCommandTagWouldChange() throws IOException, SQLException {
        assertThat(commitAfter("DELETE FROM live", SWAP)).containsExactly("C:DELETE 1", "E:40001", "Z:I");

        assertThat(query("SELECT id FROM staging")).containsExactly("1");
    }

    @Test
    void autocommitDropSkipsATableThatWasRenamed() throws IOException, SQLException {
        assertThat(commitAfter("DROP TABLE IF EXISTS live", "ALTER TABLE live RENAME TO published"))
                .containsExactly("C:DROP TABLE", "N", "Z:I");

        assertThat(query("SELECT id FROM published")).containsExactly("1");
    }

    @Test
    void autocommitTruncateTakesEffectAfterAnAppend() throws IOException, SQLException {
        assertThat(commitAfter("TRUNCATE live", "INSERT INTO live VALUES (2, 20, 1)"))
                .containsExactly("C:TRUNCATE TABLE", "Z:I");

        assertThat(query("SELECT id FROM live")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void autocommitOverwriteDoesNotEraseNewRows(int rowCount) throws IOException, SQLException {
        String sql = "INSERT OVERWRITE live PARTITION (day = 1) SELECT 3, 30 LIMIT " + rowCount;

        assertThat(commitAfter(sql, "INSERT INTO live VALUES (2, 20, 1)"))
                .containsExactly("C:INSERT 0 " + rowCount, "E:40001", "Z:I");
    }

    @Test
    void repeatableReadDoesNotInsertIntoATableThatWasSwappedOut() throws SQLException {
        execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT * FROM staging");
        query(other, SWAP);
        execute("INSERT INTO live VALUES (2, 20, 1)");

        assertFails("COMMIT", "40001");
    }

    @Test
    void migrationFailsAfterAnAppendBetweenItsStatements() throws SQLException {
        execute("BEGIN", "ALTER TABLE live ADD w2 bigint", "UPDATE live SET w2 = w");
        query(other, "INSERT INTO live VALUES (2, 20, 1)");
        execute("ALTER TABLE live DROP w");

        assertFails("COMMIT", "40001");
    }

    @Test
    void appendWithoutValuesOfAMigratedColumnCommits() throws SQLException {
        execute("BEGIN", "INSERT INTO live (id, day) VALUES (2, 1)");
        query(other, "ALTER TABLE live ADD w2 int; UPDATE live SET w2 = w; ALTER TABLE live DROP w, ADD w text");
        execute("COMMIT");

        assertThat(query("SELECT id, w2 FROM live ORDER BY id")).containsExactly("1|10", "2|null");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE staging ADD c int", "COMMENT ON COLUMN staging.w IS 'weight'"})
    void rebuildFromTheColumnsOfATableKeepsAConcurrentChange(String change) throws SQLException {
        execute("BEGIN", "CREATE TABLE rebuilt (LIKE staging INCLUDING COMMENTS)");
        query(other, change);
        execute("DROP TABLE staging");

        assertFails("COMMIT", "40001");
    }

    @Test
    void migrationDoesNotDropTheColumnOfATableThatWasSwappedIn() throws SQLException {
        execute("BEGIN", "CREATE TABLE weights AS SELECT id, w FROM live");
        query(other, SWAP);

        assertFails("ALTER TABLE live DROP w", "40001");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP VIEW report", "ALTER VIEW report RENAME TO former"})
    void copyOfAViewDoesNotUndoItsReplacement(String removal) throws SQLException {
        execute("CREATE VIEW report AS SELECT 1 AS n", "BEGIN", "CREATE TABLE copied AS TABLE report");
        execute(removal, "ALTER TABLE copied RENAME TO report");
        query(other, "CREATE OR REPLACE VIEW report AS SELECT 2 AS n");

        assertFails("COMMIT", "40001");
    }

    @Test
    void undropIgnoresADropOfTheSameNameInAnotherSchema() throws SQLException {
        execute("DROP TABLE live", "BEGIN", "UNDROP TABLE live");
        query(
                other,
                "CREATE SCHEMA @; CREATE TABLE @.live (id int); DROP SCHEMA @ CASCADE".replace("@", schemaName + "_b"));
        execute("COMMIT");

        assertThat(query("SELECT id FROM live")).containsExactly("1");
    }

    @Test
    void additionsOfDifferentColumnsBothCommit() throws SQLException {
        execute("BEGIN", "ALTER TABLE live ADD a text");
        query(other, "ALTER TABLE live ADD b text");
        execute("COMMIT");

        assertThat(query("SELECT a, b FROM live")).containsExactly("null|null");
    }

    @Test
    void temporaryViewDoesNotGetTheColumnOfAnotherSession() throws SQLException {
        execute("BEGIN", "ALTER TABLE live ADD a text", "CREATE TEMP VIEW v AS SELECT a FROM live");
        query(other, "ALTER TABLE live ADD b text");

        assertFails("COMMIT", "40001");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM live", "SHOW PARTITIONS live"})
    void unmatchedDropPartitionFailsIfTheTransactionHasSeenThePartition(String read) throws SQLException {
        execute("BEGIN", read);
        query(other, "ALTER TABLE live DROP PARTITION (day = 1)");

        assertFails("ALTER TABLE live DROP PARTITION (day = 1)", "40001");
    }

    @Test
    void savepointKeepsTheRowsThatItCannotWriteYet() throws SQLException {
        execute("BEGIN", "SAVEPOINT s", "INSERT INTO live VALUES (2, 20, 1)");
        query(other, "ALTER TABLE live ADD c int; DROP TABLE live");
        execute("SAVEPOINT s");
        assertFails("TABLE live", "42P01");
        query(other, "UNDROP TABLE live");
        execute("ROLLBACK TO s", "INSERT INTO staging VALUES (3, 30, 1)", "ROLLBACK TO s", "COMMIT");

        assertThat(query("SELECT id FROM live UNION ALL SELECT id FROM staging ORDER BY 1"))
                .containsExactly("1", "2");
    }

    @Test
    void skippedStatementIsVerifiedUnlessItIsRolledBack() throws SQLException {
        execute("BEGIN", "DROP TABLE IF EXISTS report", "INSERT INTO live VALUES (2, 20, 1)");
        query(other, "CREATE TABLE report (id int)");
        assertFails("COMMIT", "40001");

        execute("BEGIN", "INSERT INTO live VALUES (2, 20, 1)", "SAVEPOINT s", "DROP TABLE IF EXISTS summary");
        execute("ALTER TABLE staging DROP PARTITION (day = 1)", "ROLLBACK TO s");
        query(other, "CREATE TABLE summary (id int); INSERT INTO staging VALUES (3, 30, 1)");
        execute("COMMIT");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE live OWNER TO ROLE_NAME", "GRANT ALL ON live TO ROLE_NAME"})
    void pendingChangeOfAFormerOwnerGrantsNothingToLaterStatements(String change) throws SQLException {
        String roleName = schemaName + "_owner";
        execute(
                "CREATE ROLE " + roleName,
                "GRANT USAGE ON SCHEMA " + schemaName + " TO " + roleName,
                "ALTER TABLE live OWNER TO " + roleName,
                "BEGIN",
                "SET LOCAL ROLE " + roleName,
                change.replace("ROLE_NAME", roleName));
        query(other, "ALTER TABLE live OWNER TO admin; REVOKE ALL ON live FROM " + roleName);

        assertFails("SELECT * FROM live", "40001");
    }

    /**
     * Executes sql as a transaction of one statement, commits concurrentSql, and only then sends the Sync that commits
     * sql. Returns the messages from its command tag on.
     */
    private List<String> commitAfter(String sql, String concurrentSql) throws IOException, SQLException {
        String text = sql.replaceFirst(" ", " /* " + schemaName + " */ ");
        try (WireClient client = openWireClient()) {
            client.sendBytes(
                    encodeMessage('P', "", text, (short) 0),
                    encodeMessage('B', "", "", (short) 0, (short) 0, (short) 0),
                    encodeMessage('E', "", 0),
                    // Ends the statement's row of system.queries, which would otherwise wait for the commit.
                    encodeMessage('P', "next", "SELECT 1", (short) 0));
            Await.waitUntil(
                    "the statement has been executed",
                    () -> !query("SELECT 1 FROM system.queries WHERE state = 'finished' AND text = '" + text + "'")
                            .isEmpty());
            query(other, concurrentSql);
            client.sendBytes(encodeMessage('S'));
            return client.readSummaries('Z').stream()
                    .dropWhile(summary -> !summary.startsWith("C:"))
                    .filter(summary -> !summary.equals("1"))
                    .toList();
        }
    }
}
