package io.nyala.storage.compaction;

import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.storage.layout.SortOrder;
import io.nyala.storage.references.FileReferences;
import io.nyala.vector.Values;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;

/**
 * Chooses the files to rewrite: small ones, and in a table with SORT BY those that were not written in its order. A file
 * qualifies once two consecutive rounds have seen it, so a partition that is overwritten regularly is left alone, and one
 * that receives appends all day is not.
 */
final class CompactionPlanner {
    static final int MIN_FILE_COUNT = 4;
    private static final int MAX_FILE_COUNT = 2000;
    private static final long SMALL_ROW_COUNT = 100_000;
    private static final long SMALL_SIZE_BYTES = 8 << 20;
    private static final long MAX_ROW_COUNT = 1 << 20;
    private static final long MAX_SIZE_BYTES = 128 << 20;

    /** A sorted merge writes several files, whose key ranges do not overlap, so it takes this many times more input. */
    private static final int SORTED_GROUP_FACTOR = 8;

    /** Bounds the work that one conflict discards. The overhead of a commit is small beside this many entries. */
    private static final int MAX_BATCH_PARTITION_COUNT = 250;

    /** @param candidateIds only of the partitions that had something to rewrite */
    private record Observation(int stateHash, LongSet candidateIds) {}

    private record Candidate(DataFile file, boolean isUnsorted) {}

    private record GroupSize(int fileCount, long rowCount, long sizeBytes) {
        static final GroupSize EMPTY = new GroupSize(0, 0, 0);

        GroupSize addFiles(List<DataFile> files) {
            return new GroupSize(
                    fileCount + files.size(),
                    rowCount + files.stream().mapToLong(DataFile::rowCount).sum(),
                    sizeBytes + files.stream().mapToLong(DataFile::sizeBytes).sum());
        }

        boolean exceedsLimits(int sizeFactor) {
            return fileCount > MAX_FILE_COUNT
                    || rowCount > sizeFactor * MAX_ROW_COUNT
                    || sizeBytes > sizeFactor * MAX_SIZE_BYTES;
        }
    }

    private Map<Integer, Observation> observationsByTableId = Map.of();
    private final LongSet excludedIds = new LongOpenHashSet();

    /** By file id, the largest number of files in a group with that file, if it is below MAX_FILE_COUNT. */
    private final Long2IntMap maxCountsById = new Long2IntOpenHashMap();

    /**
     * The input of one commit.
     *
     * @param groups each has files of one partition, in the order in which they were written. Only one if order is NONE
     */
    record Merge(int tableId, SortOrder order, List<List<DataFile>> groups) {
        List<DataFile> listFiles() {
            return groups.stream().flatMap(List::stream).toList();
        }

        Merge withGroups(List<List<DataFile>> newGroups) {
            return new Merge(tableId, order, newGroups);
        }
    }

    /** Plans no further merge of files, whose merge has exceeded a limit and would do so in every round. */
    void excludeFiles(List<DataFile> files) {
        files.forEach(file -> excludedIds.add(file.fileId()));
    }

    /** Plans files, whose merge has run out of space, in groups of half as many files. */
    void halveGroup(List<DataFile> files) {
        files.forEach(file -> maxCountsById.put(file.fileId(), Math.ceilDiv(files.size(), 2)));
    }

    /** @param tables all that this worker is responsible for */
    List<Merge> planRound(List<TableMetadata> tables) {
        List<Merge> merges = new ArrayList<>();
        Map<Integer, Observation> observations = new HashMap<>();
        for (TableMetadata table : tables) {
            Observation previous = observationsByTableId.get(table.getId());
            SortOrder order = SortOrder.getEffectiveOrder(table);
            int stateHash = Objects.hash(table.getManifests(), order);
            if (previous != null && previous.stateHash == stateHash && previous.candidateIds.isEmpty()) {
                observations.put(table.getId(), previous);
                continue;
            }
            boolean isSorted = !order.equals(SortOrder.NONE);
            List<List<DataFile>> groups = new ArrayList<>();
            LongSet candidateIds = new LongOpenHashSet();
            for (List<Candidate> partition : findCandidates(table, order)) {
                partition.forEach(candidate -> candidateIds.add(candidate.file.fileId()));
                List<Candidate> oldCandidates = partition.stream()
                        .filter(candidate -> previous != null
                                && previous.candidateIds.contains(candidate.file.fileId())
                                && !excludedIds.contains(candidate.file.fileId()))
                        .toList();
                for (List<Candidate> group : groupCandidates(oldCandidates, isSorted ? SORTED_GROUP_FACTOR : 1)) {
                    groups.add(group.stream().map(Candidate::file).toList());
                }
            }
            for (List<List<DataFile>> batch : isSorted
                    ? batchGroups(groups)
                    : groups.stream().map(List::of).toList()) {
                merges.add(new Merge(table.getId(), order, batch));
            }
            observations.put(table.getId(), new Observation(stateHash, candidateIds));
        }
        observationsByTableId = observations;
        maxCountsById
                .keySet()
                .removeIf((long fileId) -> observations.values().stream()
                        .noneMatch(observation -> observation.candidateIds.contains(fileId)));
        return merges;
    }

    /** Returns the candidates of each partition whose rewrite is worthwhile. Manifests are sorted by partition. */
    private static List<List<Candidate>> findCandidates(TableMetadata table, SortOrder order) {
        List<List<Candidate>> partitions = new ArrayList<>();
        List<Candidate> current = new ArrayList<>();
        for (Manifest manifest : table.getManifests()) {
            IntPredicate hasOrder = order.createFileTest(manifest);
            for (int index = 0; index < manifest.getFileCount(); index++) {
                DataFile file = manifest.getFile(index);
                if (!current.isEmpty()
                        && !current.getFirst().file.partitionValues().equals(file.partitionValues())) {
                    addIfWorthwhile(partitions, current);
                    current = new ArrayList<>();
                }
                boolean isUnsorted = !order.equals(SortOrder.NONE) && !hasOrder.test(index);
                if (isUnsorted || (file.rowCount() < SMALL_ROW_COUNT && file.sizeBytes() < SMALL_SIZE_BYTES)) {
                    current.add(new Candidate(file, isUnsorted));
                }
            }
            FileReferences.yieldCarrier();
        }
        addIfWorthwhile(partitions, current);
        return partitions;
    }

    private List<List<Candidate>> groupCandidates(List<Candidate> candidates, int sizeFactor) {
        List<List<Candidate>> groups = new ArrayList<>();
        List<Candidate> group = new ArrayList<>();
        GroupSize size = GroupSize.EMPTY;
        int maxCount = MAX_FILE_COUNT;
        for (Candidate candidate : candidates.stream()
                .sorted(Comparator.comparingLong(each -> each.file.fileId()))
                .toList()) {
            maxCount = Math.min(maxCount, getMaxCount(candidate));
            if (group.size() >= maxCount
                    || size.addFiles(List.of(candidate.file)).exceedsLimits(sizeFactor)) {
                addIfWorthwhile(groups, group);
                group = new ArrayList<>();
                size = GroupSize.EMPTY;
                maxCount = getMaxCount(candidate);
            }
            group.add(candidate);
            size = size.addFiles(List.of(candidate.file));
        }
        addIfWorthwhile(groups, group);
        return groups;
    }

    /** A file that is only small would never be merged in a group of fewer than MIN_FILE_COUNT. */
    private int getMaxCount(Candidate candidate) {
        return Math.max(
                maxCountsById.getOrDefault(candidate.file.fileId(), MAX_FILE_COUNT),
                candidate.isUnsorted ? 1 : MIN_FILE_COUNT);
    }

    /** Combines groups of different partitions within the limits of one sorted group, since every worker receives each commit. */
    private static List<List<List<DataFile>>> batchGroups(List<List<DataFile>> groups) {
        List<List<List<DataFile>>> batches = new ArrayList<>();
        GroupSize size = GroupSize.EMPTY;
        for (List<DataFile> group : groups) {
            GroupSize combinedSize = size.addFiles(group);
            if (batches.isEmpty()
                    || batches.getLast().size() == MAX_BATCH_PARTITION_COUNT
                    || combinedSize.exceedsLimits(SORTED_GROUP_FACTOR)
                    || isSamePartition(batches.getLast().getLast(), group)) {
                batches.add(new ArrayList<>());
                combinedSize = GroupSize.EMPTY.addFiles(group);
            }
            batches.getLast().add(group);
            size = combinedSize;
        }
        return batches;
    }

    private static boolean isSamePartition(List<DataFile> group, List<DataFile> otherGroup) {
        return Values.compareLists(
                        group.getFirst().partitionValues(),
                        otherGroup.getFirst().partitionValues())
                == 0;
    }

    private static void addIfWorthwhile(List<List<Candidate>> groups, List<Candidate> group) {
        if (group.size() >= MIN_FILE_COUNT || group.stream().anyMatch(Candidate::isUnsorted)) {
            groups.add(group);
        }
    }
}
