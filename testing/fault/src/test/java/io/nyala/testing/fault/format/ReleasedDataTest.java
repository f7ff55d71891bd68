package io.nyala.testing.fault.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.CommandRun;
import io.nyala.testing.harness.LocalCluster;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the cluster directories that earlier releases wrote under src/test/shell/create-release-fixture. */
class ReleasedDataTest extends ReleaseFixtureTestBase {
    static Stream<Arguments> listCases() throws IOException {
        try (Stream<Path> archives = Files.list(RELEASES)) {
            return archives.toList().stream()
                    .flatMap(archive ->
                            Arrays.stream(MetadataSource.values()).map(source -> Arguments.of(archive, source)));
        }
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void answersAsTheReleaseDidAndAcceptsWrites(Path archive, MetadataSource source, @TempDir Path root)
            throws IOException, SQLException {
        extractArchive(archive, root);
        if (source == MetadataSource.BACKUP_AFTER_UPGRADE) {
            startOnFreePorts(root).close();
        }
        deleteOtherMetadata(root, source == MetadataSource.BACKUP_AFTER_UPGRADE ? MetadataSource.BACKUP : source);
        // A release that writes this marker links no replica to a source.
        boolean hasLinkedReplicas =
                source == MetadataSource.ALL_NODES && !Files.exists(root.resolve("data/worker-1/files/links-copied"));
        List<Path> linkedReplicas = hasLinkedReplicas ? linkReplicas(root) : List.of();
        try (LocalCluster cluster = startOnFreePorts(root)) {
            try (Connection connection = cluster.openConnection(0)) {
                LocalCluster.executeSql(connection, "SET TIME ZONE 'UTC'");
                checkAnswers(connection, Files.readString(root.resolve("answers.txt")));
            }
            if (source == MetadataSource.BACKUP) {
                // The data directories existed with wider permissions, and these two hold the password verifiers.
                for (String directory : List.of("catalog-1/catalog", "worker-1/metadata")) {
                    assertThat(Files.getPosixFilePermissions(
                                    root.resolve("data").resolve(directory)))
                            .isEqualTo(PosixFilePermissions.fromString("rwx------"));
                }
            }
            if (hasLinkedReplicas) {
                waitUntilEachReplicaIsACopy(cluster, linkedReplicas);
            }
            try (Connection kim = DriverManager.getConnection(cluster.getJdbcUrl(1), "kim", "password of kim")) {
                assertThat(formatRows(kim, "SELECT count(*) FROM freight.heavy"))
                        .isEqualTo("5\n");
                assertThatThrownBy(() -> formatRows(kim, "SELECT count(*) FROM freight.shipments"))
                        .hasMessageContaining("permission denied");
                LocalCluster.executeSql(kim, "INSERT INTO freight.renamed VALUES (5, 'five', '2026-02-01', 50)");
            }
            // The release has committed these rows under this label.
            cluster.executeSql(1, """
                    BEGIN; SET LOCAL load_label = 'monday';
                    INSERT INTO freight.renamed
                    VALUES (1, 'one', '2026-02-01'), (2, 'two', '2026-02-02'), (3, 'three', '2026-02-03'); COMMIT""");
            assertThat(cluster.executeSql(2, "SELECT sum(id), sum(amount) FROM freight.renamed"))
                    .containsExactly(List.of("12", "50"));
            cluster.executeSql(1, "ALTER TABLE freight.shipments RENAME weight_kg TO mass");
            cluster.executeSql(1, "ALTER TABLE freight.shipments RENAME TO parcels");
            assertThat(cluster.executeSql(2, "SELECT count(weight_kg) FROM freight.heavy"))
                    .containsExactly(List.of("5"));

            checkImportOfNewFiles(cluster, archive);
            assertThat(cluster.readLog("catalog-1").contains("recovering from that worker"))
                    .as("whether the catalog needed the workers, as it would if its log had replayed differently")
                    .isEqualTo(source == MetadataSource.WORKERS);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "adoption/dbed90a",
                "adoption/6b86ebf",
                "adoption/6e1d118",
                "adoption/41c27de",
                "adoption/a268d96",
                "large-adoption/6b86ebf"
            })
    void aLogWithARecoveryFromAWorkerReplaysAsBefore(String archiveName, @TempDir Path root)
            throws IOException, SQLException {
        extractArchive(RELEASES.resolveSibling(archiveName + ".zip"), root);
        deleteOtherMetadata(root, MetadataSource.CATALOG);
        try (LocalCluster cluster = startOnFreePorts(root);
                Connection connection = cluster.openConnection(0)) {
            checkAnswers(connection, Files.readString(root.resolve("answers.txt")));
        }
    }

    /** The archive of 6b86ebf is that of dbed90a, which that release has opened and written to. */
    @ParameterizedTest
    @ValueSource(strings = {"dbed90a", "6b86ebf"})
    void theLogOfATableWithAnArrayPartitionKeyReplaysAsBefore(String release, @TempDir Path root)
            throws IOException, SQLException {
        extractArchive(RELEASES.resolveSibling("replay/" + release + ".zip"), root);
        try (LocalCluster cluster = startOnFreePorts(root);
                Connection connection = cluster.openConnection(0)) {
            checkAnswers(connection, Files.readString(root.resolve("answers.txt")));
            assertThat(cluster.readLog("worker-1"))
                    .as("the log of a worker")
                    .doesNotContain("Replacing metadata version");
        }
    }

    @Test
    void labelsWithoutEffectMarkersSkipOnlyRepetitionsWhoseEffectStands(@TempDir Path root)
            throws IOException, SQLException {
        extractArchive(RELEASES.resolve("6e1d118.zip"), root);
        try (LocalCluster cluster = startOnFreePorts(root).awaitFeatureLevel()) {
            List<List<@Nullable String>> expectedRows = cluster.executeSql(0, "TABLE accounts ORDER BY id");
            cluster.executeSql(0, """
                    SET load_label = 'wednesday';
                    UPDATE accounts SET balance = balance + 1 WHERE id IN (SELECT id FROM packages)""");
            assertThat(cluster.executeSql(0, "TABLE accounts ORDER BY id")).isEqualTo(expectedRows);

            cluster.executeSql(0, "ALTER TABLE accounts ADD COLUMN pin text");
            assertThatThrownBy(() ->
                            cluster.executeSql(0, "SET load_label = 'thursday'; ALTER TABLE accounts DROP COLUMN pin"))
                    .hasFieldOrPropertyWithValue("SQLState", "42710")
                    .hasMessageContaining("column \"pin\"");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"6b86ebf", "6e1d118"})
    void labelOfAMergeThatOnlyInsertedRowsSkipsOnlyItsRepetition(String release, @TempDir Path root)
            throws IOException, SQLException {
        String upsert = """
                SET load_label = 'upsert'; MERGE INTO totals USING %s ON totals.id = batch.id
                WHEN MATCHED THEN UPDATE SET amount = totals.amount + batch.amount
                WHEN NOT MATCHED THEN INSERT VALUES (batch.id, batch.amount)""";
        String insertion = """
                SET load_label = 'missing'; MERGE INTO distinct_ids USING %s ON distinct_ids.id = batch.id
                WHEN NOT MATCHED THEN INSERT VALUES (batch.id)""";
        extractArchive(RELEASES.resolveSibling("labels/" + release + ".zip"), root);
        try (LocalCluster cluster = startOnFreePorts(root).awaitFeatureLevel();
                Connection connection = cluster.openConnection(0)) {
            for (String merge : List.of(upsert, insertion)) {
                // 6b86ebf stored no digest of the text.
                cluster.executeSql(0, merge.formatted(release.equals("6b86ebf") ? "(TABLE batch) batch" : "batch"));
                assertThatThrownBy(() -> cluster.executeSql(
                                0, merge.formatted("(SELECT id + 1 AS id, amount FROM batch) batch")))
                        .hasFieldOrPropertyWithValue("SQLState", "42710");
            }
            assertThatThrownBy(() -> cluster.executeSql(0, "SET load_label = 'upsert'; UPDATE totals SET amount = 0"))
                    .hasFieldOrPropertyWithValue("SQLState", "42710");
            checkAnswers(connection, Files.readString(root.resolve("answers.txt")));
        }
    }

    static Stream<Arguments> listKilledCases() throws IOException {
        try (Stream<Path> archives = Files.list(RELEASES.resolveSibling("killed"))) {
            return archives.toList().stream()
                    .flatMap(archive -> Stream.of(MetadataSource.ALL_NODES, MetadataSource.BACKUP)
                            .map(source -> Arguments.of(archive, source)));
        }
    }

    @ParameterizedTest
    @MethodSource("listKilledCases")
    void keepsEveryAcknowledgedBatchAfterAKillUnderLoad(Path archive, MetadataSource source, @TempDir Path root)
            throws IOException, SQLException {
        extractArchive(archive, root);
        deleteOtherMetadata(root, source);
        try (LocalCluster cluster = startOnFreePorts(root)) {
            checkBatches(cluster, root.resolve(source == MetadataSource.BACKUP ? "backed-up.txt" : "acknowledged.txt"));
        }
    }

    /** The backups of earlier releases hold no data files. */
    @Test
    void aBackupUnderLoadRestoresIntoANewCluster(@TempDir Path source, @TempDir Path root)
            throws IOException, SQLException {
        extractArchive(RELEASES.resolveSibling("killed/6b86ebf.zip"), source);
        Files.copy(source.resolve("admin-password"), root.resolve("admin-password"));
        CommandRun.executeCommand(
                        "backup",
                        "restore",
                        "--new-cluster",
                        "--data-directory",
                        root.resolve("data/catalog-1"),
                        source.resolve("catalog.backup"))
                .checkSuccess();
        try (LocalCluster cluster = LocalCluster.start(root, 2, 1, HEAP_BYTES, Map.of())) {
            Await.waitUntil(
                    "all files are copied",
                    () -> cluster.executeSql(0, "SELECT FROM system.files WHERE '(backup)' = ANY (replicas)")
                            .isEmpty());
            checkBatches(cluster, source.resolve("backed-up.txt"));
        }
    }

    /** Every batch of killed/load.sql must be whole, and those in batchFile must exist. */
    private static void checkBatches(LocalCluster cluster, Path batchFile) throws IOException, SQLException {
        cluster.executeSql(1, "INSERT INTO events SELECT 0, id, id % 2 FROM generate_series(1, 6) AS id");
        List<List<@Nullable String>> rows =
                cluster.executeSql(0, "SELECT batch, count(*), sum(id) FROM events GROUP BY batch");
        assertThat(rows).allSatisfy(row -> assertThat(row.subList(1, 3)).containsExactly("6", "21"));
        assertThat(rows.stream().map(List::getFirst)).contains("0").containsAll(Files.readAllLines(batchFile));
    }

    @Test
    void viewsKeepTheGrammarAndTheSystemTablesOfTheirRelease(@TempDir Path root) throws IOException, SQLException {
        extractArchive(RELEASES.resolveSibling("views/dbed90a.zip"), root);
        String answers = Files.readString(root.resolve("answers.txt"));
        try (LocalCluster cluster = startOnFreePorts(root);
                Connection connection = cluster.openConnection(0)) {
            LocalCluster.executeSql(connection, "SET TIME ZONE 'UTC'");
            checkAnswers(connection, answers);

            // A rename stores bindings with the views.
            LocalCluster.executeSql(
                    connection, "ALTER TABLE trips RENAME TO journeys; ALTER TABLE journeys RENAME TO trips");
            LocalCluster.executeSql(connection, "ALTER TABLE trucks RENAME TO vehicles");
            checkAnswers(connection, answers);

            LocalCluster.executeSql(connection, "SET TIME ZONE 'Asia/Tokyo'");
            assertThat(formatRows(connection, "SELECT count(*) FROM zoned_trips"))
                    .isEqualTo("2\n");
            assertThatThrownBy(() -> formatRows(connection, "SELECT count(*) FROM recent_trips"))
                    .hasMessageContaining("did not record the time zone");

            // The printed definitions, as pg_dump writes them, have the same meaning in the current dialect.
            LocalCluster.executeSql(connection, "SET TIME ZONE 'UTC'");
            for (List<@Nullable String> view : LocalCluster.executeSql(
                    connection, "SELECT viewname, definition FROM pg_views WHERE schemaname = 'public'")) {
                LocalCluster.executeSql(
                        connection, "CREATE OR REPLACE VIEW " + view.getFirst() + " AS " + view.getLast());
            }
            checkAnswers(connection, answers);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"row-fields/dbed90a.zip", "row-fields/6b86ebf.zip"})
    void viewsKeepTheFieldsOfAnotherViewsRows(String name, @TempDir Path root) throws IOException, SQLException {
        extractArchive(RELEASES.resolveSibling(name), root);
        try (LocalCluster cluster = startOnFreePorts(root);
                Connection connection = cluster.openConnection(0)) {
            for (String renaming : List.of("kg TO mass", "cm TO kg")) {
                LocalCluster.executeSql(connection, "ALTER TABLE parcels RENAME " + renaming);
            }
            checkAnswers(connection, Files.readString(root.resolve("answers.txt")));
            assertThat(formatRows(connection, formatRows(connection, "SELECT pg_get_viewdef('weights')")))
                    .isEqualTo("5\n");
        }
    }

    /**
     * Whether the release did not record the files that it imported. The archives of later releases hold the
     * imported source, which IMPORT NEW FILES must skip.
     */
    private static boolean hasEarlyImports(Path archive) {
        return Set.of("115086e.zip", "dbed90a.zip")
                .contains(archive.getFileName().toString());
    }

    /** Gives every replica a second hard link, as the import of a tree that all workers had did. */
    private static List<Path> linkReplicas(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root.resolve("data"))) {
            List<Path> replicas =
                    paths.filter(path -> path.toString().endsWith(".parquet")).toList();
            for (int index = 0; index < replicas.size(); index++) {
                Files.createLink(root.resolve("source-" + index), replicas.get(index));
            }
            return replicas;
        }
    }

    private static void waitUntilEachReplicaIsACopy(LocalCluster cluster, List<Path> replicas) throws SQLException {
        for (List<String> row : cluster.executeSql(0, "SELECT file_id FROM system.files")) {
            String fileName = ReplicaDirectory.getFileName(Long.parseLong(row.getFirst()));
            Await.waitUntil("every replica of " + fileName + " is a copy", () -> {
                for (Path replica : replicas) {
                    if (replica.endsWith(fileName) && ReplicaDirectory.hasOtherLinks(replica)) {
                        return false;
                    }
                }
                return true;
            });
        }
    }

    private static void checkImportOfNewFiles(LocalCluster cluster, Path archive) throws IOException, SQLException {
        String importNew = "ALTER TABLE readings IMPORT NEW FILES FROM 'readings'";
        boolean hasImportRecord = !hasEarlyImports(archive);
        for (String day : hasImportRecord ? List.of("2026-03-02") : List.of("2026-03-01", "2026-03-02")) {
            Path directory = Files.createDirectories(
                    cluster.getImportDirectory("worker-1").resolve("readings/day=" + day));
            try (BatchFileWriter writer = new BatchFileWriter(
                    directory.resolve("part.parquet"), List.of("sensor"), List.of(DataType.INTEGER))) {
                writer.writeBatch(Batch.fromRows(List.of(DataType.INTEGER), List.of(List.of(1L))));
                writer.finishFile();
            }
        }
        if (!hasImportRecord) {
            assertThatThrownBy(() -> cluster.executeSql(0, importNew)).hasMessageContaining("did not record imports");
            cluster.executeSql(0, "ALTER TABLE readings IMPORT FILES FROM 'readings/day=2026-03-01' (RECORD_ONLY)");
            cluster.executeSql(0, importNew + " (ALL_RECORDED)");
        }
        cluster.executeSql(1, importNew);
        assertThat(cluster.executeSql(2, "SELECT count(*) FROM readings GROUP BY day ORDER BY day"))
                .containsExactly(List.of("3"), List.of("1"));
    }
}
