package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A dump restores generated views with the same rows, and no part of their text runs as a statement or a command. */
class ViewDumpTest extends ClientTestBase {
    private static final int VIEW_COUNT = 150;
    private static final List<String> TEXT_PARTS = List.of(
            "'",
            "\\",
            "\"",
            ";",
            "--",
            "/*",
            "*/",
            "\n",
            "\r",
            "$$",
            "$é$",
            ":ROW_COUNT",
            ":'DBNAME'",
            "\n\\.\n",
            "é",
            " ",
            "; CREATE TABLE injected (n int); --",
            "\n\\echo injected\n");
    private static final List<String> SEPARATORS = List.of(
            " ", "\n", "\r", "\r\n", "\f", " -- it's \\ ; \r", " -- \" $$ \n", "/* ' /* ; */ \\q \n */", "/*/ -- */");

    private final Random random = new Random(1);

    @Test
    void restoresGeneratedViewsAndRunsNothingElse() throws Exception {
        execute("CREATE TABLE t AS SELECT ARRAY[1, 2, 3] AS a, 2 AS row_count, 2 AS \"DBNAME\"");
        try (WireClient client = openWireClient()) {
            for (int index = 0; index < VIEW_COUNT; index++) {
                String sql = "CREATE VIEW v%d AS SELECT%s%s AS c,%s%s AS d FROM t%s"
                        .formatted(
                                index,
                                choose(SEPARATORS),
                                generateLiteral(),
                                choose(SEPARATORS),
                                generateItem(),
                                choose(SEPARATORS));
                client.sendBytes(WireClient.encodeMessage('Q', sql));
                assertThat(client.readSummaries('Z')).as(sql).containsExactly("C:CREATE VIEW", "Z:I");
            }
        }
        List<String> expectedRows = readViews();
        ProcessResult dump = runClient("", "pg_dump", "--schema=" + schemaName);
        assertThat(dump.exitStatus()).as(dump.output()).isZero();
        StringBuilder definitions = new StringBuilder();
        for (int index = 0; index < VIEW_COUNT; index++) {
            definitions.append(query("SHOW CREATE VIEW v" + index).getFirst()).append(";\n");
        }

        execute("DROP SCHEMA " + schemaName + " CASCADE");
        restoreWithPsql(dump.output(), expectedRows);
        execute("ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT * FROM old; DROP TABLE old CASCADE");
        restoreWithPsql(definitions.toString(), expectedRows);
    }

    @Test
    void dumpRefreshesMaterializedViewsInOrder() throws Exception {
        execute(
                "CREATE TABLE t AS SELECT 2 AS n",
                "CREATE MATERIALIZED VIEW z AS SELECT n * 2 AS n FROM t",
                "CREATE VIEW v AS TABLE z",
                "CREATE MATERIALIZED VIEW a AS SELECT n + 1 AS n FROM v");
        ProcessResult dump = runClient("", "pg_dump", "--schema=" + schemaName);
        assertThat(dump.exitStatus()).as(dump.output()).isZero();
        execute("DROP SCHEMA " + schemaName + " CASCADE");
        ProcessResult restore = runClient(
                dump.output() + "\\dm %s.*\n\\d+ %1$s.a\n".formatted(schemaName),
                "psql",
                "--no-psqlrc",
                "--quiet",
                "--set=ON_ERROR_STOP=on");
        assertThat(restore.exitStatus()).as(restore.output()).isZero();
        assertThat(restore.output()).contains("materialized view", "View definition");
        assertThat(query("TABLE a")).containsExactly("5");
    }

    @Test
    void dumpFailsForAViewThatWouldNotRestore() throws Exception {
        execute(
                "CREATE TABLE t AS SELECT 'a' AS name, now() AS at",
                "CREATE VIEW v AS SELECT name FROM t WHERE '2026-01-02' IN (name, at)");

        ProcessResult dump = runClient("", "pg_dump", "--schema=" + schemaName);

        assertThat(dump.exitStatus()).as(dump.output()).isOne();
        assertThat(dump.output()).contains("view " + schemaName + ".v cannot be dumped");
        assertThat(query("SELECT pg_get_viewdef('v')").getFirst()).contains("IN (name, at)");
        assertThat(runClient("", "pg_dump", "--schema=" + schemaName, "--exclude-table=" + schemaName + ".v")
                        .exitStatus())
                .isZero();
    }

    @Test
    void parallelRestoreKeepsRowsKeysAndGrants(@TempDir Path directory) throws Exception {
        execute("""
                CREATE TABLE t (id bigint PRIMARY KEY, a text, b text, c text, d text);
                INSERT INTO t SELECT id, md5(id::text) FROM generate_series(1, 100000) id;
                CREATE INDEX by_a ON t (a);
                CREATE ROLLUP counted AS SELECT b, count(*) FROM t GROUP BY b;
                CREATE MATERIALIZED VIEW m AS SELECT count(*) FROM t;
                CREATE POLICY p ON t USING (id > 1);
                ALTER TABLE t ENABLE ROW LEVEL SECURITY;
                GRANT SELECT (id, a, b, c, d) ON t TO PUBLIC""");
        String dumpPath = directory.resolve("dump").toString();
        assertThat(runClient("", "pg_dump", "--format=custom", "--schema=" + schemaName, "--file=" + dumpPath)
                        .exitStatus())
                .isZero();
        execute("DROP SCHEMA " + schemaName + " CASCADE");

        ProcessResult restore = runClient("", "pg_restore", "--jobs=4", "--dbname=nyala", dumpPath);
        assertThat(restore.exitStatus()).as(restore.output()).isZero();
        assertThat(query("SELECT count(*), (TABLE m) FROM t")).containsExactly("100000|100000");
        assertThat(query("SELECT count(attacl) FROM pg_attribute WHERE attrelid = 't'::regclass"))
                .containsExactly("5");
    }

    private void restoreWithPsql(String script, List<String> expectedRows) throws Exception {
        ProcessResult restore = runClient(script, "psql", "--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=on");
        assertThat(restore.exitStatus()).as(restore.output()).isZero();
        assertThat(restore.output()).doesNotContain("injected");
        assertThat(query("SHOW TABLES")).hasSize(VIEW_COUNT + 1);
        assertThat(readViews()).isEqualTo(expectedRows);
    }

    private List<String> readViews() throws Exception {
        List<String> rows = new ArrayList<>();
        for (int index = 0; index < VIEW_COUNT; index++) {
            rows.addAll(query("SELECT c, d::text FROM v" + index));
        }
        return rows;
    }

    private String generateItem() {
        return switch (random.nextInt(6)) {
            case 0 -> choose(List.of("a[1:ROW_COUNT]", "a[:ROW_COUNT]", "a[1:\"DBNAME\"]", "a[1:'2']", "a[1:2]"));
            case 1 -> "(SELECT 1 AS \"x" + generateText().replace("\"", "\"\"") + "\")";
            case 2 -> "text'" + generateText().replace("'", "''") + "'";
            default -> generateLiteral();
        };
    }

    private String generateLiteral() {
        String plainText = generateText().replace("'", "''");
        String escapedText = generateText().replace("\\", "\\\\").replace("'", "\\'");
        String continuation = choose(List.of("\n", "\r", " -- ' \n "));
        return switch (random.nextInt(7)) {
            case 0 -> "'" + plainText + "'";
            case 1 -> "E'" + escapedText + "'";
            case 2 -> "E'a'" + continuation + "'" + escapedText + "'";
            case 3 -> "'a'" + continuation + "'" + plainText + "'";
            case 4 -> "$ü€$" + generateText() + "$ü€$";
            case 5 -> "U&'\\0027" + plainText.replace("\\", "\\\\") + "'";
            default -> "N'" + plainText + "'";
        };
    }

    private String generateText() {
        StringBuilder text = new StringBuilder();
        for (int count = random.nextInt(5); count >= 0; count--) {
            text.append(choose(TEXT_PARTS));
        }
        return text.toString();
    }

    private String choose(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
