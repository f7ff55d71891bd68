package io.nyala.testing.fault.storage;

import static io.nyala.testing.fault.storage.StorageCluster.SUM_QUERY;
import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.FileTrees;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** All nodes but worker-1 return with old disks, and go on without it. */
@Timeout(240)
class ForkFilesTest {
    private static final String[] OTHER_NAMES = {"catalog-1", "worker-2", "worker-3", "worker-4"};

    @Test
    void theHistoryOfAHaltedWorkerIsReadableAfterTheOtherSideHasPurgedItsFiles(@TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 4, Map.of())) {
            LocalCluster nodes = cluster.nodes();
            List<String> expectedSums = cluster.createShipments();
            nodes.killAllNodes();
            Map<String, Path> oldDisks =
                    Stream.of(OTHER_NAMES).collect(Collectors.toMap(name -> name, nodes::copyDisk));
            nodes.startAllNodes();
            cluster.query("CREATE TABLE later (id integer)");
            cluster.query("SELECT * FROM later");
            nodes.stopNodes("worker-1");
            nodes.killAllNodes();
            oldDisks.forEach(nodes::replaceDisk);
            nodes.startNodes(LocalCluster.HEALTH);
            nodes.startNodes(OTHER_NAMES);
            Backups.recoverWithout(cluster, "worker-1");
            nodes.startNodes("worker-1");
            waitUntil("worker-1 has halted", () -> nodes.readMetric("worker-1", "nyala_halted") == 1);

            // The hold covers every write id that was reserved before it, so worker-2 must reserve new ones.
            waitUntil(
                    "the fork is held",
                    () -> nodes.fetchPage("catalog-1", "/health").contains("worker-1 may have another history"));
            nodes.stopNodes("worker-2");
            nodes.startNodes("worker-2");
            cluster.query(1, "DROP TABLE shipments");
            // The deletion of a later file shows that the purge has passed the drop.
            Set<Path> sharedFiles = cluster.listStoredFiles("worker-2");
            cluster.query(1, "CREATE TABLE scratch AS SELECT 1 AS id");
            cluster.query(1, "DROP TABLE scratch");
            waitUntil("the later file is deleted", () -> sharedFiles.containsAll(cluster.listStoredFiles("worker-2")));
            assertThat(cluster.listStoredFiles("worker-2")).isEqualTo(sharedFiles);
            assertThat(nodes.fetchPage("catalog-1", "/health")).contains("worker-1 may have another history");

            nodes.killAllNodes();
            for (String name : OTHER_NAMES) {
                FileTrees.deleteTree(
                        nodes.getDataDirectory(name).resolve(name.equals("catalog-1") ? "catalog" : "metadata"));
            }
            Files.delete(nodes.getDataDirectory("worker-1").resolve("metadata/forked"));
            nodes.startAllNodes();
            assertThat(cluster.query("SELECT count(*) FROM later")).containsExactly("0");
            assertThat(cluster.query(SUM_QUERY)).isEqualTo(expectedSums);
        }
    }
}
