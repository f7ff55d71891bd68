package io.nyala.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.FileTrees;
import io.nyala.metadata.store.PackFile;
import io.nyala.metadata.store.StateArchive;
import io.nyala.rpc.netty.NettyTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica requires an intact seed until the restored catalog has served. */
class RestoreSeedTest {
    @Test
    void corruptSeedIsRefusedUntilTheRestoredCatalogHasServed(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1).startAll(1)) {
            int tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
            Path backupFile = directory.resolve("backup");
            StateArchive.writeArchive(
                    backupFile, CatalogBackup.fetchState(cluster.getWorkerTransport(0), cluster.getCatalogAddresses()));
            cluster.stopAll();
            Path catalogDirectory = cluster.getCatalogDirectory(0);
            FileTrees.deleteTree(catalogDirectory);
            FileTrees.deleteTree(cluster.getWorkerDirectory(0));
            long backupVersion = CatalogServer.restoreStorage(catalogDirectory, backupFile);
            Path seedFile = catalogDirectory.resolve("seed");

            assertCorruptSeedRefused(cluster, seedFile);

            // The log adopts the seed, but the restore waits for the stopped worker.
            cluster.startCatalog(0);
            TestCluster.waitUntil(() -> cluster.getCatalog(0).getVersion() >= backupVersion);
            cluster.stopCatalog(0);
            assertCorruptSeedRefused(cluster, seedFile);

            cluster.startAll(1);
            TestCluster.waitUntil(() -> Files.notExists(catalogDirectory.resolve("incomplete")));
            cluster.stopCatalog(0);
            flipLastBit(seedFile);
            cluster.startCatalog(0);
            cluster.waitForLeader();

            TestCluster.waitUntil(cluster.getCatalog(0)::isRestoreComplete);
            TestTables.addPartitions(cluster.getWorker(0), tableId, 0, 1, true);
            assertThat(TestTables.countFiles(cluster.getWorker(0), tableId)).isEqualTo(1);
        }
    }

    /** Leaves seedFile intact. */
    private static void assertCorruptSeedRefused(TestCluster cluster, Path seedFile) throws IOException {
        flipLastBit(seedFile);
        assertThatThrownBy(() -> cluster.startCatalog(0))
                .isInstanceOf(PackFile.CorruptPackException.class)
                .hasMessageContaining(seedFile.toString());
        ((NettyTransport) cluster.getCatalogTransport(0)).close();
        flipLastBit(seedFile);
    }

    private static void flipLastBit(Path file) throws IOException {
        FileDamage.flipBit(file, Files.size(file) - 1);
    }
}
