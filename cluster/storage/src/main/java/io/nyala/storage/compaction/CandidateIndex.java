package io.nyala.storage.compaction;

import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.storage.layout.SortOrder;
import io.nyala.storage.references.FileReferences;
import io.nyala.vector.Values;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;

/**
 * Counts the candidates for compaction in each partition of some shards of one table: small files, those with many deleted rows, and those not
 * written in the table's order. A manifest is read once, when it appears, and entries are decoded only for the partitions
 * that have enough candidates. Not thread-safe.
 */
final class CandidateIndex {
    /** The least number of small files that a round merges. */
    static final int MIN_FILE_COUNT = 4;

    /** The highest value of ShardAssignment.getEarlyFileCount. */
    static final int EARLY_FILE_COUNT = 64;

    /** A file with a smaller share of live rows is rewritten by a round. */
    private static final double MIN_LIVE_FRACTION = 0.9;

    /** A large file with a smaller share of live rows is rewritten without waiting for a round. */
    private static final double EARLY_LIVE_FRACTION = 0.5;

    private static final long SMALL_ROW_COUNT = 100_000;
    private static final long SMALL_SIZE_BYTES = 8 << 20;

    record Candidate(DataFile file, boolean needsRewrite) {}

    /** The candidates of one manifest, in parallel lists. */
    private record ManifestCandidates(LongArrayList partitionHashes, IntArrayList fileIndexes, IntArrayList weights) {}

    private final SortOrder order;
    private final int shardMask;
    private final int earlyFileCount;
    private Map<Object, ManifestCandidates> candidatesByManifest = new HashMap<>();

    /** By partition hash. A small file weighs 1. One that is rewritten even alone weighs MIN_FILE_COUNT or EARLY_FILE_COUNT. */
    private final Long2IntOpenHashMap weightsByHash = new Long2IntOpenHashMap();

    /** The partitions that weigh at least MIN_FILE_COUNT. */
    private final LongSet mergeableHashes = new LongOpenHashSet();

    /** The partitions that weigh at least earlyFileCount and are in a manifest that is newer than the last poll. */
    private final LongSet growingHashes = new LongOpenHashSet();

    CandidateIndex(SortOrder order, int shardMask, int earlyFileCount) {
        this.earlyFileCount = earlyFileCount;
        this.order = order;
        this.shardMask = shardMask;
    }

    static boolean isSmallFile(long rowCount, long sizeBytes) {
        return rowCount < SMALL_ROW_COUNT && sizeBytes < SMALL_SIZE_BYTES;
    }

    static boolean isMostlyDeleted(DataFile file) {
        return file.getLiveRowCount() < EARLY_LIVE_FRACTION * file.rowCount()
                && !isSmallFile(file.rowCount(), file.sizeBytes());
    }

    SortOrder getOrder() {
        return order;
    }

    int getEarlyFileCount() {
        return earlyFileCount;
    }

    int getShardMask() {
        return shardMask;
    }

    /** Returns the candidates of each partition whose rewrite is worthwhile, in partition order. */
    List<List<Candidate>> listMergeablePartitions(TableMetadata table) {
        return listPartitions(table, mergeableHashes);
    }

    /** Returns the candidates of each partition that has many, and may have gained one since the last call. */
    List<List<Candidate>> pollGrowingPartitions(TableMetadata table) {
        List<List<Candidate>> partitions = listPartitions(table, growingHashes);
        growingHashes.clear();
        return partitions;
    }

    /** @param selectedHashes one of this index's sets, which is read after the update to table */
    private List<List<Candidate>> listPartitions(TableMetadata table, LongSet selectedHashes) {
        List<Manifest> manifests = table.getManifests();
        updateManifests(manifests);
        if (selectedHashes.isEmpty()) {
            return List.of();
        }
        // Keys that only compare as equal, such as 1.0 and 1.00, stay apart, because a file stores one of them for all
        // rows.
        Map<List<Object>, List<Candidate>> candidatesByPartition = new LinkedHashMap<>();
        for (Manifest manifest : manifests) {
            ManifestCandidates candidates = Objects.requireNonNull(candidatesByManifest.get(manifest.getIdentity()));
            for (int index = 0; index < candidates.fileIndexes.size(); index++) {
                if (selectedHashes.contains(candidates.partitionHashes.getLong(index))) {
                    DataFile file = manifest.getFile(candidates.fileIndexes.getInt(index));
                    candidatesByPartition
                            .computeIfAbsent(file.partitionValues(), _ -> new ArrayList<>())
                            .add(new Candidate(file, candidates.weights.getInt(index) > 1));
                }
            }
            FileReferences.yieldCarrier();
        }
        return candidatesByPartition.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(Values::compareLists))
                .map(Map.Entry::getValue)
                .toList();
    }

    /** Reads all new manifests before it changes a weight, so that a corrupt manifest leaves the index consistent. */
    private void updateManifests(List<Manifest> manifests) {
        Map<Object, ManifestCandidates> current = new HashMap<>();
        for (Manifest manifest : manifests) {
            ManifestCandidates known = candidatesByManifest.get(manifest.getIdentity());
            current.put(manifest.getIdentity(), known == null ? readCandidates(manifest) : known);
        }
        candidatesByManifest.forEach((identity, candidates) -> {
            if (!current.containsKey(identity)) {
                addWeights(candidates, -1);
            }
        });
        current.forEach((identity, candidates) -> {
            if (!candidatesByManifest.containsKey(identity)) {
                addWeights(candidates, 1);
            }
        });
        candidatesByManifest = current;
    }

    private ManifestCandidates readCandidates(Manifest manifest) {
        ManifestCandidates candidates =
                new ManifestCandidates(new LongArrayList(), new IntArrayList(), new IntArrayList());
        IntPredicate hasOrder = order.equals(SortOrder.NONE) ? _ -> true : order.createFileTest(manifest);
        for (int index = 0; index < manifest.getFileCount(); index++) {
            boolean needsRewrite = !hasOrder.test(index)
                    || manifest.getLiveRowCount(index) < MIN_LIVE_FRACTION * manifest.getRowCount(index);
            if (needsRewrite || isSmallFile(manifest.getRowCount(index), manifest.getSizeBytes(index))) {
                long partitionHash = ShardAssignment.hashPartition(manifest.getPartitionValues(index));
                if (ShardAssignment.containsPartition(shardMask, partitionHash)) {
                    candidates.weights.add(
                            !needsRewrite
                                    ? 1
                                    : isMostlyDeleted(manifest.getFile(index)) ? EARLY_FILE_COUNT : MIN_FILE_COUNT);
                    candidates.partitionHashes.add(partitionHash);
                    candidates.fileIndexes.add(index);
                }
            }
        }
        FileReferences.yieldCarrier();
        return candidates;
    }

    private void addWeights(ManifestCandidates candidates, int sign) {
        for (int index = 0; index < candidates.fileIndexes.size(); index++) {
            long partitionHash = candidates.partitionHashes.getLong(index);
            int increment = sign * candidates.weights.getInt(index);
            int weight = weightsByHash.addTo(partitionHash, increment) + increment;
            setMembership(mergeableHashes, partitionHash, weight >= MIN_FILE_COUNT);
            setMembership(growingHashes, partitionHash, weight >= earlyFileCount);
            if (weight == 0) {
                weightsByHash.remove(partitionHash);
            }
        }
    }

    private static void setMembership(LongSet hashes, long partitionHash, boolean isMember) {
        if (isMember) {
            hashes.add(partitionHash);
        } else {
            hashes.remove(partitionHash);
        }
    }
}
