package io.nyala.metadata.worker;

import com.google.protobuf.ByteString;
import io.nyala.common.MonotonicClock;
import io.nyala.common.NyalaException;
import io.nyala.common.RepeatedErrors;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.blob.CorruptBlobException;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.history.ForkHolds;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.SkippedDeletions;
import io.nyala.metadata.store.MetadataStorage;
import io.nyala.rpc.ClusterIdentity;
import io.nyala.rpc.RpcTransport;
import io.nyala.topic.TopicLog;
import io.nyala.topic.TopicSnapshot;
import io.nyala.topic.TopicSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's complete copy of the metadata. It applies deltas on the apply executor, keeps them on disk, and serves the
 * recent ones to peers. While its disk fails it stays current in memory, and only stops reporting versions as durable.
 */
final class LocalMetadata implements TopicSource {
    private static final Logger LOG = LoggerFactory.getLogger(LocalMetadata.class);
    private static final int RETAINED_LOG_BYTES = 1 << 20;
    /** A batch retains the state after each of its deltas, and each of those may have rewritten a table's manifests. */
    private static final long MAX_BATCH_BLOB_BYTES = 8 << 20;

    private static final long MAX_APPEND_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long STORAGE_RETRY_NANOS = Duration.ofSeconds(5).toNanos();

    /** Completes with the reason once the local metadata must serve no more. */
    final CompletableFuture<String> haltReason = new CompletableFuture<>();

    final RecentStates recentStates = new RecentStates();

    private final String workerName;
    private final ClusterIdentity clusterIdentity;
    private final Set<FenceRule> rules;
    private volatile boolean incomplete;
    private final MetadataStorage storage;
    private final MonotonicClock clock;
    private final RepeatedErrors storageErrors;
    private final TopicLog recentLog = new TopicLog(0, RETAINED_LOG_BYTES);
    private final List<Consumer<MetadataSnapshot>> snapshotListeners = new CopyOnWriteArrayList<>();
    private final DeletionQueue deletions;
    private volatile MetadataState state;
    private volatile LogPosition durablePosition;
    private volatile @Nullable MetadataState stateBeforeSync;
    private Runnable durabilityListener = () -> {};
    private volatile boolean storageFailed;
    private volatile OptionalLong appendStartNanos = OptionalLong.empty();
    private long storageFailureNanos;

    LocalMetadata(RpcTransport transport, MetadataRuntime runtime, DeletionQueue deletions) throws IOException {
        this.workerName = transport.getLocalIdentity().name();
        this.clusterIdentity = transport.getClusterIdentity();
        this.storage = runtime.storage();
        this.rules = runtime.rules();
        this.clock = transport.getControlLoop();
        this.storageErrors = new RepeatedErrors("the storage of metadata", clock);
        this.deletions = deletions;
        state = storage.loadState(version -> {
            appendToRecentLog(version);
            deletions.addDeletions(version.deletions());
        });
        if (recentLog.getLastVersion() != state.getVersion()) {
            recentLog.resetTo(state.getVersion());
        }
        durablePosition = state.getPosition();
        clusterIdentity.setId(state.getLineage().getClusterId());
        if (state.getVersion() == 0) {
            storage.writeMarker(MetadataStorage.Marker.INCOMPLETE, "");
        }
        incomplete = storage.readMarker(MetadataStorage.Marker.INCOMPLETE).isPresent();
        storage.readMarker(MetadataStorage.Marker.FORKED).ifPresent(haltReason::complete);
    }

    /** Whether the disk was empty at some start, and the local metadata has not caught up since. */
    boolean isIncomplete() {
        return incomplete;
    }

    /** Call on the apply executor once the local metadata has caught up. */
    void markComplete() {
        if ((incomplete || storage.isCopy()) && !storageFailed) {
            try {
                storage.syncLog();
                if (storage.isCopy()) {
                    storage.markOriginal();
                }
                storage.deleteMarker(MetadataStorage.Marker.INCOMPLETE);
                incomplete = false;
            } catch (IOException e) {
                recordStorageFailure(e);
            }
        }
    }

    MetadataState getState() {
        return state;
    }

    LogPosition getDurablePosition() {
        return durablePosition;
    }

    /** Returns the state at getDurablePosition while this witness fsyncs later versions, and otherwise null. */
    @Nullable
    MetadataState findStateBeforeSync() {
        return stateBeforeSync;
    }

    boolean isCopy() {
        return storage.isCopy();
    }

    boolean hasArchive() {
        return !storage.listArchives().isEmpty();
    }

    boolean hasStorageFailed() {
        return storageFailed;
    }

    /** Whether the disk has kept an append or its fsync waiting for longer than a witness may be silent. */
    boolean isStorageBlocked() {
        return appendStartNanos.stream().anyMatch(startNanos -> clock.getNanos() - startNanos > MAX_APPEND_NANOS);
    }

    void addSnapshotListener(Consumer<MetadataSnapshot> listener) {
        snapshotListeners.add(listener);
    }

    /** Call before the first delta. */
    void setDurabilityListener(Runnable listener) {
        durabilityListener = listener;
    }

    /** Publishes the deltas before it writes them: they are already durable in the catalog. */
    void applyDeltas(List<ByteString> deltas, Map<BlobId, Blob> externalBlobs) {
        if (haltReason.isDone()) {
            throw new NyalaException(SqlState.CANNOT_CONNECT_NOW, haltReason.join());
        }
        Iterator<ByteString> remainingDeltas = deltas.iterator();
        while (remainingDeltas.hasNext()) {
            applyBatch(remainingDeltas, externalBlobs);
        }
    }

    private void applyBatch(Iterator<ByteString> deltas, Map<BlobId, Blob> externalBlobs) {
        long endCreatedBytes = Blob.getThreadCreatedBytes() + MAX_BATCH_BLOB_BYTES;
        List<MetadataEditor.Result> versions = new ArrayList<>();
        MetadataState newState = state;
        boolean isWitness = false;
        do {
            long startCreatedBytes = Blob.getThreadCreatedBytes();
            versions.add(MetadataEditor.applyDelta(newState, deltas.next(), externalBlobs));
            recentStates.addState(newState, Blob.getThreadCreatedBytes() - startCreatedBytes);
            newState = versions.getLast().state();
            isWitness |= newState.getWitnesses().includesWorker(workerName)
                    || newState.getWitnesses().sinceVersion() == newState.getVersion();
        } while (deltas.hasNext() && Blob.getThreadCreatedBytes() < endCreatedBytes);
        versions.forEach(this::appendToRecentLog);
        if (isWitness
                && durablePosition.equals(state.getPosition())
                && newState.getWitnesses().equals(state.getWitnesses())) {
            stateBeforeSync = state;
        }
        try {
            publishState(newState);
            storeVersions(versions, isWitness);
        } finally {
            stateBeforeSync = null;
        }
        deletions.addDeletions(versions.stream()
                .flatMap(version -> version.deletions().stream())
                .toList());
    }

    /** Jumps to newState if it is a successor of the current state, and returns whether it has. */
    boolean advanceTo(MetadataState newState) {
        MetadataState oldState = state;
        boolean isSuccessor = rules.contains(FenceRule.WORKER_KEEPS_FORKED_HISTORY)
                ? newState.getVersion() > oldState.getVersion() && Histories.containsState(newState, oldState)
                : Histories.ORDER.compare(newState.getPosition(), oldState.getPosition()) > 0;
        if (!isSuccessor || haltReason.isDone()) {
            return false;
        }
        replaceState(newState);
        try {
            deletions.addDeletions(SkippedDeletions.findDeletions(oldState, newState, workerName));
        } catch (CorruptBlobException e) {
            LOG.warn("Leaving the files of skipped deletions to the inventory: {}", e.getMessage());
        }
        return true;
    }

    /**
     * Moves to the catalog's contradicting history if no commit that a client knows of is lost by that, and otherwise halts
     * permanently.
     *
     * @param isStable whether this worker knows that a majority of the witnesses has had its last commit
     */
    void leaveFork(MetadataState catalogState, boolean isStable) {
        if (haltReason.isDone()) {
            return;
        }
        boolean isSuperseded = !isStable && Histories.supersedesWithEvidence(catalogState, state);
        if (isSuperseded) {
            checkFilesAreHeld(catalogState);
            archiveState(catalogState);
        }
        if (isSuperseded
                || Histories.containsCommits(catalogState, state)
                || !rules.contains(FenceRule.WORKER_KEEPS_FORKED_HISTORY)) {
            deletions.discardHeldDeletions();
            replaceState(catalogState);
            return;
        }
        String reason =
                ("the metadata has forked: version %d of this worker has commits that the catalog's history, now at"
                                + " version %d, lacks. The worker keeps its metadata and data files, and serves nothing until an operator"
                                + " chooses a history (see Forks in docs/recovery.md)")
                        .formatted(state.getVersion(), catalogState.getVersion());
        try {
            storage.syncLog();
            storage.writeMarker(MetadataStorage.Marker.FORKED, reason);
        } catch (IOException e) {
            recordStorageFailure(e);
        }
        haltReason.complete(reason);
    }

    /** Takes the content of the blobs in corrupt files from copy, as far as it has them. */
    void repairBlobs(MetadataState copy) {
        if (Blob.hasBlobInCorruptFile(state::forEachBlob)) {
            Map<BlobId, Blob> copiedBlobs = copy.indexBlobs();
            state.forEachBlob(blob -> {
                if (blob.isInCorruptFile()) {
                    blob.moveTo(copiedBlobs.getOrDefault(blob.getId(), blob));
                }
            });
        }
    }

    /** Makes the state durable again after a disk error, at most once in STORAGE_RETRY_NANOS. */
    void retryStorage() {
        if (storageFailed && clock.getNanos() - storageFailureNanos >= STORAGE_RETRY_NANOS) {
            storeWholeState();
        }
    }

    @Override
    public long getEpoch() {
        return 0;
    }

    @Override
    public TopicLog getLog() {
        return recentLog;
    }

    @Override
    public TopicSnapshot getSnapshot() {
        return new TopicSnapshot(state.getVersion(), ByteString.EMPTY);
    }

    /** Beyond the fault budget the archive is the last copy of acknowledged commits. The leader holds its files within a second. */
    private void checkFilesAreHeld(MetadataState catalogState) {
        if (!ForkHolds.readFrom(catalogState).getWorkerNames().contains(workerName)
                && catalogState.getWorkerLifecycle(workerName) != WorkerLifecycle.REMOVED) {
            throw new NyalaException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "the catalog does not keep the files of this worker's superseded metadata version %d yet"
                            .formatted(state.getVersion()));
        }
    }

    private void archiveState(MetadataState catalogState) {
        LOG.warn(
                "Version {} of this worker has unacknowledged commits that a recovery has superseded; archiving it, and continuing with version {}",
                state.getVersion(),
                catalogState.getVersion());
        try {
            storage.archiveState(state);
        } catch (IOException e) {
            recordStorageFailure(e);
            throw new UncheckedIOException(e);
        }
    }

    private void replaceState(MetadataState newState) {
        LOG.info("Replacing metadata version {} with a copy of version {}", state.getVersion(), newState.getVersion());
        recentLog.resetTo(newState.getVersion());
        recentStates.clearStates();
        publishState(newState);
        storeWholeState();
    }

    private void appendToRecentLog(MetadataEditor.Result version) {
        if (recentLog.getLastVersion() != version.state().getVersion() - 1) {
            recentLog.resetTo(version.state().getVersion() - 1);
        }
        recentLog.appendDelta(version.delta().bytes());
    }

    private void storeVersions(List<MetadataEditor.Result> versions, boolean isWitness) {
        if (storageFailed) {
            return;
        }
        appendStartNanos = OptionalLong.of(clock.getNanos());
        try {
            storage.appendVersions(versions);
            if (isWitness) {
                storage.syncLog();
                markDurable();
            }
        } catch (IOException | RuntimeException | Error e) {
            recordStorageFailure(e);
        } finally {
            appendStartNanos = OptionalLong.empty();
        }
    }

    /** Also replaces the corrupt files. */
    void storeWholeState() {
        try {
            storage.replaceState(state);
            storageFailed = false;
            markDurable();
            storageErrors.recordSuccess();
        } catch (IOException | RuntimeException | Error e) {
            recordStorageFailure(e);
        }
    }

    private void markDurable() {
        stateBeforeSync = null;
        durablePosition = state.getPosition();
        durabilityListener.run();
    }

    /** Any failure may leave a gap in the stored log, after which no append is durable. */
    private void recordStorageFailure(Throwable error) {
        storageFailed = true;
        storageFailureNanos = clock.getNanos();
        storageErrors.recordFailure(error);
        LOG.error(
                "Cannot store metadata version {}, which is kept in memory: {}", state.getVersion(), error.toString());
    }

    /**
     * Returns why this worker must send no commit. Below FeatureLevel.MINIMUM a catalog replica may reject a change that the others
     * apply. A leader of this release raises the level before it serves.
     */
    Optional<String> findFeatureLevelError() {
        MetadataState current = state;
        return current.getVersion() == 0 || current.getFeatureLevel() >= FeatureLevel.MINIMUM
                ? Optional.empty()
                : Optional.of("the cluster has feature level " + current.getFeatureLevel() + ", and "
                        + FeatureLevel.FULL_STOP_HINT);
    }

    private void publishState(MetadataState newState) {
        clusterIdentity.setId(newState.getLineage().getClusterId());
        if (newState.hasFeature(Feature.CHECKSUMMED_CLUSTER_ID)) {
            clusterIdentity.upgradeFile();
        }
        state = newState;
        for (Consumer<MetadataSnapshot> listener : snapshotListeners) {
            try {
                listener.accept(newState);
            } catch (RuntimeException | Error e) {
                LOG.error("A listener has failed at metadata version {}", newState.getVersion(), e);
            }
        }
    }
}
