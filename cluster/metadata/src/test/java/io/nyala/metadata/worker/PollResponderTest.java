package io.nyala.metadata.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.TestLog;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.proto.WitnessReply;
import io.nyala.metadata.store.FileMetadataStorage;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PollResponderTest {
    private final TestLog log = new TestLog();
    private final NettyTransport transport;
    private final FileMetadataStorage storage;
    private final LocalMetadata metadata;
    private final WitnessStatus status;

    PollResponderTest(@TempDir Path directory) throws IOException {
        transport = NettyTransport.start(TransportConfig.forLoopback("worker"));
        storage = new FileMetadataStorage(directory, Runnable::run);
        metadata = new LocalMetadata(
                transport,
                new MetadataRuntime(storage, Runnable::run, Runnable::run, 1, new Random(1), FenceRule.ALL),
                new DeletionQueue());
        status = new WitnessStatus(metadata, transport.getControlLoop(), Runnable::run);
        applyChange(new Operation.SetWitnesses(List.of("worker")));
    }

    @AfterEach
    void closeWorker() throws IOException {
        transport.close();
        storage.close();
    }

    @Test
    void omitsAVersionOnlyUntilItIsReportedAsDurable() {
        status.markCaughtUp();
        long version = log.getState().getVersion();
        List<Long> polledVersions = new ArrayList<>();
        metadata.addSnapshotListener(_ -> polledVersions.add(pollVersion()));
        metadata.setDurabilityListener(() -> polledVersions.add(pollVersion()));

        applyChange(new Change.RenameColumn(TestLog.TABLE_ID, 1, "renamed"));

        assertThat(polledVersions).containsExactly(version, version + 1);
    }

    /** An earlier process of the witness may have acknowledged that version. */
    @Test
    void includesTheVersionWithWhichItHasCaughtUp() {
        List<Long> polledVersions = new ArrayList<>();
        metadata.addSnapshotListener(_ -> {
            status.markCaughtUp();
            polledVersions.add(pollVersion());
        });

        applyChange(new Change.RenameColumn(TestLog.TABLE_ID, 1, "renamed"));

        assertThat(polledVersions).containsExactly(log.getState().getVersion());
    }

    @Test
    void delaysOnlyOnePollIfTheLeaderFallsSilent() {
        transport.getControlLoop().execute(status.pollResponder::handleAnnouncement);
        applyChange(new Operation.RecordCommitId(7));

        assertThat(List.of(isPollDelayed(), isPollDelayed())).containsExactly(true, false);
    }

    private boolean isPollDelayed() {
        return CompletableFuture.completedFuture(status.pollResponder)
                .thenComposeAsync(
                        responder -> {
                            CompletableFuture<WitnessReply> reply = responder.answerPoll();
                            boolean isDelayed = !reply.isDone();
                            return reply.thenApply(_ -> isDelayed);
                        },
                        transport.getControlLoop())
                .join();
    }

    private long pollVersion() {
        return CompletableFuture.completedFuture(status.pollResponder)
                .thenComposeAsync(PollResponder::answerPoll, transport.getControlLoop())
                .join()
                .getPosition()
                .getVersion();
    }

    private void applyChange(Change change) {
        log.commit(change);
        metadata.applyDeltas(
                log.getVersions().stream()
                        .skip(metadata.getState().getVersion())
                        .map(version -> version.delta().bytes())
                        .toList(),
                Map.of());
    }
}
