package io.nyala.storage.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageDirectoriesTest {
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

    @Test
    void failsIfNoDirectoryWorks(@TempDir Path root) throws IOException {
        List<Path> paths = List.of(Files.createFile(root.resolve("a")), Files.createFile(root.resolve("b")));
        assertThatThrownBy(() -> listAlerts(root, paths, root)).hasMessageContaining("cannot open storage directory");
    }

    private static List<String> listAlerts(Path dataDirectory, List<Path> paths, Path mountPoint) throws IOException {
        try (StorageDirectories directories = new StorageDirectories(dataDirectory, paths, _ -> mountPoint)) {
            return directories.openDisks("worker", 0).listAlerts();
        }
    }
}
