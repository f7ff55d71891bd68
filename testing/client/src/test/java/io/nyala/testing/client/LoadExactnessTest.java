package io.nyala.testing.client;

import static io.nyala.testing.client.ParquetFixtures.createRow;
import static io.nyala.testing.client.ParquetFixtures.writeFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** A load stores each value exactly, or fails. */
class LoadExactnessTest extends LoadTestBase {
    @Test
    void refusesARoundedValueUnlessAllowed() throws Exception {
        execute("CREATE TABLE t (quantity integer, price numeric(8,2))");
        Path parquet = writeFile(directory.resolve("a.parquet"), "quantity", List.of(DataType.DOUBLE), createRow(4.6));
        Path csv = writeText("b.csv", "price\n1.500\n1.555\n");
        assertLoadFails(parquet, "a.parquet\": column \"quantity\": type integer cannot hold \"4.6\" exactly");
        assertLoadFails(csv, "cannot hold \"1.555\" exactly (line 3, column price)");
        assertThatThrownBy(() -> copyParquet(parquet, "")).hasMessageContaining("ALLOW_ROUNDING");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("0");

        assertLoadSucceeds(directory, "--allow-rounding");
        assertThat(query("SELECT * FROM t ORDER BY 1, 2")).containsExactly("5|null", "null|1.50", "null|1.56");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "1.1 1.10 1.2|text|1.1 1.10 1.2",
                "1 1.0|text|1 1.0",
                "1 +1|text|1 +1",
                "1.2 1.10|numeric|1.2 1.10",
                "1.0 2.25 -0.0|numeric(18,2)|1.00 2.25 0.00",
                "1.10 NaN 1.1|text|1.10 NaN 1.1",
                "720000000000000001 7.3E+17|numeric|720000000000000001 730000000000000000",
                "720000000000000001 inf|text|720000000000000001 inf",
                "1e-05 0.30000000000000004|double precision|1e-05 0.30000000000000004",
                "12E3 7|text|12E3 7",
                "+4915112345678|text|+4915112345678",
                "07:30 25:30|text|07:30 25:30",
                "2025-01-01 2025-02-30|text|2025-01-01 2025-02-30",
                "2025-01-01T00:00:00.123456789|text|2025-01-01T00:00:00.123456789"
            })
    void infersATypeThatKeepsValuesApart(String values, String expectedType, String expectedValues) throws Exception {
        StringBuilder content = new StringBuilder("id,code\n");
        String[] fields = values.split(" ", -1);
        for (int index = 0; index < fields.length; index++) {
            content.append(index).append(',').append(fields[index]).append('\n');
        }
        assertThat(assertLoadSucceeds(writeText("a.csv", content.toString()), "--create"))
                .contains("code " + expectedType + ")");
        assertThat(String.join(" ", query("SELECT code::text FROM t ORDER BY id")))
                .isEqualTo(expectedValues);
    }

    @Test
    void unifiesTypesAcrossFilesWithoutLoss() throws Exception {
        writeFile(
                directory.resolve("v=1.1/a.parquet"),
                "quantity,code",
                List.of(DataType.BIGINT, DataType.BIGINT),
                createRow(1L, 7L));
        writeText("v=1.10/b.csv", "quantity,code,size,weight\n2.5,007,1.5,3\n");
        writeText("v=1.2/c.csv", "quantity,code,size,weight\n3,8,1.50,3.0\n");
        assertLoadSucceeds(directory, "--create");
        assertThat(query("SELECT * FROM t ORDER BY 1"))
                .containsExactly("1.0|7|null|null|1.1", "2.5|007|1.5|3.0|1.10", "3.0|8|1.50|3.0|1.2");
    }

    @Test
    void keepsDirectoriesApart() throws Exception {
        writeText("day=2026-01-01/flag=true/a.csv", "id\n1\n");
        writeText("day=2026-1-1/flag=True/a.csv", "id\n2\n");
        assertThat(assertLoadSucceeds(directory, "--create")).contains("day text, flag text");
    }

    @ParameterizedTest
    @CsvSource({"day=2026-01-01", "day=2026-01-01/site=a", "day=2026-01-01/site=a/a.csv"})
    void createsTheColumnsOfAPathInsideATree(String firstPath) throws Exception {
        writeText("job=7/t/day=2026-01-01/site=a/a.csv", "id\n1\n");
        writeText("job=7/t/day=2026-01-02/site=b/a.csv", "id\n2\n");
        assertThat(assertLoadSucceeds(directory.resolve("job=7/t/" + firstPath), "--create"))
                .contains("PARTITIONED BY (day, site)");
        assertLoadSucceeds(directory.resolve("job=7/t/day=2026-01-02"), "--create");
        assertThat(query("SELECT * FROM t ORDER BY id")).containsExactly("1|2026-01-01|a", "2|2026-01-02|b");
    }

    @Test
    void excludesAFieldOfAFileWithoutAHeader() throws Exception {
        String[] options = {"--create", "--no-header", "--exclude-column", "column3,column2"};
        assertLoadSucceeds(writeText("a.csv", "1,secret,,\n"), options);
        assertThat(query("SELECT * FROM t")).containsExactly("1|null");
        assertLoadSucceeds(writeText("a.csv", "2,secret,secret,x\n"), options);
        assertThat(query("SELECT column1, column4 FROM t ORDER BY 1")).containsExactly("1|null", "2|x");
    }

    @Test
    void refusesToExcludeAFieldByANameThatAFileWithoutAHeaderLacks() throws Exception {
        execute("CREATE TABLE t (id bigint, note text)");
        writeText("batch=1/a.csv", "1,secret,\n");
        assertLoadFails(directory, "names none of its fields", "--no-header", "--exclude-column", "batch,secret");
        assertLoadSucceeds(directory, "--no-header", "--exclude-column", "batch,column2");
        assertThat(query("SELECT * FROM t")).containsExactly("1|null");
    }

    @Test
    void refusesToMergeColumnsWhoseTruncatedNamesAreEqual() throws Exception {
        String prefix = "x".repeat(63);
        writeText("a.csv", "id," + prefix + "_min\n1,1\n");
        writeText("b.csv", "id," + prefix + "_max\n2,9\n");
        assertLoadFails(directory, "have the same first 63 bytes", "--create");
        writeText("b.csv", "id," + prefix + " MIN\n2,9\n");
        assertLoadSucceeds(directory, "--create");
        assertThat(query("SELECT * FROM t ORDER BY id")).containsExactly("1|1", "2|9");
    }

    @Test
    void appliesTheOptionsOfFieldsToDirectoryNames() throws Exception {
        writeFile(
                directory.resolve("day=01.02.2026/rate=1.234,5/a.parquet"),
                "id",
                List.of(DataType.BIGINT),
                createRow(1L));
        writeText("day=NA/rate=NULL/b.csv", "id\n2\n");
        String[] options = {"--create", "--date-order", "dmy", "--decimal-comma", "--null", "NA"};
        assertLoadSucceeds(directory, options);
        assertThat(query("SELECT * FROM t ORDER BY id")).containsExactly("1|2026-02-01|1234.5", "2|null|null");
        assertLoadFails(directory, "column \"day\": the order of day and month");
        assertLoadFails(writeText("day=2026-01-01/c.csv", "id,day\n1,2026-1-1\n2,2026-01-02\n"), "line 3, column day");
        assertLoadFails(writeText("day=%FF/c.csv", "id\n1\n"), "not valid UTF-8");
    }

    @Test
    void dropsNoRow() throws Exception {
        Path cities = writeText("a.csv", "city\nOslo\n\nPortland, OR\nSalem, OR\n");
        assertLoadFails(cities, "line 4: it has 2 fields", "--create");
        assertLoadSucceeds(cities, "--create", "--delimiter", ";");
        assertThat(query("SELECT * FROM t ORDER BY 1")).containsExactly("Oslo", "Portland, OR", "Salem, OR", "null");
        assertLoadFails(writeText("a.csv", "Riga\ncity\nOslo\n"), "--skip-lines");

        execute("DROP TABLE t");
        assertLoadFails(writeText("a.csv", "1,a\n2,b\n"), "Use --header or --no-header", "--create");
        assertLoadFails(writeText("a.csv", "1,5;2,5\n"), "--delimiter", "--create", "--no-header");
        Path rows = writeText("a.csv", "a,b\n1,x\n,\n\n\"\",\"\"\n");
        assertLoadSucceeds(rows, "--create", "--skip-empty-rows");
        assertLoadSucceeds(rows, "--quoted-null", "NULL");
        assertThat(query("SELECT * FROM t ORDER BY 1")).containsExactly("1|x", "1|x", "null|null", "null|null");
    }

    @Test
    void keepsSpacesAndQuotedMarkersOfText() throws Exception {
        assertLoadSucceeds(
                writeText("a.csv", "id,note\n 1, a \n2,\"\"\n3,\n4,\"NA\"\n5,NA\n6,\uFFFD\n"), "--create", "--null=NA");
        assertThat(query("SELECT * FROM t ORDER BY id"))
                .containsExactly("1| a ", "2|", "3|null", "4|NA", "5|null", "6|\uFFFD");
        assertLoadFails(writeText("a.csv", "id,note\n\"1\",\"\"\n\"2\",\n"), "--quoted-null");
        Path invalid = Files.write(directory.resolve("a.csv"), new byte[] {'n', 'o', 't', 'e', '\n', (byte) 0x81});
        assertLoadFails(invalid, "line 2, column note", "--encoding", "windows-1252");
    }

    @Test
    void refusesAColumnThatTheTableLacksUnlessExcluded() throws Exception {
        execute("CREATE TABLE t (device_id bigint)");
        Path file = writeFile(
                getImportPath("tree/site=a/0.parquet"),
                "deviceId,extra",
                List.of(DataType.BIGINT, DataType.BIGINT),
                createRow(1L, 2L));

        String importSql = "ALTER TABLE t IMPORT FILES FROM '" + schemaName + "/tree'";
        assertLoadFails(getImportPath("tree"), "column \"site\" is not in the table");
        assertLoadFails(writeText("a.csv", "device_id,extra\n1,2\n"), "column \"extra\" is not in the table");
        assertFails(importSql, "42703").hasMessageContaining("\"site\"");
        assertFails(importSql + " (EXCLUDE_COLUMNS (site))", "42703").hasMessageContaining("\"extra\"");
        assertThatThrownBy(() -> copyParquet(file, "")).hasMessageContaining("\"extra\"");

        assertLoadSucceeds(getImportPath("tree"), "--exclude-column", "site,extra");
        copyParquet(file, ", EXCLUDE_COLUMNS (extra)");
        execute(importSql + " (EXCLUDE_COLUMNS *)");
        assertThat(query("SELECT * FROM t")).containsExactly("1", "1", "1");
    }

    @Test
    void refusesHiddenFilesThatMayHoldRows() throws Exception {
        execute("CREATE TABLE t (id bigint)");
        writeFile(getImportPath("tree/0.parquet"), "id", List.of(DataType.BIGINT), createRow(1L));
        writeFile(getImportPath("tree/_late/0.parquet"), "id", List.of(DataType.BIGINT), createRow(2L));
        Files.writeString(getImportPath("tree/_SUCCESS"), "{}");
        Files.writeString(getImportPath("tree/.0.parquet.crc"), "crc");
        Files.writeString(getImportPath("tree/.gitkeep"), "");
        String importSql = "ALTER TABLE t IMPORT FILES FROM '" + schemaName + "/tree'";
        assertLoadFails(getImportPath("tree"), "\"_late/0.parquet\" may hold rows");
        assertFails(importSql, "55000")
                .hasMessageContaining("_late/0.parquet")
                .hasMessageContaining("SKIP_HIDDEN_FILES");

        assertLoadSucceeds(getImportPath("tree"), "--skip-hidden-files");
        execute(importSql + " (SKIP_HIDDEN_FILES)");
        Files.delete(getImportPath("tree/_late/0.parquet"));
        execute(importSql);
        assertThat(query("SELECT * FROM t")).containsExactly("1", "1", "1");
    }

    @Test
    void readsTimestampsWithoutAZoneAsUtcInAnySession() throws Exception {
        execute("CREATE TABLE t (a timestamptz, b timestamptz, at timestamptz) PARTITIONED BY (at)");
        writeFile(getImportPath("tree/at=1970-01-01 00%3A00/0"), "a", List.of(DataType.TIMESTAMP), createRow(0L));
        Path file = writeFile(
                directory.resolve("a.parquet"),
                "a,b",
                List.of(DataType.DATE, DataType.TEXT),
                createRow(0L, "1970-01-01 00:00"));
        execute("SET TIME ZONE 'Asia/Tokyo'", "ALTER TABLE t IMPORT FILES FROM '" + schemaName + "/tree'");
        copyParquet(file, "");
        assertThat(query("SELECT a = 'epoch', coalesce(b, at) = 'epoch' FROM t"))
                .containsExactly("t|t", "t|t");
    }

    @ParameterizedTest
    @CsvSource({"-5", "4294967296"})
    void refusesAnOidOutOfRange(long value) throws Exception {
        execute("CREATE TABLE t (id oid)");
        Path file = writeFile(getImportPath("a"), "id", List.of(DataType.BIGINT), createRow(value));

        assertLoadFails(file, "out of range for type oid");
        assertFails("ALTER TABLE t IMPORT FILES FROM '" + schemaName + "/a'", "22003");

        assertLoadSucceeds(writeFile(getImportPath("b"), "id", List.of(DataType.BIGINT), createRow(4294967295L)));
        assertThat(query("TABLE t")).containsExactly("4294967295");
    }

    @Test
    void refusesInvalidJson() throws Exception {
        execute("CREATE TABLE t (document json, documents json[])");
        for (Path file : List.of(
                writeFile(getImportPath("a"), "document", List.of(DataType.TEXT), createRow("{} x")),
                writeFile(
                        getImportPath("b"),
                        "documents",
                        List.of(DataType.ofArray(DataType.TEXT)),
                        createRow(List.of(""))))) {
            assertFails("ALTER TABLE t IMPORT FILES FROM '" + schemaName + "/" + file.getFileName() + "'", "22P02");
            assertLoadFails(file, "is not valid JSON");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "_delta_log/0.json,Delta Lake",
        ".hoodie/hoodie.properties,Hudi",
        "metadata/00001-a.metadata.json,Iceberg",
        "_spark_metadata/0,Spark Structured Streaming"
    })
    void refusesTheTreesOfTableFormats(String markerPath, String expectedName) throws Exception {
        execute("CREATE TABLE t (id bigint)");
        Path file = writeFile(getImportPath("lake/t/data/0.parquet"), "id", List.of(DataType.BIGINT), createRow(1L));
        Path marker = getImportPath("lake/t/" + markerPath);
        Files.createDirectories(marker.getParent());
        Files.createFile(marker);
        for (String path : List.of("lake", "lake/t", "lake/t/data", "lake/t/data/0.parquet")) {
            assertLoadFails(getImportPath(path), expectedName);
            assertFails("ALTER TABLE t IMPORT FILES FROM '" + schemaName + "/" + path + "'", "0A000")
                    .hasMessageContaining(expectedName);
        }
        Files.createSymbolicLink(directory.resolve("link"), file.getParent());
        assertLoadFails(directory, expectedName);
    }

    /** Databricks leaves replaced files, and those of failed jobs and of repeated tasks, in place until a VACUUM. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "part-0-tid-1-a.parquet|_committed_3|{\"added\":[],\"removed\":[\"part-0-tid-1-a.parquet\"]}",
                "part-0-tid-2-b.parquet|_started_2|''",
                "part-0-tid-3-a.parquet|_started_3|''",
                "part-0-tid-3-a.parquet|_committed_3|''"
            })
    void refusesAFileThatItsCommitMarkersExclude(String fileName, String markerName, String markerText)
            throws Exception {
        execute("CREATE TABLE t (id bigint)");
        Path tree = getImportPath("job");
        writeFile(tree.resolve("part-0-tid-2-a.parquet"), "id", List.of(DataType.BIGINT), createRow(1L));
        writeFile(tree.resolve("part-0-tid-9-a.parquet"), "id", List.of(DataType.BIGINT), createRow(2L));
        Files.writeString(tree.resolve("_committed_2"), "{\"added\":[\"part-0-tid-2-a.parquet\"],\"removed\":[]}");
        Files.writeString(tree.resolve(markerName), markerText);
        assertLoadSucceeds(tree);
        writeFile(tree.resolve(fileName), "id", List.of(DataType.BIGINT), createRow(3L));
        String statement = "ALTER TABLE t IMPORT FILES FROM '" + schemaName + "/job'";

        assertLoadFails(tree, fileName + "\" is uncommitted or replaced");
        assertFails(statement, "55000").hasMessageContaining(fileName);

        execute(statement + " (SKIP_HIDDEN_FILES)");
        assertThat(query("SELECT id FROM t ORDER BY id")).containsExactly("1", "1", "2", "2");
    }

    @ParameterizedTest
    @CsvSource({"_started_orders.csv", "_committed_orders.csv"})
    void takesNoDataFileForACommitMarker(String fileName) throws Exception {
        execute("CREATE TABLE t (id bigint)");
        writeText("a.csv", "id\n1\n");
        writeText("_committed_vacuum7", "{\"added\":[],\"removed\":[\"_started_1\"]}");
        writeText(fileName, "id\n2\n");

        assertLoadFails(directory, fileName + "\" may hold rows");
    }

    @Test
    void appliesTheCommitMarkersOfOtherWorkers() throws Exception {
        Path tree = getImportPath("job");
        Path otherTree =
                cluster.getImportDirectory(cluster.getWorkerNames().getLast()).resolve(schemaName, "job");
        writeFile(tree.resolve("part-0-tid-1-a.parquet"), "old_id", List.of(DataType.BIGINT), createRow(1L));
        writeFile(tree.resolve("part-0-tid-2-a.parquet"), "id", List.of(DataType.BIGINT), createRow(2L));
        Files.createFile(tree.resolve("_started_2"));
        Files.createFile(tree.resolve("_started_3"));
        Files.writeString(tree.resolve("part-1-tid-3-a.parquet"), "PAR1");
        Files.writeString(
                Files.createDirectories(otherTree).resolve("_committed_2"),
                "{\"added\":[\"part-0-tid-2-a.parquet\"],\"removed\":[\"part-0-tid-1-a.parquet\"]}");
        String statement = "CREATE TABLE t FROM FILES '" + schemaName + "/job'";

        assertFails(statement, "55000").hasMessageContaining("part-0-tid-1-a.parquet");

        execute(statement + " (SKIP_HIDDEN_FILES)");
        assertThat(query("SELECT * FROM t")).containsExactly("2");
    }

    /** A shell loop over a glob names each file of a directory by itself. */
    @Test
    void appliesTheCommitMarkersBesideANamedFile() throws Exception {
        execute("CREATE TABLE t (id bigint)");
        Path tree = getImportPath("job");
        writeFile(tree.resolve("replaced.parquet"), "id", List.of(DataType.BIGINT), createRow(1L));
        writeFile(tree.resolve("part-0-tid-2-a.parquet"), "id", List.of(DataType.BIGINT), createRow(2L));
        writeFile(tree.resolve("part-0-tid-3-a.parquet"), "id", List.of(DataType.BIGINT), createRow(3L));
        Files.createFile(tree.resolve("_started_2"));
        Files.createFile(tree.resolve("_started_3"));
        Path marker = Files.writeString(
                tree.resolve("_committed_2"),
                "{\"added\":[\"part-0-tid-2-a.parquet\"],\"removed\":[\"replaced.parquet\"]}");
        List<String> excludedNames = List.of("replaced.parquet", "part-0-tid-3-a.parquet");

        for (String name : excludedNames) {
            assertLoadFails(tree.resolve(name), name + "\" is uncommitted or replaced");
            assertLoadFails(tree.resolve(name), "has no data files", "--skip-hidden-files");
        }
        assertLoadSucceeds(tree.resolve("part-0-tid-2-a.parquet"));

        Path otherTree =
                cluster.getImportDirectory(cluster.getWorkerNames().getLast()).resolve(schemaName, "job");
        Files.move(marker, Files.createDirectories(otherTree).resolve(marker.getFileName()));
        String statement = "ALTER TABLE t IMPORT FILES FROM '" + schemaName + "/job/%s'";
        for (String name : excludedNames) {
            assertFails(statement.formatted(name), "55000").hasMessageContaining(name);
        }
        execute(statement.formatted("part-0-tid-2-a.parquet"));
        assertThat(query("SELECT id FROM t")).containsExactly("2", "2");
    }

    @ParameterizedTest
    @CsvSource({"_temporary", "_temporary/0/task_1/part-0.parquet"})
    void refusesAPathInTheUncommittedOutputOfSpark(String path) throws Exception {
        execute("CREATE TABLE t (id bigint)");
        Path tree = getImportPath("job");
        writeFile(tree.resolve("part-0.parquet"), "id", List.of(DataType.BIGINT), createRow(1L));
        writeFile(tree.resolve("_temporary/0/task_1/part-0.parquet"), "id", List.of(DataType.BIGINT), createRow(2L));

        assertLoadFails(tree.resolve(path), "unfinished Spark or Hadoop job");
        assertFails("ALTER TABLE t IMPORT FILES FROM '%s/job/%s'".formatted(schemaName, path), "0A000");

        assertLoadSucceeds(tree);
        assertThat(query("SELECT id FROM t")).containsExactly("1");
    }

    private void copyParquet(Path path, String options) throws IOException, SQLException {
        try (InputStream input = Files.newInputStream(path)) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY t FROM STDIN (FORMAT parquet" + options + ")", input);
        }
    }

    private Path getImportPath(String path) {
        return cluster.getImportDirectory(cluster.getWorkerNames().getFirst())
                .resolve(schemaName)
                .resolve(path);
    }
}
