package io.nyala.testing.fault.storage;

import static io.nyala.testing.fault.storage.StorageCluster.SUM_QUERY;
import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.FileTrees;
import io.nyala.common.SqlState;
import io.nyala.storage.local.StorageErrors;
import io.nyala.testing.harness.KnownBug;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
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

    @Test
    @KnownBug(id = "operations-21", failure = "the remaining worker has the files of the temporary table")
    void drainingHandsOverTheFilesOfTemporaryTables(@TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 1, Map.of());
                Connection connection = cluster.nodes().openConnection(0)) {
            LocalCluster.executeSql(connection, "CREATE TEMPORARY TABLE scratch AS SELECT 1 AS id");
            cluster.nodes().addWorkers(1);
            cluster.query("CALL system.set_worker_lifecycle('worker-1', 'draining')");

            waitUntil(
                    "the remaining worker has the files of the temporary table",
                    REPAIR_TIMEOUT,
                    () -> !cluster.listStoredFiles("worker-2").isEmpty());
        }
    }
}
