package io.nyala.storage.maintenance;

import io.nyala.metadata.file.AttributeColumn;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.storage.layout.SortOrder;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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

    /** @param candidateIds only of the partitions that had something to rewrite */
    private record Observation(int stateHash, LongSet candidateIds) {}

    private record Candidate(DataFile file, boolean isUnsorted) {}

    private Map<Integer, Observation> observationsByTableId = Map.of();
    private final LongSet excludedIds = new LongOpenHashSet();

    /** A group of files of one partition, in the order in which they were written. */
    record Merge(int tableId, List<DataFile> files) {}

    /** Plans no further merge of files, whose merge has exceeded a limit and would do so in every round. */
    void excludeFiles(List<DataFile> files) {
        files.forEach(file -> excludedIds.add(file.fileId()));
    }

    /** @param tables all that this worker is responsible for */
    List<Merge> planRound(List<TableMetadata> tables) {
        List<Merge> merges = new ArrayList<>();
        Map<Integer, Observation> observations = new HashMap<>();
        for (TableMetadata table : tables) {
            Observation previous = observationsByTableId.get(table.getId());
            SortOrder declaredOrder = SortOrder.of(table);
            int stateHash = Objects.hash(table.getManifests(), declaredOrder);
            if (previous != null && previous.stateHash == stateHash && previous.candidateIds.isEmpty()) {
                observations.put(table.getId(), previous);
                continue;
            }
            SortOrder order = declaredOrder.findColumns(table.getColumns()).isEmpty() ? null : declaredOrder;
            LongSet candidateIds = new LongOpenHashSet();
            for (List<Candidate> partition : findCandidates(table, order)) {
                partition.forEach(candidate -> candidateIds.add(candidate.file.fileId()));
                List<Candidate> oldCandidates = partition.stream()
                        .filter(candidate -> previous != null
                                && previous.candidateIds.contains(candidate.file.fileId())
                                && !excludedIds.contains(candidate.file.fileId()))
                        .toList();
                for (List<Candidate> group : groupCandidates(oldCandidates, order == null ? 1 : SORTED_GROUP_FACTOR)) {
                    merges.add(new Merge(
                            table.getId(), group.stream().map(Candidate::file).toList()));
                }
            }
            observations.put(table.getId(), new Observation(stateHash, candidateIds));
        }
        observationsByTableId = observations;
        return merges;
    }

    /** Returns the candidates of each partition whose rewrite is worthwhile. Manifests are sorted by partition. */
    private static List<List<Candidate>> findCandidates(TableMetadata table, @Nullable SortOrder order) {
        List<List<Candidate>> partitions = new ArrayList<>();
        List<Candidate> current = new ArrayList<>();
        for (Manifest manifest : table.getManifests()) {
            AttributeColumn orderIds = manifest.findAttribute(SortOrder.ATTRIBUTE_TAG);
            for (int index = 0; index < manifest.getFileCount(); index++) {
                DataFile file = manifest.getFile(index);
                if (!current.isEmpty()
                        && !current.getFirst().file.partitionValues().equals(file.partitionValues())) {
                    addIfWorthwhile(partitions, current);
                    current = new ArrayList<>();
                }
                boolean isUnsorted = order != null
                        && (orderIds == null || !orderIds.hasValue(index) || orderIds.getValue(index) != order.getId());
                if (isUnsorted || (file.rowCount() < SMALL_ROW_COUNT && file.sizeBytes() < SMALL_SIZE_BYTES)) {
                    current.add(new Candidate(file, isUnsorted));
                }
            }
            FileLists.yieldCarrier();
        }
        addIfWorthwhile(partitions, current);
        return partitions;
    }

    private static List<List<Candidate>> groupCandidates(List<Candidate> candidates, int sizeFactor) {
        List<List<Candidate>> groups = new ArrayList<>();
        List<Candidate> group = new ArrayList<>();
        long rowCount = 0;
        long sizeBytes = 0;
        for (Candidate candidate : candidates.stream()
                .sorted(Comparator.comparingLong(each -> each.file.fileId()))
                .toList()) {
            if (group.size() == MAX_FILE_COUNT
                    || rowCount + candidate.file.rowCount() > sizeFactor * MAX_ROW_COUNT
                    || sizeBytes + candidate.file.sizeBytes() > sizeFactor * MAX_SIZE_BYTES) {
                addIfWorthwhile(groups, group);
                group = new ArrayList<>();
                rowCount = 0;
                sizeBytes = 0;
            }
            group.add(candidate);
            rowCount += candidate.file.rowCount();
            sizeBytes += candidate.file.sizeBytes();
        }
        addIfWorthwhile(groups, group);
        return groups;
    }

    private static void addIfWorthwhile(List<List<Candidate>> groups, List<Candidate> group) {
        if (group.size() >= MIN_FILE_COUNT || group.stream().anyMatch(Candidate::isUnsorted)) {
            groups.add(group);
        }
    }
}
