package io.nyala.testing.fault.storage;

import io.nyala.common.FileTrees;
import io.nyala.testing.harness.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The backup and recovery commands on one backup directory, for clusters with one catalog replica. */
record Backups(Path directory) {
    CommandRun createBackup(StorageCluster cluster, Object... options) {
        return CommandRun.executeCommand(Stream.concat(
                        Stream.of("backup", "create", "--config", getConfig(cluster), directory), Stream.of(options))
                .toArray());
    }

    /** Stops the cluster, deletes the metadata of the catalog and of workerNames, and restores the catalog. */
    void restoreSameCluster(StorageCluster cluster, List<String> workerNames) {
        cluster.nodes().killAllNodes();
        workerNames.forEach(name ->
                FileTrees.deleteTree(cluster.nodes().getDataDirectory(name).resolve("metadata")));
        cluster.nodes().wipeDisk("catalog-1");
        CommandRun.executeCommand(
                        "backup",
                        "restore",
                        "--data-directory",
                        cluster.nodes().getDataDirectory("catalog-1"),
                        directory)
                .checkSuccess();
    }

    /** Prepares root, so that a cluster that starts in it is a copy of source. */
    CommandRun seedNewCluster(StorageCluster source, Path root) throws IOException {
        Files.copy(
                source.nodes().getDirectory().getRoot().resolve("admin-password"),
                Files.createDirectories(root).resolve("admin-password"),
                StandardCopyOption.COPY_ATTRIBUTES);
        return CommandRun.executeCommand(
                "backup", "restore", "--new-cluster", "--data-directory", root.resolve("data/catalog-1"), directory);
    }

    List<Path> listFiles(String subdirectory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory.resolve(subdirectory))) {
            return paths.filter(Files::isRegularFile)
                    .sorted(Comparator.comparing(Path::getFileName))
                    .toList();
        }
    }

    static void recoverWithout(StorageCluster cluster, String names) {
        CommandRun.executeCommand("recover", "--config", getConfig(cluster), "--without", names)
                .checkSuccess();
    }

    static Path getConfig(StorageCluster cluster) {
        return cluster.nodes().getDirectory().getRoot().resolve("run/worker-1.conf");
    }
}
