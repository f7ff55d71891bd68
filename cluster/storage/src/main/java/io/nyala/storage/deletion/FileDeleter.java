package io.nyala.storage.deletion;

import io.nyala.common.Futures;
import io.nyala.common.MonotonicClock;
import io.nyala.common.NyalaException;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.history.ForkHolds;
import io.nyala.metadata.state.MetadataState;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.references.FileReferences;
import io.nyala.storage.references.FileState;
import io.nyala.storage.references.IndexedFiles;
import io.nyala.storage.references.StoredFile;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.ReplicaCopier;
import io.nyala.storage.transfer.ReplicaPins;
import io.nyala.storage.transfer.ReplicaPlacement;
import io.nyala.storage.transfer.Throttle;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the deletion records of the metadata log, including those that this worker has missed. Nothing else deletes a committed replica. A copy of a file that is
 * still in a table is deleted only after the members of its replica set have verified theirs.
 */
public final class FileDeleter {
    private static final Logger LOG = LoggerFactory.getLogger(FileDeleter.class);
    static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    /** Bounds the time between the verification of a file and its deletion, and the work that a retry repeats. */
    private static final int HANDOVER_FILE_COUNT = 256;

    public final LongAdder deletedCount = new LongAdder();

    private final ClusterServices services;
    private final LocalReplicas replicas;
    private final ReplicaCopier copier;
    private final ReplicaPins pins;
    private final Executor executor;
    private final MonotonicClock clock;
    private final Map<Integer, Long> dueNanosByReleasedSetId = new ConcurrentHashMap<>();
    private volatile long unknownCount;

    /** The files whose deletion ForkHolds has postponed. After a restart, reclaimFiles finds them again. */
    private final Set<Long> heldFileIds = ConcurrentHashMap.newKeySet();

    public FileDeleter(
            ClusterServices services,
            LocalReplicas replicas,
            ReplicaCopier copier,
            ReplicaPins pins,
            Executor executor,
            MonotonicClock clock) {
        this.services = services;
        this.replicas = replicas;
        this.copier = copier;
        this.pins = pins;
        this.executor = executor;
        this.clock = clock;
    }

    /** Does not block. Every worker receives every record, and most do not concern it. */
    public void submitDeletion(FileDeletion deletion) {
        switch (deletion) {
            case FileDeletion.ClosedWrite write -> {
                if (replicas.containsWrite(write.writeId())) {
                    MetadataSnapshot snapshot = services.metadata().getSnapshot();
                    executor.execute(() -> deleteWhenDurable(
                            snapshot,
                            LongStream.of(replicas.listFileIds(write.writeId()))
                                    .filter(write.isCommitted().negate())));
                }
            }
            case FileDeletion.RemovedFiles removed -> {
                MetadataSnapshot snapshot = services.metadata().getSnapshot();
                executor.execute(() -> deleteWhenDurable(snapshot, streamFreedFileIds(removed, snapshot)));
            }
            case FileDeletion.ReleasedReplicas released -> {
                if (released.workerName().equals(services.getLocalName())) {
                    dueNanosByReleasedSetId.put(released.replicaSetId(), clock.getNanos());
                }
            }
        }
    }

    /**
     * Deletes the files whose deletion records this worker never saw, as after the loss of its metadata. A file of a closed
     * write that is neither in a table nor retired has had such a record. Files that another history or another cluster
     * may have committed are kept.
     */
    public void reclaimFiles() {
        reclaimFiles(true);
    }

    /** As reclaimFiles, but ignores the copies of other workers' sets, which this worker may be about to join. */
    public void reclaimUnreferencedFiles() {
        reclaimFiles(false);
    }

    private void reclaimFiles(boolean releasesSets) {
        claimDisks();
        LongSet unreferencedIds = replicas.copyFileIds();
        MetadataSnapshot snapshot = services.awaitCurrentSnapshot();
        IndexedFiles files = services.fileIndex().getFiles(snapshot);
        files.findLocalFiles(unreferencedIds::contains).forEach(file -> unreferencedIds.remove(file.getFileId()));
        IntSet storedSetIds = new IntOpenHashSet();
        files.forEachReference(new LongOpenHashSet(unreferencedIds), (fileId, setId) -> {
            unreferencedIds.remove(fileId);
            if (replicas.isOwnFile(fileId)) {
                storedSetIds.add(setId);
            }
        });
        storedSetIds
                .intStream()
                .filter(setId -> releasesSets && !isSetRetained(snapshot, setId))
                .forEach(setId -> dueNanosByReleasedSetId.putIfAbsent(setId, clock.getNanos()));
        long keptCount = 0;
        LongStream.Builder closedFileIds = LongStream.builder();
        for (long fileId : unreferencedIds) {
            long writeId = FileIds.getWriteId(fileId);
            if (replicas.isOwnFile(fileId) && snapshot.isWriteClosed(writeId)) {
                closedFileIds.add(fileId);
            } else if (!snapshot.getOpenWriteIds().contains(writeId)) {
                keptCount++;
            }
        }
        unknownCount = keptCount;
        deleteWhenDurable(snapshot, closedFileIds.build());
    }

    /** Returns the number of files that the last call of reclaimFiles kept, although the metadata does not know them. */
    public long getUnknownCount() {
        return unknownCount;
    }

    /** Deletes this worker's copies of the sets that it has been released from, and retries those that it must keep for now. */
    public void deleteReleasedSets() {
        dueNanosByReleasedSetId.forEach((setId, dueNanos) -> {
            if (clock.getNanos() - dueNanos >= 0
                    && dueNanosByReleasedSetId.remove(setId, dueNanos)
                    && !deleteReleasedFiles(setId)) {
                dueNanosByReleasedSetId.putIfAbsent(setId, clock.getNanos() + RETRY_DELAY.toNanos());
            }
        });
    }

    /** Deletes the postponed files once no fork is unresolved. */
    public void deleteHeldFiles() {
        if (!heldFileIds.isEmpty() && readHolds().getWorkerNames().isEmpty()) {
            deleteWhenDurable(
                    services.awaitCurrentSnapshot(),
                    List.copyOf(heldFileIds).stream()
                            .filter(heldFileIds::remove)
                            .mapToLong(Long::longValue));
        }
    }

    private ForkHolds readHolds() {
        return ForkHolds.readFrom(services.metadata().getSnapshot());
    }

    /** Waits until the cluster has an id. */
    private void claimDisks() {
        while (true) {
            long clusterId = ((MetadataState) services.awaitCurrentSnapshot())
                    .getLineage()
                    .getClusterId();
            if (clusterId != 0) {
                replicas.claimForCluster(clusterId);
                return;
            }
            Throttle.sleepFor(RETRY_DELAY);
        }
    }

    /** Until snapshot is durable, a recovery may undo a deletion record in it, and a commit or UNDROP may then use the file. */
    private void deleteWhenDurable(MetadataSnapshot snapshot, LongStream fileIds) {
        long[] pendingIds = fileIds.toArray();
        if (pendingIds.length > 0) {
            services.metadata()
                    .waitUntilDurable(snapshot)
                    .thenRunAsync(() -> LongStream.of(pendingIds).forEach(this::deleteUnlessHeld), executor);
        }
    }

    private void deleteUnlessHeld(long fileId) {
        if (readHolds().holdsFile(fileId)) {
            heldFileIds.add(fileId);
        } else {
            deleteFile(fileId);
        }
    }

    /** Ignores the replica sets, so that copies from an unfinished repair go too. */
    private LongStream streamFreedFileIds(FileDeletion.RemovedFiles deletion, MetadataSnapshot snapshot) {
        LongSet fileIds = LongOpenHashSet.toSet(
                FileReferences.streamFreedFileIds(deletion).filter(replicas::containsFile));
        if (!fileIds.isEmpty()) {
            services.fileIndex().getFiles(snapshot).removeSharedIds(fileIds);
        }
        return fileIds.longStream();
    }

    /** Returns false if it has to be called again. */
    private boolean deleteReleasedFiles(int setId) {
        // The record may be a replay from before a restart, since when this worker may have rejoined the set.
        MetadataSnapshot snapshot = services.awaitCurrentSnapshot();
        if (isSetRetained(snapshot, setId)) {
            return true;
        }
        IndexedFiles indexedFiles = services.fileIndex().getFiles(snapshot);
        List<FileIdentity> files = StoredFile.selectFiles(
                indexedFiles.findFiles(IntSet.of(setId), replicas::containsFile), FileState.LIVE);
        // After a split, an earlier version of an entry may name the same content in a set of this worker.
        LongSet surplusIds = LongOpenHashSet.toSet(files.stream().mapToLong(FileIdentity::fileId));
        indexedFiles.findLocalFiles(surplusIds::contains).forEach(file -> surplusIds.remove(file.getFileId()));
        return files.stream()
                .filter(file -> surplusIds.contains(file.fileId()))
                .gather(Gatherers.windowFixed(HANDOVER_FILE_COUNT))
                .allMatch(batch -> deleteAfterHandover(batch, setId, snapshot));
    }

    /** Returns false if one of files, which are of setId in snapshot, has to be kept for now. */
    private boolean deleteAfterHandover(List<FileIdentity> files, int setId, MetadataSnapshot snapshot) {
        ForkHolds holds = readHolds();
        if (files.stream().anyMatch(file -> holds.holdsFile(file.fileId()))
                || !handOverFiles(files, snapshot.getReplicaSet(setId))) {
            return false;
        }
        for (FileIdentity file : files) {
            MetadataSnapshot latest = services.metadata().getSnapshot();
            // A split may have given file to a new set, which this worker may join.
            if (isSetRetained(latest, setId)
                    || latest.getReplicaSets().size()
                            != snapshot.getReplicaSets().size()
                    || !pins.runUnlessPinned(latest.getReplicaSet(setId), () -> deleteFile(file.fileId()))) {
                return false;
            }
        }
        return true;
    }

    private boolean isSetRetained(MetadataSnapshot snapshot, int setId) {
        return snapshot.getReplicaSet(setId).workerNames().contains(services.getLocalName())
                || snapshot.listReleasedWorkers(setId).contains(services.getLocalName());
    }

    /** Returns whether enough members of set verify files. One that lacks a file may fetch it from this worker. */
    private boolean handOverFiles(List<FileIdentity> files, ReplicaSet set) {
        List<String> sourceNames = new ArrayList<>(set.workerNames());
        sourceNames.add(services.getLocalName());
        int confirmedCount = 0;
        for (String name : set.workerNames()) {
            try {
                Futures.awaitResult(copier.requestVerification(name, files, sourceNames, false));
                confirmedCount++;
            } catch (NyalaException e) {
                LOG.info(
                        "Worker {} does not confirm the files of replica set {}: {}",
                        name,
                        set.workerNames(),
                        e.getMessage());
            }
        }
        return confirmedCount >= Math.min(set.workerNames().size(), ReplicaPlacement.REPLICA_COUNT - 1);
    }

    private void deleteFile(long fileId) {
        try {
            if (replicas.containsFile(fileId)) {
                replicas.deleteFile(fileId);
                deletedCount.increment();
                FileReferences.yieldCarrier();
            }
        } catch (IOException e) {
            LOG.warn("Could not delete {}: {}", replicas.getPath(fileId), e.toString());
        }
    }
}
