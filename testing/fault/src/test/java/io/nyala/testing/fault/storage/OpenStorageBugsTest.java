package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.SqlState;
import io.nyala.storage.local.StorageErrors;
import io.nyala.testing.harness.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Defects of background work that are not fixed. */
@Timeout(240)
class OpenStorageBugsTest {
    private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(10);

    @Test
    @KnownBug(id = "operations-14", failure = "the added worker holds existing files")
    void workersThatAreAddedToThreeGetExistingFiles(@TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 3, Map.of("repair-delay", "1s"))) {
            cluster.createShipments();
            cluster.nodes().addWorkers(1);

            waitUntil(
                    "the added worker holds existing files",
                    REPAIR_TIMEOUT,
                    () -> !cluster.listAssignedFiles("worker-4").isEmpty());
        }
    }

    @Test
    @KnownBug(id = "runtime-20", failure = "the SQLSTATE of a full disk")
    void recognizesAFullDiskInAnotherLocale() {
        IOException error = new IOException("Auf dem Gerät ist kein Speicherplatz mehr verfügbar");

        assertThat(StorageErrors.getSqlState(error))
                .as("the SQLSTATE of a full disk")
                .isEqualTo(SqlState.DISK_FULL);
    }
}
