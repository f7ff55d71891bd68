package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.CommandRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values of --primary-key and retention that would overwrite or drop other rows than the user means. */
class LiveTableOptionTest extends ClientTestBase {
    @Test
    void loadRefusesAPrimaryKeyThatTheTableLacks(@TempDir Path directory) throws Exception {
        execute("CREATE TABLE t (id integer PRIMARY KEY, day integer, note text); INSERT INTO t VALUES (1, 1, 'old')");
        Path file = Files.writeString(directory.resolve("notes.csv"), "ID,Day,note\n1,2,new\n");
        assertThat(runLoad("--upsert", file).errorText()).contains("--primary-key", "has (id)");
        execute("ALTER TABLE t DROP CONSTRAINT t_pkey");
        assertThat(runLoad("--create", file).errorText()).contains("--primary-key", "has none");
        execute("ALTER TABLE t ADD PRIMARY KEY (id, day)");
        runLoad("--upsert", file).checkSuccess();
        assertThat(query("TABLE t")).containsExactlyInAnyOrder("1|1|old", "1|2|new");
    }

    @Test
    void retentionRefusesAnAmbiguousUnit() throws SQLException {
        execute("CREATE TABLE t (id integer, day date) PARTITIONED BY (day)");
        for (String interval : List.of("84m", "120 M", "@ 4000")) {
            assertFails("ALTER TABLE t SET (retention = '" + interval + "')", "22023");
        }
        for (String interval : List.of("84 mon", "84 months", "90 min", "P84M", "400d", "36:00:00")) {
            execute("ALTER TABLE t SET (retention = '" + interval + "')");
        }
    }

    /** These are the statements of nyala load --upsert, and change happens during its upload. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE t RENAME weight TO pounds; ALTER TABLE t ADD weight int | 40001
            ALTER TABLE t DROP weight; ALTER TABLE t ADD weight int | 40001
            ALTER TABLE t RENAME TO original; ALTER TABLE u RENAME TO t | 40001
            DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, weight int); INSERT INTO t VALUES (1, 1) | 40001
            ALTER TABLE t ADD note text; INSERT INTO t VALUES (2, 2) |
            """)
    void stagedRowsDoNotFollowAName(String change, @Nullable String expectedSqlState) throws SQLException {
        execute("CREATE TABLE t (id int PRIMARY KEY, weight int); CREATE TABLE u (id int PRIMARY KEY, weight int)");
        String upsert = "INSERT INTO t (id, weight) TABLE staged ON CONFLICT (id) DO NOTHING";
        try (Connection loader = openConnection(1, Map.of())) {
            query(loader, "BEGIN; CREATE TEMP TABLE staged (LIKE t); INSERT INTO staged VALUES (1, 22)");
            execute(change);
            if (expectedSqlState == null) {
                query(loader, upsert + "; COMMIT");
                assertThat(query("SELECT weight FROM t ORDER BY id")).containsExactly("22", "2");
            } else {
                assertFails(loader, upsert, expectedSqlState);
            }
        }
    }

    @Test
    void labelledUpsertIsRepeatableAfterANewColumn(@TempDir Path directory) throws Exception {
        execute("CREATE TABLE t (id integer, day integer, note text, PRIMARY KEY (id, day))");
        Path file = Files.writeString(directory.resolve("notes.csv"), "id,day,note\n1,2,loaded\n");
        Object[] arguments = {
            "load", "--url", cluster.getSqlUrl(0), "--table", schemaName + ".t", "--upsert", "--label", "monday", file
        };
        CommandRun.executeCommand(arguments).checkSuccess();
        execute("ALTER TABLE t ADD carrier text; UPDATE t SET note = 'later'");

        CommandRun.executeCommand(arguments).checkSuccess();

        assertThat(query("TABLE t")).containsExactly("1|2|later|null");
    }

    @Test
    void vacuumFullUnderRepeatableReadFailsOnlyAfterAConcurrentChange() throws SQLException {
        execute("CREATE TABLE t AS SELECT id, md5(id::text) AS note FROM generate_series(1, 1000) AS id");
        execute("SET deletion_vectors = always", "DELETE FROM t WHERE id = 1");
        String deletedRows = "SELECT sum(deleted_row_count) FROM system.files WHERE schema_name = current_schema";
        try (Connection owner = openConnection(1, Map.of())) {
            query(owner, "SET default_transaction_isolation = 'repeatable read'");
            query(owner, "BEGIN; SELECT 1");
            execute("DELETE FROM t WHERE id = 2");
            assertFails(owner, "VACUUM FULL t", "40001");
            query(owner, "ROLLBACK");
            assertThat(query(deletedRows)).containsExactly("2");

            query(owner, "VACUUM FULL t");
        }
        assertThat(query(deletedRows)).containsExactly("0");
        assertThat(query("SELECT count(*), min(id) FROM t")).containsExactly("998|3");
    }

    @Test
    void overwriteRefusesAPartitionValueThatWouldBeRounded() throws SQLException {
        execute(
                "CREATE TABLE t (n int, rate numeric(4,1), day int) PARTITIONED BY (rate, day); INSERT INTO t VALUES (1, 0.3, 1)");
        assertFails("INSERT OVERWRITE t PARTITION (rate = 0.25, day = 1) SELECT 2 WHERE false", "22023");
        assertFails("INSERT OVERWRITE t PARTITION (rate = '0.25', day) SELECT 2, 1", "22023");
        assertFails("INSERT OVERWRITE t PARTITION (rate = 0.3, day = 0.6) SELECT 2", "22023");
        assertThat(query("SELECT n FROM t")).containsExactly("1");

        try (PreparedStatement overwrite =
                connection.prepareStatement("INSERT OVERWRITE t PARTITION (rate = 0.30, day = ?) SELECT 2")) {
            overwrite.setLong(1, 1);
            overwrite.execute();
        }
        assertThat(query("SELECT n FROM t")).containsExactly("2");
    }

    @ParameterizedTest
    @CsvSource({
        "text, 2026",
        "varchar(10), current_date",
        "real, 0.1",
        "date, current_date - interval '1 day'",
        "bigint, 7.0"
    })
    void overwriteAcceptsAPartitionValueOfAnotherType(String type, String value) throws SQLException {
        execute("CREATE TABLE t (n int, period %s) PARTITIONED BY (period)".formatted(type));
        execute("INSERT OVERWRITE t PARTITION (period = %s) SELECT 1".formatted(value));
        assertThat(query("SELECT n FROM t")).containsExactly("1");
    }

    private CommandRun runLoad(String option, Path file) {
        return CommandRun.executeCommand(
                "load",
                "--url",
                cluster.getSqlUrl(0),
                "--table",
                schemaName + ".t",
                "--primary-key",
                "Day,ID",
                option,
                file);
    }
}
