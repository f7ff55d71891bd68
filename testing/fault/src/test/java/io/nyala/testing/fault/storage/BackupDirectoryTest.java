package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.catalog.CatalogServer;
import io.nyala.cli.cluster.Ports;
import io.nyala.common.DirectoryOrigin;
import io.nyala.common.PortReservation;
import io.nyala.testing.harness.CommandRun;
import io.nyala.testing.harness.KnownBug;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups of one source cluster, and the clusters that are restored from them as new ones. */
@Timeout(240)
class BackupDirectoryTest {
    private static final String CREATE_TABLE =
            "DROP TABLE IF EXISTS orders, lines; CREATE TABLE orders AS SELECT 7 AS id";

    private static StorageCluster source;

    private final Path root;
    private final Backups backups;

    BackupDirectoryTest(@TempDir Path root) {
        this.root = root;
        backups = new Backups(root.resolve("backup"));
    }

    @BeforeAll
    static void startSource(@TempDir Path sourceRoot) {
        source = StorageCluster.start(sourceRoot, 1, LocalCluster.WITHOUT_SYSTEM_LOGS);
    }

    @AfterAll
    static void stopSource() {
        source.close();
    }

    @Test
    void aRestoredCopyIsAnotherClusterToDisksAndToTheBackupDirectory() throws Exception {
        source.query(CREATE_TABLE);
        backups.createBackup(source).checkSuccess();
        backups.seedNewCluster(source, root.resolve("copy")).checkSuccess();
        try (StorageCluster copy = StorageCluster.start(root.resolve("copy"), 1, LocalCluster.WITHOUT_SYSTEM_LOGS)) {
            waitUntil(
                    "the copy has its file",
                    () -> copy.query("SELECT id FROM orders").equals(List.of("7")));

            assertThat(backups.createBackup(copy, "--keep", 1).errorText()).contains("belongs to another cluster");
            assertThat(backups.listFiles("metadata"))
                    .containsExactly(backups.directory().resolve("metadata/1"));
            new Backups(root.resolve("own")).createBackup(copy).checkSuccess();

            copy.nodes().killNodes("worker-1");
            source.nodes().freezeNodes("worker-1");
            copy.nodes().replaceDisk("worker-1", source.nodes().copyDisk("worker-1"));
            source.nodes().resumeNodes("worker-1");
            copy.nodes().startNodes("worker-1");
            waitUntil(
                    "the copy refuses a disk of its source",
                    () -> copy.nodes().fetchPage("worker-1", "/health").contains("belongs to cluster"));
        }
    }

    @Test
    void keepSparesTheFilesOfARestoreUntilItIsComplete() throws Exception {
        source.query(CREATE_TABLE);
        backups.createBackup(source).checkSuccess();
        backups.seedNewCluster(source, root.resolve("copy")).checkSuccess();
        source.query("TRUNCATE orders");

        backups.createBackup(source, "--keep", 1).checkSuccess();

        assertThat(backups.listFiles("files")).hasSize(1);
        try (StorageCluster copy = StorageCluster.start(root.resolve("copy"), 1, LocalCluster.WITHOUT_SYSTEM_LOGS)) {
            waitUntil(
                    "the restore has released its pin",
                    () -> backups.listFiles("restores").isEmpty());
            backups.createBackup(source, "--keep", 1).checkSuccess();
            assertThat(backups.listFiles("files")).isEmpty();
            assertThat(copy.query("SELECT id FROM orders")).containsExactly("7");
        }
    }

    @Test
    void anUnreadableArchiveKeepsAllFilesUntilItIsOlderThanTheKeptBackups() throws Exception {
        // A first backup on a full disk leaves this file.
        Files.createFile(Files.createDirectory(backups.directory()).resolve("format-version.tmp"));
        source.query(CREATE_TABLE);
        backups.createBackup(source).checkSuccess();
        Files.writeString(backups.listFiles("metadata").getFirst(), "damaged");
        source.query("TRUNCATE orders");

        backups.createBackup(source, "--keep", 2).checkSuccess();
        assertThat(backups.listFiles("files")).hasSize(1);
        assertThat(CommandRun.executeCommand("backup", "list", backups.directory())
                        .exitStatus())
                .isOne();

        backups.createBackup(source, "--keep", 2).checkSuccess();
        assertThat(backups.listFiles("files")).isEmpty();
        CommandRun.executeCommand("backup", "list", backups.directory()).checkSuccess();
    }

    @Test
    void backsUpWhileTheHealthServiceIsDown() throws Exception {
        source.query(CREATE_TABLE);
        waitUntil(
                "the worker has stored its view",
                () -> Files.exists(source.nodes().getDataDirectory("worker-1").resolve("membership")));
        source.nodes().killNodes(LocalCluster.HEALTH);
        try {
            backups.createBackup(source).checkSuccess();
            assertThat(backups.listFiles("files")).hasSize(1);
        } finally {
            source.nodes().startAllNodes();
        }
    }

    /** With more than 256 files, the restore puts files of both tables into one replica set. */
    @Test
    void verificationNamesADamagedFileThatOnlyAnOlderBackupHas() throws Exception {
        source.query("DROP TABLE IF EXISTS orders; CREATE TABLE orders AS SELECT 1 AS id");
        backups.createBackup(source).checkSuccess();
        Path file = backups.listFiles("files").getLast();
        Files.write(file, new byte[(int) Files.size(file)]);
        source.query("UPDATE orders SET id = 2");

        assertThat(backups.createBackup(source, "--verify").errorText())
                .contains("backup 1 is damaged", "public.orders", file.toString());

        assertThat(backups.listFiles("metadata")).hasSize(2);
        backups.createBackup(source, "--verify", "--keep", 2).checkSuccess();
    }

    @Test
    void aFileThatTheClusterHasLostIsNamedAndTheOtherTablesAreBackedUp() throws Exception {
        source.query(CREATE_TABLE);
        backups.createBackup(source).checkSuccess();
        source.query("UPDATE orders SET id = 8");
        Files.writeString(source.listAssignedFiles("worker-1").iterator().next(), "corrupt");
        source.query("CREATE TABLE lines AS SELECT 9 AS id");

        CommandRun backup = backups.createBackup(source, "--keep", 1);

        assertThat(backups.listFiles("metadata"))
                .as("the new backup, and the intact one")
                .hasSize(2);
        assertThat(backup.exitStatus()).isOne();
        assertThat(backup.errorText()).contains("backup 2 is damaged", "[public.orders]", "no intact replica");
        assertThat(backups.seedNewCluster(source, root.resolve("copy")).errorText())
                .contains("[public.orders]");
        try (StorageCluster copy = StorageCluster.start(root.resolve("copy"), 1, LocalCluster.WITHOUT_SYSTEM_LOGS)) {
            waitUntil(
                    "the copy has the intact table",
                    () -> copy.query("SELECT id FROM lines").equals(List.of("9")));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepDoesNotCountADamagedBackup(boolean isFileMissing) throws Exception {
        source.query(CREATE_TABLE);
        backups.createBackup(source).checkSuccess();
        source.query("UPDATE orders SET id = 8");
        backups.createBackup(source).checkSuccess();
        List<Path> files = backups.listFiles("files");
        source.query("TRUNCATE orders");
        Path firstArchive = backups.directory().resolve("metadata/1");

        if (isFileMissing) {
            Files.delete(files.getLast());
            backups.createBackup(source, "--keep", 2).checkSuccess();
        } else {
            Files.write(files.getLast(), new byte[(int) Files.size(files.getLast())]);
            assertThat(backups.createBackup(source, "--keep", 2, "--verify").errorText())
                    .contains("backup 2 is damaged");
        }
        assertThat(firstArchive).exists();
        CommandRun listing = CommandRun.executeCommand("backup", "list", backups.directory());
        listing.checkSuccess();
        assertThat(listing.errorText().lines()).singleElement().asString().contains("backup 2 has missing or corrupt");

        // A run without --verify uses the result of the last verification.
        backups.createBackup(source, "--keep", 3).checkSuccess();
        assertThat(firstArchive).exists();
        assertThat(files.getFirst()).exists();

        backups.createBackup(source, "--keep", 1).checkSuccess();
        assertThat(backups.listFiles("metadata")).containsExactly(firstArchive.resolveSibling("5"));
    }

    @Test
    void keepDoesNotCountABackupWhoseFileFailedAnEarlierVerification() throws Exception {
        source.query(CREATE_TABLE);
        backups.createBackup(source).checkSuccess();
        source.query("UPDATE orders SET id = 8");
        backups.createBackup(source).checkSuccess();
        Path copy = backups.listFiles("files").stream()
                .max(Comparator.comparing(Path::getFileName))
                .orElseThrow();
        byte[] content = Files.readAllBytes(copy);
        Files.write(copy, new byte[content.length]);
        Files.writeString(source.listAssignedFiles("worker-1").iterator().next(), "corrupt");
        assertThat(backups.createBackup(source, "--verify").errorText()).contains("backup 3 is damaged");

        CommandRun plainRun = backups.createBackup(source, "--keep", 1);

        assertThat(backups.directory().resolve("metadata/1")).exists();
        assertThat(plainRun.errorText()).contains("backup 4 is damaged");
        Files.write(copy, content);
        backups.createBackup(source, "--keep", 1).checkSuccess();
        assertThat(backups.listFiles("files")).containsExactly(copy);
    }

    @Test
    void keepSparesTheBackupsOfTheClusterThatThisOneWasCopiedFrom() throws Exception {
        source.query(CREATE_TABLE);
        backups.createBackup(source).checkSuccess();
        Path originalFile = backups.listFiles("files").getFirst();
        // From here on, source plays the copy, which differs from the original only in its directory.
        Path copyConfig = Files.writeString(
                root.resolve("copy.conf"),
                Files.readString(Backups.getConfig(source))
                        .replaceAll("(?m)^data-directory.*", "data-directory = " + root.resolve("copy")));
        source.query("DROP TABLE orders");

        for (int count = 0; count < 2; count++) {
            CommandRun.executeCommand("backup", "create", "--config", copyConfig, "--keep", 1, backups.directory())
                    .checkSuccess();
        }

        assertThat(backups.listFiles("metadata"))
                .extracting(path -> path.getFileName().toString())
                .containsExactly("1", "3");
        assertThat(originalFile).exists();
    }

    @Test
    void keepSparesTheBackupsOfTheOriginalInACopyAtTheSamePaths() throws Exception {
        Path dataDirectory = source.nodes().getDataDirectory("worker-1");
        FileTime startTime = Files.getLastModifiedTime(dataDirectory.resolve("lock"));
        waitUntil(
                "a copy is later than the resolution of DirectoryOrigin",
                () -> Instant.now().isAfter(startTime.toInstant().plusSeconds(5)));
        Path remoteConfig = Files.writeString(
                root.resolve("remote.conf"),
                Files.readString(Backups.getConfig(source))
                        .replace(
                                dataDirectory.toString(), root.resolve("absent").toString()));
        Backups remoteBackups = new Backups(root.resolve("remote"));
        Runnable remoteBackup = () -> CommandRun.executeCommand(
                        "backup", "create", "--config", remoteConfig, "--keep", 1, remoteBackups.directory())
                .checkSuccess();
        try {
            remoteBackup.run();
            List<Path> originalPaths = backUpAndStartClone(false);
            remoteBackup.run();
            remoteBackup.run();
            assertThat(remoteBackups.listFiles("metadata"))
                    .as("the backups of a machine without the data directory")
                    .extracting(path -> path.getFileName().toString())
                    .containsExactly("1", "3");
            backups.createBackup(source, "--keep", 1).checkSuccess();
            backups.createBackup(source, "--keep", 1).checkSuccess();

            assertThat(originalPaths).allMatch(Files::exists);
            assertThat(backups.listFiles("metadata"))
                    .as("the original's backup, and the last one of the copy")
                    .hasSize(2);
        } finally {
            DirectoryOrigin.markOriginal(dataDirectory);
        }
    }

    @Test
    @KnownBug(id = "operations-710", failure = "the backup of the original cluster")
    void keepSparesTheBackupsOfTheOriginalInAnImageWithTheSameHostsAndPaths() throws Exception {
        List<Path> originalPaths = backUpAndStartClone(true);
        backups.createBackup(source, "--keep", 1).checkSuccess();

        assertThat(originalPaths).as("the backup of the original cluster").allMatch(Files::exists);
    }

    @Test
    void keepSparesTheBackupsThatAnotherHistoryInTheDirectoryContinues() throws Exception {
        source.query(CREATE_TABLE);
        backups.createBackup(source).checkSuccess();
        source.nodes().killAllNodes();
        Map<String, Path> imagesByName = copyDisks();
        source.nodes().startAllNodes();
        source.query("TRUNCATE orders");
        backups.createBackup(source).checkSuccess();
        source.nodes().killAllNodes();
        startClone(imagesByName, true);

        backups.createBackup(source, "--keep", 1).checkSuccess();
        backups.createBackup(source, "--keep", 1).checkSuccess();
        assertThat(backups.listFiles("metadata"))
                .extracting(path -> path.getFileName().toString())
                .containsExactly("1", "2", "4");
        assertThat(backups.listFiles("files")).hasSize(1);

        Files.delete(backups.directory().resolve("metadata/2"));
        backups.createBackup(source, "--keep", 1).checkSuccess();
        assertThat(backups.listFiles("metadata"))
                .as("after restarts, without the other history")
                .hasSize(1);
    }

    /** Returns the archive and the data file of the original's backup. */
    private List<Path> backUpAndStartClone(boolean isImage) throws Exception {
        source.query(CREATE_TABLE);
        backups.createBackup(source).checkSuccess();
        source.nodes().killAllNodes();
        startClone(copyDisks(), isImage);
        return List.of(
                backups.listFiles("metadata").getFirst(),
                backups.listFiles("files").getFirst());
    }

    private static Map<String, Path> copyDisks() {
        return Map.of(
                "catalog-1", source.nodes().copyDisk("catalog-1"),
                "worker-1", source.nodes().copyDisk("worker-1"));
    }

    /** Makes source the clone: its stopped nodes start on copiesByName, at the same paths, and drop the table orders. */
    private static void startClone(Map<String, Path> copiesByName, boolean isImage) throws Exception {
        copiesByName.forEach(source.nodes()::replaceDisk);
        Path workerDirectory = source.nodes().getDataDirectory("worker-1");
        // As "nyala cluster start" does, so that the catalog does not wait for later-workers.
        DirectoryOrigin.deleteMark(source.nodes().getDataDirectory("catalog-1").resolve(CatalogServer.DIRECTORY_NAME));
        DirectoryOrigin.deleteMark(workerDirectory.resolve("metadata"));
        if (isImage) {
            // An image of a disk keeps the creation times by which DirectoryOrigin detects a copy, and cp does not.
            DirectoryOrigin.deleteMark(workerDirectory);
        }
        source.nodes().startAllNodes();
        source.query("DROP TABLE orders");
    }

    /** A link to itself stands for an error of the mount, which says nothing about the archive. */
    @Test
    void keepSparesAnOlderBackupAfterAReadError() throws Exception {
        source.query(CREATE_TABLE);
        backups.createBackup(source).checkSuccess();
        List<Path> dataFiles = backups.listFiles("files");
        Path archive = backups.listFiles("metadata").getFirst();
        source.query("TRUNCATE orders");
        Files.delete(archive);
        Files.createSymbolicLink(archive, archive.getFileName());

        backups.createBackup(source, "--keep", 1).checkSuccess();

        assertThat(archive).isSymbolicLink();
        assertThat(dataFiles).isNotEmpty().allMatch(Files::exists);
    }

    @Test
    void repeatedRestoreReplacesThePinOfAnInterruptedOne() throws Exception {
        source.query(CREATE_TABLE);
        backups.createBackup(source).checkSuccess();
        Path dataDirectory = root.resolve("replica");
        for (int attempt = 0; attempt < 2; attempt++) {
            CommandRun.executeCommand("backup", "restore", "--data-directory", dataDirectory, backups.directory())
                    .checkSuccess();
            // The seed is the last step of the command.
            Files.delete(dataDirectory.resolve(CatalogServer.DIRECTORY_NAME).resolve(CatalogServer.SEED_FILE_NAME));
        }

        assertThat(backups.listFiles("restores")).hasSize(1);
    }

    @Test
    void aCopyThatLacksAFileIsBackedUp() throws Exception {
        source.query(CREATE_TABLE);
        Files.writeString(source.listAssignedFiles("worker-1").iterator().next(), "corrupt");
        source.query("CREATE TABLE lines AS SELECT 9 AS id");
        assertThat(backups.createBackup(source).errorText()).contains("backup 1 is damaged");
        backups.seedNewCluster(source, root.resolve("copy"));
        try (StorageCluster copy = StorageCluster.start(root.resolve("copy"), 1, LocalCluster.WITHOUT_SYSTEM_LOGS)) {
            waitUntil(
                    "the copy has the intact table",
                    () -> copy.query("SELECT id FROM lines").equals(List.of("9")));

            Backups copyBackups = new Backups(root.resolve("own"));
            assertThat(copyBackups.createBackup(copy).errorText())
                    .as("the backups of the copy")
                    .contains("backup 1 is damaged", "[public.orders]");
            assertThat(copyBackups.listFiles("files")).hasSize(1);
        }
    }

    @Test
    void damagedFilesAreNamedAndAffectOnlyTheirTable() throws Exception {
        source.query("DROP TABLE IF EXISTS orders, lines");
        for (String name : List.of("orders", "lines")) {
            source.query("CREATE TABLE " + name + " (id integer, day integer) PARTITIONED BY (day)");
            source.query("INSERT INTO " + name + " SELECT i, i FROM generate_series(1, 256) AS i");
        }
        backups.createBackup(source).checkSuccess();
        List<Path> damagedFiles = backups.listFiles("files").subList(0, 2);
        List<byte[]> contents =
                List.of(Files.readAllBytes(damagedFiles.get(0)), Files.readAllBytes(damagedFiles.get(1)));
        Files.write(damagedFiles.get(0), new byte[contents.get(0).length]);
        Files.delete(damagedFiles.get(1));

        PortReservation ports = Ports.reserveNodePorts(4);
        CommandRun restore = CommandRun.executeCommand(
                "cluster",
                "start",
                "--dir=" + root.resolve("copy"),
                "--workers=2",
                "--catalog-replicas=1",
                "--heap=512m",
                "--base-port=" + ports.getBasePort(),
                "--set=parent-pid=" + ProcessHandle.current().pid(),
                "--set=warm-up-rounds=0",
                "--restore=" + backups.directory());
        try (StorageCluster copy =
                new StorageCluster(LocalCluster.start(root.resolve("copy"), ports, 2, 1, 512L << 20, Map.of()))) {
            assertThat(restore.errorText())
                    .contains(
                            "2 data files of the tables [public.orders]",
                            damagedFiles.get(0).toString());
            assertThat(copy.query("SELECT sum(id) FROM lines")).containsExactly("32896");
            assertThatThrownBy(() -> copy.query("SELECT sum(id) FROM orders"))
                    .hasFieldOrPropertyWithValue("SQLState", "XX001");
            waitUntil(
                    "the workers report the damage",
                    () -> copy.nodes().readMetric("worker-1", "nyala_damaged_replicas") == 2);

            Files.write(damagedFiles.get(0), contents.get(0));
            Files.write(damagedFiles.get(1), contents.get(1));
            copy.waitUntilEveryFileHasLiveReplicas(2);
            assertThat(copy.query("SELECT sum(id) FROM orders")).containsExactly("32896");
        }
    }
}
