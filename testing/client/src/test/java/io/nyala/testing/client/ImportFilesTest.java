package io.nyala.testing.client;

import static io.nyala.testing.client.ParquetFixtures.createRow;
import static io.nyala.testing.client.ParquetFixtures.writeFile;
import static io.nyala.testing.harness.Await.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportFilesTest extends ClientTestBase {
    private static final List<DataType> ID_AND_NOTE = List.of(DataType.INTEGER, DataType.TEXT);

    @BeforeEach
    void createTable() throws SQLException {
        execute(
                "CREATE TABLE readings (id bigint NOT NULL, note varchar(5), day date, site text) PARTITIONED BY (day, site)");
    }

    @Test
    void copiesTheTreesOfAllWorkersAndAddsMissingReplicas() throws Exception {
        Path shared = writeFile(
                getPath(0, "t/day=2026-01-01/site=a%2Fb+c/0.parquet"), "id,note", ID_AND_NOTE, createRow(1L, "one"));
        Files.createDirectories(getPath(1, "t/day=2026-01-01/site=a%2Fb+c"));
        Files.copy(shared, getPath(1, "t/day=2026-01-01/site=a%2Fb+c/0.parquet"));
        writeFile(
                getPath(1, "t/site=__HIVE_DEFAULT_PARTITION__/DAY=2026-01-02/000000_0"),
                "extra,NOTE,Id",
                List.of(DataType.DOUBLE, DataType.TEXT, DataType.SMALLINT),
                createRow(0.5, null, 2L));
        writeFile(
                getPath(2, "t/day=2026-01-03/0.parquet"),
                "id,site",
                ID_AND_NOTE,
                createRow(3L, "x"),
                createRow(4L, "x"));
        writeFile(getPath(2, "t/day=2026-01-04/site=x/empty.parquet"), "id,note", ID_AND_NOTE);
        Files.writeString(getPath(2, "t/_SUCCESS"), "");

        execute("ALTER TABLE readings IMPORT FILES FROM '" + schemaName + "/t' (EXCLUDE_COLUMNS (extra))");

        assertThat(List.of(countLinks(shared), countLinks(getPath(1, "t/day=2026-01-01/site=a%2Fb+c/0.parquet"))))
                .containsExactly(1, 1);
        Files.delete(shared);
        assertThat(query("SELECT * FROM readings ORDER BY id"))
                .containsExactly(
                        "1|one|2026-01-01|a/b+c",
                        "2|null|2026-01-02|null",
                        "3|null|2026-01-03|x",
                        "4|null|2026-01-03|x");
        assertThat(query("SELECT replica_count FROM system.files WHERE schema_name = '" + schemaName + "'"))
                .containsExactly("3", "3", "3");
    }

    @Test
    void refusesAFileNameThatIsNotUtf8() throws Exception {
        Path source = writeFile(getPath(0, "t/0.parquet"), "id,note", ID_AND_NOTE, createRow(1L, "one"));
        Files.copy(source, Path.of(URI.create(source.getParent().toUri() + "m%FCnchen.parquet")));
        assertImportFails("t", "22021").hasMessageContaining("nchen.parquet");
    }

    @Test
    void rowsSurviveAnOverwriteOfTheSourceOnEveryWorker() throws Exception {
        List<Path> sources = writeOnEveryWorker("t/day=2026-01-01/site=a/0.parquet", 1);
        execute("ALTER TABLE readings IMPORT FILES FROM '" + schemaName + "/t'");
        for (Path source : sources) {
            assertThat(countLinks(source)).as("links to %s", source).isEqualTo(1);
            Files.writeString(source, "a later export");
        }
        assertThat(query("SELECT id, note FROM readings")).containsExactly("1|a");
    }

    @Test
    void moveTakesTheSourcesBeforeTheCommitAndReturnsThemAfterARollback() throws Exception {
        String move = "ALTER TABLE readings IMPORT FILES FROM '" + schemaName + "/t' MOVE";
        List<Path> sources = writeOnEveryWorker("t/day=2026-01-01/site=a/0.parquet", 1);
        execute("BEGIN; " + move);
        assertThat(sources).noneMatch(Files::exists);
        execute("ROLLBACK");

        execute(move);
        assertThat(sources).noneMatch(Files::exists);
        writeOnEveryWorker("t/day=2026-01-01/site=a/0.parquet", 2);
        execute(move);

        assertThat(query("SELECT id FROM readings ORDER BY id")).containsExactly("1", "2");
        for (String name : cluster.getWorkerNames()) {
            waitUntil("the moved sources are deleted", () -> {
                try (Stream<Path> staged =
                        Files.list(cluster.getImportDirectory(name).resolve(".moving-" + name))) {
                    return staged.findAny().isEmpty();
                }
            });
        }
    }

    @Test
    void moveCopiesASourceThatHasAnotherHardLink() throws Exception {
        List<Path> links = new ArrayList<>();
        for (Path source : writeOnEveryWorker("t/day=2026-01-01/site=a/0.parquet", 1)) {
            links.add(Files.createLink(getPath(links.size(), "archived.parquet"), source));
        }
        execute("ALTER TABLE readings IMPORT FILES FROM '" + schemaName + "/t' MOVE");
        for (Path link : links) {
            Files.writeString(link, "a later export");
        }
        assertThat(query("SELECT id, note FROM readings")).containsExactly("1|a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "MOVE", "(KEEP_HARD_LINKS) MOVE"})
    void inspectsASourceAgainThatKeepsItsInodeSizeAndModificationTime(String options) throws Exception {
        String statement = "ALTER TABLE readings IMPORT FILES FROM '" + schemaName + "/t' " + options;
        Path source = writeFile(getPath(0, "t/day=2026-01-01/0.parquet"), "id,site", ID_AND_NOTE, createRow(1L, "a"));
        Path next = writeFile(getPath(0, "next.parquet"), "id,site", ID_AND_NOTE, createRow(2L, "b"));
        FileTime modifiedTime = Files.getLastModifiedTime(source);
        execute("BEGIN", statement, "ROLLBACK");
        waitUntil(
                "the source is back, without a replica",
                () -> countLinks(source).equals(1));
        Files.setLastModifiedTime(Files.write(source, Files.readAllBytes(next)), modifiedTime);
        execute(statement);
        assertThat(query("SELECT id, site FROM readings WHERE id = 2")).containsExactly("2|b");
    }

    @Test
    void onlyOneOfTwoConcurrentMovesGetsASource() throws Exception {
        String move = "ALTER TABLE readings IMPORT FILES FROM '" + schemaName + "/t' MOVE";
        try (Connection other = openConnection(1, Map.of());
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int id = 0; id < 5; id++) {
                writeOnEveryWorker("t/day=2026-01-01/site=a/" + id + ".parquet", id);
                for (Future<?> run : executor.invokeAll(
                        List.<Callable<Object>>of(() -> query(connection, move), () -> query(other, move)))) {
                    if (run.state() == Future.State.FAILED) {
                        assertThat(((SQLException) run.exceptionNow()).getSQLState())
                                .isIn("40001", "55006", "58P01");
                    }
                }
            }
        }
        waitUntil("every source has been imported", () -> {
            List<String> ids = query("SELECT DISTINCT id FROM readings");
            if (ids.size() < 5) {
                execute(move);
            }
            return ids.size() == 5;
        });
        assertThat(query("SELECT id FROM readings ORDER BY id")).containsExactly("0", "1", "2", "3", "4");
    }

    @Test
    void failsIfAWorkerCannotLookUpThePath() throws Exception {
        writeFile(getPath(0, "t/day=2026-01-01/site=a/0.parquet"), "id,note", ID_AND_NOTE, createRow(1L, "a"));
        Files.createDirectories(getPath(1, ""));
        Files.createSymbolicLink(getPath(1, "t"), getPath(1, "t"));
        assertImportFails("t", "58030")
                .hasMessageContaining(cluster.getWorkerNames().get(1));
    }

    @Test
    void returnsTheSourcesOfAnAbortedMoveOnceAnIoErrorHasEnded() throws Exception {
        Path source =
                writeFile(getPath(0, "t/day=2026-01-01/site=a/0.parquet"), "id,note", ID_AND_NOTE, createRow(1L, "a"));
        execute("BEGIN", "ALTER TABLE readings IMPORT FILES FROM '" + schemaName + "/t' MOVE");
        String workerName = cluster.getWorkerNames().getFirst();
        Path pathsFile;
        try (Stream<Path> writes =
                Files.list(cluster.getImportDirectory(workerName).resolve(".moving-" + workerName))) {
            pathsFile = writes.max(Comparator.comparing(
                            path -> Long.valueOf(path.getFileName().toString())))
                    .orElseThrow()
                    .resolve("paths");
        }
        Path savedFile = Files.move(pathsFile, getPath(0, "saved"));
        Files.createSymbolicLink(pathsFile, pathsFile);
        execute("ROLLBACK");
        waitUntil(
                "the worker has met the error",
                () -> cluster.readLog(workerName).contains(pathsFile.toString()));
        Files.move(savedFile, pathsFile, StandardCopyOption.ATOMIC_MOVE);
        waitUntil("the source is back", () -> Files.exists(source));
    }

    @Test
    void importNewFilesTakesEachFileOnce() throws Exception {
        String importNew = "ALTER TABLE readings IMPORT NEW FILES FROM '" + schemaName + "/t'";
        writeOnEveryWorker("t/day=2026-01-01/site=a/0.parquet", 1);
        execute("ALTER TABLE readings IMPORT FILES FROM '" + schemaName + "/./t/day=2026-01-01'");
        writeFile(getPath(1, "t/day=2026-01-02/site=a/0.parquet"), "id,note", ID_AND_NOTE, createRow(2L, "a"));
        execute("BEGIN", importNew, "ROLLBACK", "BEGIN", importNew, importNew, "COMMIT");
        assertThat(query("SELECT id FROM readings ORDER BY id")).containsExactly("1", "2");

        execute(
                "ALTER TABLE readings DROP PARTITION (day = '2026-01-01')",
                "ALTER TABLE readings RENAME TO r",
                "ALTER TABLE r RENAME TO readings",
                importNew);
        assertThat(query("SELECT id FROM readings")).containsExactly("2");

        writeOnEveryWorker("t/day=2026-01-03/site=a/0.parquet", 3);
        try (Connection other = openConnection(1, Map.of())) {
            execute("BEGIN", importNew);
            query(other, importNew);
            assertFails("COMMIT", "40001");
        }
        assertThat(query("SELECT id FROM readings ORDER BY id")).containsExactly("2", "3");

        writeOnEveryWorker("t/day=2026-01-01/site=a/0.parquet", 4);
        assertFails(importNew, "55000").hasMessageContaining("has changed since it was imported");
        execute(importNew + " MOVE", importNew + " MOVE");
        assertThat(query("SELECT id FROM readings ORDER BY id")).containsExactly("2", "3", "4");
    }

    @Test
    void importNewFilesDetectsARewriteWithTheSameSizeFooterAndModificationTime() throws Exception {
        String importNew = "ALTER TABLE readings IMPORT NEW FILES FROM '" + schemaName + "/t'";
        Path source = writeFile(
                getPath(0, "t/day=2026-01-01/site=a/0.parquet"),
                "id",
                List.of(DataType.BIGINT),
                new Random(1).longs(20_000).mapToObj(id -> createRow(id)).toArray(Object[][]::new));
        execute(importNew, importNew);

        FileTime modifiedTime = Files.getLastModifiedTime(source);
        byte[] content = Files.readAllBytes(source);
        content[1000] ^= 1;
        Files.setLastModifiedTime(Files.write(source, content), modifiedTime);
        assertFails(importNew, "55000").hasMessageContaining("has changed since it was imported");
    }

    @Test
    void importNewFilesDetectsARewriteWithTheSameChecksum() throws Exception {
        String importNew = "ALTER TABLE readings IMPORT NEW FILES FROM '" + schemaName + "/t'";
        Path source =
                writeFile(getPath(0, "t/day=2026-01-01/site=a/0.parquet"), "id,note", ID_AND_NOTE, createRow(1L, "a"));
        execute(importNew);
        byte[] content = Files.readAllBytes(source);
        // The name of the writer is the one part of the file that can change freely.
        int offset = new String(content, StandardCharsets.ISO_8859_1).lastIndexOf("nyala version");
        byte[] crc32cPolynomial = HexFormat.of().parseHex("f176ec0501");
        for (int index = 0; index < crc32cPolynomial.length; index++) {
            content[offset + index] ^= crc32cPolynomial[index];
        }
        Files.write(source, content);
        assertFails(importNew, "55000").hasMessageContaining("has changed since it was imported");

        execute(importNew + " MOVE");
        Files.createDirectories(source.getParent());
        Files.write(source, content);
        execute(importNew);
        assertThat(query("SELECT id FROM readings")).containsExactly("1", "1");
    }

    @Test
    void importNewFilesRemembersTheFilesOfATemporaryTable() throws Exception {
        String importNew = "ALTER TABLE staged IMPORT NEW FILES FROM '" + schemaName + "/t'";
        writeOnEveryWorker("t/0.parquet", 1);
        execute("CREATE TEMP TABLE staged (id bigint, note text)", importNew, importNew);
        assertThat(query("SELECT id FROM staged")).containsExactly("1");
    }

    @Test
    void aRollbackYieldsToASourceThatWasDeliveredAgain() throws Exception {
        String statement = "ALTER TABLE readings IMPORT FILES FROM '" + schemaName + "/t'";
        writeOnEveryWorker("t/day=2026-01-01/site=a/0.parquet", 1);
        execute("BEGIN", statement + " MOVE");
        writeOnEveryWorker("t/day=2026-01-01/site=a/0.parquet", 1);
        execute("ROLLBACK");
        waitUntil("the import succeeds", () -> query(statement).isEmpty());
        assertThat(query("SELECT id FROM readings")).containsExactly("1");
    }

    @Test
    void createsATableFromTheFilesOfAllWorkers() throws Exception {
        writeFile(getPath(1, "t/day=2026-01-01/depot=7/0.parquet"), "Id,note", ID_AND_NOTE, createRow(1L, "a"));
        writeFile(
                getPath(2, "t/day=2026-01-02/depot=8/0.parquet"),
                "id,weight",
                List.of(DataType.BIGINT, DataType.DOUBLE),
                createRow(5_000_000_000L, 0.5));
        String create = "CREATE TABLE IF NOT EXISTS inferred SORT BY (id) FROM FILES '" + schemaName + "/t'";

        execute(create, create, "ALTER TABLE inferred IMPORT NEW FILES FROM '" + schemaName + "/t'");

        assertThat(query("SHOW CREATE TABLE inferred").getFirst().replaceAll("\\s+", " "))
                .endsWith(
                        "( id bigint, note text, weight double precision, day date, depot bigint ) PARTITIONED BY (day, depot) SORT BY (id)");
        assertThat(query("SELECT * FROM inferred ORDER BY id"))
                .containsExactly("1|a|null|2026-01-01|7", "5000000000|null|0.5|2026-01-02|8");
        execute("CREATE TABLE one_day FROM FILES '" + schemaName + "/t/day=2026-01-01'");
        assertThat(query("TABLE one_day")).containsExactly("1|a|2026-01-01|7");
        Files.writeString(getPath(2, "t/day=2026-01-02/depot=8/README"), "This is no Parquet file.");
        assertFails("CREATE TABLE broken FROM FILES '" + schemaName + "/t'", "XX001")
                .hasMessageContaining("README");
        assertFails("CREATE TABLE broken FROM FILES 'absent'", "58P01");
        assertFails("TABLE broken", "42P01");
    }

    @Test
    void refusesFilesThatWouldBreakTheTable() throws Exception {
        String partition = "/day=2026-01-01/site=a/0.parquet";
        writeFile(getPath(0, "null" + partition), "id,note", ID_AND_NOTE, createRow(null, "a"));
        assertImportFails("null", "23502").hasMessageContaining("null" + partition);
        writeFile(getPath(0, "long" + partition), "id,note", ID_AND_NOTE, createRow(1L, "longer"));
        assertImportFails("long", "22001");
        writeFile(
                getPath(0, "bytes" + partition),
                "id,note",
                List.of(DataType.INTEGER, DataType.BYTEA),
                createRow(1L, ByteString.fromHex("ff")));
        assertImportFails("bytes", "22021");
        writeFile(getPath(0, "type" + partition), "id", List.of(DataType.DOUBLE), createRow(1.5));
        assertImportFails("type", "42804");
        writeFile(getPath(0, "conflict" + partition), "id,site", ID_AND_NOTE, createRow(1L, "b"));
        assertImportFails("conflict", "22000").hasMessageContaining("disagree");
        writeFile(getPath(0, "mixed/day=2026-01-01/0"), "id,site", ID_AND_NOTE, createRow(1L, "a"), createRow(1L, "b"));
        assertImportFails("mixed", "22000").hasMessageContaining("more than one value");
        execute("CREATE TABLE rates (id int, rate float8) PARTITIONED BY (rate)");
        writeFile(
                getPath(0, "zeros"),
                "id,rate",
                List.of(DataType.INTEGER, DataType.DOUBLE),
                createRow(1L, 0.0),
                createRow(2L, -0.0));
        assertFails("ALTER TABLE rates IMPORT FILES FROM '" + schemaName + "/zeros'", "22000");
        writeFile(getPath(0, "keyless/day=2026-01-01/0"), "id,note", ID_AND_NOTE, createRow(1L, "a"));
        assertImportFails("keyless", "22000").hasMessageContaining("\"site\"");
        writeFile(getPath(0, "date/day=someday/site=a/0"), "id,note", ID_AND_NOTE, createRow(1L, "a"));
        assertImportFails("date", "22007");
        writeFile(getPath(0, "twice" + partition), "id,note", ID_AND_NOTE, createRow(1L, "a"));
        writeFile(getPath(1, "twice" + partition), "id,note", ID_AND_NOTE, createRow(2L, "a"));
        assertImportFails("twice", "22000").hasMessageContaining("differs between workers");
        Files.writeString(getPath(0, "twice/README"), "These are not the files of a table.");
        assertImportFails("twice/README", "XX001");
        assertImportFails("absent", "58P01");
        assertThat(query("SELECT count(*) FROM readings")).containsExactly("0");
    }

    @Test
    void refusesAFileWhoseStatisticsWouldHideARow() throws Exception {
        Path path = writeFile(
                getPath(0, "t/day=2026-01-01/site=a/0"),
                "id,note",
                ID_AND_NOTE,
                createRow(1L, "aaa"),
                createRow(2L, "yyy"));
        String content = Files.readString(path, ISO_8859_1);
        int dataEnd = content.indexOf("yyy") + 3;
        Files.writeString(
                path, content.substring(0, dataEnd) + content.substring(dataEnd).replace("yyy", "bbb"), ISO_8859_1);
        assertImportFails("t", "XX001").hasMessageContaining("statistics of column \"note\"");
    }

    @Test
    void readsNothingOutsideTheImportDirectory(@TempDir Path outside) throws Exception {
        Path file = writeFile(
                outside.resolve("day=2026-01-01/site=a/0.parquet"), "id,note", ID_AND_NOTE, createRow(1L, "a"));
        Files.createDirectories(getPath(0, "t"));
        Files.createSymbolicLink(getPath(0, "link"), outside);
        Files.createSymbolicLink(getPath(0, "t/0.parquet"), file);
        assertImportFails("link", "42501");
        assertImportFails("t", "42809");
        assertImportFails("../..", "42501");
        assertFails("ALTER TABLE readings IMPORT FILES FROM '" + outside + "'", "42501");
    }

    private AbstractThrowableAssert<?, ? extends Throwable> assertImportFails(String path, String expectedSqlState) {
        return assertFails(
                "ALTER TABLE readings IMPORT FILES FROM '" + schemaName + "/" + path + "'", expectedSqlState);
    }

    private List<Path> writeOnEveryWorker(String path, long id) throws Exception {
        List<Path> paths = new ArrayList<>();
        for (int index = 0; index < cluster.getWorkerNames().size(); index++) {
            paths.add(writeFile(getPath(index, path), "id,note", ID_AND_NOTE, createRow(id, "a")));
        }
        return paths;
    }

    private static Object countLinks(Path path) throws IOException {
        return Files.getAttribute(path, "unix:nlink");
    }

    private Path getPath(int workerIndex, String path) {
        return cluster.getImportDirectory(cluster.getWorkerNames().get(workerIndex))
                .resolve(schemaName)
                .resolve(path);
    }
}
