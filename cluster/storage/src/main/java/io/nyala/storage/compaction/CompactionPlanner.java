package io.nyala.storage.compaction;

import static io.nyala.storage.compaction.CandidateIndex.MIN_FILE_COUNT;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.storage.compaction.CandidateIndex.Candidate;
import io.nyala.storage.layout.SortOrder;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the files to rewrite: small ones, and in a table with SORT BY those that were not written in its order. A file
 * qualifies once two consecutive rounds have seen it, so a partition that is overwritten regularly is left alone, and one
 * that receives appends all day is not. The small files of many writes qualify at once. Thread-safe.
 */
final class CompactionPlanner {
    private static final int MAX_FILE_COUNT = 2000;
    private static final long MAX_ROW_COUNT = 1 << 20;
    private static final long MAX_SIZE_BYTES = 128 << 20;

    /** A sorted merge writes several files, whose key ranges do not overlap, so it takes this many times more input. */
    private static final int SORTED_GROUP_FACTOR = 8;

    /** Bounds the work that one conflict discards. The overhead of a commit is small beside this many entries. */
    private static final int MAX_BATCH_PARTITION_COUNT = 250;

    /** An early merge has at least this many times the rows of its largest file, which bounds the rewrites of a row. */
    private static final int EARLY_GROWTH_FACTOR = 4;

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

    private final Map<Integer, CandidateIndex> indexesByTableId = new HashMap<>();

    /** The candidates of the partitions in which the last round found something to rewrite. */
    private LongSet observedIds = new LongOpenHashSet();

    /** The files that early merges skip until the next round: those that the last round planned, and those of failed merges. */
    private LongSet deferredIds = new LongOpenHashSet();

    private @Nullable MetadataSnapshot polledSnapshot;
    private final LongSet excludedIds = new LongOpenHashSet();

    /** By file id, the largest number of files in a group with that file, if it is below MAX_FILE_COUNT. */
    private final Long2IntMap maxCountsById = new Long2IntOpenHashMap();

    /**
     * The input of one commit.
     *
     * @param groups each has files of one partition, in the order in which they were written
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
    synchronized void excludeFiles(List<DataFile> files) {
        files.forEach(file -> excludedIds.add(file.getContentId()));
    }

    /** Plans files, whose merge has run out of space, in groups of half as many files. */
    synchronized void halveGroup(List<DataFile> files) {
        files.forEach(file -> maxCountsById.put(file.getContentId(), Math.ceilDiv(files.size(), 2)));
    }

    /** Leaves files, whose merge has failed, to the rounds, so that they do not block the early merges of newer files. */
    synchronized void deferFiles(List<DataFile> files) {
        files.forEach(file -> deferredIds.add(file.getContentId()));
    }

    /** Plans the merges of the candidates that the previous round saw too. */
    synchronized List<Merge> planRound(MetadataSnapshot snapshot, ShardAssignment assignment) {
        indexesByTableId
                .keySet()
                .removeIf(tableId -> snapshot.findTable(tableId).isEmpty());
        List<Merge> merges = new ArrayList<>();
        LongSet candidateIds = new LongOpenHashSet();
        for (TableMetadata table : snapshot.getTables().toList()) {
            CandidateIndex index = findIndex(table, assignment);
            if (index != null) {
                List<List<Candidate>> partitions = index.listMergeablePartitions(table);
                partitions.stream()
                        .flatMap(List::stream)
                        .forEach(candidate -> candidateIds.add(candidate.file().getContentId()));
                merges.addAll(
                        planMerges(table, index.getOrder(), partitions.stream().map(this::selectObservedFiles)));
            }
        }
        observedIds = candidateIds;
        maxCountsById.keySet().retainAll(candidateIds);
        deferredIds = new LongOpenHashSet();
        merges.forEach(merge -> deferFiles(merge.listFiles()));
        return merges;
    }

    /** Plans merges in the partitions with the small files of many writes, in the tables that changed since the last call. */
    @SuppressWarnings("ReferenceEquality")
    synchronized List<Merge> planEarlyMerges(MetadataSnapshot snapshot, ShardAssignment assignment) {
        MetadataSnapshot previous = polledSnapshot;
        polledSnapshot = snapshot;
        if (previous == null || previous == snapshot) {
            return List.of();
        }
        List<Merge> merges = new ArrayList<>();
        for (TableMetadata table : snapshot.listChangedTables(previous)) {
            CandidateIndex index = findIndex(table, assignment);
            if (index != null) {
                LongSet windowFileIds = new LongOpenHashSet();
                for (WriteWindow window : WriteWindow.listWindows(snapshot, table)) {
                    window.files().forEach(file -> windowFileIds.add(file.fileId()));
                    if (window.isInShards(index.getShardMask()) && window.isComplete(snapshot)) {
                        merges.addAll(planMerges(table, index.getOrder(), Stream.of(selectWindowFiles(window))));
                    }
                }
                merges.addAll(planMerges(
                        table,
                        index.getOrder(),
                        index.pollGrowingPartitions(table).stream()
                                .map(partition -> partition.stream()
                                        .filter(candidate -> !windowFileIds.contains(
                                                candidate.file().fileId()))
                                        .toList())
                                .map(partition ->
                                        selectEarlyFiles(snapshot, table, partition, index.getEarlyFileCount()))));
            }
        }
        return merges;
    }

    /** Returns null if no shard of table belongs to this worker. */
    private @Nullable CandidateIndex findIndex(TableMetadata table, ShardAssignment assignment) {
        int shardMask = assignment.getShardMask(table.getId());
        if (shardMask == 0 || table.getManifests().isEmpty() || table.isExternal()) {
            indexesByTableId.remove(table.getId());
            return null;
        }
        SortOrder order = SortOrder.getEffectiveOrder(table);
        return indexesByTableId.compute(
                table.getId(),
                (_, index) -> index != null
                                && index.getShardMask() == shardMask
                                && index.getEarlyFileCount() == assignment.getEarlyFileCount()
                                && index.getOrder().equals(order)
                        ? index
                        : new CandidateIndex(order, shardMask, assignment.getEarlyFileCount()));
    }

    private List<Candidate> selectObservedFiles(List<Candidate> partition) {
        return partition.stream()
                .filter(candidate -> observedIds.contains(candidate.file().getContentId())
                        && !excludedIds.contains(candidate.file().getContentId()))
                .toList();
    }

    /** Returns the smallest files of partition that satisfy EARLY_GROWTH_FACTOR, if minWriteCount writes added them,
     * and the files that are mostly deleted. */
    private List<Candidate> selectEarlyFiles(
            MetadataSnapshot snapshot, TableMetadata table, List<Candidate> partition, int minWriteCount) {
        List<Candidate> selected = new ArrayList<>();
        long rowCount = 0;
        for (Candidate candidate : partition) {
            DataFile file = candidate.file();
            if (CandidateIndex.isSmallFile(file.rowCount(), file.sizeBytes())
                    && allowsEarlyMerge(file)
                    && (file.deletionVector() != null
                            || !snapshot.getFileLocks().isAnyLocked(table.getId(), List.of(file.fileId())))) {
                selected.add(candidate);
                rowCount += file.getLiveRowCount();
            }
        }
        selected.sort(Comparator.comparingLong(candidate -> candidate.file().getLiveRowCount()));
        while (!selected.isEmpty() && selected.getLast().file().getLiveRowCount() * EARLY_GROWTH_FACTOR > rowCount) {
            rowCount -= selected.removeLast().file().getLiveRowCount();
        }
        int writeCount =
                RecentFiles.countWrites(selected.stream().map(Candidate::file).toList());
        return Stream.concat(
                        writeCount >= minWriteCount ? selected.stream() : Stream.empty(),
                        partition.stream()
                                .filter(candidate -> CandidateIndex.isMostlyDeleted(candidate.file())
                                        && allowsEarlyMerge(candidate.file())))
                .toList();
    }

    private List<Candidate> selectWindowFiles(WriteWindow window) {
        return window.files().stream()
                .filter(this::allowsEarlyMerge)
                .map(file -> new Candidate(file, false))
                .toList();
    }

    private boolean allowsEarlyMerge(DataFile file) {
        return !excludedIds.contains(file.getContentId()) && !deferredIds.contains(file.getContentId());
    }

    private List<Merge> planMerges(TableMetadata table, SortOrder order, Stream<List<Candidate>> partitions) {
        List<List<Candidate>> candidates = partitions.toList();
        // Row changes wait for a merge with a deletion vector, so that must be short.
        boolean takesLocks = candidates.stream()
                .flatMap(List::stream)
                .anyMatch(candidate -> candidate.file().deletionVector() != null);
        int sizeFactor = order.equals(SortOrder.NONE) || takesLocks ? 1 : SORTED_GROUP_FACTOR;
        List<List<DataFile>> groups = candidates.stream()
                .flatMap(partition -> groupCandidates(partition, sizeFactor).stream())
                .map(group -> group.stream().map(Candidate::file).toList())
                .toList();
        return batchGroups(groups, sizeFactor).stream()
                .map(batch -> new Merge(table.getId(), order, batch))
                .toList();
    }

    private List<List<Candidate>> groupCandidates(List<Candidate> candidates, int sizeFactor) {
        List<List<Candidate>> groups = new ArrayList<>();
        List<Candidate> group = new ArrayList<>();
        GroupSize size = GroupSize.EMPTY;
        int maxCount = MAX_FILE_COUNT;
        for (Candidate candidate : candidates.stream()
                .sorted(Comparator.comparingLong(each -> each.file().getContentId()))
                .toList()) {
            maxCount = Math.min(maxCount, getMaxCount(candidate));
            if (group.size() >= maxCount
                    || size.addFiles(List.of(candidate.file())).exceedsLimits(sizeFactor)) {
                addIfWorthwhile(groups, group);
                group = new ArrayList<>();
                size = GroupSize.EMPTY;
                maxCount = getMaxCount(candidate);
            }
            group.add(candidate);
            size = size.addFiles(List.of(candidate.file()));
        }
        addIfWorthwhile(groups, group);
        return groups;
    }

    /** A file that is only small would never be merged in a group of fewer than MIN_FILE_COUNT. */
    private int getMaxCount(Candidate candidate) {
        return Math.max(
                maxCountsById.getOrDefault(candidate.file().getContentId(), MAX_FILE_COUNT),
                candidate.needsRewrite() ? 1 : MIN_FILE_COUNT);
    }

    /** Combines groups of different partitions within the limits of one group, since every worker receives each commit. */
    private static List<List<List<DataFile>>> batchGroups(List<List<DataFile>> groups, int sizeFactor) {
        List<List<List<DataFile>>> batches = new ArrayList<>();
        GroupSize size = GroupSize.EMPTY;
        for (List<DataFile> group : groups) {
            GroupSize combinedSize = size.addFiles(group);
            if (batches.isEmpty()
                    || batches.getLast().size() == MAX_BATCH_PARTITION_COUNT
                    || combinedSize.exceedsLimits(sizeFactor)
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
        if (group.size() >= MIN_FILE_COUNT || group.stream().anyMatch(Candidate::needsRewrite)) {
            groups.add(group);
        }
    }
}
