package io.nyala.testing.fault.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.rpc.ClusterIdentity;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.storage.local.StorageDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens a data directory without a cluster. StorageDirectoriesTest has the other cases. */
class ForeignDiskTest {
    private static final long OWN_CLUSTER_ID = 1;
    private static final long FOREIGN_CLUSTER_ID = 2;

    @Test
    void foreignDiskWithoutAnOwnerIsRefusedAtTheFirstStartAfterAnUpgrade(@TempDir Path root) throws IOException {
        createReplica(root, OWN_CLUSTER_ID);
        openDataDirectory(root);
        // Release 0.5 does not write this file.
        Files.delete(root.resolve("disk-identities"));

        assertForeignDiskIsRefused(root);
    }

    @Test
    void foreignDiskWithoutAnOwnerIsRefusedAtTheFirstStartAfterAMove(@TempDir Path root) throws IOException {
        Path oldDirectory = root.resolve("old");
        createReplica(oldDirectory, OWN_CLUSTER_ID);
        openDataDirectory(oldDirectory);

        assertForeignDiskIsRefused(Files.move(oldDirectory, root.resolve("new")));
    }

    private static void assertForeignDiskIsRefused(Path dataDirectory) throws IOException {
        Files.move(dataDirectory.resolve("files"), dataDirectory.resolve("unmounted"));
        createReplica(dataDirectory, FOREIGN_CLUSTER_ID);
        Files.delete(dataDirectory.resolve("files/owner"));

        Throwable error = catchThrowable(() -> openDataDirectory(dataDirectory));

        assertThat(error).as("the error of the start with the foreign disk").isNotNull();
        assertThat(error).hasMessageContaining("of an unknown cluster");
    }

    private static void createReplica(Path dataDirectory, long clusterId) throws IOException {
        ReplicaDirectory directory = ReplicaDirectory.openDirectory(dataDirectory.resolve("files"));
        directory.claimForCluster(clusterId);
        Files.createFile(directory.getPath(1));
    }

    /** Throws if the replicas of dataDirectory are refused. */
    private static void openDataDirectory(Path dataDirectory) throws IOException {
        ClusterIdentity identity = new ClusterIdentity();
        identity.setId(OWN_CLUSTER_ID);
        try (StorageDirectories directories = new StorageDirectories(dataDirectory, List.of(dataDirectory), identity)) {
            var _ = directories.openDisks("worker", 0);
        }
    }
}
