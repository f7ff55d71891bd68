package io.nyala.testing.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.common.FileTrees;
import io.nyala.testing.harness.Await;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** External tables over trees that DuckDB has written to a shared directory. */
class ParquetTreeTest extends LakeTestBase {
    private static final String SHIPMENTS =
            "SELECT i AS id, 'code ' || i % 7 AS code, (i / 4)::decimal(10,2) AS price, DATE '2026-01-01' + (i // 100000)::int AS day FROM range(300000) r(i)";

    /** Without a cache, every query reads the files. */
    @BeforeAll
    static void startServers() throws IOException {
        startCluster(2, "", Map.of("external-cache-size", "1k", "compaction-delay", "1s"));
    }

    @BeforeEach
    void disableQueryCache() throws SQLException {
        execute("SET query_cache = off");
    }

    @Test
    void rollupCoversTheFilesThatQueriesRead() throws Exception {
        writeParquet(directory, SHIPMENTS, "PARTITION_BY day");
        execute(formatCreate("e"));
        execute("CREATE ROLLUP totals AS SELECT code, sum(price) FROM e GROUP BY 1");
        String query = "SELECT code, sum(price) FROM e GROUP BY 1 ORDER BY 1";
        Await.waitUntil(
                "all files are covered",
                () -> queryRows("EXPLAIN ANALYZE " + query).toString().contains("rollup files=3"));
        FileTrees.deleteTree(directory);
        writeParquet(directory, SHIPMENTS + " WHERE i % 3 = 0", "PARTITION_BY day");
        execute("REFRESH TABLE e");
        assertThat(queryRows(query))
                .isEqualTo(queryDuckDb("WITH e AS (FROM '%s/*/*.parquet') %s".formatted(directory, query)));
    }

    @Test
    void answersLikeDuckDbAndPrunes() throws Exception {
        writeParquet(directory, SHIPMENTS, "PARTITION_BY day", "ROW_GROUP_SIZE 30000");
        execute(formatCreate("e"));
        execute("CREATE TABLE copied PARTITIONED BY (day) AS TABLE e");
        for (String query : List.of(
                "SELECT day, code, count(*), sum(price), min(id) FROM e GROUP BY 1, 2 ORDER BY 1, 2",
                "SELECT id, code, day FROM e WHERE id = 123456",
                "SELECT id FROM e ORDER BY price DESC LIMIT 3",
                "SELECT count(*), min(id), max(code) FROM e",
                "SELECT count(*), sum(b.price) FROM e a JOIN e b ON a.id = b.id * 2 WHERE b.id < 500")) {
            List<String> expected = queryDuckDb("WITH e AS (FROM '%s/*/*.parquet') %s".formatted(directory, query));
            assertThat(queryRows(query)).isEqualTo(expected);
            assertThat(queryRows("WITH e AS (TABLE copied) " + query)).isEqualTo(expected);
        }
        assertFails("ALTER TABLE e SET (retention = '1 day')", "42P16");
        assertFails("ALTER TABLE e ADD PRIMARY KEY (id, day)", "0A000");
        FileTrees.deleteTree(directory.resolve("day=2026-01-01"));
        assertThat(queryRows("SELECT max(code) FROM e WHERE day > '2026-01-01'"))
                .containsExactly("code 6");
        assertThat(queryRows("SELECT code FROM e WHERE id = 210000")).containsExactly("code 0");
    }

    @Test
    void refreshWidensAColumnToHoldOldAndNewFiles() throws Exception {
        writeParquet(directory.resolve("k=1/a.parquet"), "SELECT [{'a': 1}] AS stops, 1.5 AS price");
        execute(formatCreate("e"));
        writeParquet(directory.resolve("k=2/b.parquet"), "SELECT [{'b': 'x'}] AS stops");
        execute("REFRESH TABLE e");
        assertThat(queryRows("SELECT (stops[1]).a, (stops[1]).b FROM e ORDER BY k"))
                .containsExactly("1|null", "null|x");
        writeParquet(directory.resolve("k=null/c.parquet"), "SELECT 0.25::decimal(2,2) AS price");
        execute("REFRESH TABLE e");
        assertThat(queryRows("SELECT k, price FROM e WHERE price > 0 ORDER BY k"))
                .containsExactly("1|1.50", "null|0.25");
    }

    @Test
    void columnWithoutATypeTakesThatOfItsFirstValues() throws Exception {
        Files.copy(Path.of("src/test/resources/null-column.parquet"), directory.resolve("a.parquet"));
        execute(formatCreate("e"));
        writeParquet(directory.resolve("b.parquet"), "SELECT 2 AS id, 5 AS weight");
        assertThat(execute("REFRESH TABLE e")).singleElement().asString().contains("\"weight\"", "integer");
        assertThat(queryRows("SELECT sum(weight), count(weight), count(*) FROM e"))
                .containsExactly("5|1|2");
        assertThat(execute("REFRESH TABLE e")).isEmpty();
    }

    @Test
    void columnWithoutATypeTakesThatOfAnOverwrittenFile() throws Exception {
        Path file = Files.copy(Path.of("src/test/resources/null-column.parquet"), directory.resolve("a.parquet"));
        execute(formatCreate("e"));
        Files.delete(file);
        writeParquet(file, "SELECT 2 AS id, 5 AS weight");
        execute("REFRESH TABLE e");
        assertThat(queryRows("SELECT id, weight + 1 FROM e")).containsExactly("2|6");
    }

    @Test
    void textColumnWithValuesIsNotReplaced() throws Exception {
        Files.copy(Path.of("src/test/resources/null-column.parquet"), directory.resolve("a.parquet"));
        execute(formatCreate("e"));
        writeParquet(directory.resolve("b.parquet"), "SELECT 2 AS id, 'heavy' AS weight");
        execute("REFRESH TABLE e");
        writeParquet(directory.resolve("c.parquet"), "SELECT 3 AS id, 5 AS weight");
        assertThat(catchThrowable(() -> execute("REFRESH TABLE e"))).hasMessageContaining("c.parquet");
        assertThat(queryRows("SELECT max(weight) FROM e")).containsExactly("heavy");
    }

    /** Only a URI gives a Path bytes that its string form cannot express. */
    @Test
    void refreshRefusesAFileNameThatIsNotUtf8() throws Exception {
        writeParquet(directory.resolve("a.parquet"), "SELECT 1 AS id");
        execute(formatCreate("e"));
        Path latin1Path = Path.of(URI.create(directory.toUri() + "m%FCnchen.parquet"));
        Files.copy(directory.resolve("a.parquet"), latin1Path);
        assertFails("REFRESH TABLE e", "22021");

        Files.move(latin1Path, Path.of(URI.create(directory.toUri() + "m%C3%BCnchen.parquet")));
        execute("REFRESH TABLE e");
        assertThat(queryRows("SELECT sum(id) FROM e")).containsExactly("2");
    }

    @Test
    void refreshWarnsOfIgnoredDirectoriesAndOfAnEmptyLocation() throws Exception {
        writeParquet(directory.resolve("k=1/a.parquet"), "SELECT 1 AS id");
        execute(formatCreate("e"));
        writeParquet(directory.resolve("k=1/hour=3/b.parquet"), "SELECT 2 AS id");
        assertThat(execute("REFRESH TABLE e")).singleElement().asString().contains("\"hour\"");
        FileTrees.deleteTree(directory.resolve("k=1"));
        assertThat(execute("REFRESH TABLE e")).singleElement().asString().contains("has no data files");
    }

    @Test
    void refreshCommitsOnlyWhatHasChanged() throws Exception {
        writeParquet(directory.resolve("k=1/a.parquet"), "SELECT 1 AS id");
        Path removed = writeParquet(directory.resolve("k=1/b.parquet"), "SELECT 2 AS id");
        execute(formatCreate("e"));
        String version = queryRows("SELECT metadata_version()").getFirst();
        String fileIds = "SELECT file_id FROM system.files WHERE schema_name = '" + schemaName + "' ORDER BY 1";
        List<String> initialIds = queryRows(fileIds);
        // A restore waits for the files with too few replicas, and the web page reports them as lost.
        assertThat(queryRows("SELECT DISTINCT replica_count, live_replica_count FROM system.files WHERE schema_name = '"
                        + schemaName + "'"))
                .containsExactly("null|null");
        execute("REFRESH TABLE e");
        assertThat(queryRows(fileIds)).isEqualTo(initialIds);

        Files.delete(removed);
        writeParquet(directory.resolve("k=2/c.parquet"), "SELECT 5000000000 AS id, 'new' AS note");
        Files.writeString(directory.resolve("k=2/d.parquet._COPYING_"), "unfinished");
        Files.createFile(directory.resolve("_SUCCESS"));
        execute("REFRESH TABLE e");
        assertThat(queryRows("SELECT * FROM e ORDER BY id")).containsExactly("1|1|null", "5000000000|2|new");
        assertThat(queryRows(fileIds)).hasSize(2).startsWith(initialIds.getFirst());
        assertThat(queryRows("SELECT count(*) FROM e FOR SYSTEM_VERSION AS OF " + version))
                .containsExactly("2");
    }

    @Test
    void rollupAndIndexStayExactAcrossARefresh() throws Exception {
        Path first = writeParquet(directory.resolve("a.parquet"), SHIPMENTS);
        execute(formatCreate("e"));
        execute("CREATE ROLLUP by_code AS SELECT code, count(*), sum(id) FROM e GROUP BY code");
        String query = "SELECT count(*), sum(id) FROM e WHERE code = 'code 1'";
        assertThat(queryRows("EXPLAIN " + query).toString()).contains("by_code");
        assertThat(queryRows(query)).isEqualTo(queryDuckDb("WITH e AS (" + SHIPMENTS + ") " + query));
        execute("CREATE INDEX by_id ON e (id); SET disabled_optimizer_rules = check_benefits");
        assertThat(queryRows("SELECT code FROM e WHERE id = 5")).containsExactly("code 5");
        writeParquet(first, "SELECT 5 AS id, 'code 1' AS code");
        execute("REFRESH TABLE e");
        assertThat(queryRows(query)).containsExactly("1|5");
        assertThat(queryRows("SELECT code FROM e WHERE id = 5")).containsExactly("code 1");
    }

    @Test
    void concurrentRefreshesAddAFileOnce() throws Exception {
        writeParquet(directory.resolve("a.parquet"), "SELECT 1 AS id");
        execute(formatCreate("e"));
        writeParquet(directory.resolve("b.parquet"), "SELECT 2 AS id");
        execute("BEGIN; REFRESH TABLE e");
        assertThat(queryRows("SELECT sum(id) FROM e")).containsExactly("3");
        cluster.executeSql(1, "REFRESH TABLE " + schemaName + ".e");
        assertFails("COMMIT", "40001");
        assertThat(queryRows("SELECT sum(id) FROM e")).containsExactly("3");
    }

    @Test
    void intervalRefreshesWithoutAStatement() throws Exception {
        writeParquet(directory.resolve("a.parquet"), "SELECT 1 AS id");
        execute(formatCreate("e") + " WITH (refresh_interval = '1 s')");
        Files.move(writeParquet(directory.resolve(".b.parquet"), "SELECT 2 AS id"), directory.resolve("b.parquet"));
        Await.waitUntil("the refresh", () -> queryRows("SELECT sum(id) FROM e").equals(List.of("3")));
        String definition = queryRows("SHOW CREATE TABLE e").getFirst();
        execute("DROP TABLE e; " + definition);
        assertThat(queryRows("SHOW CREATE TABLE e"))
                .containsExactly(definition)
                .first()
                .asString()
                .contains("refresh_interval = '1 s'");
        execute("DROP TABLE e");
    }

    @Test
    void changedOrVanishedFileIsNamed() throws Exception {
        Path file = writeParquet(directory.resolve("a.parquet"), "SELECT 1 AS id");
        execute(formatCreate("e"));
        assertThat(queryRows("TABLE e")).containsExactly("1");
        long sizeBytes = Files.size(file);
        FileTime modifiedTime = Files.getLastModifiedTime(file);
        assertThat(writeParquet(file, "SELECT 2 AS id")).hasSize(sizeBytes);
        Files.setLastModifiedTime(file, modifiedTime);
        assertFails("TABLE e", "55000").hasMessageContaining(file + "\" has changed");
        execute("REFRESH TABLE e");
        assertThat(queryRows("TABLE e")).containsExactly("2");
        FileTrees.deleteTree(directory);
        assertFails("TABLE e", "58P01").hasMessageContaining(file + "\" no longer exists");
        assertFails("REFRESH TABLE e", "58P01");
    }

    @Test
    void errorOfAMissingFileDoesNotDependOnHiddenRows() throws Exception {
        writeParquet(directory.resolve("k=1/a.parquet"), "SELECT 1 AS id");
        Path file = writeParquet(directory.resolve("k=7/a.parquet"), "SELECT unnest([2, 4]) AS id");
        execute(formatCreate("e"));
        execute("GRANT USAGE ON SCHEMA " + schemaName + " TO PUBLIC; GRANT SELECT ON e TO PUBLIC");
        execute("ALTER TABLE e ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON e USING (id IN (1, 3))");
        execute("CREATE VIEW v AS SELECT * FROM e WHERE id IN (1, 3); GRANT SELECT ON v TO PUBLIC");
        execute("CREATE ROLE bounds_reader; SET ROLE bounds_reader");
        Files.delete(file);
        assertFails("SELECT id FROM e WHERE k IN ('1', '7')", "58P01");
        for (String relationName : List.of("e", "v")) {
            for (String clause : List.of(
                    "WHERE k IN ('1', '8')",
                    "WHERE id > 4",
                    "JOIN (VALUES (1::bigint), (8)) other (k) USING (k)",
                    "WHERE id IN (SELECT n FROM generate_series(5, 6) n)",
                    "ORDER BY id LIMIT 1")) {
                assertFails("SELECT id FROM " + relationName + " " + clause, "58P01");
            }
        }
    }

    @Test
    void fileThatThePolicyExcludesIsNotRead() throws Exception {
        writeParquet(directory.resolve("k=1/a.parquet"), "SELECT 1 AS id");
        Path hiddenFile = writeParquet(directory.resolve("k=7/a.parquet"), "SELECT 1 AS id");
        execute(formatCreate("e"));
        execute("GRANT USAGE ON SCHEMA " + schemaName + " TO PUBLIC; GRANT SELECT ON e TO PUBLIC");
        execute("ALTER TABLE e ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON e USING (k <> '7')");
        execute("CREATE ROLE partition_reader; SET ROLE partition_reader");
        Files.delete(hiddenFile);
        assertThat(queryRows("SELECT id FROM e WHERE id = 1")).containsExactly("1");
    }

    @Test
    void errorOfAFileQuotesNoHiddenValue() throws Exception {
        Path file = writeParquet(
                directory.resolve("k=secret/a.parquet"),
                "SELECT id, TIMESTAMP_NS '2026-01-01 00:00:00.123456789' AS seen FROM range(2) r(id)");
        execute(formatCreate("e"));
        execute("CREATE ROLE reader; GRANT USAGE ON SCHEMA " + schemaName + " TO reader; GRANT SELECT ON e TO reader");
        execute("ALTER TABLE e ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON e USING (id = 1); SET ROLE reader");
        assertFails("TABLE e", "22000").hasMessageNotContainingAny("secret", "123456789");

        execute("RESET ROLE; ALTER TABLE e DISABLE ROW LEVEL SECURITY; REVOKE SELECT ON e FROM reader");
        execute("GRANT SELECT (id) ON e TO reader; SET ROLE reader");
        Files.delete(file);
        assertFails("SELECT id FROM e", "58P01")
                .hasMessageNotContaining("secret")
                .hasMessageContaining("REFRESH TABLE");
    }

    @Test
    void tableIsReadOnlyAndItsFilesOutliveIt() throws Exception {
        Path file = writeParquet(directory.resolve("k=1/a.parquet"), "SELECT 1 AS id, 2 AS n");
        execute(formatCreate("e"));
        for (String sql : List.of(
                "INSERT INTO e VALUES (1, 1, 1)",
                "INSERT OVERWRITE e TABLE e",
                "DELETE FROM e",
                "DELETE FROM e WHERE id = 7",
                "UPDATE e SET id = 2",
                "MERGE INTO e USING e s ON true WHEN MATCHED THEN DELETE",
                "TRUNCATE e",
                "ALTER TABLE e DROP PARTITION (k = 1)",
                "ALTER TABLE e ADD COLUMN x int",
                "ALTER TABLE e RENAME id TO x",
                "ALTER TABLE e SORT BY (id)")) {
            assertFails(sql, "42809").hasMessageContaining("external table");
        }
        execute(
                "ALTER TABLE e RENAME TO f; COMMENT ON TABLE f IS 'lake'; CREATE TABLE g (LIKE f); INSERT INTO g TABLE f");
        execute("DROP TABLE f");
        execute("UNDROP TABLE f");
        execute("REFRESH TABLE f");
        assertThat(queryRows("TABLE f UNION ALL TABLE g")).containsExactly("1|2|1", "1|2|1");
        assertThat(file).exists();
    }

    @Test
    void onlySuperusersNameOnlyConfiguredLocations() throws Exception {
        Path outside = writeParquet(root.resolve("lake-private/a.parquet"), "SELECT 1 AS id");
        String create = "CREATE EXTERNAL TABLE e STORED AS PARQUET LOCATION ";
        assertFails(create + "'file://" + outside.getParent() + "'", "42501");
        assertFails(create + "'file://" + root + "/lake/../lake-private'", "22023");
        assertFails(create + "'s3://lake/allowed-not'", "42501");
        assertFails(create + "'s3://lake/allowed'", "F0000").hasMessageContaining("s3.endpoint");
        for (Path target : List.of(outside, outside.getParent())) {
            Path link = Files.createSymbolicLink(directory.resolve("link"), target);
            assertFails(formatCreate("e"), "42501").hasMessageContaining("symbolic link");
            Files.delete(link);
        }

        writeParquet(directory.resolve("a.parquet"), "SELECT * FROM range(3) r(id)");
        execute(formatCreate("e"));
        execute("CREATE ROLE analyst; GRANT ALL ON SCHEMA %s TO analyst; GRANT SELECT ON e TO analyst"
                .formatted(schemaName));
        execute("ALTER TABLE e ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON e USING (id = 1); SET ROLE analyst");
        assertThat(queryRows("TABLE e")).containsExactly("1");
        assertFails(formatCreate("f"), "42501");
        assertFails("REFRESH TABLE e", "42501");
        execute("RESET ROLE; ALTER TABLE e OWNER TO analyst; SET ROLE analyst");
        execute("REFRESH TABLE e");
        assertFails("ALTER EXTERNAL TABLE e SET LOCATION 'file://" + directory.getParent() + "'", "42501");
    }

    @Test
    void treesWithObsoleteOrForeignFilesAreRefused() throws Exception {
        writeParquet(directory.resolve("k=1/a.parquet"), "SELECT 1 AS id");
        Path notes = Files.writeString(directory.resolve("k=1/notes.csv"), "id\n1\n2\n3\n4\n5\n6\n");
        assertFails(formatCreate("e"), "XX001").hasMessageContaining("notes.csv");
        Files.move(notes, Files.createDirectory(directory.resolve("_delta_log")).resolve("0.json"));
        assertFails(formatCreate("e"), "0A000").hasMessageContaining("Delta Lake");
        assertFails("CREATE EXTERNAL TABLE e STORED AS PARQUET LOCATION 'file://" + directory + "/k=1'", "0A000")
                .hasMessageContaining("Delta Lake");
    }

    @Test
    void filesOfADeltaTableWithoutItsLogAreRefused() throws Exception {
        for (int id = 1; id <= 2; id++) {
            writeParquet(
                    directory.resolve("k=1/part-00000-%s.c000.snappy.parquet".formatted(new UUID(id, id))),
                    "SELECT %d AS id".formatted(id));
        }
        String partitionSql = "CREATE EXTERNAL TABLE part STORED AS PARQUET LOCATION 'file://" + directory + "/k=1'";
        assertFails(formatCreate("e"), "0A000").hasMessageContaining("Delta Lake");
        assertFails(partitionSql, "0A000").hasMessageContaining("Delta Lake");
        execute(formatCreate("declared") + " WITH (all_files_current = true)");
        Files.createFile(directory.resolve("_SUCCESS"));
        execute(formatCreate("e") + "; " + partitionSql);
        assertThat(queryRows("SELECT count(*) FROM e JOIN part USING (id) JOIN declared USING (id)"))
                .containsExactly("2");
    }

    @Test
    void binaryColumnIsTextOnlyIfItIsValid() throws Exception {
        writeParquet(
                directory.resolve("a.parquet"), "FROM (VALUES (1, 'Oslo'::blob), (2, '\\xC5bo'::blob)) v(id, city)");
        execute(formatCreate("e (id int, city text)") + "; " + formatCreate("f (id int, city varchar(2))"));
        assertThat(queryRows("SELECT city FROM e WHERE id = 1")).containsExactly("Oslo");
        assertFails("CREATE TABLE copied AS TABLE e", "22021").hasMessageContaining("city");
        assertFails("SELECT city FROM f WHERE id = 1", "22001");
    }

    @Test
    void declaredColumnsMustHoldTheValues() throws Exception {
        execute(formatCreate("empty (id int, k text) PARTITIONED BY (k)"));
        writeParquet(
                directory.resolve("k=007/a.parquet"),
                "SELECT 1 AS id, 'x' AS other, TIMESTAMP_NS '2026-01-01 00:00:00.000001999' AS seen");
        execute("REFRESH TABLE empty");
        assertThat(queryRows("TABLE empty")).containsExactly("1|007");
        assertFails(formatCreate("e (other int)"), "42804").hasMessageContaining("a.parquet");
        assertFails(formatCreate("e (id int, j int) PARTITIONED BY (j)"), "22000")
                .hasMessageContaining("\"j\"");
        execute(formatCreate("e (id bigint, seen timestamp, k int)"));
        assertThatThrownBy(() -> queryRows("TABLE e"))
                .hasMessageContainingAll("a.parquet", "only microseconds", "allow_rounding");
        execute("ALTER EXTERNAL TABLE e SET (allow_rounding = true)");
        assertThat(queryRows("TABLE e")).containsExactly("1|2026-01-01 00:00:00.000001|7");
        writeParquet(directory.resolve("k=8/b.parquet"), "SELECT 2 AS id, 9 AS k");
        assertFails("REFRESH TABLE e", "22000").hasMessageContaining("differ from that of its directory");
    }

    private String formatCreate(String nameAndColumns) {
        return "CREATE EXTERNAL TABLE %s STORED AS PARQUET LOCATION 'file://%s'".formatted(nameAndColumns, directory);
    }
}
