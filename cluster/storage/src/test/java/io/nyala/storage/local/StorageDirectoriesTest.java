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
