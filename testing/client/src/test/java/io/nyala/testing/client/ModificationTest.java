package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** DELETE, UPDATE and MERGE in one session. PostgresOracleTest compares random statements. */
class ModificationTest extends ClientTestBase {
    @BeforeEach
    void createTable() throws SQLException {
        execute(
                "CREATE TABLE t (id integer NOT NULL, note varchar(3), part integer) PARTITIONED BY (part)",
                "INSERT INTO t VALUES (1, 'a', 1), (2, 'b', 1), (3, 'c', 2)",
                "INSERT INTO t VALUES (4, 'd', 1), (5, NULL, 1)");
    }

    @Test
    void replacesOnlyTheFilesWithMatchingRowsOneForOne() throws SQLException {
        List<String> files = listFiles();
        assertThat(countChanges("DELETE FROM t WHERE note = 'z' OR id % 7 = 6")).isZero();
        assertThat(listFiles()).isEqualTo(files);
        assertThat(countChanges("DELETE FROM t WHERE id % 7 = 2")).isOne();
        assertThat(listFiles()).hasSize(3).filteredOn(files::contains).hasSize(2);
        assertThat(countChanges("UPDATE t SET note = s.note FROM t s WHERE s.id = t.id + 1"))
                .isEqualTo(2);
        assertThat(listFiles()).hasSize(3);
        assertThat(countChanges("UPDATE t SET part = nullif(id, 1) WHERE id < 5"))
                .isEqualTo(3);
        assertThat(query("SELECT * FROM t ORDER BY id")).containsExactly("1|a|null", "3|d|3", "4|null|4", "5|null|1");
        assertThat(query("SELECT id FROM t WHERE part = 1")).containsExactly("5");
    }

    @Test
    void aFailedStatementChangesNothing() throws SQLException {
        List<String> files = listFiles();
        assertFails("UPDATE t SET id = nullif(id, 5)", "23502");
        assertFails("UPDATE t SET id = 1 / (id - 3)", "22012");
        assertFails("UPDATE t SET note = repeat('x', id)", "22001");
        assertFails(
                "MERGE INTO t USING (VALUES (1), (9)) s (id) ON t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT DEFAULT VALUES",
                "23502");
        assertFails("MERGE INTO t USING t s ON t.part = s.part WHEN MATCHED THEN DELETE", "21000");
        assertThat(listFiles()).isEqualTo(files);
        assertThat(countChanges("UPDATE t SET id = 10 / (id - 1) WHERE id <> 1"))
                .isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            42703 | UPDATE t SET absent = 1
            42601 | UPDATE t SET id = 1, id = 2
            42601 | UPDATE t SET (id, note) = (1, 'a', 2)
            42804 | UPDATE t SET id = note
            42803 | UPDATE t SET id = max(id)
            42P20 | DELETE FROM t RETURNING rank() OVER ()
            42712 | DELETE FROM t USING t
            42702 | DELETE FROM t USING t s WHERE id = 1
            42P01 | DELETE FROM t s WHERE t.id = 1
            42804 | DELETE FROM t WHERE id
            0A000 | UPDATE t SET id = generate_series(1, 2)
            0A000 | DELETE FROM t WHERE CURRENT OF c
            0A000 | WITH d AS (DELETE FROM t RETURNING *) TABLE d
            0A000 | CREATE VIEW v AS TABLE t; DELETE FROM v
            25006 | BEGIN READ ONLY; DELETE FROM t
            42601 | MERGE INTO t USING t s ON true WHEN MATCHED THEN DELETE WHEN MATCHED THEN DO NOTHING
            42P01 | MERGE INTO t USING t s ON true WHEN NOT MATCHED THEN INSERT VALUES (t.id)
            42601 | MERGE INTO t USING t s ON true WHEN NOT MATCHED THEN INSERT (id) VALUES (s.*)
            """)
    void refusesAnInvalidStatement(String expectedSqlState, String sql) {
        assertFails(sql, expectedSqlState);
    }

    @Test
    void infersParameterTypesAndReturnsTheNewRows() throws SQLException {
        execute("PREPARE p AS UPDATE nyala.%1$s.t SET note = $1 WHERE nyala.%1$s.t.id = $2 RETURNING t, $3"
                .formatted(schemaName));
        assertThat(query("EXECUTE p ('x', '2', 'y')")).containsExactly("(2,x,1)|y");
        try (PreparedStatement statement = connection.prepareStatement("DELETE FROM t WHERE id <= ?")) {
            for (int id : List.of(1, 3, 3)) {
                statement.setInt(1, id);
                statement.addBatch();
            }
            assertThat(statement.executeBatch()).containsExactly(1, 2, 0);
        }
    }

    @Test
    void mergesWithTheClausesOfPostgres17() throws SQLException {
        assertThat(query("""
                MERGE INTO t USING (VALUES (1, 'x', 7), (6, 'y', 8)) s (id, note, part) ON t.id = s.id
                WHEN MATCHED THEN UPDATE SET (id, note, part) = ROW(s.*)
                WHEN NOT MATCHED BY TARGET THEN INSERT VALUES (s.*)
                WHEN NOT MATCHED BY SOURCE AND t.id > 3 THEN DELETE
                RETURNING t.*""")).containsExactlyInAnyOrder("1|x|7", "6|y|8", "4|d|1", "5|null|1");
        assertThat(query("SELECT * FROM t ORDER BY id")).containsExactly("1|x|7", "2|b|1", "3|c|2", "6|y|8");
    }

    @Test
    void eachWhenClauseHasItsOwnRowSubquery() throws SQLException {
        execute("""
                MERGE INTO t USING (VALUES (1), (2)) s (id) ON t.id = s.id
                WHEN MATCHED AND s.id = 1 THEN UPDATE SET (id, note) = (SELECT 10 / (2 - s.id), 'x')
                WHEN MATCHED THEN UPDATE SET (note, id) = (SELECT 'y', 20 / (s.id - 1))""");
        assertThat(query("SELECT id, note FROM t WHERE id > 5 ORDER BY id")).containsExactly("10|x", "20|y");
    }

    @Test
    void evaluatesANondeterministicChoiceOnce() throws SQLException {
        execute("CREATE TABLE large AS SELECT i AS id, 0 AS mark FROM generate_series(1, 300000) i");
        int deletedCount = countChanges("DELETE FROM large WHERE random() < 0.01");
        assertThat(countChanges(
                        "UPDATE large SET mark = 1 WHERE id IN (SELECT id FROM large ORDER BY random() LIMIT 77)"))
                .isEqualTo(77);
        assertThat(query("SELECT count(*), sum(mark) FROM large")).containsExactly((300_000 - deletedCount) + "|77");
    }

    @Test
    void joinsMoreChangedRowsThanTheCoordinatorSpools() throws SQLException {
        execute("CREATE TABLE large SORT BY (id) AS SELECT i AS id, 0 AS mark FROM generate_series(1, 300000) i");
        assertThat(
                        countChanges(
                                "UPDATE large SET mark = s.id FROM large s, t WHERE s.id = large.id AND s.id > 150000 AND t.id < 3"))
                .isEqualTo(150_000);
        assertThat(query("SELECT count(*) FROM large WHERE mark = CASE WHEN id > 150000 THEN id ELSE 0 END"))
                .containsExactly("300000");
    }

    @Test
    void changesTheRowsOfItsOwnTransaction() throws SQLException {
        execute(
                "BEGIN",
                "CREATE TABLE u (id integer)",
                "INSERT INTO u VALUES (1), (2)",
                "ALTER TABLE u ADD n integer",
                "UPDATE u SET n = id * 10",
                "INSERT INTO u VALUES (3)",
                "DELETE FROM u WHERE id <> 2",
                "EXPLAIN DELETE FROM u",
                "EXPLAIN ANALYZE UPDATE u SET n = n + 1",
                "COMMIT");
        assertThat(query("TABLE u")).containsExactly("2|21");
    }

    @Test
    void aLoadLabelMakesAnUpdateRepeatable() throws SQLException {
        execute("SET load_label = 'once'");
        assertThat(countChanges("UPDATE t SET id = id + 10")).isEqualTo(5);
        renewLabel(connection);
        assertThat(countChanges("UPDATE t SET id = id + 10")).isZero();
        assertThat(query("SELECT min(id) FROM t")).containsExactly("11");
    }

    @Test
    void needsSelectOnlyToReadAColumn() throws SQLException {
        String role = schemaName + "_editor";
        execute(
                "CREATE ROLE " + role,
                "GRANT USAGE ON SCHEMA " + schemaName + " TO " + role,
                "GRANT UPDATE ON t TO " + role,
                "SET ROLE " + role);
        assertThat(countChanges("UPDATE t SET note = 'x'")).isEqualTo(5);
        for (String sql : List.of(
                "DELETE FROM t",
                "UPDATE t SET id = id",
                "UPDATE t SET id = 1 WHERE part = 1",
                "UPDATE t SET id = 1 RETURNING t",
                "UPDATE t SET id = 1 RETURNING *",
                "UPDATE t SET id = (SELECT 1 WHERE t.part = 1)",
                "UPDATE t SET (id, note, part) = ROW(t.*)",
                "MERGE INTO t USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT VALUES (1)")) {
            assertFails(sql, "42501");
        }
        execute("RESET ROLE", "GRANT SELECT, DELETE ON t TO " + role, "SET ROLE " + role);
        assertThat(query("DELETE FROM t WHERE id = 1 RETURNING note")).containsExactly("x");
    }

    private int countChanges(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.executeUpdate(sql);
        }
    }

    private List<String> listFiles() throws SQLException {
        return query("SELECT file_id FROM system.files WHERE schema_name = '" + schemaName + "' ORDER BY 1");
    }
}
