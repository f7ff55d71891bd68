package io.nyala.storage.repair;

import io.nyala.metadata.Change;
import io.nyala.metadata.file.Manifest;
import io.nyala.storage.references.IndexedFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Chooses the files that leave a replica set which is too large to move at once, such as the only set of three workers. */
final class SplitPlanner {
    /** Bounds the size of the change. */
    private static final int MAX_FILE_COUNT = 4096;

    /** Bounds the number of manifests that every node rewrites for the change. */
    private static final int MAX_MANIFEST_COUNT = 256;

    /** A set is never deleted, so a split must be able to take this share of the requested bytes. */
    private static final double MIN_SELECTED_SHARE = 0.25;

    private final int setId;
    private final double byteFraction;
    private final long maxBytes;
    private final Map<Integer, List<Long>> fileIdsByTableId = new TreeMap<>();
    private double requestedBytes;

    /** Includes the files beyond the limits of one change, which later splits take. */
    private long selectedBytes;

    private long takenBytes;
    private int fileCount;
    private int manifestCount;

    private SplitPlanner(IndexedFiles files, int setId, double byteFraction, long maxBytes) {
        this.setId = setId;
        this.byteFraction = byteFraction;
        this.maxBytes = maxBytes;
        files.forEachLiveManifest(setId, this::selectFiles);
    }

    /** Takes at most byteFraction of the set, evenly from its manifests. Returns empty if too few files are small enough. */
    static Optional<Change.SplitReplicaSet> planSplit(IndexedFiles files, int setId, double byteFraction) {
        SplitPlanner planner = new SplitPlanner(files, setId, byteFraction, Long.MAX_VALUE);
        return planner.createChange(planner.selectedBytes >= MIN_SELECTED_SHARE * planner.requestedBytes);
    }

    /** Takes up to unitBytes of the set. Returns empty if they would be in too many files or manifests for one change. */
    static Optional<Change.SplitReplicaSet> planUnit(IndexedFiles files, int setId, long unitBytes) {
        SplitPlanner planner = new SplitPlanner(files, setId, 1, unitBytes);
        return planner.createChange(planner.takenBytes >= MIN_SELECTED_SHARE * unitBytes);
    }

    private void selectFiles(Manifest manifest, int tableId) {
        int previousFileCount = fileCount;
        for (int index = 0; index < manifest.getFileCount(); index++) {
            if (manifest.getReplicaSetId(index) != setId) {
                continue;
            }
            long sizeBytes = manifest.getSizeBytes(index);
            requestedBytes = Math.min((double) maxBytes, requestedBytes + byteFraction * sizeBytes);
            if (selectedBytes + sizeBytes > requestedBytes) {
                continue;
            }
            selectedBytes += sizeBytes;
            if (fileCount < MAX_FILE_COUNT && manifestCount < MAX_MANIFEST_COUNT) {
                fileCount++;
                takenBytes += sizeBytes;
                fileIdsByTableId
                        .computeIfAbsent(tableId, _ -> new ArrayList<>())
                        .add(manifest.getFileId(index));
            }
        }
        manifestCount += fileCount > previousFileCount ? 1 : 0;
    }

    private Optional<Change.SplitReplicaSet> createChange(boolean isLargeEnough) {
        return fileCount > 0 && isLargeEnough
                ? Optional.of(new Change.SplitReplicaSet(setId, fileIdsByTableId))
                : Optional.empty();
    }
}
