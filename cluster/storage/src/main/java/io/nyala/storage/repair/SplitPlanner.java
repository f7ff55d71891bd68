package io.nyala.storage.repair;

import io.nyala.metadata.Change;
import io.nyala.metadata.file.Manifest;
import io.nyala.storage.references.IndexedFiles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Chooses the files that leave a replica set which is too large to move at once, such as the only set of three workers. */
final class SplitPlanner {
    /** Bounds the size of the change. */
    private static final int MAX_FILE_COUNT = 4096;

    /** Bounds the manifest entries that every node rewrites for the change. */
    private static final int MAX_REWRITE_COST = 512 * 1024;

    /** The cost of rewriting a manifest beyond its entries, in entries. */
    private static final int MANIFEST_COST = 128;

    /** A set is never deleted, so a split must be able to take this share of the requested bytes. */
    private static final double MIN_SELECTED_SHARE = 0.25;

    /** One change can take this share of a unit even from a set that is spread evenly among 40 million files. */
    private static final double MIN_UNIT_SHARE = 1.0 / 64;

    /** The files of the set in one manifest. */
    private record Candidate(int tableId, long[] fileIds, long[] sizesBytes, int rewriteCost) {
        double getBytesPerCost() {
            return (double) LongStream.of(sizesBytes).sum() / rewriteCost;
        }
    }

    private final int setId;
    private final double byteFraction;
    private final long maxBytes;
    private final Map<Integer, List<Long>> fileIdsByTableId = new TreeMap<>();
    private double requestedBytes;

    /** Includes the files beyond the limits of one change, which later splits take. */
    private long selectedBytes;

    private long takenBytes;
    private int fileCount;
    private int rewriteCost;

    private SplitPlanner(IndexedFiles files, int setId, double byteFraction, long maxBytes) {
        this.setId = setId;
        this.byteFraction = byteFraction;
        this.maxBytes = maxBytes;
        List<Candidate> candidates = new ArrayList<>();
        files.forEachLiveManifest(setId, (manifest, tableId) -> candidates.add(createCandidate(manifest, tableId)));
        candidates.sort(Comparator.comparingDouble(Candidate::getBytesPerCost).reversed());
        candidates.forEach(this::selectFiles);
    }

    /** Takes at most byteFraction of the set, evenly from its manifests. Returns empty if too few files are small enough. */
    static Optional<Change.SplitReplicaSet> planSplit(IndexedFiles files, int setId, double byteFraction) {
        SplitPlanner planner = new SplitPlanner(files, setId, byteFraction, Long.MAX_VALUE);
        return planner.createChange(planner.selectedBytes >= MIN_SELECTED_SHARE * planner.requestedBytes);
    }

    /** Takes up to unitBytes of the set, or what one change can. Returns empty if that is below MIN_UNIT_SHARE. */
    static Optional<Change.SplitReplicaSet> planUnit(IndexedFiles files, int setId, long unitBytes) {
        SplitPlanner planner = new SplitPlanner(files, setId, 1, unitBytes);
        return planner.createChange(planner.takenBytes >= MIN_UNIT_SHARE * unitBytes);
    }

    private Candidate createCandidate(Manifest manifest, int tableId) {
        int[] indexes = IntStream.range(0, manifest.getFileCount())
                .filter(index -> manifest.getReplicaSetId(index) == setId)
                .toArray();
        return new Candidate(
                tableId,
                IntStream.of(indexes).mapToLong(manifest::getFileId).toArray(),
                IntStream.of(indexes).mapToLong(manifest::getSizeBytes).toArray(),
                MANIFEST_COST + manifest.getFileCount());
    }

    private void selectFiles(Candidate candidate) {
        int previousFileCount = fileCount;
        for (int index = 0; index < candidate.fileIds.length; index++) {
            long sizeBytes = candidate.sizesBytes[index];
            requestedBytes = Math.min((double) maxBytes, requestedBytes + byteFraction * sizeBytes);
            if (selectedBytes + sizeBytes > requestedBytes) {
                continue;
            }
            selectedBytes += sizeBytes;
            if (fileCount < MAX_FILE_COUNT && rewriteCost < MAX_REWRITE_COST) {
                fileCount++;
                takenBytes += sizeBytes;
                fileIdsByTableId
                        .computeIfAbsent(candidate.tableId, _ -> new ArrayList<>())
                        .add(candidate.fileIds[index]);
            }
        }
        rewriteCost += fileCount > previousFileCount ? candidate.rewriteCost : 0;
    }

    private Optional<Change.SplitReplicaSet> createChange(boolean isLargeEnough) {
        return fileCount > 0 && isLargeEnough
                ? Optional.of(new Change.SplitReplicaSet(setId, fileIdsByTableId))
                : Optional.empty();
    }
}
