package io.nyala.testing.client;

import static io.nyala.testing.client.ParquetFixtures.createRow;
import static io.nyala.testing.client.ParquetFixtures.editFooter;
import static io.nyala.testing.client.ParquetFixtures.writeFile;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nyala.testing.harness.KnownBug;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.apache.parquet.format.KeyValue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Trees as other systems leave them, through nyala load, IMPORT FILES and FROM FILES. */
class ForeignTreeTest extends LoadTestBase {
    /** The rows that Hive's DataWritableWriteSupport was given, in the zone of each fixture's name. */
    private static final List<String> HIVE_TIMESTAMPS = List.of(
            "2026-01-01 00:30:00",
            "2026-07-01 23:00:00.123456",
            "2026-10-25 02:30:00",
            "1890-06-01 12:00:00",
            "1500-06-01 12:00:00",
            "0001-01-01 00:00:00",
            "9999-12-31 00:00:00",
            "null");

    @ParameterizedTest
    @CsvSource({"_delta_log/0.json,Delta Lake", "metadata/v1.metadata.json,Iceberg", "schema/schema-0,Paimon"})
    void refusesATableWhoseLogIsOnAnotherWorker(String logPath, String formatName) throws Exception {
        writeId(0, "data/bucket-0/0.parquet", 1);
        createEmptyFile(1, logPath);
        for (String path : List.of("", "data", "data/bucket-0", "data/bucket-0/0.parquet")) {
            assertFails(formatCreate(path), "0A000").hasMessageContaining(formatName);
        }
        assertLoadFails(getPath(1, ""), formatName, "--create");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"base_0000001/0", "delta_0000001_0000001_0000/0", "delta_0000001_0000002_v0000007/0", "000000_0"
            })
    void refusesATransactionalHiveTableUnlessEachPartitionIsOneBase(String otherPath) throws Exception {
        writeId(0, "day=1/base_0000002_v0000009/0", 1);
        writeId(0, "day=10/base_0000003/0", 2);
        assertLoadSucceeds(getPath(0, ""), "--create");
        execute(formatImport(""));

        writeId(1, "day=1/" + otherPath, 3);
        assertFails(formatImport(""), "0A000").hasMessageContaining("transactional Hive");
        assertFails(formatCreate(""), "0A000").hasMessageContaining("transactional Hive");
        writeId(0, "day=1/" + otherPath, 3);
        assertLoadFails(getPath(0, ""), "--all-files-current");

        assertLoadSucceeds(getPath(0, ""), "--all-files-current");
        execute(formatImport("") + " (ALL_FILES_CURRENT)");
        assertThat(query("SELECT id, count(*) FROM t GROUP BY 1 ORDER BY 1")).containsExactly("1|4", "2|4", "3|2");
    }

    /** A TRUNCATE adds a base directory without data files. */
    @ParameterizedTest
    @ValueSource(strings = {"", "_empty", "_metadata_acid"})
    void refusesATruncatedTransactionalHiveTable(String markerName) throws Exception {
        writeId(0, "day=1/base_0000001/0", 1);
        for (int workerIndex : List.of(1, 0)) {
            Path base = Files.createDirectories(getPath(workerIndex, "day=1/base_0000002"));
            if (!markerName.isEmpty()) {
                Files.createFile(base.resolve(markerName));
            }
            assertFails(formatCreate(""), "0A000").hasMessageContaining("transactional Hive");
        }
        assertLoadFails(getPath(0, ""), "transactional Hive", "--create", "--skip-hidden-files");
    }

    @Test
    void loadsACompactedHiveTableWithItsMarkers() throws Exception {
        Path file = writeId(0, "day=1/base_0000005_v0000012/0", 1);
        Files.writeString(file.resolveSibling("_orc_acid_version"), "2");
        Files.writeString(file.resolveSibling("_metadata_acid"), "{}");
        createEmptyFile(0, "day=2/base_0000006/_empty");
        assertLoadSucceeds(getPath(0, ""), "--create");
        execute(formatImport(""));
        assertThat(query("TABLE t")).containsExactly("1|1", "1|1");
    }

    @ParameterizedTest
    @CsvSource({"00000-0-0d4d6db5-b915-46bd-a18a-2cf223066248.parquet,other", "renamed.parquet,iceberg.schema"})
    void refusesTheDataFilesOfATableWithoutItsLog(String fileName, String footerKey) throws Exception {
        execute("CREATE TABLE t (id bigint)");
        Path file = editFooter(writeId(0, fileName, 1), footer -> {
            footer.getSchema().get(1).setField_id(1);
            footer.addToKey_value_metadata(new KeyValue(footerKey).setValue("{}"));
        });
        assertLoadFails(getPath(0, ""), "Iceberg");
        assertFails(formatImport(""), "0A000").hasMessageContaining("ALL_FILES_CURRENT");
        assertFails(formatCreate(""), "0A000").hasMessageContaining(fileName);

        assertLoadSucceeds(getPath(0, ""), "--all-files-current");
        assertLoadSucceeds(file);
        execute(formatImport("") + " (ALL_FILES_CURRENT)", formatImport(fileName));
        assertThat(query("SELECT count(*) FROM t")).containsExactly("4");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a.parquet._COPYING_",
                "000000_0._COPYING_",
                "a.parquet~",
                "b.tmp/0",
                "a.parquet.6eF2bA01",
                "a.parquet.part"
            })
    void refusesOrSkipsAnUnfinishedCopy(String copyPath) throws Exception {
        execute("CREATE TABLE t (id bigint)");
        writeId(0, "a.parquet", 1);
        writeId(0, copyPath, 2);
        assertLoadFails(getPath(0, ""), "unfinished copy");
        assertFails(formatImport(""), "55000").hasMessageContaining(copyPath);
        assertFails(formatCreate(""), "55000").hasMessageContaining("SKIP_HIDDEN_FILES");

        assertLoadSucceeds(getPath(0, ""), "--skip-hidden-files");
        execute(formatImport("") + " (SKIP_HIDDEN_FILES)");
        assertThat(query("TABLE t")).containsExactly("1", "1");
    }

    @Test
    void loadsATreeWithEmptyPartsMarkersAndSimilarNames() throws Exception {
        editFooter(
                writeId(0, "host=a.tmp/0.part", 1),
                footer -> footer.getSchema().get(1).setField_id(1));
        writeId(0, "host=b/base_1/a.parquet.20260101", 2);
        writeId(0, "host=b/base_20260101/0", 3);
        writeId(0, "host=b/delta_20260101_20260102/0", 4);
        createEmptyFile(0, "host=b_$folder$");
        assertLoadSucceeds(getPath(0, ""), "--create");
        createEmptyFile(0, "host=b/000001_0");
        execute(formatCreate(""));
        assertThat(query("TABLE t ORDER BY id"))
                .containsExactly("1|a.tmp", "2|b", "3|b", "4|b")
                .isEqualTo(query("TABLE created ORDER BY id"));

        createEmptyFile(0, "host=b/truncated.parquet");
        assertLoadFails(getPath(0, ""), "truncated.parquet");
        assertFails(formatImport(""), "XX001").hasMessageContaining("truncated.parquet");
    }

    @ParameterizedTest
    @ValueSource(strings = {"hive-4.0.1-oslo", "hive-4.0.1-los-angeles-legacy", "hive-3.1.3-los-angeles"})
    void keepsTheLocalTimesOfHive(String fixtureName) throws Exception {
        assertLoadSucceeds(copyFixture(fixtureName), "--create");
        execute(formatCreate(""));
        for (String table : List.of("t", "created")) {
            assertThat(query("SELECT at::text FROM " + table + " ORDER BY id")).isEqualTo(HIVE_TIMESTAMPS);
            assertThat(query("SELECT (stops[1]).at::text FROM " + table + " ORDER BY id"))
                    .isEqualTo(HIVE_TIMESTAMPS);
            assertThat(query("SELECT id FROM " + table + " WHERE at = '9999-12-31'"))
                    .containsExactly("7");
            assertThat(query("SELECT id FROM " + table + " WHERE at <= '0001-01-01'"))
                    .containsExactly("6");
        }
    }

    /** Later zone rules may move a time by hours, while the bounds of its file stay. */
    @Test
    void boundsOfHiveTimestampsAllowForOtherZoneRules() throws Exception {
        copyFixture("hive-4.0.1-oslo");
        execute(formatCreate(""));
        assertThat(query("EXPLAIN SELECT id FROM created WHERE at > '9999-12-31 12:00'")
                        .toString())
                .contains("files: 1 of 1");
        assertThat(query("EXPLAIN SELECT id FROM created WHERE at > '10000-01-03'")
                        .toString())
                .doesNotContain("files: 1 of 1");
        assertThat(query("SELECT max(at) FROM created")).containsExactly("9999-12-31 00:00:00");
    }

    @Test
    void keepsTheInstantsAndLocalTimesOfHiveAcrossRewrites() throws Exception {
        Path file = copyFixture("hive-4.0.1-oslo");
        execute("CREATE TABLE t (id int, at timestamptz, stops struct(at timestamp)[])", "SET TIME ZONE 'Europe/Oslo'");
        assertLoadSucceeds(file, "--exclude-column", "stops.note");
        execute(formatImport("") + " (EXCLUDE_COLUMNS 'stops.note')");
        String sql = "SELECT at::text, (stops[1]).at::text, count(*) FROM t WHERE id = 1 GROUP BY 1, 2";
        String expectedRow = "2026-01-01 00:30:00+01|2026-01-01 00:30:00|2";
        assertThat(query(sql)).containsExactly(expectedRow);
        execute("UPDATE t SET id = 0 WHERE id = 2");
        assertThat(query(sql)).containsExactly(expectedRow);
    }

    @ParameterizedTest
    @CsvSource({"impala version 4.4.0,Oslo", "DuckDB version v1.5.1,\\x4f736c6f"})
    void infersTextForTheStringsThatAWriterDoesNotAnnotate(String writerName, String expectedText) throws Exception {
        ByteString city = ByteString.copyFromUtf8("Oslo");
        Path file = writeFile(
                getPath(0, "0.parq"),
                "city,stops,hash",
                List.of(DataType.BYTEA, DataType.ofArray(DataType.BYTEA), DataType.BYTEA),
                createRow(city, List.of(city), ByteString.fromHex("ff")));
        editFooter(file, footer -> footer.setCreated_by(writerName));
        assertThat(assertLoadSucceeds(file, "--create")).contains("column \"hash\" has type bytea");
        execute(formatCreate(""));
        for (String table : List.of("t", "created")) {
            assertThat(query("SELECT city::text, stops[1]::text, hash::text FROM " + table))
                    .containsExactly(expectedText + "|" + expectedText + "|\\xff");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "bucket-0/data-0d4d6db5-b915-46bd-a18a-2cf223066248-0.parquet,'id,a,b'",
        "0d4d6db5-b915-46bd-a18a-2cf223066248-0_0-27-31_20260101120000123.parquet,'id,a,b'",
        "0d4d6db5-b915-46bd-a18a-2cf223066248_0-1-0_20260101120000123.parquet,'id,a,b'",
        "renamed.parquet,'id,_SEQUENCE_NUMBER,_VALUE_KIND'"
    })
    void refusesTheDataFilesOfATableWithoutFieldIds(String path, String columnNames) throws Exception {
        writeFile(getPath(0, path), columnNames, Collections.nCopies(3, DataType.BIGINT), createRow(1L, 2L, 3L));
        assertLoadFails(getPath(0, ""), "--all-files-current", "--create");
        assertFails(formatCreate(""), "0A000").hasMessageContaining("ALL_FILES_CURRENT");
    }

    @Test
    void acceptsTheDirectoryNamesOfIcebergIfTheRowsHaveTheValue() throws Exception {
        List<DataType> types = List.of(DataType.BIGINT, DataType.TEXT);
        writeFile(getPath(0, "region=a+b%2Bc/0.parquet"), "id,region", types, createRow(1L, "a b+c"));
        writeFile(getPath(0, "region=null/0.parquet"), "id,region", types, createRow(2L, null));
        writeId(0, "region=d+e/0.parquet", 3);
        assertLoadSucceeds(getPath(0, ""), "--create");
        execute(formatCreate(""));
        assertThat(query("SELECT id, region, region IS NULL FROM t ORDER BY id"))
                .containsExactly("1|a b+c|f", "2|null|t", "3|d+e|f")
                .isEqualTo(query("SELECT id, region, region IS NULL FROM created ORDER BY id"));

        writeFile(getPath(0, "region=f+g/0.parquet"), "id,region", types, createRow(4L, "f-g"));
        assertLoadFails(getPath(0, ""), "disagree");
        assertFails("ALTER TABLE created IMPORT FILES FROM '" + schemaName + "'", "22000");
    }

    @Test
    void refusesToMergeFieldsOrDirectoriesWhoseTruncatedNamesAreEqual() throws Exception {
        String prefix = "x".repeat(63);
        for (String suffix : List.of("a", "b")) {
            DataType type = DataType.ofArray(DataType.ofStruct(List.of(prefix + suffix), List.of(DataType.BIGINT)));
            writeFile(getPath(0, "fields/" + suffix), "s", List.of(type), createRow(List.of(List.of(1L))));
            writeFile(getPath(0, "columns/" + suffix), suffix, List.of(type), createRow(List.of(List.of(1L))));
            writeId(0, "directories/" + prefix + suffix + "=1/0", 1);
        }
        for (String path : List.of("fields", "directories")) {
            assertLoadFails(getPath(0, path), "have the same first 63 bytes", "--create");
            assertFails(formatCreate(path), "42701");
        }
        assertLoadSucceeds(getPath(0, "columns"), "--create");
    }

    @ParameterizedTest
    @CsvSource({"latest,1|2025|3", "m=3,1|2025|3", "m=4,1|4"})
    void readsTheDirectoriesAboveTheTargetOfASymbolicLink(String linkName, String expectedRow) throws Exception {
        Path partition = writeId(0, "y=2025/m=3/0.parquet", 1).getParent();
        assertLoadSucceeds(Files.createSymbolicLink(getPath(0, linkName), partition), "--create");
        assertThat(query("TABLE t")).containsExactly(expectedRow);
    }

    @Test
    void refusesToCreateATableThroughALinkThatOmitsDirectories() throws Exception {
        Files.createSymbolicLink(
                getPath(0, "latest"), writeId(0, "y=2025/m=3/0.parquet", 1).getParent());
        assertFails(formatCreate("latest"), "42809").hasMessageContaining("y=2025/m=3");
        execute(formatCreate("y=2025/m=3"));
        assertThat(query("TABLE created")).containsExactly("1|2025|3");
    }

    @Test
    void readsTheDirectoriesAboveTheTargetOfALinkInTheTree() throws Exception {
        Path partition = writeId(0, "source/day=7/0.parquet", 1).getParent();
        Files.createSymbolicLink(
                Files.createDirectories(getPath(0, "tree/site=2")).resolve("today"), partition);
        assertLoadSucceeds(getPath(0, "tree"), "--create");
        assertThat(query("TABLE t")).containsExactly("1|2|7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"part-00000-%s-c000.snappy.parquet", "day=1/part-00003-%s.c000.zstd.parquet", "1-%s-0.parquet"})
    void refusesTheFilesOfADeltaTableWithoutItsLog(String nameFormat) throws Exception {
        for (int id = 1; id <= 2; id++) {
            writeId(0, "tree/" + nameFormat.formatted(new UUID(id, id)), id);
        }
        assertFails(formatCreate("tree"), "0A000").hasMessageContaining("Delta Lake");
        assertLoadFails(getPath(0, "tree"), "--all-files-current", "--create");
        assertLoadSucceeds(getPath(0, "tree"), "--create", "--all-files-current");
        assertFails(formatImport("tree"), "0A000");
        execute(formatImport("tree") + " (ALL_FILES_CURRENT)");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("4");
    }

    @Test
    @KnownBug(id = "lake-1484", failure = "the rows of the table without its log")
    void omitsTheRemovedFilesOfATableThatHaveLostTheirNames() throws Exception {
        // An overwrite has replaced the first file by the second. Two appends to a plain tree leave the same files.
        writeId(0, "1.parquet", 1);
        writeId(0, "2.parquet", 2);
        execute(formatCreate(""));

        assertThat(query("TABLE created"))
                .as("the rows of the table without its log")
                .containsExactly("2");
    }

    @Test
    void loadsTheAppendsOfPlainSpark() throws Exception {
        String nameFormat = "%s/day=1/part-0000%d-%s.c000.snappy.parquet";
        for (int id = 1; id <= 3; id++) {
            writeId(0, nameFormat.formatted("marked", 0, new UUID(id, id)), id);
            writeId(0, nameFormat.formatted("unmarked", id, new UUID(id / 2, 0)), id);
        }
        Path marker = Files.createFile(getPath(0, "marked/_SUCCESS"));
        List<String> paths = List.of("marked", "marked/day=1", "unmarked");
        for (String path : paths) {
            assertLoadSucceeds(getPath(0, path), "--create");
        }
        Files.move(marker, Files.createDirectories(getPath(1, "marked")).resolve("_SUCCESS"));
        for (String path : paths) {
            execute(formatImport(path));
        }
        assertThat(query("SELECT count(*) FROM t")).containsExactly("18");
    }

    @Test
    void anImportRefusesAUrl() throws Exception {
        assertFails("CREATE TABLE created FROM FILES 's3://lake/t'", "22023").hasMessageContaining("s3://");
    }

    private String formatImport(String path) {
        return "ALTER TABLE t IMPORT FILES FROM '%s/%s'".formatted(schemaName, path);
    }

    private String formatCreate(String path) {
        return "CREATE TABLE created FROM FILES '%s/%s'".formatted(schemaName, path);
    }

    private Path writeId(int workerIndex, String path, long id) throws IOException {
        return writeFile(getPath(workerIndex, path), "id", List.of(DataType.BIGINT), createRow(id));
    }

    private void createEmptyFile(int workerIndex, String path) throws IOException {
        Files.createDirectories(getPath(workerIndex, path).getParent());
        Files.createFile(getPath(workerIndex, path));
    }

    private Path copyFixture(String name) throws IOException {
        return Files.copy(
                Path.of("src/test/resources", name + ".parquet"),
                Files.createDirectories(getPath(0, "")).resolve("000000_0"));
    }

    private Path getPath(int workerIndex, String path) {
        return cluster.getImportDirectory(cluster.getWorkerNames().get(workerIndex))
                .resolve(schemaName, path);
    }
}
