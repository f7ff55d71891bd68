package io.nyala.storage.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.FileTrees;
import io.nyala.rpc.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class StorageDirectoriesTest {
    private final ClusterIdentity clusterIdentity = new ClusterIdentity();

    @Test
    void aDirectoryOfAnotherClusterIsNotUsed(@TempDir Path root) throws IOException {
        ReplicaDirectory.openDirectory(root.resolve("own/files")).claimForCluster(1);
        ReplicaDirectory.openDirectory(root.resolve("foreign/files")).claimForCluster(-2);
        clusterIdentity.setId(1);

        assertThat(listAlerts(root, List.of(root.resolve("own"), root.resolve("foreign")), root))
                .singleElement()
                .asString()
                .contains("foreign belongs to cluster fffffffffffffffe");
    }

    @Test
    void aNewDirectoryWithReplicasNeedsAnIntactOwner(@TempDir Path root) throws IOException {
        clusterIdentity.setId(1);
        Path own = root.resolve("own");
        Path foreign = root.resolve("foreign");
        assertThat(listAlerts(root, List.of(own), root)).isEmpty();
        for (Path path : List.of(own, foreign)) {
            Files.createFile(
                    ReplicaDirectory.openDirectory(path.resolve("files")).getPath(1));
        }
        assertThat(listAlerts(root, List.of(own, foreign), root))
                .singleElement()
                .asString()
                .contains("foreign has replicas of an unknown cluster");
        Files.writeString(foreign.resolve("files/owner"), "damaged");
        assertThat(listAlerts(root, List.of(own, foreign), root))
                .singleElement()
                .asString()
                .contains("foreign has replicas of an unknown cluster");
        ClusterIdentity foreignIdentity = new ClusterIdentity();
        foreignIdentity.bindDirectory(foreign);
        foreignIdentity.setId(2);
        assertThat(listAlerts(root, List.of(own, foreign), root))
                .singleElement()
                .asString()
                .contains("foreign belongs to cluster 0000000000000002");
    }

    @Test
    void aForeignDiskWithoutAnOwnerIsRefusedAtAPathInUse(@TempDir Path root) throws IOException {
        clusterIdentity.setId(1);
        Path disk = root.resolve("disk");
        List<Path> paths = List.of(root, disk);
        createReplica(disk).claimForCluster(1);
        assertThat(listAlerts(root, paths, root)).isEmpty();

        Files.move(disk, root.resolve("unmounted"));
        createReplica(disk);
        for (int startCount = 0; startCount < 2; startCount++) {
            assertThat(listAlerts(root, paths, root))
                    .singleElement()
                    .asString()
                    .contains("disk has replicas of an unknown cluster");
        }

        // The remedy that the alert names.
        ClusterIdentity ownIdentity = new ClusterIdentity();
        ownIdentity.bindDirectory(root);
        ownIdentity.setId(1);
        Files.copy(root.resolve("cluster-id"), disk.resolve("cluster-id"));
        assertThat(listAlerts(root, paths, root)).isEmpty();
    }

    @Test
    void ownDisksAreUsedAfterASwapACopyOrTheLossOfTheOwnerFile(@TempDir Path root) throws IOException {
        clusterIdentity.setId(1);
        Path first = root.resolve("first");
        Path second = root.resolve("second");
        List<Path> paths = List.of(first, second);
        assertThat(listAlerts(root, paths, root)).isEmpty();
        createReplica(first);
        createReplica(second);
        assertThat(listAlerts(root, paths, root)).as("before the first claim").isEmpty();

        Files.move(first, root.resolve("swap"));
        Files.move(second, first);
        Files.move(root.resolve("swap"), second);
        assertThat(listAlerts(root, paths, root)).as("after a swap").isEmpty();

        Files.move(first, root.resolve("original"));
        createReplica(first).claimForCluster(1);
        assertThat(listAlerts(root, paths, root)).as("with a copy").isEmpty();
        Files.writeString(first.resolve("files/owner"), "damaged");
        assertThat(listAlerts(root, paths, root)).as("with a damaged owner").isEmpty();

        ReplicaDirectory.openDirectory(first.resolve("files")).claimForCluster(1);
        ReplicaDirectory.openDirectory(second.resolve("files")).claimForCluster(1);
        Files.deleteIfExists(root.resolve("disk-identities"));
        assertThat(listAlerts(root, paths, root))
                .as("after an upgrade from 0.5")
                .isEmpty();
    }

    @Test
    void theReplicasOfAnotherClusterInTheDataDirectoryAreNotUsed(@TempDir Path root) throws IOException {
        clusterIdentity.setId(1);
        createReplica(root).claimForCluster(2);

        assertThatThrownBy(() -> listAlerts(root, List.of(root), root))
                .hasMessageContaining("belongs to cluster 0000000000000002");
    }

    @Test
    void replicasWithoutAnOwnerInTheDataDirectoryNeedAnotherProof(@TempDir Path root) throws IOException {
        createReplica(root);
        assertThat(listAlerts(root, List.of(root), root))
                .as("after an upgrade from 0.2")
                .isEmpty();
        clusterIdentity.setId(1);
        assertThat(listAlerts(root, List.of(root), root)).as("after a restart").isEmpty();

        Files.move(root.resolve("files"), root.resolve("unmounted"));
        createReplica(root);
        assertThatThrownBy(() -> listAlerts(root, List.of(root), root)).hasMessageContaining("of an unknown cluster");

        // The mark of a copy, which is older than its file.
        Files.writeString(root.resolve("origin"), "1\n");
        assertThatThrownBy(() -> listAlerts(root, List.of(root), root)).hasMessageContaining("of an unknown cluster");

        // The remedy that the error names.
        clusterIdentity.bindDirectory(root);
        Files.copy(root.resolve("cluster-id"), root.resolve("files/cluster-id"));
        assertThat(listAlerts(root, List.of(root), root)).isEmpty();
    }

    /** An only disk stays online after its probe has failed. */
    @Test
    void aDiskThatIsMountedOverAListedOneIsNotChanged(@TempDir Path root) throws IOException {
        Path disk = root.resolve("disk");
        ReplicaDirectory directory = createReplica(disk);
        Files.move(disk, root.resolve("unmounted"));
        ReplicaDirectory foreignDirectory = createReplica(disk);
        foreignDirectory.claimForCluster(2);
        Path temporaryPath = Files.writeString(directory.createTemporaryPath(), "other content");

        assertThatThrownBy(() -> directory.deleteFile(1)).hasMessageContaining("has been replaced");
        assertThatThrownBy(() -> directory.installFile(1, temporaryPath)).hasMessageContaining("has been replaced");
        assertThatThrownBy(() -> directory.claimForCluster(1)).hasMessageContaining("has been replaced");
        assertThat(foreignDirectory.getPath(1)).isEmptyFile();
        assertThat(foreignDirectory.readClusterId()).isEqualTo(2);
    }

    private static ReplicaDirectory createReplica(Path disk) throws IOException {
        ReplicaDirectory directory = ReplicaDirectory.openDirectory(disk.resolve("files"));
        Files.createFile(directory.getPath(1));
        return directory;
    }

    @Test
    void anEmptyDataDirectoryTakesTheClusterIdOfItsStorageDirectories(@TempDir Path root) throws IOException {
        ReplicaDirectory.openDirectory(root.resolve("used/files")).claimForCluster(7);

        assertThat(listAlerts(root, List.of(root.resolve("empty"), root.resolve("used")), root))
                .isEmpty();
        assertThat(clusterIdentity.getId()).isEqualTo(7);
    }

    @Test
    void anEmptyMountPointIsNotTakenForANewDisk(@TempDir Path root) throws IOException {
        Path disk = root.resolve("disk");
        List<Path> paths = List.of(root, disk);
        assertThat(listAlerts(root, paths, disk)).isEmpty();
        FileTrees.deleteTree(disk);
        assertThat(listAlerts(root, paths, root)).singleElement().asString().contains("does not exist");
        Files.createDirectory(disk);

        assertThat(listAlerts(root, paths, root))
                .singleElement()
                .asString()
                .contains("no file system is mounted at " + disk);
        assertThat(disk).isEmptyDirectory();
        assertThat(listAlerts(root, paths, disk)).as("with a new file system").isEmpty();
    }

    @Test
    void refusesToOmitTheReplicasOfTheDataDirectory(@TempDir Path root) throws IOException {
        Files.createFile(ReplicaDirectory.openDirectory(root.resolve("files")).getPath(1));
        assertThatThrownBy(() -> listAlerts(root, List.of(root.resolve("disk")), root))
                .hasMessageContaining("omits data-directory");
    }

    @Test
    void aSecondPathToOneDirectoryIsNotUsed(@TempDir Path root) throws IOException {
        Path disk = Files.createDirectory(root.resolve("disk"));
        List<Path> paths = List.of(disk, Files.createSymbolicLink(root.resolve("link"), disk));
        assertThat(listAlerts(root, paths, root))
                .singleElement()
                .asString()
                .contains("another directory of this worker");
    }

    /** Closing any descriptor of a file releases the locks of its process on that file, which only the kernel's list shows. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void probesOfASecondPathDoNotReleaseTheLock(@TempDir Path root) throws IOException {
        Path disk = Files.createDirectory(root.resolve("disk"));
        Path link = Files.createSymbolicLink(root.resolve("link"), disk);
        try (StorageDirectories directories = new StorageDirectories(root, List.of(disk, link), clusterIdentity)) {
            directories.prepareDirectory(disk);
            String lockPattern = ".* %d \\S+:%s .*"
                    .formatted(ProcessHandle.current().pid(), Files.getAttribute(disk.resolve("lock"), "unix:ino"));
            for (int probeIndex = 0; probeIndex < 2; probeIndex++) {
                assertThatThrownBy(() -> directories.prepareDirectory(link)).hasMessageContaining("another directory");
                assertThat(Files.readAllLines(Path.of("/proc/locks")))
                        .as("the locks after probe %d", probeIndex)
                        .anyMatch(line -> line.matches(lockPattern));
            }
        }
    }

    @Test
    void failsIfNoDirectoryWorks(@TempDir Path root) throws IOException {
        List<Path> paths = List.of(Files.createFile(root.resolve("a")), Files.createFile(root.resolve("b")));
        assertThatThrownBy(() -> listAlerts(root, paths, root)).hasMessageContaining("cannot open storage directory");
    }

    private List<String> listAlerts(Path dataDirectory, List<Path> paths, Path mountPoint) throws IOException {
        try (StorageDirectories directories =
                new StorageDirectories(dataDirectory, paths, clusterIdentity, _ -> mountPoint)) {
            return directories.openDisks("worker", 0).listAlerts();
        }
    }
}
