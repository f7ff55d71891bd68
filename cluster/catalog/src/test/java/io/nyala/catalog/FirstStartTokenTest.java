package io.nyala.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.catalog.context.CatalogConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** First starts of three replicas that have tokens instead of the setting bootstrap. */
class FirstStartTokenTest {
    private static final int REPLICA_COUNT = 3;

    @TempDir
    Path directory;

    @TempDir
    Path tokenDirectory;

    /** A follower that fails just before it applies the first witnesses leaves its token behind. */
    @Test
    void tokenThatAFollowerHasNotDeletedStartsNoSecondHistory() throws IOException {
        try (TestCluster cluster = createCluster("cluster")) {
            startCatalogs(cluster);
            TestCluster.waitUntil(() -> IntStream.range(0, REPLICA_COUNT)
                    .allMatch(index -> cluster.getCatalog(index).getVersion() > 0));
            int followerIndex = cluster.getCatalog(0).isLeader() ? 1 : 0;
            Path followerDirectory = cluster.getCatalogDirectory(followerIndex);
            Path image = cluster.copyStoppedCatalog(followerIndex);
            cluster.stopCatalog(followerIndex);
            Files.delete(followerDirectory.resolve("first-start-token"));
            cluster.isBootstrap = true;
            cluster.startCatalog(followerIndex);
            cluster.isBootstrap = false;
            cluster.startWorker(0);
            cluster.waitForLeader();
            TestTables.createTable(cluster.getWorker(0), "shipments", true);

            cluster.stopAll();
            for (int index = 0; index < REPLICA_COUNT; index++) {
                FileUtils.deleteFully(cluster.getCatalogDirectory(index));
            }
            FileUtils.deleteFully(cluster.getWorkerDirectory(0));
            Files.move(image, followerDirectory);
            startCatalogs(cluster);
            cluster.startWorker(0);

            CatalogServer imagedReplica = cluster.getCatalog(followerIndex);
            TestCluster.waitUntil(() -> imagedReplica.isServing()
                    || imagedReplica.getRecoveryStatus().getReason().contains("before the cluster's first start"));
            assertThat(imagedReplica.isServing()).as("the image serves").isFalse();
        }
    }

    /** The image of a machine includes the token if the backup directory is on the same disk. */
    @Test
    void tokenFromBeforeTheBootStartsNoHistory() throws IOException {
        try (TestCluster cluster = createCluster("cluster")) {
            for (int index = 0; index < REPLICA_COUNT; index++) {
                Files.setLastModifiedTime(
                        cluster.getCatalogDirectory(index).resolve("first-start-token"), FileTime.fromMillis(0));
            }
            startCatalogs(cluster);
            cluster.startWorker(0);
            List<CatalogServer> replicas = IntStream.range(0, REPLICA_COUNT)
                    .mapToObj(cluster::getCatalog)
                    .toList();
            TestCluster.waitUntil(() -> replicas.stream()
                    .anyMatch(replica -> replica.isServing()
                            || replica.getRecoveryStatus().getReason().contains("since the machine booted")));
            assertThat(replicas).noneMatch(CatalogServer::isServing);
        }
    }

    @Test
    void clustersWithOtherAddressesKeepTheirTokens() throws IOException {
        try (TestCluster first = createCluster("first");
                TestCluster second = createCluster("second")) {
            TestTables.createTable(first.startAll(1).getWorker(0), "shipments", true);
            TestTables.createTable(second.startAll(1).getWorker(0), "shipments", true);

            assertThat(second.getWorker(0).getSnapshot().getLineage().getClusterId())
                    .isNotEqualTo(first.getWorker(0).getSnapshot().getLineage().getClusterId());
        }
    }

    @Test
    void replicaWithADamagedTokenPathStartsWithBootstrap() throws IOException {
        try (TestCluster cluster = createCluster("cluster")) {
            Path file = cluster.getCatalogDirectory(0).resolve("first-start-token");
            byte[] content = Files.readAllBytes(file);
            content[content.length / 2] ^= (byte) 0x80;
            Files.write(file, content);
            cluster.isBootstrap = true;

            TestTables.createTable(cluster.startAll(1).getWorker(0), "shipments", true);

            TestCluster.waitUntil(() -> cluster.getCatalog(0).getVersion() > 0);
        }
    }

    /** A symbolic link to itself makes every access to the token fail, as a faulty mount does. */
    @Test
    void tokenIsDeletedAfterAnAccessError() throws IOException {
        Path mount = directory.resolve("mount");
        replaceLink(mount, tokenDirectory);
        FirstStartToken.createToken(directory, mount);
        try (FirstStartToken permit =
                FirstStartToken.start(new CatalogConfig(directory, List.of()), false, Runnable::run)) {
            TestCluster.waitUntil(permit::isGranted);
            replaceLink(mount, mount);

            assertThat(permit.revokePermit()).failsWithin(Duration.ofMillis(500));

            replaceLink(mount, tokenDirectory);
            TestCluster.waitUntil(() -> permit.revokePermit().isDone());
            assertThat(tokenDirectory).isEmptyDirectory();
        }
    }

    private static void replaceLink(Path link, Path target) throws IOException {
        Files.move(Files.createSymbolicLink(link.resolveSibling("link"), target), link, StandardCopyOption.ATOMIC_MOVE);
    }

    private TestCluster createCluster(String name) throws IOException {
        TestCluster cluster = new TestCluster(directory.resolve(name), REPLICA_COUNT);
        cluster.isBootstrap = false;
        for (int index = 0; index < REPLICA_COUNT; index++) {
            FirstStartToken.createToken(cluster.getCatalogDirectory(index), tokenDirectory);
        }
        return cluster;
    }

    private static void startCatalogs(TestCluster cluster) throws IOException {
        for (int index = 0; index < REPLICA_COUNT; index++) {
            cluster.startCatalog(index);
        }
    }
}
