package io.nyala.testing.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.NyalaCommand;
import io.nyala.external.export.LocalFileIo;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Iceberg's own reader, and an external table, read what nyala export writes. */
class IcebergExportTest extends LakeTestBase {
    private int retainedHours;

    @BeforeAll
    static void startServers() throws IOException {
        startCluster(1, "", Map.of());
    }

    @Test
    void writesOnlyChangedPartitionsAndEvolvesTheSchema() throws Exception {
        execute(
                "CREATE TABLE t PARTITIONED BY (region, is_late) AS SELECT i AS id, 'n' || i AS note, 1.5 AS total, (ARRAY['a/b', 'NULL', '', NULL])[i % 4 + 1] AS region, i > 4 AS is_late FROM generate_series(1, 12) i");
        assertExportMatches("12 rows", "8 of its 8", "v1.");
        assertExportMatches("0 of its 8", "v1.");
        execute("DELETE FROM t WHERE region = ''; INSERT INTO t VALUES (13, 'x', 2.5, 'a/b', true)");
        assertExportMatches("3 rows", "1 of its 6", "v2.");
        assertThat(loadTable().newScan().filter(Expressions.equal("id", 13)).planFiles())
                .hasSize(1);
        assertThat(loadTable().newScan().filter(Expressions.isNull("region")).planFiles())
                .hasSize(2);

        execute("ALTER TABLE t DROP note, ADD note text, ALTER id TYPE bigint; ALTER TABLE t RENAME id TO number");
        assertExportMatches("0 of its 6", "v3.");
        assertThat(directory.resolve("data").toFile().list()).hasSize(6);
        execute("ALTER TABLE t ALTER number TYPE numeric(22,1)");
        assertExportMatches("6 of its 6");
        execute("UPDATE t SET total = 0.125 WHERE number = 13");
        assertThat(runExport(0)).contains("6 of its 6");
        assertThat(IcebergTables.readRows(loadTable()))
                .contains("13.0|0.125|a/b|true|null", "1.0|1.500|NULL|false|null");
        execute("TRUNCATE t");
        assertExportMatches("0 of its 0");
        execute("DROP TABLE t; CREATE TABLE t AS SELECT 'other' AS id, true AS is_late");
        assertExportMatches("1 of its 1");
    }

    @Test
    void everyTypeSurvivesARoundTrip() throws Exception {
        execute("""
                CREATE TABLE t PARTITIONED BY (day, seen, price, ratio) AS SELECT DATE '1500-01-02' AS day, TIMESTAMPTZ '2026-01-02 03:04+01' AS seen,
                  -1.25::numeric(30,2) AS price, 0.5::real AS ratio, 1::smallint AS small, '{"a": 1}'::jsonb AS document, INTERVAL '1 mon 2 s' AS span,
                  gen_random_uuid() AS code, '\\x00'::bytea AS bytes, TIME '03:04' AS "a.b", ARRAY[1.5, NULL] AS numbers;
                ALTER TABLE t ADD stops struct(code int, tags map(text, int))[];
                UPDATE t SET stops = '[{"code": 1, "tags": {"k": 2}}]'::json::struct(code int, tags map(text, int))[]""");
        runExport(0);
        assertThat(IcebergTables.readRows(loadTable()))
                .singleElement()
                .asString()
                .startsWith("1500-01-02|2026-01-02T02:04Z|-1.25|0.5|1|{\"a\": 1}|1 mon 00:00:02|")
                .endsWith("|03:04:00|[1.5, null]|[Record(1, {k=2})]");
        execute("CREATE EXTERNAL TABLE e STORED AS ICEBERG LOCATION 'file://" + directory + "'");
        assertThat(queryRows("TABLE e")).isEqualTo(queryRows("TABLE t"));
    }

    /** pyiceberg cannot decode the four-byte bounds of a promoted column. */
    @Test
    void promotionRewritesTheBoundsOfKeptFiles() throws Exception {
        execute("CREATE TABLE t AS SELECT 1 AS id");
        assertExportMatches("1 of its 1");
        execute("ALTER TABLE t ALTER id TYPE bigint, ADD note text; ALTER TABLE t RENAME id TO number");
        assertExportMatches("0 of its 1");
        assertThat(loadTable().newScan().includeColumnStats().planFiles())
                .extracting(task -> task.file().upperBounds().get(1).remaining())
                .containsExactly(Long.BYTES);
    }

    @Test
    void repeatedExportCompletesOneThatCrashedBeforeItsVersionHint() throws Exception {
        execute("CREATE TABLE t AS SELECT 1 AS id");
        runExport(0);
        execute("INSERT INTO t VALUES (2)");
        runExport(0);
        Files.writeString(directory.resolve("metadata/version-hint.text"), "1");
        assertExportMatches("0 of its 1", "v2.");
    }

    @Test
    void recreatedClusterWithEqualFileIdsIsExportedAgain() throws Exception {
        try (LocalCluster first = LocalCluster.start(root.resolve("a"), 2, 1, 512L << 20, Map.of());
                LocalCluster second = LocalCluster.start(root.resolve("b"), 1, 1, 512L << 20, Map.of())) {
            first.executeSql(0, "CREATE TABLE t AS SELECT 'a' AS code");
            runExport(first.getSqlUrl(0), "t", 0);
            assertThat(IcebergTables.readRows(loadTable())).containsExactly("a");

            second.executeSql(0, "CREATE TABLE other AS SELECT 'b' AS code");
            assertThat(runExport(second.getSqlUrl(0), "other", 1)).contains("holds the export of table public.t");
            second.executeSql(0, "ALTER TABLE other RENAME TO t");
            runExport(second.getSqlUrl(0), "t", 0);
            assertThat(IcebergTables.readRows(loadTable())).containsExactly("b");

            runExport(first.getSqlUrl(0), "t", 0);
            first.executeSql(1, "ALTER TABLE t RENAME TO renamed; UPDATE renamed SET code = 'c'");
            runExport(first.getSqlUrl(1), "renamed", 0);
            assertThat(IcebergTables.readRows(loadTable())).containsExactly("c");
        }
    }

    @Test
    void leavesAForeignDirectoryUntouched() throws Exception {
        execute("CREATE TABLE t (id int)");
        writeParquet(directory.resolve("data/a.parquet"), "SELECT 1 AS id");
        assertThat(runExport(1)).contains("neither empty nor");
        assertThat(directory.toFile().list()).containsExactly("data");
    }

    @Test
    void numericColumnIsAddedAndDroppedWithoutANewTable() throws Exception {
        execute("CREATE TABLE t (spare numeric, total numeric); INSERT INTO t VALUES (1, 1.5)");
        runExport(0);
        UUID uuid = loadTable().uuid();
        for (String change : List.of("ADD fee numeric", "DROP spare", "DROP fee, ADD tip numeric")) {
            execute("ALTER TABLE t " + change);
            assertExportMatches("0 of its 1");
            assertThat(loadTable().uuid()).isEqualTo(uuid);
        }
    }

    @Test
    void replacedTableStaysReadableForTheRetentionPeriod() throws Exception {
        retainedHours = 1;
        execute("CREATE TABLE t AS SELECT 1.5::numeric AS total");
        runExport(0);
        Table firstTable = loadTable();
        for (String total : List.of("1.25", "2", "1.125", "3")) {
            execute("UPDATE t SET total = " + total);
            runExport(0);
        }
        assertThat(IcebergTables.readRows(firstTable)).containsExactly("1.5");
        retainedHours = 0;
        execute("UPDATE t SET total = 4");
        runExport(0);
        assertThat(directory.resolve("data").toFile().list()).hasSize(2);
    }

    @Test
    void exportOfAnotherTableIsNotReplaced() throws Exception {
        execute("CREATE TABLE other AS SELECT 1 AS id; CREATE TABLE t AS SELECT 2 AS id");
        runExport(cluster.getSqlUrl(0), schemaName + ".other", 0);
        assertThat(runExport(1)).contains("holds the export of table " + schemaName + ".other");
        assertThat(IcebergTables.readRows(loadTable())).containsExactly("1");

        execute("ALTER TABLE other RENAME TO renamed; UPDATE renamed SET id = 3");
        runExport(cluster.getSqlUrl(0), schemaName + ".renamed", 0);
        assertThat(IcebergTables.readRows(loadTable())).containsExactly("3");
    }

    @Test
    void directoryWithoutARecordedSourceAcceptsARotatedTable() throws Exception {
        execute("CREATE TABLE t AS SELECT 1 AS id");
        runExport(0);
        removeSource("v1");
        execute("ALTER TABLE t RENAME TO former; CREATE TABLE t AS SELECT 2 AS id");
        assertExportMatches("v2.");

        removeSource("v2");
        assertExportMatches("0 of its 1", "v3.");
        assertThat(runExport(cluster.getSqlUrl(0), schemaName + ".former", 1)).contains("holds the export");
    }

    @Test
    void plainExportStoresAKeyWhoseDirectoryOthersMisread() throws Exception {
        execute(
                "CREATE TABLE t PARTITIONED BY (_day, \"a b\", site) AS SELECT 1 AS id, 2 AS _day, 3 AS \"a b\", 4 AS site");
        Path tree = directory.resolve("tree");
        assertThat(NyalaCommand.createCommandLine()
                        .execute(
                                "export", "--url", cluster.getSqlUrl(0), "--table", schemaName + ".t", tree.toString()))
                .isZero();
        assertThat(tree.toFile().list()).containsExactly("site=4");
        assertThat(queryDuckDb("SELECT id, _day, \"a b\", site FROM '" + tree + "/*/*.parquet'"))
                .containsExactly("1|2|3|4");
    }

    /** Makes a version look like one of release 0.5. */
    @Test
    void structThatIsExportedAsTextIsWrittenAgainAfterAChangeOfItsType() throws Exception {
        execute("CREATE TABLE t (stop struct(dock int, wait interval)); INSERT INTO t VALUES (ROW(1, '1 hour'))");
        assertExportMatches("1 of its 1");
        execute("ALTER TABLE t RENAME stop TO last_stop");
        assertExportMatches("0 of its 1");
        execute("ALTER TABLE t ALTER last_stop TYPE struct(dock int, wait interval, note text)");
        assertExportMatches("1 of its 1");
    }

    private void removeSource(String version) throws IOException {
        Path path = directory.resolve("metadata/" + version + ".metadata.json");
        Files.writeString(path, Files.readString(path).replace("nyala.source", "other"));
    }

    private void assertExportMatches(String... expectedTexts) throws Exception {
        assertThat(runExport(0)).contains(expectedTexts);
        assertThat(IcebergTables.readRows(loadTable()))
                .map(row -> row.replace("true", "t").replace("false", "f"))
                .containsExactlyInAnyOrderElementsOf(queryRows("TABLE t"));
    }

    private Table loadTable() throws IOException {
        String version = Files.readString(directory.resolve("metadata/version-hint.text"));
        return new BaseTable(
                new StaticTableOperations(directory + "/metadata/v" + version + ".metadata.json", new LocalFileIo()),
                "t");
    }

    private String runExport(int expectedStatus) {
        return runExport(cluster.getSqlUrl(0), schemaName + ".t", expectedStatus);
    }

    private String runExport(String url, String tableName, int expectedStatus) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        int status = NyalaCommand.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(
                        "export",
                        "--url",
                        url,
                        "--table",
                        tableName,
                        "--format",
                        "iceberg",
                        "--retain-hours",
                        Integer.toString(retainedHours),
                        directory.toString());
        assertThat(status).as(output.toString()).isEqualTo(expectedStatus);
        return output.toString();
    }
}
