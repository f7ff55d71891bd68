package io.nyala.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.nyala.common.Futures;
import io.nyala.metadata.Change;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.rpc.Lane;
import io.nyala.rpc.RpcTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class CommitTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void syncCommitsAreVisibleEverywhereAndSurviveRestartOfWholeCluster(int replicaCount) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, replicaCount).startAll(6)) {
            int tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
            for (int day = 0; day < 30; day++) {
                TestTables.addPartitions(cluster.getWorker(day % 6), tableId, day, 1, true);
                assertThat(TestTables.countFiles(cluster.getWorker((day + 5) % 6), tableId))
                        .isEqualTo(day + 1);
            }
            TestTables.addPartitions(cluster.getWorker(0), tableId, 100, 20_000, true);

            cluster.stopAll();
            cluster.startAll(6);

            assertThat(TestTables.countFiles(cluster.getWorker(5), tableId)).isEqualTo(20_030);
            TestTables.addPartitions(cluster.getWorker(5), tableId, 50, 1, true);
            assertThat(TestTables.countFiles(cluster.getWorker(0), tableId)).isEqualTo(20_031);
        }
    }

    @Test
    void leaderOutlastsASlowTransferToBothFollowers() throws IOException {
        int stallMessageType = 69;
        try (TestCluster cluster = new TestCluster(directory, 3).startAll(1)) {
            int tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
            int leaderIndex = cluster.waitForLeader();
            CompletableFuture<Void> resumed = new CompletableFuture<>();
            AtomicInteger stalledCount = new AtomicInteger();
            for (int offset = 1; offset < 3; offset++) {
                RpcTransport follower = cluster.getCatalogTransport((leaderIndex + offset) % 3);
                follower.registerHandler(stallMessageType, _ -> {
                    stalledCount.incrementAndGet();
                    resumed.join();
                });
                cluster.getWorkerTransport(0)
                        .getConnection(follower.getLocalAddress(), Lane.BULK)
                        .send(stallMessageType, Unpooled.EMPTY_BUFFER);
            }
            TestCluster.waitUntil(() -> stalledCount.get() == 2);
            CompletableFuture<Void> commit = CompletableFuture.runAsync(
                    () -> TestTables.addPartitions(cluster.getWorker(0), tableId, 0, 10_000, true),
                    Thread::startVirtualThread);
            try {
                TestCluster.assertNever(
                        Duration.ofSeconds(3),
                        () -> commit.isDone()
                                || !cluster.getCatalog(leaderIndex).isServing());
            } finally {
                resumed.complete(null);
            }
            commit.join();
            assertThat(TestTables.countFiles(cluster.getWorker(0), tableId)).isEqualTo(10_000);
        }
    }

    @Test
    void concurrentWritesAreAppliedExactlyOnceAcrossFailovers() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3);
                ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.snapshotEntryCount = 200;
            int tableId = TestTables.createTable(cluster.startAll(3).getWorker(0), "shipments", true);
            AtomicInteger writeCount = new AtomicInteger();
            AtomicBoolean stopped = new AtomicBoolean();
            List<Future<?>> results = IntStream.range(0, 6)
                    .<Future<?>>mapToObj(index -> writers.submit(() -> {
                        while (!stopped.get()) {
                            TestTables.addPartitions(cluster.getWorker(index % 3), tableId, index, 1, index < 3);
                            writeCount.incrementAndGet();
                        }
                    }))
                    .toList();

            try {
                for (int failoverIndex = 0; failoverIndex < 3; failoverIndex++) {
                    int leaderIndex = cluster.waitForLeader();
                    cluster.stopCatalog(leaderIndex);
                    int countAtFailover = writeCount.get();
                    TestCluster.waitUntil(() -> writeCount.get() > countAtFailover + 100);
                    cluster.startCatalog(leaderIndex);
                    long version = cluster.getWorker(0).getSnapshot().getVersion();
                    TestCluster.waitUntil(() -> cluster.getCatalog(leaderIndex).getVersion() > version);
                }
            } finally {
                stopped.set(true);
            }
            results.forEach(Futures::awaitResult);

            TestTables.addPartitions(cluster.getWorker(0), tableId, 0, 1, true);
            assertThat(TestTables.countFiles(cluster.getWorker(1), tableId)).isEqualTo(writeCount.get() + 1);
        }
    }

    @Test
    void filesAreDeletedAfterGracePeriodAndAfterCoordinatorRestart() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            cluster.deletionGracePeriod = Duration.ofMillis(200);
            int tableId = TestTables.createTable(cluster.startAll(3).getWorker(0), "shipments", true);
            List<FileDeletion> deletions = new CopyOnWriteArrayList<>();
            cluster.getWorker(1).setDeletionListener(deletions::add);
            TestTables.addPartitions(cluster.getWorker(0), tableId, 0, 3, true);
            long abandonedWriteId = cluster.getWorker(0).beginWrite();

            cluster.getWorker(0)
                    .commitChanges(List.of(new Change.DropPartitions(tableId, Map.of(2, 1L))), List.of(), true);
            cluster.stopWorker(0);
            cluster.startWorker(0);
            TestCluster.waitUntil(() -> deletions.size() == 3);

            assertThat(deletions)
                    .anyMatch(deletion -> deletion instanceof FileDeletion.ClosedWrite closed
                            && closed.writeId() == abandonedWriteId);
            assertThat(deletions)
                    .anyMatch(deletion -> deletion instanceof FileDeletion.RemovedFiles removed
                            && removed.manifests().getFirst().getFiles().stream()
                                    .map(DataFile::partitionValues)
                                    .toList()
                                    .equals(List.of(List.of(1L))));
        }
    }

    @Test
    void laggingAndEmptyWorkersCatchUpFromPeersWhileCatalogIsDown() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1).startAll(5)) {
            int tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
            TestTables.countFiles(cluster.getWorker(4), tableId);
            cluster.stopWorker(4);
            TestTables.addPartitions(cluster.getWorker(0), tableId, 0, 10_000, true);
            TestTables.addPartitions(cluster.getWorker(0), tableId, 0, 1, true);
            cluster.stopCatalog(0);

            assertThat(TestTables.countFiles(cluster.startWorker(4), tableId)).isEqualTo(10_001);
            assertThat(cluster.getWorkerTransport(4).getReceivedBytes(MetadataMessages.FETCH_ROOT))
                    .as("bytes of a full copy")
                    .isZero();
            assertThat(TestTables.countFiles(cluster.startWorker(5), tableId)).isEqualTo(10_001);
        }
    }
}
