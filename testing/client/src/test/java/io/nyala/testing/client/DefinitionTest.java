package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DefinitionTest extends ClientTestBase {
    @Test
    void alteredTableKeepsRenamedDataAndForgetsDroppedData() throws SQLException {
        execute(
                "CREATE TABLE t (id int NOT NULL, note text, day date) PARTITIONED BY (day)",
                "INSERT INTO t VALUES (1, 'a', '2026-01-01')",
                "ALTER TABLE t RENAME COLUMN id TO key",
                "ALTER TABLE t DROP COLUMN note, ADD COLUMN note text, ALTER COLUMN key TYPE bigint",
                "ALTER TABLE t RENAME TO u",
                "INSERT INTO u VALUES (3000000000, '2026-01-02', 'b')");

        assertThat(query("SELECT * FROM u ORDER BY key"))
                .containsExactly("1|2026-01-01|null", "3000000000|2026-01-02|b");
        assertThat(query("DESCRIBE u")).containsExactly("key|bigint|f|f", "day|date|t|t", "note|text|t|f");
    }

    @Test
    void reportsInvalidDefinitions() throws SQLException {
        execute(
                "CREATE TABLE t (id int NOT NULL, day date, note text) PARTITIONED BY (day)",
                "CREATE VIEW v AS SELECT id FROM t");

        assertFails("CREATE TABLE t (a int)", "42P07");
        assertFails("CREATE TABLE u (a int, a int)", "42701");
        assertFails("CREATE TABLE u (a int) PARTITIONED BY (b)", "42703");
        assertFails("CREATE TABLE absent.u (a int)", "3F000");
        assertFails("CREATE TABLE pg_catalog.u (a int)", "42501");
        assertFails("CREATE SCHEMA system", "42939");
        assertFails("CREATE UNIQUE INDEX ON t (id)", "0A000");
        assertFails("DROP TABLE absent", "42P01");
        assertFails("DROP TABLE v", "42809");
        assertFails("DROP TABLE t", "2BP01");
        assertFails("DROP SCHEMA " + schemaName, "2BP01");
        assertFails("ALTER TABLE t ADD COLUMN id int", "42701");
        assertFails("ALTER TABLE t DROP COLUMN id", "2BP01");
        assertFails("ALTER TABLE t DROP PARTITION (id = 1)", "42P10");
        assertFails("INSERT INTO v VALUES (1)", "42809");
        assertFails("INSERT INTO t VALUES (NULL, NULL)", "23502");
        assertFails("INSERT INTO t SELECT NULL, NULL FROM generate_series(1, 2)", "23502");
    }

    @Test
    void conditionalStatementsSkipWithoutError() throws SQLException {
        execute(
                "CREATE TABLE t (id int)",
                "CREATE TABLE IF NOT EXISTS t (other text)",
                "CREATE TABLE IF NOT EXISTS t AS SELECT 1",
                "ALTER TABLE t ADD COLUMN IF NOT EXISTS id text, DROP COLUMN IF EXISTS absent",
                "ALTER TABLE IF EXISTS absent ADD COLUMN id text",
                "DROP TABLE IF EXISTS absent, absent.t");

        assertThat(query("DESCRIBE t")).containsExactly("id|integer|t|f");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("0");
    }

    /** The join is estimated as large, so each input of the union gets a Write of its own. */
    @Test
    void severalWritesOfOneStatementUseDistinctFileIds() throws SQLException {
        execute(
                "CREATE TABLE source AS SELECT id, md5(id::text) AS code FROM generate_series(1, 3000) id",
                "INSERT INTO source SELECT id, md5(id::text) FROM generate_series(3001, 6000) id",
                "CREATE TABLE target (id bigint, code text)");
        String rows = "SELECT a.id, b.code FROM source a JOIN source b ON a.id + b.id <= 3 UNION ALL SELECT 0, 'x'";
        assertThat(query("EXPLAIN INSERT INTO target " + rows))
                .filteredOn(line -> line.contains("Write ["))
                .hasSizeGreaterThan(1);

        execute("INSERT INTO target " + rows);

        assertThat(query("TABLE target")).hasSize(4).containsExactlyInAnyOrderElementsOf(query(rows));
    }

    @Test
    void overwriteReplacesOnlyWrittenPartitions() throws SQLException {
        execute(
                "CREATE TABLE t PARTITIONED BY (part) AS SELECT n, n % 3 AS part FROM generate_series(1, 9) n",
                "INSERT OVERWRITE t SELECT n * 10, part FROM t WHERE n = 4");

        assertThat(query("SELECT part, sum(n) FROM t GROUP BY 1 ORDER BY 1")).containsExactly("0|18", "1|40", "2|15");
    }

    @Test
    void dropsPartitionsByValueRangeAndNull() throws SQLException {
        execute(
                "CREATE TABLE t (n int, day int, region text) PARTITIONED BY (day, region)",
                "INSERT INTO t VALUES (1, 1, 'a'), (2, 1, 'b'), (3, 2, 'a'), (4, 3, NULL), (5, 3, 'a'), (6, 4, 'b'), (7, 5, 'b')");
        assertFails("ALTER TABLE t DROP PARTITION (day = 3.6)", "22023");
        assertFails("ALTER TABLE t DROP PARTITION (region = NULL)", "22004");

        execute(
                "ALTER TABLE t DROP PARTITION (day = 1)",
                "ALTER TABLE t DROP PARTITION (region IS NULL)",
                "ALTER TABLE t DROP PARTITION (day > 2, day <= 4)");

        assertThat(query("SELECT n FROM t ORDER BY n")).containsExactly("3", "7");
        assertThat(query("SHOW PARTITIONS t"))
                .satisfiesExactly(
                        row -> assertThat(row).startsWith("2|a|1|1|"),
                        row -> assertThat(row).startsWith("5|b|1|1|"));
        execute("TRUNCATE t");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            int[] | '{1,2}' | '{1,NULL}' | = ARRAY[1, 2] | 2,3
            int[] | '{}' | '{1}' | > '{}' | 1,3
            numeric(5,2)[] | '{1.5}' | '{2}' | = ARRAY[1.50] | 2,3
            varchar(3)[] | '{"a,b"}' | '{a,b}' | = '{a,b}' | 1,3
            char(3)[] | '{a}' | '{b}' | = '{"a "}' | 2,3
            date[] | '{2026-01-01}' | '{2026-01-02}' | <> '{2026-01-01}' | 1,3
            """)
    void dropsPartitionsByAnArrayKey(String type, String first, String second, String condition, String expectedIds)
            throws SQLException {
        execute(
                "CREATE TABLE t (id int, tags %s) PARTITIONED BY (tags)".formatted(type),
                "INSERT INTO t VALUES (1, %s), (2, %s), (3, NULL)".formatted(first, second),
                "BEGIN",
                "SET LOCAL load_label = 'monday'",
                "ALTER TABLE t DROP PARTITION (tags %s)".formatted(condition),
                "COMMIT");

        assertThat(String.join(",", query("SELECT id FROM t ORDER BY id"))).isEqualTo(expectedIds);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'{1.499}'", "ARRAY[1.499]"})
    void roundedArrayDropsNoPartition(String value) throws SQLException {
        execute(
                "CREATE TABLE t (id int, rates numeric(5,2)[]) PARTITIONED BY (rates)",
                "INSERT INTO t VALUES (1, '{1.5}')");

        assertFails("ALTER TABLE t DROP PARTITION (rates = %s)".formatted(value), "22023");
    }

    @Test
    void viewsKeepTheirColumnsAndDropWithCascade() throws SQLException {
        execute(
                "CREATE TABLE t AS SELECT 1 AS a, 2 AS b",
                "CREATE VIEW v AS SELECT * FROM t",
                "CREATE VIEW w (x) AS SELECT a FROM v",
                "ALTER TABLE t ADD COLUMN c int",
                "CREATE OR REPLACE VIEW w (x, y) AS SELECT a, b FROM v");
        assertFails("CREATE OR REPLACE VIEW w AS SELECT 'text' AS x", "42P16");

        assertThat(query("SELECT * FROM v")).containsExactly("1|2");
        assertThat(query("SELECT x + y FROM w")).containsExactly("3");
        assertThat(query("SHOW TABLES LIKE 'w%'")).containsExactly("w|" + schemaName + "|view");
        execute(
                "DROP VIEW v, w",
                "CREATE VIEW v AS SELECT a FROM t",
                "ALTER TABLE t DROP COLUMN b",
                "DROP TABLE t CASCADE");
        assertThat(query("SHOW TABLES")).isEmpty();
    }

    @Test
    void showCreateTableRecreatesTheTable() throws SQLException {
        execute(
                "CREATE TABLE \"Odd \"\"name\" (\"select\" numeric(12,2) NOT NULL, tags text[], day date) PARTITIONED BY (day)");
        List<String> statement = query("SHOW CREATE TABLE \"Odd \"\"name\"");

        execute("DROP TABLE \"Odd \"\"name\"", statement.getFirst());

        assertThat(query("SHOW CREATE TABLE \"Odd \"\"name\"")).isEqualTo(statement);
        assertThat(statement.getFirst()).contains("\"select\" numeric(12,2) NOT NULL", "PARTITIONED BY (day)");
    }

    @Test
    void createTableAsWidensComputedNumericsOnly() throws SQLException {
        execute(
                "CREATE TABLE t AS SELECT 1.5 AS computed, 1.5::numeric(4,2) AS declared",
                "INSERT INTO t VALUES (12345.5, 1)");

        assertThat(query("DESCRIBE t")).containsExactly("computed|numeric|t|f", "declared|numeric(4,2)|t|f");
    }

    @Test
    void replacementChangesTheScaleOfAViewColumnThatAnotherViewUses() throws SQLException {
        execute(
                "CREATE TABLE price (amount numeric(6,2))",
                "INSERT INTO price VALUES (1.01)",
                "CREATE VIEW gross AS SELECT amount * 1.2 AS amount FROM price",
                "CREATE VIEW report AS SELECT amount, amount::numeric(4,1) AS rounded FROM gross",
                "CREATE VIEW summary AS SELECT r.amount + g.amount AS total FROM report r, gross g",
                "CREATE VIEW amounts AS SELECT array_agg(total) AS totals FROM summary",
                "CREATE VIEW records AS SELECT r FROM report r",
                "CREATE TEMP VIEW mine AS SELECT (r).amount FROM records",
                "COMMENT ON VIEW report IS 'kept'",
                "ALTER VIEW gross RENAME amount TO charge");

        execute("CREATE OR REPLACE VIEW gross AS SELECT amount * 1.195 AS charge FROM price");

        assertThat(query("SELECT *, obj_description('report'::regclass) FROM report, summary, amounts, mine"))
                .containsExactly("1.20695|1.2|2.41390|{2.41390}|1.20695|kept");
        assertThat(query("DESCRIBE report")).containsExactly("amount|numeric(10,5)|t|f", "rounded|numeric(4,1)|t|f");
        assertFails("DROP VIEW gross", "2BP01");
        assertFails("DROP VIEW summary", "2BP01");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            varchar(5) | varchar(3)
            varchar(5)[] | varchar(3)[]
            struct(a numeric(5,2)) | struct(b numeric(5,2))
            struct(a numeric(5,2)) | struct(a int)
            """)
    void replacementChangesNoOtherPartOfAType(String type, String otherType) throws SQLException {
        execute("CREATE VIEW v AS SELECT NULL::%s AS value".formatted(type));

        assertFails("CREATE OR REPLACE VIEW v AS SELECT NULL::%s AS value".formatted(otherType), "42P16");
    }

    @Test
    void replacementRetypesTheViewsThatSelectFromAWholeRowWithLaterFields() throws SQLException {
        String replacement = "CREATE OR REPLACE VIEW gross AS SELECT price, price * %s AS total%s FROM net";
        execute(
                "CREATE TABLE net (price numeric(6,2)); INSERT INTO net VALUES (1.01)",
                "CREATE VIEW gross AS SELECT price FROM net",
                "CREATE VIEW records AS SELECT gross FROM gross",
                "CREATE VIEW same_records AS TABLE records",
                replacement.formatted("1.2", ""),
                "CREATE VIEW totals AS SELECT (gross).total FROM same_records",
                "CREATE VIEW report AS SELECT total, gross, net FROM gross, net",
                "ALTER TABLE net ADD note text");

        execute(replacement.formatted("1.195", ", 1 AS extra"));

        assertThat(query("SELECT totals.total, report.total FROM totals, report"))
                .containsExactly("1.20695|1.20695");
    }

    @Test
    void replacementRetypesTheDependentViewsOfOtherOwners() throws SQLException {
        String roleName = schemaName + "_owner";
        execute(
                "CREATE VIEW rate AS SELECT 1.2 AS value",
                "CREATE VIEW secret AS SELECT 2 AS factor",
                "CREATE VIEW report AS SELECT value * factor AS value FROM rate, secret",
                "CREATE ROLE " + roleName,
                "GRANT ALL ON SCHEMA %s TO %s".formatted(schemaName, roleName),
                "ALTER VIEW rate OWNER TO " + roleName);

        execute("SET ROLE " + roleName, "CREATE OR REPLACE VIEW rate AS SELECT 1.195 AS value");

        assertFails("TABLE report", "42501");
        execute("RESET ROLE");
        assertThat(query("TABLE report")).containsExactly("2.390");
    }

    @Test
    void replacementDoesNotLeaveAConcurrentViewWithTheEarlierScale() throws SQLException {
        execute(
                "CREATE VIEW rate AS SELECT 1.2 AS value",
                "BEGIN",
                "CREATE OR REPLACE VIEW rate AS SELECT 1.195 AS value");
        cluster.executeSql(1, "CREATE VIEW %1$s.report AS TABLE %1$s.rate".formatted(schemaName));

        assertFails("COMMIT", "40001");
    }

    @Test
    void concurrentColumnAdditionsBothSucceed() throws SQLException {
        execute("CREATE TABLE t (a int)", "BEGIN", "ALTER TABLE t ADD COLUMN b int");
        cluster.executeSql(1, "ALTER TABLE " + schemaName + ".t ADD COLUMN c int");

        execute("COMMIT");

        assertThat(query("DESCRIBE t")).extracting(row -> row.charAt(0)).containsExactly('a', 'c', 'b');
    }

    @Test
    void explainRunsTheStatementOnlyWithAnalyze() throws SQLException {
        execute("CREATE TABLE t (n int)", "EXPLAIN INSERT INTO t VALUES (1)");

        assertThat(query("EXPLAIN ANALYZE INSERT INTO t VALUES (2)"))
                .anyMatch(line -> line.startsWith("Execution Time"));
        assertThat(query("SELECT n FROM t")).containsExactly("2");
    }

    @Test
    void systemTablesDescribeNodesPartitionsFilesAndQueries() throws SQLException {
        execute(
                "CREATE TABLE t PARTITIONED BY (part) AS SELECT n, n % 2 AS part FROM generate_series(1, 5) n",
                "SELECT sum(n) AS marker FROM t");
        String condition = " WHERE table_name = 't' AND schema_name = current_schema ORDER BY 1";

        assertThat(query("SELECT count(*) FROM system.nodes WHERE state = 'alive' AND incarnation > 0"))
                .containsExactly("3");
        assertThat(query("SELECT partition, row_count FROM system.partitions" + condition))
                .containsExactly("part=0|2", "part=1|3");
        assertThat(query("SELECT DISTINCT replica_count FROM system.files" + condition))
                .containsExactly("3");
        assertThat(
                        cluster.executeSql(
                                1,
                                "SELECT state, user_name, attempt_count FROM system.queries WHERE text LIKE 'SELECT sum(n) AS marker%'"))
                .containsExactly(List.of("finished", "admin", "1"));
    }

    @Test
    void createTableAsKeepsOnlyDeclaredNumericModifiers() throws SQLException {
        execute(
                "CREATE TABLE prices (price numeric(6,2))",
                "INSERT INTO prices VALUES (1.5)",
                "CREATE TABLE derived AS SELECT price::numeric AS bare, *, price::numeric(9,1) AS declared FROM (SELECT price, price * 2 AS doubled, ARRAY[price] AS list, count(*) AS row_count FROM prices GROUP BY 1) AS grouped",
                "CREATE TABLE combined AS SELECT price, price AS mixed FROM prices UNION SELECT price, 1.25 FROM prices",
                "INSERT INTO derived VALUES (0.12345, 0.12345, 0.12345, ARRAY[0.12345], 1, 0.12345)",
                "INSERT INTO combined VALUES (0.12345, 0.12345)");
        assertThat(query("SELECT * FROM derived ORDER BY 1"))
                .containsExactly("0.12345|0.12|0.12345|{0.12345}|1|0.1", "1.50|1.50|3.00|{1.50}|1|1.5");
        assertThat(query("SELECT * FROM combined WHERE price < 1")).containsExactly("0.12|0.12345");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ALTER TABLE padded DROP PARTITION (code <> 'NO') | 1,2,4
            ALTER TABLE padded DROP PARTITION (code = 'NO') | 3,4
            ALTER TABLE padded DROP PARTITION (code > 'NO  ') | 1,2,4
            ALTER TABLE padded DROP PARTITION (code IS NULL) | 1,2,3
            INSERT OVERWRITE padded VALUES (5, 'NO') | 3,4,5
            """)
    void partitionKeyOfBpcharComparesWithoutItsPadding(String sql, String expectedIds) throws SQLException {
        execute(
                "CREATE TABLE padded (id int, code bpchar) PARTITIONED BY (code)",
                "INSERT INTO padded VALUES (1, 'NO '), (2, 'NO  '), (3, 'SWE'), (4, NULL)",
                "BEGIN",
                sql,
                "COMMIT");

        assertThat(String.join(",", query("SELECT id FROM padded ORDER BY id"))).isEqualTo(expectedIds);
    }

    @Test
    void replacementChangesTheScaleOfAViewColumn() throws SQLException {
        String replacement = "CREATE OR REPLACE VIEW gross AS SELECT 1 AS id, sum(price * %s) AS total FROM net";
        execute("CREATE TABLE net (price numeric(6,2))", "INSERT INTO net VALUES (1.01)", replacement.formatted("1.2"));
        execute("CREATE VIEW ids AS SELECT id FROM gross", replacement.formatted("1.195"));
        assertThat(query("SELECT total FROM gross")).containsExactly("1.20695");

        execute("CREATE VIEW report AS SELECT total FROM gross");
        execute(replacement.formatted("1.1955"));
        assertThat(query("SELECT total FROM report")).containsExactly("1.207455");
    }
}
