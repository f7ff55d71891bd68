package io.nyala.metadata.state;

import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.manifest.ManifestWriter;
import io.nyala.metadata.manifest.PackedManifest;
import io.nyala.metadata.table.TableState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reconstructs the deletion records that a worker skips when it jumps from one state to a much later one. */
public final class SkippedDeletions {
    private SkippedDeletions() {}

    /**
     * A file that oldState knew, live or retired, and that newState does not know has had its deletion record. So has
     * a write that was open and no longer is, and a replica set that workerName held and no longer holds. Files and
     * writes that oldState did not know are left alone.
     */
    public static List<FileDeletion> findDeletions(MetadataState oldState, MetadataState newState, String workerName) {
        Map<BlobId, Blob> oldManifests = indexManifests(oldState);
        Map<BlobId, Blob> newManifests = indexManifests(newState);
        if (!isSuccessor(oldState, newState, !Collections.disjoint(oldManifests.keySet(), newManifests.keySet()))) {
            return List.of();
        }
        AddedFileIds keptFileIds = new AddedFileIds();
        keptFileIds.addManifests(newManifests.values().stream()
                .filter(blob -> !oldManifests.containsKey(blob.getId()))
                .toList());
        List<FileDeletion> deletions = new ArrayList<>();
        oldManifests.forEach((blobId, blob) -> {
            if (!newManifests.containsKey(blobId)) {
                List<DataFile> purgedFiles = new PackedManifest(blob)
                        .getFiles().stream()
                                .filter(file -> !keptFileIds.test(file.fileId()))
                                .toList();
                ManifestWriter.writeManifests(purgedFiles)
                        .forEach(purged ->
                                deletions.add(new FileDeletion.RemovedFiles(List.of(new PackedManifest(purged)))));
            }
        });
        oldState.content.openWrites.keySet().stream()
                .filter(newState::isWriteClosed)
                .forEach(writeId -> deletions.add(new FileDeletion.ClosedWrite(writeId, keptFileIds)));
        Set<Integer> heldSetIds = findHeldSetIds(newState, workerName);
        findHeldSetIds(oldState, workerName).stream()
                .filter(setId -> newState.content.replicaSets.containsKey(setId) && !heldSetIds.contains(setId))
                .forEach(setId -> deletions.add(new FileDeletion.ReleasedReplicas(setId, workerName)));
        return deletions;
    }

    /**
     * The lack of a file proves nothing if newState is of another cluster, or of a recent fork such as a restored backup.
     * Once newState has forgotten the commits of oldState's time, a shared manifest proves that it is of this cluster,
     * and a fork has been in service for too long to be abandoned.
     */
    private static boolean isSuccessor(MetadataState oldState, MetadataState newState, boolean sharesManifest) {
        OptionalLong lastCommitId = oldState.content.commitIds.findLastKey();
        return oldState.content.epoch == newState.content.epoch
                || (lastCommitId.isPresent()
                        && newState.findCommitVersion(lastCommitId.getAsLong(), 0)
                                .isPresent())
                || (sharesManifest && !newState.remembersCommitsAfter(oldState.content.version));
    }

    /** Returns the sets that workerName is a member of, or has left within the grace period. */
    private static Set<Integer> findHeldSetIds(MetadataState state, String workerName) {
        return Stream.concat(
                        state.getReplicaSets().stream()
                                .filter(set -> set.workerNames().contains(workerName))
                                .map(ReplicaSet::id),
                        state.content.retirements.values().stream()
                                .flatMap(retirement -> retirement.replicas().stream())
                                .filter(released -> released.workerName().equals(workerName))
                                .map(FileDeletion.ReleasedReplicas::replicaSetId))
                .collect(Collectors.toSet());
    }

    private static Map<BlobId, Blob> indexManifests(MetadataState state) {
        Stream<Blob> liveManifests =
                state.getTables().flatMap(table -> ((TableState) table).manifestList.blobs().stream());
        Stream<Blob> retiredManifests =
                state.content.retirements.values().stream().flatMap(retirement -> retirement.manifests().stream());
        return Blob.indexBlobs(Stream.concat(liveManifests, retiredManifests).toList());
    }
}
