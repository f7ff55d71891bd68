package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** FOR SYSTEM_VERSION AS OF, FOR SYSTEM_TIME AS OF and UNDROP TABLE. */
class UndoTest extends ClientTestBase {
    private String firstVersion;

    @BeforeEach
    void createTable() throws SQLException {
        execute(
                "CREATE TABLE t (id integer, note text, part integer) PARTITIONED BY (part)",
                "INSERT INTO t VALUES (1, 'a', 1), (2, 'b', 1), (3, 'c', 2)");
        firstVersion = query("SELECT metadata_version()").getFirst();
    }

    @Test
    void everyWorkerReadsEachEarlierStateByVersionAndByTime() throws SQLException {
        Map<String, List<String>> rowsByClause = new LinkedHashMap<>();
        try (Connection other = openConnection(2, Map.of())) {
            query(other, "BEGIN; INSERT INTO t SELECT 9, NULL::text, 9");
            for (String sql : List.of(
                    "SELECT",
                    "UPDATE t SET part = 3 WHERE id = 1",
                    "ALTER TABLE t DROP note, ALTER id TYPE numeric(12,2)",
                    "ALTER TABLE t ADD note integer",
                    "INSERT INTO t VALUES (4, 2, 4), (5, 2, 5); DELETE FROM t WHERE id = 4",
                    "INSERT OVERWRITE t VALUES (6, 1, 6)",
                    "DROP TABLE t; UNDROP TABLE t",
                    "ALTER TABLE t DROP PARTITION (part = 2)",
                    "TRUNCATE t")) {
                execute(sql);
                List<String> rows = query("TABLE t ORDER BY id");
                rowsByClause.put(
                        "VERSION AS OF " + query("SELECT metadata_version()").getFirst(), rows);
                rowsByClause.put("TIME AS OF '" + query("SELECT now()").getFirst() + "'", rows);
            }
            query(other, "COMMIT; ALTER TABLE t RENAME TO u");
            for (Map.Entry<String, List<String>> entry : rowsByClause.entrySet()) {
                assertThat(query(
                                other,
                                "SELECT * FROM u FOR SYSTEM_" + entry.getKey() + " old WHERE old.id > 0 ORDER BY id"))
                        .as(entry.getKey())
                        .isEqualTo(entry.getValue());
            }
        }
    }

    @Test
    void oneStatementCombinesVersionsAndRestoresRows() throws SQLException {
        execute("DELETE FROM t WHERE id = 1", "BEGIN", "UPDATE t SET note = 'x'", "INSERT INTO t VALUES (4, 'd', 4)");
        assertThat(query("SELECT note FROM t FOR SYSTEM_TIME AS OF now() ORDER BY 1"))
                .containsExactly("b", "c");
        execute("PREPARE p AS SELECT (SELECT min(id) FROM t), min(id), count(*) FROM t a FOR SYSTEM_VERSION AS OF $1");
        assertThat(query("EXECUTE p (" + firstVersion + ")")).containsExactly("2|1|3");
        execute(
                "MERGE INTO t USING t FOR SYSTEM_VERSION AS OF " + firstVersion
                        + " s ON t.id = s.id WHEN MATCHED THEN UPDATE SET note = s.note WHEN NOT MATCHED THEN INSERT VALUES (s.*)",
                "COMMIT");
        assertThat(query("SELECT note FROM t ORDER BY id")).containsExactly("a", "b", "c", "d");
    }

    @Test
    void refusesWhatHasNoSuchVersion() throws SQLException {
        execute(
                "CREATE VIEW v AS TABLE t",
                "CREATE TEMP TABLE scratch (id integer)",
                "CREATE TABLE later (id integer)");
        String clause = " FOR SYSTEM_VERSION AS OF " + firstVersion;
        assertFails("SELECT FROM later" + clause, "42P01").hasMessageContaining("did not exist");
        for (String prefix : List.of(
                "SELECT FROM v",
                "SELECT FROM scratch",
                "SELECT FROM pg_class",
                "WITH t AS (TABLE t) SELECT FROM t",
                "CREATE VIEW w AS SELECT id FROM t")) {
            assertFails(prefix + clause, "0A000");
        }
        for (String value : List.of(
                "VERSION AS OF metadata_version() + 1",
                "VERSION AS OF -1",
                "VERSION AS OF NULL",
                "TIME AS OF now() + '1 hour'")) {
            assertFails("SELECT FROM t FOR SYSTEM_" + value, "22023");
        }
        assertFails("SELECT FROM t FOR SYSTEM_TIME AS OF DATE '2000-01-01'", "72000");
        assertFails("DELETE FROM t" + clause, "42601");
    }

    @Test
    void repeatableReadRefusesATimeAfterItsSnapshot() throws SQLException {
        execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE t");
        cluster.executeSql(1, "TRUNCATE " + schemaName + ".t");

        assertThat(query("SELECT count(*) FROM t FOR SYSTEM_TIME AS OF now()")).containsExactly("3");
        assertFails("SELECT count(*) FROM t FOR SYSTEM_TIME AS OF statement_timestamp()", "22023");
    }

    @Test
    void undropRestoresTheLatestTableOfAName() throws SQLException {
        assertFails("UNDROP TABLE t", "42P01");
        execute(
                "DROP TABLE t",
                "CREATE TABLE t AS SELECT 7 AS id",
                "DROP SCHEMA " + schemaName + " CASCADE",
                "CREATE SCHEMA " + schemaName);
        try (Connection other = openConnection(1, Map.of())) {
            execute("BEGIN", "UNDROP TABLE t");
            query(other, "UNDROP TABLE t");
            assertFails("COMMIT", "42P01");
        }
        assertFails("UNDROP TABLE t", "42P07");
        execute("ALTER TABLE t RENAME TO u; UNDROP TABLE " + schemaName + ".t; DELETE FROM t WHERE id = 2");
        assertThat(query("SELECT id FROM t UNION ALL TABLE u ORDER BY 1")).containsExactly("1", "3", "7");
        assertThat(query("SELECT note FROM t FOR SYSTEM_VERSION AS OF " + firstVersion))
                .hasSize(3);
    }

    @Test
    void currentPrivilegesApply() throws SQLException {
        String role = schemaName + "_reader";
        String readFirstVersion = "SELECT id FROM t FOR SYSTEM_VERSION AS OF " + firstVersion;
        execute(
                "CREATE ROLE " + role,
                "GRANT ALL ON SCHEMA " + schemaName + " TO " + role,
                "GRANT SELECT ON t TO " + role);
        String grantedVersion = query("SELECT metadata_version()").getFirst();
        execute("DROP TABLE t", "SET ROLE " + role);
        assertFails("UNDROP TABLE t", "42501");
        execute("RESET ROLE", "UNDROP TABLE t", "SET ROLE " + role);
        assertThat(query(readFirstVersion)).hasSize(3);
        execute("RESET ROLE", "REVOKE SELECT ON t FROM " + role, "SET ROLE " + role);
        assertFails("SELECT id FROM t FOR SYSTEM_VERSION AS OF " + grantedVersion, "42501");
    }
}
