package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

class TransactionTest extends ClientTestBase {
    private Connection other;

    @BeforeEach
    void createTable() throws SQLException {
        execute("CREATE TABLE t (n int, part int) PARTITIONED BY (part)");
        other = openConnection(1, Map.of("preferQueryMode", "simple"));
    }

    @AfterEach
    void closeOther() throws SQLException {
        other.close();
    }

    @Test
    void changesAreVisibleToOthersOnlyAfterOneCommit() throws SQLException {
        execute(
                "BEGIN",
                "CREATE TABLE u (n int)",
                "INSERT INTO u VALUES (1)",
                "INSERT INTO t SELECT n, 0 FROM u",
                "ALTER TABLE u ADD COLUMN m int",
                "INSERT INTO u VALUES (2, 3)");

        assertThat(query("SELECT * FROM u ORDER BY n")).containsExactly("1|null", "2|3");
        assertFails(other, "SELECT * FROM u", "42P01");
        assertThat(query(other, "SELECT count(*) FROM t")).containsExactly("0");
        execute("COMMIT");
        assertThat(query(other, "SELECT (SELECT count(*) FROM t), count(*) FROM u"))
                .containsExactly("1|2");
    }

    @Test
    void rollbackLeavesNothingAndRestoresSettings() throws SQLException {
        execute(
                "BEGIN",
                "SET TIME ZONE 'Asia/Tokyo'",
                "INSERT INTO t VALUES (1, 1)",
                "CREATE TABLE u AS SELECT * FROM t",
                "DROP TABLE t",
                "ROLLBACK");

        assertThat(query("SHOW TABLES")).containsExactly("t|" + schemaName + "|table");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("0");
        assertThat(query("SHOW timezone")).doesNotContain("Asia/Tokyo");
    }

    @Test
    void customSettingsFollowTransactions() throws SQLException {
        execute("SET report.region = 'north'", "BEGIN", "SELECT set_config('report.region', 'south', true)");
        assertThat(query("SHOW report.region")).containsExactly("south");

        execute("COMMIT");

        assertThat(query("SELECT current_setting('Report.Region'), current_setting('report.absent', true)"))
                .containsExactly("north|null");
    }

    @Test
    void failedBlockIgnoresStatementsUntilRollbackToSavepoint() throws SQLException {
        execute(
                "BEGIN",
                "INSERT INTO t VALUES (1, 1)",
                "SAVEPOINT s",
                "INSERT INTO t VALUES (2, 1)",
                "INSERT INTO t SELECT 3, 1");
        assertFails("SELECT 1 / 0", "22012");
        assertFails("SELECT 1", "25P02");
        assertFails("ROLLBACK TO SAVEPOINT absent", "3B001");

        execute("ROLLBACK TO SAVEPOINT s", "INSERT INTO t VALUES (4, 1)", "RELEASE s", "COMMIT");

        assertThat(query(other, "SELECT n FROM t ORDER BY n")).containsExactly("1", "4");
    }

    @Test
    void errorRollsBackAllStatementsOfAQueryMessage() throws SQLException {
        assertFails(other, "INSERT INTO t VALUES (1, 1); CREATE TABLE u (n int); SELECT 1 / 0", "22012");

        assertThat(query("SELECT count(*), to_regclass('u') FROM t")).containsExactly("0|null");
    }

    @Test
    void insertedValuesSeeEarlierInsertsOfTheTransaction() throws SQLException {
        execute(
                "BEGIN",
                "INSERT INTO t VALUES (5, 1)",
                "INSERT INTO t VALUES ((SELECT max(n) + 1 FROM t), 1)",
                "COMMIT");

        assertThat(query("SELECT n FROM t ORDER BY n")).containsExactly("5", "6");
    }

    @Test
    void batchOfInsertsBecomesOneFilePerPartition() throws SQLException {
        connection.setAutoCommit(false);
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (?, ?)")) {
            for (int n = 0; n < 5000; n++) {
                insert.setInt(1, n);
                insert.setInt(2, n % 2);
                insert.addBatch();
            }
            assertThat(insert.executeBatch()).containsOnly(1);
        }
        connection.commit();

        assertThat(query(other, "SELECT row_count FROM system.files WHERE schema_name = current_schema"))
                .containsExactly("2500", "2500");
    }

    static Stream<String> listRemovals() {
        return Stream.of(
                "INSERT OVERWRITE t VALUES (2, 1)",
                "ALTER TABLE t DROP PARTITION (part = 1)",
                "ALTER TABLE t DROP PARTITION (part < 5)",
                "TRUNCATE t",
                "DROP TABLE t",
                "DROP SCHEMA SCHEMA_NAME CASCADE");
    }

    @ParameterizedTest
    @MethodSource("listRemovals")
    void commitDoesNotEraseALoadThatArrivedAfterTheStatement(String sql) throws SQLException {
        execute("INSERT INTO t VALUES (1, 1)", "BEGIN", sql.replace("SCHEMA_NAME", schemaName));
        query(other, "INSERT INTO t VALUES (3, 1)");

        assertFails("COMMIT", "40001");

        assertThat(query("SELECT n FROM t ORDER BY n")).containsExactly("1", "3");
    }

    @ParameterizedTest
    @MethodSource("listRemovals")
    void statementDoesNotEraseATableThatReplacedTheOneOfTheFirstRead(String sql) throws SQLException {
        execute("INSERT INTO t VALUES (1, 1)", "BEGIN", "SELECT * FROM t");
        LocalCluster.executeSql(other, """
                CREATE TABLE rebuilt (n int, part int) PARTITIONED BY (part);
                INSERT INTO rebuilt VALUES (1, 1), (3, 1); DROP TABLE t; ALTER TABLE rebuilt RENAME TO t""");
        execute("SELECT * FROM t");

        assertFails(sql.replace("SCHEMA_NAME", schemaName), "40001");

        execute("ROLLBACK");
        assertThat(query("SELECT n FROM t ORDER BY n")).containsExactly("1", "3");
    }

    @ParameterizedTest
    @MethodSource("listRemovals")
    void statementDoesNotEraseALoadThatArrivedAfterTheFirstRead(String sql) throws SQLException {
        execute(
                "INSERT INTO t VALUES (1, 1)",
                "CREATE VIEW v AS SELECT count(*) FROM t",
                "BEGIN",
                "SELECT * FROM v",
                "DROP VIEW v");
        query(other, "INSERT INTO t VALUES (3, 1)");
        execute("SELECT * FROM t");

        assertFails(sql.replace("SCHEMA_NAME", schemaName), "40001");

        execute("ROLLBACK");
    }

    @Test
    void removalIgnoresOwnRowsOtherPartitionsAndUndoneRemovals() throws SQLException {
        execute(
                "INSERT INTO t VALUES (1, 1)",
                "BEGIN",
                "INSERT INTO t SELECT n + 1, 1 FROM t",
                "SAVEPOINT s",
                "TRUNCATE t",
                "ROLLBACK TO s");
        query(other, "INSERT INTO t VALUES (3, 2)");

        execute("INSERT OVERWRITE t SELECT sum(n), 1 FROM t WHERE part = 1", "COMMIT");

        assertThat(query("SELECT * FROM t ORDER BY part")).containsExactly("3|1", "3|2");
    }

    @Test
    void droppedSchemaDoesNotTakeATableThatWasAddedMeanwhile() throws SQLException {
        execute("BEGIN", "DROP SCHEMA " + schemaName + " CASCADE");
        query(other, "CREATE TABLE u AS SELECT 1 AS n");

        assertFails("COMMIT", "40001");
    }

    @Test
    void queryMessageDoesNotEraseALoadThatArrivedBetweenItsStatements() throws SQLException {
        execute("INSERT INTO t VALUES (1, 1)");
        String marker = "SELECT pg_sleep(2) AS " + schemaName;
        CompletableFuture<?> message =
                CompletableFuture.runAsync(() -> assertFails(other, "TRUNCATE t; " + marker, "40001"));
        while (!message.isDone()
                && query("SELECT 1 FROM system.queries WHERE text = '" + marker + "'")
                        .isEmpty()) {
            Thread.onSpinWait();
        }

        execute("INSERT INTO t VALUES (3, 1)");

        message.join();
        assertThat(query("SELECT n FROM t ORDER BY n")).containsExactly("1", "3");
    }

    @Test
    void statementsTakeNewSnapshotsUnlessRepeatableRead() throws SQLException {
        execute("BEGIN", "SELECT * FROM t");
        query(other, "INSERT INTO t VALUES (1, 1)");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("1");

        execute("COMMIT", "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT * FROM t");
        query(other, "INSERT INTO t VALUES (2, 1)");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("1");
        assertFails("SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "25001");
    }

    @Test
    void readOnlyTransactionRefusesWrites() throws SQLException {
        execute("SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY");

        assertFails("INSERT INTO t VALUES (1, 1)", "25006");
        assertFails("DROP TABLE t", "25006");
        assertFails("BEGIN ISOLATION LEVEL SERIALIZABLE", "0A000");
        execute("BEGIN READ WRITE", "INSERT INTO t VALUES (1, 1)", "COMMIT");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("1");
    }

    @Test
    void repeatedLabelCommitsNothingAndReportsNoRows() throws IOException, SQLException {
        execute(
                "SET load_label = 'monday'",
                "INSERT INTO t VALUES (1, 1), (2, 2), (NULL, 2)",
                "ALTER TABLE t ADD COLUMN m int");

        try (Statement statement = renewLabel(connection).createStatement()) {
            assertThat(statement.executeUpdate(
                            "INSERT INTO t SELECT nullif(n, 3), least(n, 2) FROM generate_series(3, 1, -1) n"))
                    .isZero();
            assertThat((Throwable) statement.getWarnings()).hasMessageContaining("already been committed");
        }
        assertThat(renewLabel(connection)
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY t FROM STDIN (FORMAT csv)", new StringReader("2,2,\n,2,\n1,1,\n")))
                .isZero();

        assertThat(query("SELECT n FROM t ORDER BY n")).containsExactly("1", "2", "null");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(1, 1), (3, 2)", "(2, 1), (1, 2)", "(1, 1)", "(1, 1), (2, 2), (NULL, 2)"})
    void repeatedLabelWithOtherRowsIsAnError(String rows) throws SQLException {
        execute("SET load_label = 'monday'", "INSERT INTO t VALUES (1, 1), (2, 2)");

        assertFails(renewLabel(connection), "INSERT INTO t VALUES " + rows, "42710");

        assertThat(query("SELECT * FROM t ORDER BY n")).containsExactly("1|1", "2|2");
    }

    @Test
    void sessionReadsItsOwnAsynchronousWritesAndCanCarryItsVersion() throws SQLException {
        execute("SET sync_mode = off");
        for (int count = 1; count <= 10; count++) {
            execute("INSERT INTO t VALUES (1, 1)");
            assertThat(query("SELECT count(*) FROM t")).containsExactly(Integer.toString(count));
            query(
                    other,
                    "SET min_metadata_version = "
                            + query("SELECT metadata_version()").getFirst());
            assertThat(query(other, "SELECT count(*) FROM t")).containsExactly(Integer.toString(count));
        }
    }

    @Test
    void cursorsReadOneSnapshotAndEndWithTheirTransaction() throws SQLException {
        execute(
                "INSERT INTO t SELECT n, 0 FROM generate_series(1, 10) n",
                "BEGIN",
                "DECLARE c CURSOR FOR SELECT n FROM t ORDER BY n",
                "DECLARE h CURSOR WITH HOLD FOR SELECT count(*) FROM t");
        query(other, "TRUNCATE t");

        assertThat(runUpdate("MOVE 0 IN c")).isZero();
        assertThat(query("FETCH 2 FROM c")).containsExactly("1", "2");
        execute("MOVE 3 IN c");
        assertThat(runUpdate("MOVE 0 IN c")).isOne();
        assertThat(query("FETCH ABSOLUTE 8 FROM c")).containsExactly("8");
        assertThat(query("FETCH ALL FROM c")).containsExactly("9", "10");
        assertThat(runUpdate("MOVE 0 IN c")).isZero();
        execute("COMMIT");
        assertFails("FETCH c", "34000");
        assertThat(query("FETCH h")).containsExactly("10");
        assertFails("FETCH BACKWARD 1 FROM h", "55000");
        assertThat(runUpdate("MOVE 0 IN h")).isOne();
    }

    private int runUpdate(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.executeUpdate(sql);
        }
    }
}
