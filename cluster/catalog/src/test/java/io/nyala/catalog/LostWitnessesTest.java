package io.nyala.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.ThreadPools;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.proto.RecoveryRequest;
import io.nyala.metadata.store.FileMetadataStorage;
import io.nyala.metadata.store.MetadataStorage;
import io.nyala.metadata.worker.MetadataRuntime;
import io.nyala.metadata.worker.WorkerMetadataService;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What queries and operators get while half or more of the witnesses cannot confirm a commit. */
@Timeout(120)
class LostWitnessesTest {
    @TempDir
    Path directory;

    @Test
    void witnessWithABlockedDiskStopsWritesButNoReads() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1).startAll(2)) {
            int tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
            AtomicReference<CompletableFuture<Void>> diskAccess =
                    new AtomicReference<>(CompletableFuture.completedFuture(null));
            cluster.stopWorker(1);
            startWorkerWithBlockingSync(cluster, 1, diskAccess);
            TestTables.addPartitions(cluster.getWorker(0), tableId, 0, 1, true);
            diskAccess.set(new CompletableFuture<>());
            try {
                cluster.getWorker(0)
                        .submitCommit(
                                List.of(new Change.DropRelation(tableId, false)),
                                List.of(),
                                true,
                                MetadataService.TIMEOUT);
                TestCluster.waitUntil(() ->
                        cluster.getWorker(0).getSnapshot().findTable(tableId).isEmpty());

                assertThat(TestTables.countFiles(cluster.getWorker(0), tableId)).isOne();
                assertThat(CatalogBackup.fetchState(cluster.getWorkerTransport(0), cluster.getCatalogAddresses())
                                .findTable(tableId))
                        .as("the table in a backup")
                        .isPresent();
                TestCluster.waitUntil(() -> cluster.getCatalog(0)
                        .getRecoveryStatus()
                        .getAwaitedNamesList()
                        .equals(List.of("worker-1")));
                assertThat(cluster.getWorker(1).listAlerts())
                        .singleElement()
                        .asString()
                        .contains("disk");
            } finally {
                diskAccess.get().complete(null);
            }
            TestCluster.waitUntil(() -> cluster.getWorker(0)
                    .getFencedSnapshot(0, false)
                    .join()
                    .findTable(tableId)
                    .isEmpty());
            TestTables.createTable(cluster.getWorker(0), "later", true);
        }
    }

    @Test
    void operatorLearnsWhyTooFewWorkersCannotReplaceTheWitnesses() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1).startAll(4)) {
            for (int index = 1; index < 4; index++) {
                cluster.stopWorker(index);
            }
            CatalogRecovery recovery =
                    new CatalogRecovery(cluster.getWorkerTransport(0), cluster.getCatalogAddresses());

            TestCluster.waitUntil(() ->
                    recovery.sendRequest(RecoveryRequest.getDefaultInstance()).getAwaitedWitnessNamesCount() == 3);

            assertThat(recovery.sendRequest(RecoveryRequest.getDefaultInstance())
                            .getOverrideObstacle())
                    .contains("Start lost nodes");
        }
    }

    private static void startWorkerWithBlockingSync(
            TestCluster cluster, int index, AtomicReference<CompletableFuture<Void>> diskAccess) throws IOException {
        Executor backgroundExecutor = ThreadPools.createOnDemandPool("test-background", 2);
        MetadataStorage files = new FileMetadataStorage(cluster.getWorkerDirectory(index), backgroundExecutor);
        MetadataStorage storage = (MetadataStorage) Proxy.newProxyInstance(
                MetadataStorage.class.getClassLoader(),
                new Class<?>[] {MetadataStorage.class},
                (_, method, arguments) -> {
                    if (method.getName().equals("syncLog")) {
                        diskAccess.get().join();
                    }
                    return method.invoke(files, arguments);
                });
        MetadataRuntime runtime = new MetadataRuntime(
                storage,
                ThreadPools.createOnDemandPool("test-apply", 1),
                backgroundExecutor,
                1,
                new SecureRandom(),
                FenceRule.ALL);
        cluster.startWorker(
                index,
                (transport, membership) ->
                        WorkerMetadataService.start(cluster.getCatalogAddresses(), transport, membership, runtime));
    }
}
