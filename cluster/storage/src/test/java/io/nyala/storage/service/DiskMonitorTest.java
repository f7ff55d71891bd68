package io.nyala.storage.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.storage.local.SuspectReplicas;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskMonitorTest {
    @ParameterizedTest
    @CsvSource({"files,false", "temporary,true"})
    void findsAFailedDiskWithoutASuspectReplica(String directoryName, boolean hasMetadataFailed, @TempDir Path root)
            throws IOException {
        DiskMonitor monitor = new DiskMonitor(new ReplicaDirectory(root), new SuspectReplicas());
        Files.delete(root.resolve(directoryName));

        for (int round = 0; round < 3; round++) {
            assertThat(monitor.findFailure()).isEmpty();
            monitor.checkDisk(hasMetadataFailed);
        }
        assertThat(monitor.findFailure()).isPresent();

        Files.createDirectory(root.resolve(directoryName));
        monitor.checkDisk(hasMetadataFailed);
        assertThat(monitor.findFailure()).isEmpty();
    }
}
