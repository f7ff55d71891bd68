package io.nyala.storage.repair;

import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.storage.references.FileReferences;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Chooses the files that leave a replica set which is too large for balancing, such as the only set of three workers. No I/O. */
final class SplitPlanner {
    /** Bounds the size of the change. */
    private static final int MAX_FILE_COUNT = 4096;

    /** Bounds the number of manifests that every node rewrites for the change. */
    private static final int MAX_MANIFEST_COUNT = 256;

    /** A set is never deleted, so a split must be able to take this share of the requested bytes. */
    private static final double MIN_SELECTED_SHARE = 0.25;

    private SplitPlanner() {}

    /** Takes at most byteFraction of the set, evenly from its manifests. Returns empty if too few files are small enough. */
    static Optional<Change.SplitReplicaSet> planSplit(MetadataSnapshot snapshot, int setId, double byteFraction) {
        Map<Integer, List<Long>> fileIdsByTableId = new TreeMap<>();
        double requestedBytes = 0;
        // Includes the files beyond the limits of one change, which later splits take.
        long selectedBytes = 0;
        int fileCount = 0;
        int manifestCount = 0;
        for (TableMetadata table : snapshot.getTables().toList()) {
            for (Manifest manifest : table.getManifests()) {
                int previousFileCount = fileCount;
                for (int index = 0; index < manifest.getFileCount(); index++) {
                    if (manifest.getReplicaSetId(index) != setId) {
                        continue;
                    }
                    long sizeBytes = manifest.getSizeBytes(index);
                    requestedBytes += byteFraction * sizeBytes;
                    if (selectedBytes + sizeBytes > requestedBytes) {
                        continue;
                    }
                    selectedBytes += sizeBytes;
                    if (fileCount < MAX_FILE_COUNT && manifestCount < MAX_MANIFEST_COUNT) {
                        fileCount++;
                        fileIdsByTableId
                                .computeIfAbsent(table.getId(), _ -> new ArrayList<>())
                                .add(manifest.getFileId(index));
                    }
                }
                manifestCount += fileCount > previousFileCount ? 1 : 0;
                FileReferences.yieldCarrier();
            }
        }
        return fileCount == 0 || selectedBytes < MIN_SELECTED_SHARE * requestedBytes
                ? Optional.empty()
                : Optional.of(new Change.SplitReplicaSet(setId, fileIdsByTableId));
    }
}
