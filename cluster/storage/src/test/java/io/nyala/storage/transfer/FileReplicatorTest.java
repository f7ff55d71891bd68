package io.nyala.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.Operation;
import io.nyala.metadata.file.NewFile;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.local.FileIdentity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Worker a replicates an uncommitted file that only it holds. */
class FileReplicatorTest {
    private final TestWorkers workers;
    private final long writeId;
    private final NewFile file;

    FileReplicatorTest(@TempDir Path root) {
        workers = new TestWorkers(root, "a", "b", "c", "d");
        writeId = workers.beginWrite();
        file = workers.storeFile(writeId, "a");
    }

    @AfterEach
    void stopWorkers() {
        workers.close();
    }

    @Test
    void returnsTheThreeWorkersThatHaveTheFile() {
        assertThat(replicateFile()).hasSize(3).containsExactlyInAnyOrderElementsOf(workers.findHolders(file.fileId()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "c", "d"})
    void replacesAnUnreachableTargetThatIsListedAsAlive(String unreachableName) {
        closeTransport(unreachableName);
        assertThat(replicateFile())
                .hasSize(3)
                .doesNotContain(unreachableName)
                .containsExactlyInAnyOrderElementsOf(workers.findHolders(file.fileId()));
    }

    @Test
    void acceptsTwoReplicasIfNoThirdWorkerIsReachable() {
        List.of("b", "c").forEach(this::closeTransport);
        assertThat(replicateFile()).containsExactlyInAnyOrder("a", "d");
    }

    @Test
    void aLateCopyIsDeletedUnlessItsFileIsCommitted() {
        long committedId = workers.addFile("a", "b");
        workers.commit(new Operation.CloseWrite(writeId));
        ReplicaCopier copier = workers.getWorker("a").copier();

        for (long fileId : List.of(committedId, file.fileId())) {
            assertThatThrownBy(() -> copier.checkWriteIsOpen(fileId)).isInstanceOf(NyalaException.class);
        }

        assertThat(workers.getWorker("a").replicas().copyFileIds()).containsExactly(committedId);
    }

    @Test
    void failsWithOneReplica() {
        List.of("b", "c", "d").forEach(this::closeTransport);
        assertThatThrownBy(this::replicateFile)
                .hasFieldOrPropertyWithValue("sqlState", SqlState.CONNECTION_FAILURE)
                .hasMessageContaining("1 of the required 2 workers");
    }

    @Test
    void failsForAnAbortedWrite() {
        workers.getWorker("a").services().metadata().abortWrite(writeId);
        assertThatThrownBy(this::replicateFile).hasFieldOrPropertyWithValue("sqlState", SqlState.QUERY_CANCELED);
    }

    /** Workers b and c accept requests and never answer, as with blocked disks. */
    @Test
    void waitsForAStalledTargetOnlyOnce() {
        AtomicInteger stalledRequestCount = new AtomicInteger();
        try (NettyTransport stalled = NettyTransport.start(TransportConfig.forLoopback("stalled"))) {
            stalled.registerHandler(ClusterServices.COPY_MESSAGE, _ -> stalledRequestCount.incrementAndGet());
            for (String name : List.of("b", "c")) {
                workers.putInfo(WorkerInfo.createAlive(
                        name, stalled.getLocalIdentity().incarnation(), stalled.getLocalAddress(), name));
            }
            TestWorkers.Worker source = workers.getWorker("a");

            AtomicLong nowNanos = new AtomicLong();
            FileReplicator replicator = new FileReplicator(
                    source.services(),
                    source.replicas(),
                    source.copier(),
                    () -> nowNanos.addAndGet(StalledTargets.STALL_TIMEOUT.toNanos() / 10));
            List<FileIdentity> files = List.of(new FileIdentity(file.fileId(), file.sizeBytes(), file.checksum()));

            assertThat(replicator.completeReplicas(files, List.of("a"))).containsExactly("a", "d");
            assertThat(replicator.completeReplicas(files, List.of("a"))).containsExactly("a", "d");
            assertThat(stalledRequestCount).hasValue(2);
        }
    }

    @Test
    void avoidsATargetThatTimedOutConnectingToTheSource() {
        AtomicLong nowNanos = new AtomicLong();
        AtomicInteger requestCount = new AtomicInteger();
        try (NettyTransport cutOff = NettyTransport.start(TransportConfig.forLoopback("cut-off"))) {
            cutOff.registerHandler(ClusterServices.COPY_MESSAGE, message -> {
                requestCount.incrementAndGet();
                nowNanos.addAndGet(TransportConfig.DEFAULT_SILENCE_TIMEOUT.toNanos());
                message.respondWithError(new NyalaException(SqlState.CONNECTION_FAILURE, "worker a is silent"));
            });
            workers.putInfo(WorkerInfo.createAlive(
                    "b", cutOff.getLocalIdentity().incarnation(), cutOff.getLocalAddress(), "b"));
            workers.killWorker("d");
            TestWorkers.Worker source = workers.getWorker("a");
            FileReplicator replicator =
                    new FileReplicator(source.services(), source.replicas(), source.copier(), nowNanos::get);
            List<FileIdentity> files = List.of(new FileIdentity(file.fileId(), file.sizeBytes(), file.checksum()));

            assertThat(replicator.completeReplicas(files, List.of("a"))).containsExactly("a", "c");
            assertThat(replicator.completeReplicas(files, List.of("a"))).containsExactly("a", "c");
            assertThat(requestCount).hasValue(1);
        }
    }

    @Test
    void triesAFailedTargetAgainIfAFileWouldLackAReplica() {
        AtomicLong nowNanos = new AtomicLong();
        WorkerInfo reachable = workers.getInfo("b");
        try (NettyTransport cutOff = NettyTransport.start(TransportConfig.forLoopback("cut-off"))) {
            cutOff.registerHandler(ClusterServices.COPY_MESSAGE, message -> {
                nowNanos.addAndGet(TransportConfig.DEFAULT_SILENCE_TIMEOUT.toNanos());
                message.respondWithError(new NyalaException(SqlState.CONNECTION_FAILURE, "worker a is silent"));
            });
            workers.putInfo(WorkerInfo.createAlive("b", reachable.incarnation(), cutOff.getLocalAddress(), "b"));
            cutOff.setIncarnation(reachable.incarnation());
            workers.killWorker("d");
            TestWorkers.Worker source = workers.getWorker("a");
            FileReplicator replicator =
                    new FileReplicator(source.services(), source.replicas(), source.copier(), nowNanos::get);
            List<FileIdentity> files = List.of(new FileIdentity(file.fileId(), file.sizeBytes(), file.checksum()));
            assertThat(replicator.completeReplicas(files, List.of("a"))).containsExactly("a", "c");

            workers.putInfo(reachable);
            nowNanos.addAndGet(Duration.ofSeconds(2).toNanos());

            assertThat(replicator.completeReplicas(files, List.of("a"))).containsExactlyInAnyOrder("a", "b", "c");
        }
    }

    /** Worker b never answers. Each reading of the clock takes 100 ms. */
    @Test
    void waitsOnlyBrieflyForATargetThatTheStatementFoundSilent() {
        try (NettyTransport silent = NettyTransport.start(TransportConfig.forLoopback("silent"))) {
            silent.registerHandler(ClusterServices.COPY_MESSAGE, _ -> {});
            workers.putInfo(WorkerInfo.createAlive(
                    "b", silent.getLocalIdentity().incarnation(), silent.getLocalAddress(), "b"));
            List.of("c", "d").forEach(workers::killWorker);
            TestWorkers.Worker source = workers.getWorker("a");
            AtomicLong nowNanos = new AtomicLong();
            FileReplicator replicator = new FileReplicator(
                    source.services(), source.replicas(), source.copier(), () -> nowNanos.addAndGet(100_000_000));
            List<FileIdentity> files = List.of(new FileIdentity(file.fileId(), file.sizeBytes(), file.checksum()));

            replicator.addSuspectTargets(writeId, List.of("b"));

            assertThat(replicator.completeReplicas(files, List.of("a", "c"))).containsExactly("a", "c");
            assertThat(Duration.ofNanos(nowNanos.get())).isLessThan(Duration.ofSeconds(2));
        }
    }

    @Test
    void aSuspectThatAnswersGetsItsReplica() {
        TestWorkers.Worker source = workers.getWorker("a");
        FileReplicator replicator = new FileReplicator(source.services(), source.replicas(), source.copier(), () -> 0);
        replicator.addSuspectTargets(writeId, List.of("b", "c", "d"));

        assertThat(replicator.completeReplicas(
                        List.of(new FileIdentity(file.fileId(), file.sizeBytes(), file.checksum())), List.of("a")))
                .hasSize(3);
    }

    private void closeTransport(String workerName) {
        workers.getWorker(workerName).transport().close();
    }

    private List<String> replicateFile() {
        TestWorkers.Worker source = workers.getWorker("a");
        return new FileReplicator(source.services(), source.replicas(), source.copier())
                .completeReplicas(
                        List.of(new FileIdentity(file.fileId(), file.sizeBytes(), file.checksum())), List.of("a"));
    }
}
