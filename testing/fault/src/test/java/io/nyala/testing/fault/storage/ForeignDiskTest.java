package io.nyala.testing.fault.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.rpc.ClusterIdentity;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.storage.local.StorageDirectories;
import io.nyala.testing.harness.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens storage directories without a cluster. StorageDirectoriesTest has the other cases, but its module lacks KnownBug. */
class ForeignDiskTest {
    private static final long OWN_CLUSTER_ID = 1;
    private static final long FOREIGN_CLUSTER_ID = 2;

    @Test
    @KnownBug(id = "operations-711", failure = "the alerts with the foreign disk")
    void foreignDiskWithoutAnOwnerIsRefusedAtAPathInUse(@TempDir Path root) throws IOException {
        Path disk = root.resolve("disk");
        Path foreignDisk = root.resolve("foreign");
        createReplica(disk, OWN_CLUSTER_ID);
        createReplica(foreignDisk, FOREIGN_CLUSTER_ID);
        Files.delete(foreignDisk.resolve("files/owner"));
        assertThat(listAlerts(root, disk)).isEmpty();

        Files.move(disk, root.resolve("unmounted"));
        Files.move(foreignDisk, disk);

        assertThat(listAlerts(root, disk))
                .as("the alerts with the foreign disk")
                .anyMatch(alert -> alert.contains(disk.toString()));
    }

    private static void createReplica(Path disk, long clusterId) throws IOException {
        ReplicaDirectory directory = ReplicaDirectory.openDirectory(disk.resolve("files"));
        directory.claimForCluster(clusterId);
        Files.createFile(directory.getPath(1));
    }

    private static List<String> listAlerts(Path dataDirectory, Path disk) throws IOException {
        ClusterIdentity identity = new ClusterIdentity();
        identity.setId(OWN_CLUSTER_ID);
        try (StorageDirectories directories =
                new StorageDirectories(dataDirectory, List.of(dataDirectory, disk), identity)) {
            return directories.openDisks("worker", 0).listAlerts();
        }
    }
}
