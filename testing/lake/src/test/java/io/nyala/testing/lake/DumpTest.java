package io.nyala.testing.lake;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.ResultSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** pg_dump and psql know the objects that belong to tables and schemas. */
class DumpTest extends LakeTestBase {
    @BeforeAll
    static void startServers() throws IOException {
        startCluster(1, "", Map.of());
    }

    @Test
    void restoresKeysIndexesRollupsAndMaterializedViews() throws Exception {
        execute("""
                CREATE TABLE t (gone int, id bigint, day date, code text, at timestamptz, kg int, gps struct(lat real), CONSTRAINT "t Key" PRIMARY KEY (day, id)) PARTITIONED BY (day);
                INSERT INTO t VALUES (0, 1, '2026-01-01', 'a', '2026-01-01 23:30Z', 5, NULL);
                CREATE INDEX by_code ON t (code);
                SET TimeZone = 'Europe/Oslo';
                CREATE ROLLUP daily AS SELECT at::date, sum(kg) FROM t WHERE kg > 0 GROUP BY 1;
                SET TIME ZONE 2; CREATE ROLLUP east AS SELECT at::date FROM t GROUP BY 1;
                SET TimeZone = 'UTC+3'; CREATE ROLLUP west AS SELECT at::date FROM t GROUP BY 1;
                SET TimeZone = 'Europe/Oslo';
                ALTER TABLE t DROP gone; ALTER TABLE t RENAME kg TO weight; ALTER TABLE t RENAME code TO "Code";
                CREATE MATERIALIZED VIEW m PARTITIONED BY (day) SORT BY (id) AS SELECT day, id, gps FROM t;
                CREATE INDEX ON m (id)""");
        assertThat(runPsql("\\d t\n\\d+ m\n\\di\n\\d " + schemaName + ".*"))
                .contains(
                        "\"t Key\" PRIMARY KEY, btree (day, id)",
                        "\"by_code\" btree (\"Code\")",
                        "\"daily\" rollup (SELECT at::date, sum(weight)",
                        "m_id_idx | index");
        try (ResultSet rows = connection.getMetaData().getIndexInfo(null, schemaName, "m", false, false)) {
            assertThat(rows.next()).isTrue();
            assertThat(rows.getString("COLUMN_NAME")).isEqualTo("id");
        }
        assertRestoreKeeps(
                "SHOW CREATE TABLE t",
                "SHOW PARTITIONS m",
                "TABLE m",
                "SELECT rollup_name, time_zone FROM system.rollups ORDER BY 1",
                "SELECT replace(indexdef, current_schema || '.', '') FROM pg_indexes WHERE schemaname = current_schema ORDER BY 1");
        assertThat(queryRows("EXPLAIN SELECT at::date, sum(weight) FROM t WHERE weight > 0 GROUP BY 1")
                        .toString())
                .contains("using rollup daily");
        assertFails("INSERT INTO t TABLE t", "23505");
    }

    @Test
    void restoresFunctionsAndTheOverloadsThatTheirCallersUse() throws Exception {
        execute("""
                CREATE ROLE author;
                CREATE TABLE t AS SELECT 7 AS kg;
                CREATE FUNCTION z(kg numeric, text) RETURNS numeric STRICT RETURN kg / 2;
                CREATE FUNCTION "A"(kg int) RETURNS numeric LANGUAGE sql AS $$ SELECT z(z(kg, ','), concat('a', (ARRAY[1, 2])[1])) + z(kg, '') $$;
                CREATE FUNCTION lat(gps struct(lat real)) RETURNS real RETURN (gps).lat;
                CREATE FUNCTION abs(text) RETURNS text RETURN 'own';
                CREATE VIEW v AS SELECT "A"(kg), z(kg, ''), abs(-kg) AS number, abs(kg::text) FROM t;
                CREATE POLICY heavy ON t USING (z(kg, '') > 3);
                ALTER TABLE t ENABLE ROW LEVEL SECURITY;
                CREATE FUNCTION z(int, text) RETURNS numeric RETURN 0;
                ALTER FUNCTION z(int, text) OWNER TO author""");
        execute("GRANT USAGE ON SCHEMA " + schemaName + " TO author; GRANT SELECT ON t TO author");
        assertThat(runPsql("\\df\n\\df+")).contains("kg numeric, text", "author");
        assertRestoreKeeps("TABLE v", "SELECT z(NULL::numeric, ''), lat(NULL)");
        assertThat(queryRows("SHOW FUNCTIONS")).hasSize(5).anyMatch(row -> row.contains("z(integer, text)|author"));
        execute("SET ROLE author");
        assertThat(queryRows("TABLE t")).containsExactly("7");
        assertFails("ALTER FUNCTION lat OWNER TO author", "42501");
        assertFails("ALTER FUNCTION z(int, text) OWNER TO admin", "42501");
    }

    @Test
    void restoresExternalTablesWithoutTheirRows() throws Exception {
        writeParquet(directory.resolve("k=1/a.parquet"), "SELECT 'first row' AS code, {'lat': 1} AS gps");
        String source = " STORED AS PARQUET LOCATION 'file://" + directory + "'";
        execute("CREATE EXTERNAL TABLE e" + source + " WITH (allow_rounding = true)");
        writeParquet(directory.resolve("k=2/b.parquet"), "SELECT 2 AS added, 'b' AS code");
        execute("REFRESH TABLE e; CREATE EXTERNAL TABLE declared (code varchar(9))" + source);
        execute("CREATE POLICY p ON e USING (k = 1); ALTER TABLE e ENABLE ROW LEVEL SECURITY");
        assertThat(
                        assertRestoreKeeps(
                                "SHOW CREATE TABLE e",
                                "SHOW CREATE TABLE declared",
                                "SELECT * FROM e ORDER BY k",
                                "SELECT policyname, rowsecurity FROM pg_policies JOIN pg_tables USING (tablename) WHERE tablename = 'e'"))
                .doesNotContain("first row");
        // pg_dump 18 adds this statement.
        execute("ALTER TABLE e SET ACCESS METHOD parquet; ALTER TABLE e SET ACCESS METHOD \"parquet\"");
        assertFails("ALTER TABLE e SET ACCESS METHOD heap", "0A000");
    }

    /** Returns the dump. */
    private String assertRestoreKeeps(String... queries) throws Exception {
        Map<String, List<String>> expectedRows = new HashMap<>();
        for (String query : queries) {
            expectedRows.put(query, queryRows(query));
        }
        String dump =
                runClient("", "pg_dump", "--clean", "--if-exists", "--schema=" + schemaName, cluster.getSqlUrl(0));
        String quotedDump = runClient(
                "",
                "pg_dump",
                "--clean",
                "--if-exists",
                "--quote-all-identifiers",
                "--schema=" + schemaName,
                cluster.getSqlUrl(0));
        execute("DROP SCHEMA " + schemaName + " CASCADE");
        runPsql(dump);
        // Each further restore drops the objects of the one before.
        for (String script : List.of(dump, quotedDump)) {
            runPsql(script);
            for (String query : queries) {
                assertThat(queryRows(query)).as(query).isNotEmpty().isEqualTo(expectedRows.get(query));
            }
        }
        return dump;
    }

    private String runPsql(String script) throws Exception {
        return runClient(
                "SET search_path = " + schemaName + ";\n" + script,
                "psql",
                "--no-psqlrc",
                "--set=ON_ERROR_STOP=on",
                cluster.getSqlUrl(0));
    }

    private static String runClient(String input, String... command) throws Exception {
        Process process = new ProcessBuilder(command)
                .redirectInput(Files.writeString(root.resolve("input"), input).toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as("%s%n%s", output, input).isZero();
        return output;
    }
}
