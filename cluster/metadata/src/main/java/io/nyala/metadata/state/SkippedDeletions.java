package io.nyala.metadata.state;

import io.nyala.metadata.DataFile;
import io.nyala.metadata.FileDeletion;
import io.nyala.metadata.codec.Blob;
import io.nyala.metadata.codec.BlobId;
import io.nyala.metadata.manifest.ManifestWriter;
import io.nyala.metadata.manifest.PackedManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Reconstructs the deletion records that a worker skips when it jumps from one state to a much later one. */
public final class SkippedDeletions {
    private SkippedDeletions() {}

    /**
     * A file that oldState knew, live or retired, and that newState does not know has had its deletion record. So has
     * a write that was open and no longer is. Files and writes that oldState did not know are left alone.
     */
    public static List<FileDeletion> findDeletions(MetadataState oldState, MetadataState newState) {
        if (!isAncestor(oldState, newState)) {
            return List.of();
        }
        Map<BlobId, Blob> oldManifests = indexManifests(oldState);
        Map<BlobId, Blob> newManifests = indexManifests(newState);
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
        oldState.openWrites.keySet().stream()
                .filter(newState::isWriteClosed)
                .forEach(writeId -> deletions.add(new FileDeletion.ClosedWrite(writeId, keptFileIds)));
        return deletions;
    }

    /** If newState may be of another fork, such as a restored backup, its lack of a file proves nothing. */
    private static boolean isAncestor(MetadataState oldState, MetadataState newState) {
        OptionalLong lastCommitId = oldState.commitIds.findLastKey();
        return oldState.epoch == newState.epoch
                || (lastCommitId.isPresent()
                        && newState.commitIds
                                .findVersion(lastCommitId.getAsLong(), 0)
                                .isPresent());
    }

    private static Map<BlobId, Blob> indexManifests(MetadataState state) {
        Stream<Blob> liveManifests =
                state.getTables().flatMap(table -> ((TableState) table).manifestList.blobs().stream());
        Stream<Blob> retiredManifests =
                state.retirements.values().stream().flatMap(retirement -> retirement.manifests().stream());
        return Blob.indexBlobs(Stream.concat(liveManifests, retiredManifests).toList());
    }
}
