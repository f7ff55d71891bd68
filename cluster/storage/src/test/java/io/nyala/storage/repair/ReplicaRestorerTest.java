package io.nyala.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.Change;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.proto.ReadRequest;
import io.nyala.storage.transfer.ClusterServices;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The members a and b lose their disks, and only c has a copy. */
class ReplicaRestorerTest {
    @Test
    void restoresFromAFormerMemberDuringItsGracePeriod(@TempDir Path root) throws InterruptedException {
        try (TestWorkers workers = new TestWorkers(root, "a", "b", "c")) {
            long fileId = workers.addFile("a", "b", "c");
            workers.moveSet(0, "a", "b");
            assertRestored(workers, fileId);
        }
    }

    @Test
    void restoresFromTheTargetOfAnUnfinishedMove(@TempDir Path root) throws IOException, InterruptedException {
        try (TestWorkers workers = new TestWorkers(root, "a", "b", "c")) {
            long fileId = workers.addFile("a", "b");
            workers.getWorker("c")
                    .replicas()
                    .linkFile(fileId, workers.getWorker("a").replicas().getPath(fileId));
            assertRestored(workers, fileId);
        }
    }

    @Test
    void restoresAFileThatLeftItsTableAfterItWasFoundMissing(@TempDir Path root) throws InterruptedException {
        try (TestWorkers workers = new TestWorkers(root, "a", "b", "c")) {
            long fileId = workers.addFile("a", "b", "c");
            workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
            assertRestored(workers, fileId);
        }
    }

    @Test
    void givesUpARetiredFileOnlyIfNoMemberHasIt(@TempDir Path root) throws IOException, InterruptedException {
        try (TestWorkers workers = new TestWorkers(root, "a", "b")) {
            long fileId = workers.addFile("a", "b");
            long lostId = workers.addFile("a", "b");
            workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
            workers.restartWithEmptyDisk("a");
            workers.getWorker("b").replicas().deleteFile(lostId);
            TestWorkers.Worker worker = workers.getWorker("a");
            ReplicaRestorer restorer = new ReplicaRestorer(worker.services(), worker.copier(), worker.suspects());
            worker.suspects().addFile(fileId);
            worker.suspects().addFile(lostId);

            // b is unreachable, and still listed as alive.
            workers.getWorker("b").transport().close();
            restorer.restoreReplicas();
            workers.startWorker("b");
            assertThat(worker.suspects().copyFileIds()).containsExactlyInAnyOrder(fileId, lostId);
            restorer.restoreReplicas();

            assertThat(workers.findHolders(fileId)).containsExactly("a", "b");
            assertThat(worker.suspects().copyFileIds()).isEmpty();
        }
    }

    /** Each request to a peer with a blocked disk takes its whole timeout, and delays all other restoration. */
    @Test
    void asksAFailingPeerOnlyOncePerFileAndRound(@TempDir Path root) throws InterruptedException {
        try (TestWorkers workers = new TestWorkers(root, "a", "b", "c");
                NettyTransport failing = NettyTransport.start(TransportConfig.forLoopback("failing"))) {
            List<Long> missingIds = List.of(workers.addFile("a", "b", "c"), workers.addFile("a", "b", "c"));
            workers.restartWithEmptyDisk("c");
            long availableId = workers.addFile("a", "b", "c");
            workers.restartWithEmptyDisk("a");
            List<Long> requestedIds = new CopyOnWriteArrayList<>();
            failing.registerHandler(ClusterServices.READ_MESSAGE, message -> {
                ReadRequest request = message.parsePayload(ReadRequest.parser());
                // A probe has length 0.
                if (request.getLength() > 0) {
                    requestedIds.add(request.getFileId());
                }
                message.respondWithError(new NyalaException(SqlState.IO_ERROR, "the disk is blocked"));
            });
            workers.putInfo(WorkerInfo.createAlive(
                    "b", failing.getLocalIdentity().incarnation(), failing.getLocalAddress(), "b"));
            TestWorkers.Worker worker = workers.getWorker("a");
            missingIds.forEach(worker.suspects()::addFile);
            worker.suspects().addFile(availableId);

            new ReplicaRestorer(worker.services(), worker.copier(), worker.suspects()).restoreReplicas();

            assertThat(worker.suspects().copyFileIds()).containsExactlyInAnyOrderElementsOf(missingIds);
            assertThat(requestedIds).containsAll(missingIds).doesNotHaveDuplicates();
        }
    }

    private static void assertRestored(TestWorkers workers, long fileId) throws InterruptedException {
        List.of("a", "b").forEach(workers::restartWithEmptyDisk);
        TestWorkers.Worker worker = workers.getWorker("a");
        worker.suspects().addFile(fileId);

        new ReplicaRestorer(worker.services(), worker.copier(), worker.suspects()).restoreReplicas();

        assertThat(workers.findHolders(fileId)).containsExactly("a", "c");
    }
}
