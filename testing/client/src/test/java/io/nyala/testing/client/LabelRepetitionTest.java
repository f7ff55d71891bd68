package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.KnownBug;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Transactions that resemble a repetition under their load label, but that the catalog would apply. */
class LabelRepetitionTest extends ClientTestBase {
    @Test
    void importThatFindsNothingDoesNotDisableTheKeyCheck() throws IOException, SQLException {
        String importNew = "ALTER TABLE scans IMPORT NEW FILES FROM '" + schemaName + "';";
        Path directory =
                Files.createDirectories(cluster.getImportDirectory("worker-1").resolve(schemaName));
        try (OutputStream output = Files.newOutputStream(directory.resolve("rows.parquet"))) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SELECT 5 AS n) TO STDOUT (FORMAT parquet)", output);
        }
        execute("CREATE TABLE scans (n int); CREATE TABLE keyed (n int PRIMARY KEY); INSERT INTO keyed VALUES (1)");
        execute("SET load_label = 'monday'", importNew);

        assertFails(importNew + "INSERT INTO keyed VALUES (1)", "23505");
        assertFails(importNew + "INSERT INTO keyed SELECT 2 FROM generate_series(1, 2)", "23505");
        assertFails(
                importNew + "CREATE TABLE created (n int PRIMARY KEY); INSERT INTO created VALUES (1), (1)", "23505");

        execute("BEGIN", importNew);
        try (Statement statement = connection.createStatement()) {
            assertThat(statement.executeUpdate("INSERT INTO keyed VALUES (2)")).isOne();
        }
        execute("COMMIT");
        assertThat(query("TABLE keyed")).containsExactlyInAnyOrder("1", "2");
    }

    /** The query writes the buffered rows while the settings have a used sequence, which the commit does not have. */
    @Test
    void transactionThatSkippedAKeyCheckIsNotApplied() throws SQLException {
        String setProducer = "SET producer_id = '" + schemaName + "'; SET producer_sequence = 1;";
        execute("CREATE TABLE t (n int)", setProducer + "INSERT INTO t VALUES (1)", "RESET producer_id");

        try (Connection writer = openConnection(0, Map.of("preferQueryMode", "simple"))) {
            assertFails(
                    writer,
                    "CREATE TABLE keyed (n int PRIMARY KEY); INSERT INTO keyed VALUES (1), (1);" + setProducer
                            + "TABLE keyed; SET producer_sequence = 2",
                    "55000");
        }
        assertFails("TABLE keyed", "42P01");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE IF EXISTS scratch; TRUNCATE shared",
                "DROP TABLE IF EXISTS scratch; ALTER TABLE shared DROP PARTITION (part = 1)",
                "DROP TABLE IF EXISTS scratch; DROP TABLE shared; CREATE TABLE @.shared (n int, part int)",
                "DROP TABLE IF EXISTS scratch; ALTER TABLE shared DROP n; ALTER TABLE shared ADD n int",
                "TRUNCATE own, shared",
                "INSERT INTO own VALUES (1); TRUNCATE shared"
            })
    void retryUnderAnotherSearchPathErasesNoLaterRow(String script) throws SQLException {
        String sql = script.replace("@", schemaName);
        execute("""
                CREATE TABLE shared (n int, note text, part int) PARTITIONED BY (part); CREATE TABLE own (n int);
                CREATE SCHEMA @_work; CREATE TABLE @_work.scratch (n int); CREATE TABLE @_work.own (n int)""".replace("@", schemaName));
        try (Connection labelled = openConnection(1, Map.of("preferQueryMode", "simple"))) {
            query(labelled, "SET load_label = '" + schemaName + "'");
            query(labelled, sql);
            execute("INSERT INTO shared (n, part) VALUES (7, 1)");
            query(labelled, "SET search_path = @_work, @".replace("@", schemaName));

            assertFails(labelled, sql, "42710");
        }
        assertThat(query("SELECT n FROM shared")).containsExactly("7");
        execute("DROP SCHEMA " + schemaName + "_work CASCADE");
    }

    @ParameterizedTest
    @CsvSource({
        "INSERT INTO archive SELECT * FROM queue; DELETE FROM queue, false",
        "TRUNCATE queue, true",
        "INSERT INTO archive VALUES (1); TRUNCATE queue, false",
    })
    void repetitionOfAnAcknowledgedTransactionNeedsAnotherSet(String removal, boolean isInsertLabelled)
            throws SQLException {
        execute("CREATE TABLE queue AS SELECT 1 AS n; CREATE TABLE archive (n int)");
        String setLabel = "SET load_label = '" + schemaName + "'";
        try (Connection labelled = openConnection(0, Map.of("preferQueryMode", "simple"))) {
            query(labelled, setLabel);
            query(labelled, removal);
            query(isInsertLabelled ? labelled : connection, "INSERT INTO queue VALUES (2)");
            assertFails(labelled, removal, "42710").hasMessageContaining("SET load_label");
            assertFails(labelled, removal, "42710");

            query(labelled, setLabel);
            query(labelled, removal);
            assertFails(labelled, removal, "42710");
        }
        assertThat(query("TABLE queue")).containsExactly("2");
    }

    @ParameterizedTest
    @CsvSource({"'', ''", "BEGIN, ROLLBACK"})
    void jobRestartsAfterTheFailureOfALaterStep(String begin, String rollback) throws SQLException {
        execute("CREATE TABLE queue AS SELECT 1 AS n; CREATE TABLE source AS SELECT 0 AS n");
        String load = "INSERT INTO queue SELECT 6 / n FROM source";
        try (Connection labelled = openConnection(0, Map.of("preferQueryMode", "simple"))) {
            query(labelled, "SET load_label = '" + schemaName + "'");
            query(labelled, "TRUNCATE queue");
            assertFails(labelled, begin + ";" + load, "22012");
            query(labelled, rollback + ";SELECT 1");
            execute("UPDATE source SET n = 2");
            query(labelled, "TRUNCATE queue");
            query(labelled, load);

            // The failure of an acknowledged step shows no restart.
            execute("UPDATE source SET n = 0");
            assertFails(labelled, load, "22012");
            assertFails(labelled, "TRUNCATE queue", "42710");
        }
        assertThat(query("TABLE queue")).containsExactly("3");
    }

    @Test
    @KnownBug(id = "commit-716", failure = "the rows after the acknowledged removal")
    void newTransactionAfterAnotherSetOfAUsedLabelIsApplied() throws SQLException {
        execute("CREATE TABLE queue AS SELECT 1 AS n");
        String setLabel = "SET load_label = '" + schemaName + "'";
        try (Connection labelled = openConnection(0, Map.of())) {
            for (int runIndex = 0; runIndex < 2; runIndex++) {
                execute("INSERT INTO queue VALUES (2)");
                query(labelled, setLabel);
                query(labelled, "TRUNCATE queue");
            }
        }
        assertThat(query("TABLE queue"))
                .as("the rows after the acknowledged removal")
                .isEmpty();
    }
}
