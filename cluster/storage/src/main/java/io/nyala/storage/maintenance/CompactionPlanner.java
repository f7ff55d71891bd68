package io.nyala.storage.maintenance;

import io.nyala.metadata.DataFile;
import io.nyala.metadata.Manifest;
import io.nyala.metadata.TableMetadata;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses small files to merge. A file qualifies once two consecutive rounds have seen it, so a partition that is
 * overwritten regularly is left alone, and one that receives appends all day is not.
 */
final class CompactionPlanner {
    static final int MIN_FILE_COUNT = 4;

    private static final int MAX_FILE_COUNT = 2000;
    private static final long SMALL_ROW_COUNT = 100_000;
    private static final long SMALL_SIZE_BYTES = 8 << 20;
    private static final long MAX_ROW_COUNT = 1 << 20;
    private static final long MAX_SIZE_BYTES = 128 << 20;

    /** @param smallFileIds only of the partitions that had enough small files */
    private record Observation(int manifestsHash, LongSet smallFileIds) {}

    private Map<Integer, Observation> observationsByTableId = Map.of();

    /** A group of files of one partition, in the order in which they were written. */
    record Merge(int tableId, List<DataFile> files) {}

    /** @param tables all that this worker is responsible for */
    List<Merge> planRound(List<TableMetadata> tables) {
        List<Merge> merges = new ArrayList<>();
        Map<Integer, Observation> observations = new HashMap<>();
        for (TableMetadata table : tables) {
            Observation previous = observationsByTableId.get(table.getId());
            int manifestsHash = table.getManifests().hashCode();
            if (previous != null && previous.manifestsHash == manifestsHash && previous.smallFileIds.isEmpty()) {
                observations.put(table.getId(), previous);
                continue;
            }
            LongSet smallFileIds = new LongOpenHashSet();
            for (List<DataFile> partition : findFragmentedPartitions(table)) {
                partition.forEach(file -> smallFileIds.add(file.fileId()));
                List<DataFile> oldFiles = partition.stream()
                        .filter(file -> previous != null && previous.smallFileIds.contains(file.fileId()))
                        .toList();
                groupFiles(oldFiles).forEach(files -> merges.add(new Merge(table.getId(), files)));
            }
            observations.put(table.getId(), new Observation(manifestsHash, smallFileIds));
        }
        observationsByTableId = observations;
        return merges;
    }

    /** Returns the small files of each partition that has enough of them. Manifests are sorted by partition. */
    private static List<List<DataFile>> findFragmentedPartitions(TableMetadata table) {
        List<List<DataFile>> partitions = new ArrayList<>();
        List<DataFile> current = new ArrayList<>();
        for (Manifest manifest : table.getManifests()) {
            for (DataFile file : manifest.getFiles()) {
                if (!current.isEmpty() && !current.getFirst().partitionValues().equals(file.partitionValues())) {
                    current = new ArrayList<>();
                }
                if (file.rowCount() < SMALL_ROW_COUNT && file.sizeBytes() < SMALL_SIZE_BYTES) {
                    current.add(file);
                    if (current.size() == MIN_FILE_COUNT) {
                        partitions.add(current);
                    }
                }
            }
            FileLists.yieldCarrier();
        }
        return partitions;
    }

    private static List<List<DataFile>> groupFiles(List<DataFile> files) {
        List<List<DataFile>> groups = new ArrayList<>();
        List<DataFile> group = new ArrayList<>();
        long rowCount = 0;
        long sizeBytes = 0;
        for (DataFile file : files.stream()
                .sorted(Comparator.comparingLong(DataFile::fileId))
                .toList()) {
            if (group.isEmpty()
                    || group.size() == MAX_FILE_COUNT
                    || rowCount + file.rowCount() > MAX_ROW_COUNT
                    || sizeBytes + file.sizeBytes() > MAX_SIZE_BYTES) {
                group = new ArrayList<>();
                groups.add(group);
                rowCount = 0;
                sizeBytes = 0;
            }
            group.add(file);
            rowCount += file.rowCount();
            sizeBytes += file.sizeBytes();
        }
        return groups.stream()
                .filter(candidate -> candidate.size() >= MIN_FILE_COUNT)
                .toList();
    }
}
