package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What logic/statement/temporary.slt cannot show with one session. */
class TemporaryTableTest extends ClientTestBase {
    @Test
    void eachSessionHasItsOwnTable() throws SQLException {
        execute("CREATE USER " + schemaName + " PASSWORD 'password-for-tests'", "CREATE TEMP TABLE t AS SELECT 1 AS n");
        try (Connection other = openConnection(0, Map.of("user", schemaName, "password", "password-for-tests"))) {
            assertFails(other, "SELECT * FROM pg_temp.t", "42P01");
            assertThat(query(other, "SELECT count(*) FROM pg_class WHERE relpersistence = 't'"))
                    .containsExactly("0");
            query(other, "CREATE TEMP TABLE t AS SELECT 2 AS n");

            assertThat(query(other, "SELECT sum(n) FROM t")).containsExactly("2");
            assertThat(query("SELECT sum(n) FROM t")).containsExactly("1");
        }
    }

    @Test
    void filesAreDeletedWithTheirRowsOrTheirSession() throws SQLException {
        execute("CREATE TEMP TABLE t PARTITIONED BY (part) AS SELECT n, n % 3 AS part FROM generate_series(1, 9) n");
        List<String> truncatedIds = listFileIds();
        assertThat(countReplicas(truncatedIds)).isEqualTo(9);
        execute("TRUNCATE t", "INSERT INTO t VALUES (1, 1)");
        Await.waitUntil("the truncated files are deleted", () -> countReplicas(truncatedIds) == 0);

        List<String> remainingIds = listFileIds();
        assertThat(countReplicas(remainingIds)).isEqualTo(3);
        connection.close();
        Await.waitUntil("the files of the closed session are deleted", () -> countReplicas(remainingIds) == 0);
    }

    @Test
    void failedCommitUndoesTheTemporaryChangesToo() throws SQLException {
        execute(
                "CREATE TEMP TABLE t AS SELECT 1 AS n",
                "BEGIN",
                "INSERT OVERWRITE t VALUES (2)",
                "CREATE TABLE u AS TABLE t");
        cluster.executeSql(1, "CREATE TABLE " + schemaName + ".u (n int)");

        assertFails("COMMIT", "42P07");

        assertThat(query("SELECT n FROM t")).containsExactly("1");
    }

    @Test
    void viewIsDroppedWhenAnotherSessionDropsOrRetypesWhatItUses() throws SQLException {
        execute("CREATE TABLE u AS SELECT 1 AS a, 2 AS b, 3 AS c", "CREATE TABLE w (a int)");
        for (String column : List.of("a", "b", "c")) {
            execute("CREATE TEMP VIEW view_%1$s AS SELECT %1$s FROM u".formatted(column));
        }
        execute("CREATE VIEW nested AS TABLE view_a", "CREATE TEMP VIEW counter AS SELECT count(*) FROM w");
        try (Connection other = openConnection(1, Map.of())) {
            query(other, "ALTER TABLE u DROP a, ALTER b TYPE bigint, RENAME c TO d; DROP TABLE w");
        }

        assertThat(query("SHOW TABLES FROM pg_temp")).containsExactly("view_c|pg_temp_1|view");
        assertThat(query("SELECT c FROM view_c")).containsExactly("3");
    }

    @Test
    void manySmallInsertsAreMerged() throws SQLException {
        execute("CREATE TEMP TABLE t (n int)");
        for (int number = 1; number <= 70; number++) {
            execute(number < 40 ? "INSERT INTO t VALUES (" + number + ")" : "INSERT INTO t SELECT max(n) + 1 FROM t");
        }

        assertThat(query("SELECT count(*), sum(n) FROM t")).containsExactly("70|2485");
        assertThat(listFileIds()).hasSizeLessThanOrEqualTo(32);
    }

    private List<String> listFileIds() throws SQLException {
        return query("SELECT lpad(to_hex(file_id), 16, '0') FROM system.files WHERE schema_name = 'pg_temp_1'");
    }

    private static long countReplicas(List<String> fileIds) {
        return cluster.getWorkerNames().stream()
                .flatMap(name -> fileIds.stream()
                        .map(fileId -> cluster.getDataDirectory(name).resolve("files/files/" + fileId + ".parquet")))
                .filter(Files::exists)
                .count();
    }
}
