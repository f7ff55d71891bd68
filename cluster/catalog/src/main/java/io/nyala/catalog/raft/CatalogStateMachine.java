package io.nyala.catalog.raft;

import com.google.protobuf.InvalidProtocolBufferException;
import io.nyala.catalog.proto.CatalogEntry;
import io.nyala.catalog.state.CatalogImage;
import io.nyala.catalog.state.CatalogStore;
import io.nyala.common.DurableFiles;
import io.nyala.metadata.proto.CommitResponse;
import io.nyala.metadata.store.BlobSpiller;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adapts a CatalogStore to Ratis. Snapshots are written in the background, so that they delay no commit. */
final class CatalogStateMachine extends BaseStateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogStateMachine.class);

    private static final long SNAPSHOT_RETRY_NANOS = Duration.ofSeconds(30).toNanos();

    private final CatalogStore store;
    private final SnapshotPolicy policy;
    private final BlobSpiller spiller;
    private final Executor backgroundExecutor;
    private final Runnable leadershipListener;
    private final StorageWatchdog watchdog;
    private final SnapshotStorage storage;
    private volatile CompletableFuture<Void> runningSnapshot = CompletableFuture.completedFuture(null);
    private volatile long reportedSnapshotIndex = RaftLog.INVALID_LOG_INDEX;
    private volatile @Nullable String snapshotAlert;
    private volatile long snapshotFailureNanos;
    private volatile @Nullable Path installationDirectory;
    private volatile Runnable closeListener = () -> {};

    CatalogStateMachine(
            CatalogStore store,
            SnapshotPolicy policy,
            BlobSpiller spiller,
            StorageWatchdog watchdog,
            Executor backgroundExecutor,
            Runnable leadershipListener) {
        this.store = store;
        this.policy = policy;
        this.spiller = spiller;
        this.watchdog = watchdog;
        this.storage = watchdog.getDirectory().getSnapshots();
        this.backgroundExecutor = backgroundExecutor;
        this.leadershipListener = leadershipListener;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        storage.init(raftStorage);
        installationDirectory = raftStorage.getStorageDir().getTmpDir().toPath();
        reinitialize();
    }

    /** After one failed write Ratis refuses all later ones, but keeps voting and leading until it is restarted. */
    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
        watchdog.recordFailure("a write has failed: " + cause);
    }

    /** Ratis calls this before it counts appended entries as durable. */
    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        try {
            watchdog.getDirectory().syncSegmentNames();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Is present from a failed snapshot until the next one that succeeds. */
    Optional<String> findSnapshotAlert() {
        return Optional.ofNullable(snapshotAlert);
    }

    boolean hasUnreportedSnapshot() {
        SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
        return snapshot != null && snapshot.getIndex() > reportedSnapshotIndex;
    }

    /** Returns the directory in which Ratis assembles a snapshot from the leader. */
    Path getInstallationDirectory() {
        return Objects.requireNonNull(installationDirectory);
    }

    @Override
    public void reinitialize() throws IOException {
        getLifeCycle()
                .startAndTransition(
                        () -> {
                            SingleFileSnapshotInfo snapshot = storage.registerLatestSnapshot();
                            store.resetTo(
                                    snapshot == null
                                            ? CatalogImage.EMPTY
                                            : CatalogImage.readImage(
                                                    snapshot.getFile().getPath()));
                            if (snapshot != null) {
                                setLastAppliedTermIndex(snapshot.getTermIndex());
                            }
                        },
                        IOException.class);
    }

    /** After this call Ratis replaces the snapshots by one from the leader and purges the log, without any fsync. */
    @Override
    public void pause() {
        runningSnapshot.join();
        try (Stream<Path> paths = Files.walk(getInstallationDirectory())) {
            for (Path path : paths.toList()) {
                DurableFiles.syncPath(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public TransactionContext preAppendTransaction(TransactionContext transaction) throws IOException {
        TermBoundMessage.checkTerm(transaction);
        return transaction;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        ByteString data = entry.getStateMachineLogEntry().getLogData();
        long startNanos = System.nanoTime();
        int previousLevel = store.getState().getFeatureLevel();
        CommitResponse response;
        try {
            response = store.applyEntry(CatalogEntry.parseFrom(data.asReadOnlyByteBuffer()));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        long elapsedNanos = System.nanoTime() - startNanos;
        policy.recordEntry(data.size() + spiller.limitHeap(store::forEachBlob), elapsedNanos);
        if (response.getVersion() > 0 && store.getState().getFeatureLevel() > previousLevel) {
            policy.recordLevelRise();
        }
        boolean isRetryDue = snapshotAlert != null && System.nanoTime() - snapshotFailureNanos > SNAPSHOT_RETRY_NANOS;
        if ((policy.isSnapshotDue() || isRetryDue) && runningSnapshot.isDone()) {
            startSnapshot(TermIndex.valueOf(entry));
        }
        return CompletableFuture.completedFuture(Message.valueOf(ByteString.copyFrom(response.toByteArray())));
    }

    @Override
    public CompletableFuture<Message> query(Message request) {
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    /** Reports the last finished snapshot, up to which Ratis then purges the log. */
    @Override
    public long takeSnapshot() {
        SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
        if (snapshot == null || snapshot.getIndex() > getLastAppliedTermIndex().getIndex()) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        reportedSnapshotIndex = snapshot.getIndex();
        return reportedSnapshotIndex;
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    @Override
    public void notifyLeaderReady() {
        leadershipListener.run();
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
        leadershipListener.run();
    }

    /** Ratis closes the state machine before its log, also when it closes the server by itself. */
    void setCloseListener(Runnable listener) {
        closeListener = listener;
    }

    @Override
    public void close() {
        closeListener.run();
        runningSnapshot.join();
    }

    private void startSnapshot(TermIndex position) {
        CatalogImage image = store.findImage();
        if (image == null) {
            return;
        }
        policy.recordSnapshotStart();
        long startNanos = System.nanoTime();
        Path file =
                storage.getSnapshotFile(position.getTerm(), position.getIndex()).toPath();
        runningSnapshot = CompletableFuture.runAsync(
                () -> {
                    try {
                        image.writeImage(file);
                        storage.registerWrittenSnapshot(file);
                        snapshotAlert = null;
                        policy.recordSnapshotEnd(Files.size(file), System.nanoTime() - startNanos);
                    } catch (IOException | RuntimeException | Error e) {
                        snapshotFailureNanos = System.nanoTime();
                        snapshotAlert = "the log is not compacted, because a snapshot cannot be written: " + e;
                        LOG.error("Cannot write the catalog snapshot {}, so the log is not compacted", file, e);
                    }
                },
                backgroundExecutor);
    }
}
