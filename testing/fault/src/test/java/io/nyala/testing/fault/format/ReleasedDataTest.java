package io.nyala.testing.fault.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.catalog.CatalogServer;
import io.nyala.cli.backup.BackupReader;
import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.cli.cluster.ClusterSpec;
import io.nyala.cli.cluster.NodeSpec;
import io.nyala.cli.cluster.Ports;
import io.nyala.common.FileTrees;
import io.nyala.common.PortReservation;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.CommandRun;
import io.nyala.testing.harness.LocalCluster;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the cluster directories that earlier releases wrote under src/test/shell/create-release-fixture. */
@Timeout(240)
class ReleasedDataTest {
    private static final Path RELEASES = Path.of("src/test/resources/releases");
    private static final String QUERY_PREFIX = "query: ";
    private static final int WORKER_COUNT = 3;
    private static final long HEAP_BYTES = 512 << 20;

    /** Nodes replace metadata that they cannot read by another node's copy, so each copy is also opened alone. */
    enum MetadataSource {
        ALL_NODES,
        WORKERS,
        CATALOG,
        BACKUP,
        /** The backup, restored after the upgraded cluster has served. */
        BACKUP_AFTER_UPGRADE
    }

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

    @ParameterizedTest
    @CsvSource({
        "b926d8f, WORKERS",
        "b926d8f, CATALOG",
        "b926d8f, BACKUP",
        "41c27de, WORKERS",
        "41c27de, CATALOG",
        "41c27de, BACKUP"
    })
    void keepsTheObjectsOfFeatureLevel6(String release, MetadataSource source, @TempDir Path root)
            throws IOException, SQLException {
        extractArchive(RELEASES.resolveSibling("objects/" + release + ".zip"), root);
        deleteOtherMetadata(root, source);
        try (LocalCluster cluster = startOnFreePorts(root);
                Connection connection = cluster.openConnection(0);
                Connection kim = DriverManager.getConnection(cluster.getJdbcUrl(1), "kim", "password of kim")) {
            checkAnswers(connection, Files.readString(root.resolve("answers.txt")));
            assertThat(formatRows(kim, "SELECT DISTINCT lane_id FROM shipments"))
                    .isEqualTo("3\n");
            assertThatThrownBy(() -> formatRows(kim, "SELECT code FROM shipments"))
                    .hasFieldOrPropertyWithValue("SQLState", "42501");
            assertThatThrownBy(() -> formatRows(connection, "INSERT INTO shipments VALUES (7, 1)"))
                    .hasFieldOrPropertyWithValue("SQLState", "23505");
            LocalCluster.executeSql(connection, "INSERT INTO shipments VALUES (101, 1, 1, 'code 101')");
            assertThat(formatRows(connection, "SELECT id FROM shipments WHERE code = 'code 101'"))
                    .isEqualTo("101\n");
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"WORKERS", "CATALOG", "BACKUP"})
    void keepsDependentDefinitionsAndExternalTables(MetadataSource source, @TempDir Path root)
            throws IOException, SQLException {
        extractArchive(RELEASES.resolveSibling("definitions/41c27de.zip"), root);
        deleteOtherMetadata(root, source);
        String location = "file://" + root.toRealPath().resolve("import");
        // The archive's dropped table must not expire, and its settings name the directory in which it was written.
        Map<String, String> settings = Map.of(
                "deletion-grace-period",
                "876000h",
                "external-locations",
                location,
                "external-connections-file",
                Files.createFile(root.resolve("connections")).toString());
        try (LocalCluster cluster = startOnFreePorts(root, settings);
                Connection connection = cluster.openConnection(0);
                Connection kim = DriverManager.getConnection(cluster.getJdbcUrl(0), "kim", "password of kim")) {
            checkAnswers(connection, Files.readString(root.resolve("answers.txt")));
            assertThat(formatRows(kim, "SELECT id FROM freight.trips ORDER BY 1"))
                    .isEqualTo("6\n9\n");

            LocalCluster.executeSql(connection, "REFRESH MATERIALIZED VIEW freight.totals");
            checkAnswers(connection, Files.readString(root.resolve("answers.txt")));

            LocalCluster.executeSql(
                    connection, "ALTER EXTERNAL TABLE readings SET LOCATION '" + location + "/worker-1/readings'");
            assertThat(formatRows(connection, "SELECT sum(sensor) FROM readings"))
                    .isEqualTo("6\n");

            // A backup holds no dropped table.
            if (source != MetadataSource.BACKUP) {
                LocalCluster.executeSql(connection, "UNDROP TABLE dropped");
                assertThat(formatRows(kim, "SELECT id FROM dropped ORDER BY 1")).isEqualTo("2\n4\n");
            }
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

    /** Each query in answers is followed by its rows. */
    private static void checkAnswers(Connection connection, String answers) throws SQLException {
        List<String> sections =
                Arrays.stream(answers.split("(?m)^" + QUERY_PREFIX)).skip(1).toList();
        assertThat(sections).isNotEmpty();
        for (String section : sections) {
            String[] queryAndRows = section.split("\n", 2);
            assertThat(formatRows(connection, queryAndRows[0]))
                    .as(queryAndRows[0])
                    .isEqualTo(queryAndRows[1]);
        }
    }

    private static String formatRows(Connection connection, String query) throws SQLException {
        return LocalCluster.executeSql(connection, query).stream()
                .map(row -> row.stream().map(Objects::toString).collect(Collectors.joining("|", "", "\n")))
                .collect(Collectors.joining());
    }

    private static void extractArchive(Path archive, Path root) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive);
                Stream<Path> entries = Files.walk(zip.getPath(""))) {
            for (Path entry : entries.skip(1).toList()) {
                Files.copy(entry, root.resolve(entry.toString()));
            }
        }
    }

    private static void deleteOtherMetadata(Path root, MetadataSource source) throws IOException {
        Path catalogDirectory = root.resolve("data/catalog-1").resolve(CatalogServer.DIRECTORY_NAME);
        if (source == MetadataSource.WORKERS || source == MetadataSource.BACKUP) {
            FileTrees.deleteTree(catalogDirectory);
        }
        if (source == MetadataSource.CATALOG || source == MetadataSource.BACKUP) {
            for (int number = 1; number <= WORKER_COUNT; number++) {
                FileTrees.deleteTree(root.resolve("data/worker-" + number + "/metadata"));
            }
        }
        if (source == MetadataSource.BACKUP) {
            BackupReader.openBackup(root.resolve("catalog.backup"), null).seedCatalog(catalogDirectory.getParent());
        }
    }

    private static LocalCluster startOnFreePorts(Path root) throws IOException {
        return startOnFreePorts(root, Map.of());
    }

    private static LocalCluster startOnFreePorts(Path root, Map<String, String> settings) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(root);
        ClusterSpec spec = directory.readSpec();
        PortReservation ports = Ports.reserveNodePorts(spec.nodes().size());
        int portOffset = ports.getBasePort() - spec.nodes().getFirst().firstPort();
        List<NodeSpec> nodes = spec.nodes().stream()
                .map(node -> new NodeSpec(node.name(), node.role(), node.firstPort() + portOffset, node.rack()))
                .toList();
        directory.writeSpec(
                new ClusterSpec(spec.formatVersion(), nodes, spec.heapBytes(), spec.settings(), spec.bootstrapped()));
        return LocalCluster.start(root, ports, WORKER_COUNT, 1, HEAP_BYTES, settings);
    }
}
