package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;

import io.nyala.testing.harness.KnownBug;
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
}
