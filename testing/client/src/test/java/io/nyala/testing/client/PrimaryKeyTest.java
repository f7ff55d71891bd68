package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.CommandRun;
import java.io.OutputStream;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** PRIMARY KEY and INSERT ... ON CONFLICT. KeyedTransactionRun compares random transactions with PostgreSQL. */
class PrimaryKeyTest extends ClientTestBase {
    private static final String INCREMENT = " ON CONFLICT (day, id) DO UPDATE SET n = t.n + excluded.n";

    @BeforeEach
    void createTable() throws SQLException {
        execute(
                "CREATE TABLE t (id bigint, day integer, n integer, PRIMARY KEY (id, day)) PARTITIONED BY (day)",
                "INSERT INTO t VALUES (1, 1, 10), (2, 1, 20), (1, 2, 30)");
    }

    @Test
    void noPathAddsADuplicate() throws Exception {
        assertFails("INSERT INTO t VALUES (1, 1, 0)", "23505")
                .hasMessageContaining("\"t_pkey\": key (id, day)=(1, 1) already exists");
        assertFails("INSERT INTO t VALUES (7, 7, 0), (7, 7, 1)", "23505");
        assertFails("INSERT INTO t SELECT i, 1, 0 FROM generate_series(2, 5000) AS i", "23505");
        assertFails("INSERT OVERWRITE t VALUES (5, 1, 0), (5, 1, 1)", "23505");
        assertFails("UPDATE t SET day = 1", "23505");
        assertFails(
                "MERGE INTO t USING (VALUES (2)) AS s (id) ON false WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1, 0)",
                "23505");
        assertFails("INSERT INTO t VALUES (1, 1, 0) ON CONFLICT (id, day) DO UPDATE SET id = 2", "23505");
        assertFails("INSERT INTO t VALUES (NULL, 1, 0)", "23502");
        CopyManager copier = connection.unwrap(PGConnection.class).getCopyAPI();
        assertThatThrownBy(() -> copier.copyIn("COPY t FROM STDIN", new StringReader("2\t1\t0\n")))
                .hasFieldOrPropertyWithValue("SQLState", "23505");
        Path directory =
                Files.createDirectories(cluster.getImportDirectory("worker-1").resolve(schemaName + "/day=2"));
        try (OutputStream output = Files.newOutputStream(directory.resolve("rows.parquet"))) {
            copier.copyOut("COPY (SELECT 1::bigint AS id, 0 AS n) TO STDOUT (FORMAT parquet)", output);
        }
        assertFails("ALTER TABLE t IMPORT FILES FROM '" + schemaName + "'", "23505");

        execute("UPDATE t SET id = 3 - id WHERE day = 1", "INSERT OVERWRITE t VALUES (1, 2, 31)");
        assertThat(listRows()).containsExactly("1|1|20", "2|1|10", "1|2|31");
    }

    @Test
    void aBlockReportsTheDuplicateAtItsStatement() throws SQLException {
        execute("BEGIN", "INSERT INTO t VALUES (3, 1, 0)", "SAVEPOINT s", "INSERT INTO t VALUES (4, 1, 0)");
        assertFails("INSERT INTO t VALUES (4, 1, 1)", "23505");
        execute("ROLLBACK TO s");
        assertFails("INSERT INTO t VALUES (3, 1, 1)", "23505");
        execute("ROLLBACK TO s", "DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (1, 1, 5), (4, 1, 2)", "COMMIT");
        assertThat(listRows()).containsExactly("1|1|5", "2|1|20", "3|1|0", "4|1|2");
    }

    @Test
    void theSecondCommitOfAKeyFails() throws SQLException {
        try (Connection other = openConnection(1, Map.of())) {
            for (String level : List.of("READ COMMITTED", "REPEATABLE READ")) {
                execute("BEGIN ISOLATION LEVEL " + level, "INSERT INTO t SELECT 3, 1, 0");
                query(other, "INSERT INTO t VALUES (4, 1, 1)");
                execute("COMMIT", "BEGIN ISOLATION LEVEL " + level, "INSERT INTO t SELECT 5, 1, 0");
                query(other, "INSERT INTO t VALUES (5, 1, 1)");
                assertFails("COMMIT", "23505");
                assertThat(query("DELETE FROM t WHERE id > 2 RETURNING id, n"))
                        .containsExactlyInAnyOrder("3|0", "4|1", "5|1");
            }
        }
    }

    @Test
    void upsertsFollowPostgres() throws SQLException {
        assertThat(query("INSERT INTO t VALUES (1, 1, 1), (3, 1, 3), (2, 1, 2)" + INCREMENT
                        + " WHERE t.id <> 2 RETURNING *"))
                .containsExactlyInAnyOrder("1|1|11", "3|1|3");
        assertThat(query("INSERT INTO t VALUES (1, 1, 0), (4, 1, 4), (4, 1, 5) ON CONFLICT DO NOTHING RETURNING n"))
                .containsExactly("4");
        assertThat(
                        query(
                                "INSERT INTO t SELECT 5, 1, i FROM generate_series(1, 99999) AS i ORDER BY i DESC ON CONFLICT ON CONSTRAINT t_pkey DO NOTHING RETURNING n"))
                .containsExactly("99999");
        assertFails("INSERT INTO t VALUES (1, 1, 1), (1, 1, 2)" + INCREMENT, "21000");
        assertFails("INSERT INTO t VALUES (9, 1, 1), (9, 1, 2)" + INCREMENT, "21000");
        assertFails("INSERT INTO t VALUES (9, 1, 1) ON CONFLICT (id) DO NOTHING", "42P10");
        assertThat(query("INSERT INTO t SELECT 1, 1 + (random() < 0.5)::integer, 0 ON CONFLICT DO NOTHING RETURNING n"))
                .isEmpty();
        assertFails("INSERT INTO t VALUES (9, 1, 1) ON CONFLICT (id, day) DO UPDATE SET n = n", "42702");
        try (PreparedStatement upsert = connection.prepareStatement("INSERT INTO t VALUES (?, 2, ?)" + INCREMENT)) {
            for (int count = 0; count < 8; count++) {
                upsert.setLong(1, 1 + count % 2);
                upsert.setInt(2, count);
                assertThat(upsert.executeUpdate()).isEqualTo(1);
            }
        }
        assertThat(query("SELECT n FROM t WHERE day = 2 ORDER BY id")).containsExactly("42", "16");
    }

    @Test
    void bufferedUpsertsApplyInOrderAndShareAFile() throws SQLException {
        String assign = " ON CONFLICT (id, day) DO UPDATE SET n = excluded.n";
        execute("ALTER TABLE t ADD note text", "BEGIN");
        for (String row : List.of("1, 1, 11, 'a'", "1, 9, 1, 'first'", "2, 9, 2, 'b'", "1, 9, 3, 'second'")) {
            execute("INSERT INTO t VALUES (" + row + ")" + assign);
        }
        try (Connection other = openConnection(1, Map.of())) {
            query(other, "UPDATE t SET note = 'kept' WHERE day = 1");
            query(other, "ALTER TABLE t ADD extra integer");
        }
        execute("INSERT INTO t VALUES (3, 1, 0)", "INSERT INTO t VALUES (3, 1, 33)" + assign, "SAVEPOINT s");
        assertFails("INSERT INTO t VALUES (3, 1, 1), (3, 1, 2)" + assign, "21000");
        execute("ROLLBACK TO s", "INSERT INTO t VALUES (3, 1, 0)" + assign, "ROLLBACK TO s");
        execute("INSERT INTO t VALUES (4, 1, (SELECT max(n) FROM t))" + assign, "COMMIT");
        assertThat(query("SELECT id, day, n, note FROM t WHERE day <> 2 ORDER BY day, id"))
                .containsExactly("1|1|11|kept", "2|1|20|kept", "3|1|33|null", "4|1|33|null", "1|9|3|first", "2|9|2|b");
        assertThat(
                        query(
                                "SELECT count(*) FROM system.files WHERE schema_name = current_schema() AND partition = 'day=9'"))
                .containsExactly("1");
    }

    @Test
    void jdbcListsTheKey() throws SQLException {
        List<String> columns = new ArrayList<>();
        try (ResultSet rows = connection.getMetaData().getPrimaryKeys(null, schemaName, "t")) {
            while (rows.next()) {
                columns.add(rows.getString("COLUMN_NAME"));
            }
        }
        assertThat(columns).containsExactly("id", "day");
    }

    /** The joins are those of SQLPrimaryKeys in psqlODBC. */
    @Test
    void odbcListsTheKey() throws SQLException {
        assertThat(query("""
                SELECT stored.attname FROM pg_index JOIN pg_attribute AS indexed ON indexed.attrelid = indexrelid
                JOIN pg_attribute AS stored ON stored.attrelid = indrelid AND stored.attnum = indkey[indexed.attnum - 1]
                WHERE indrelid = 't'::regclass AND indisprimary ORDER BY indexed.attnum""")).as("the key columns that psqlODBC finds").containsExactly("id", "day");
    }

    @Test
    void concurrentWritersLoseNoIncrementAndAddNoDuplicate() throws Exception {
        AtomicInteger insertedCount = new AtomicInteger();
        List<Callable<Void>> clients = IntStream.range(0, 6)
                .<Callable<Void>>mapToObj(index -> () -> {
                    try (Connection client = openConnection(index % 3, Map.of())) {
                        for (int id = 0; id < 5; id++) {
                            query(client, "INSERT INTO t VALUES (%d, 5, 1), (%1$d, 6, 1)".formatted(id) + INCREMENT);
                            try {
                                query(client, "INSERT INTO t VALUES (%d, 7, 6)".formatted(id));
                                insertedCount.incrementAndGet();
                            } catch (SQLException e) {
                                assertThat(e.getSQLState()).isEqualTo("23505");
                            }
                        }
                    }
                    return null;
                })
                .toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Void> result : executor.invokeAll(clients)) {
                result.get();
            }
        }
        assertThat(insertedCount).hasValue(5);
        assertThat(query("SELECT count(*), min(n), max(n) FROM t WHERE day >= 5"))
                .containsExactly("15|6|6");
    }

    @Test
    void aKeyIsAddedOnlyToRowsThatSatisfyIt() throws SQLException {
        assertFails("CREATE TABLE padded (code bpchar PRIMARY KEY)", "0A000");
        assertFails("ALTER TABLE t ALTER id DROP NOT NULL", "42P16");
        assertFails("ALTER TABLE t ADD PRIMARY KEY (n, day)", "42P16");
        execute("ALTER TABLE t DROP CONSTRAINT t_pkey", "INSERT INTO t VALUES (1, 1, NULL)");
        assertFails("ALTER TABLE t ADD PRIMARY KEY (id)", "0A000");
        assertFails("ALTER TABLE t ADD PRIMARY KEY (id, day)", "23505");
        assertFails("ALTER TABLE t ADD PRIMARY KEY (n, day)", "23502");
        execute("DELETE FROM t WHERE n IS NULL");
        try (Connection other = openConnection(1, Map.of())) {
            execute("BEGIN", "ALTER TABLE t ADD PRIMARY KEY (n, day)");
            query(other, "INSERT INTO t VALUES (9, 1, 10)");
            assertFails("COMMIT", "40001");

            query(other, "BEGIN; INSERT INTO t SELECT 9, 1, 0");
            execute("ALTER TABLE t ADD CONSTRAINT k PRIMARY KEY (day, id)");
            assertFails(other, "COMMIT", "40001");

            // Buffered rows are written at the commit, and checked against the key that the table has then.
            execute("ALTER TABLE t DROP CONSTRAINT k");
            query(other, "BEGIN; INSERT INTO t VALUES (9, 1, 0)");
            execute("ALTER TABLE t ADD CONSTRAINT k PRIMARY KEY (day, id)");
            assertFails(other, "COMMIT", "23505");
        }
        execute("CREATE TABLE copied (LIKE t INCLUDING ALL)");
        assertThat(
                        query(
                                "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = current_schema()::regnamespace ORDER BY 1"))
                .containsExactly("copied_pkey|PRIMARY KEY (day, id)", "k|PRIMARY KEY (day, id)");
        assertThat(query("SHOW CREATE TABLE t").getFirst()).contains("CONSTRAINT k PRIMARY KEY (day, id)");
        execute("ALTER TABLE t DROP id", "INSERT INTO t VALUES (1, 10)");
    }

    @Test
    void aRepeatedLoadIsSkipped() throws SQLException {
        String[] insert = {"SET load_label = 'first'", "INSERT INTO t VALUES (3, 1, 0)"};
        String[] upsert = {"SET load_label = 'second'", "INSERT INTO t VALUES (3, 1, 1)" + INCREMENT};
        for (String[] statements : List.of(insert, insert, upsert, upsert)) {
            execute(statements);
        }
        assertThat(query("SELECT n FROM t WHERE id = 3")).containsExactly("1");
    }

    @Test
    void anUpsertNeitherChangesNorShowsAHiddenRow() throws SQLException {
        String role = schemaName + "_writer";
        execute(
                "CREATE ROLE %s; GRANT USAGE ON SCHEMA %s TO %1$s; GRANT ALL ON t TO %1$s".formatted(role, schemaName),
                "ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY small ON t USING (n < 20)",
                "SET ROLE " + role);
        execute("INSERT INTO t VALUES (1, 1, 1)" + INCREMENT, "INSERT INTO t VALUES (2, 1, 1) ON CONFLICT DO NOTHING");
        assertFails("INSERT INTO t VALUES (2, 1, 1)" + INCREMENT + " WHERE 1 / (t.n - 20) = 1", "42501");
        assertFails("INSERT INTO t VALUES (1, 1, 15)" + INCREMENT, "42501");
        assertFails("INSERT INTO t VALUES (2, 1, 1)", "23505").hasMessageNotContaining("already exists");
        execute("RESET ROLE");
        assertThat(listRows()).containsExactly("1|1|11", "2|1|20", "1|2|30");
    }

    @Test
    void loadUpsertsTheColumnsOfItsFiles(@TempDir Path directory) throws Exception {
        execute("ALTER TABLE t ADD note text");
        Path file = Files.writeString(directory.resolve("notes.csv"), "id,day,note\n1,1,old\n3,1,new\n");
        CommandRun.executeCommand("load", "--url", cluster.getSqlUrl(0), "--table", schemaName + ".t", "--upsert", file)
                .checkSuccess();
        assertThat(query("SELECT id, n, note FROM t WHERE day = 1 ORDER BY id"))
                .containsExactly("1|10|old", "2|20|null", "3|null|new");
    }

    private List<String> listRows() throws SQLException {
        return query("SELECT * FROM t ORDER BY day, id");
    }
}
