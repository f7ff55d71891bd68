package io.nyala.storage.compaction;

import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.storage.references.FileReferences;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Finds the small files of recent writes. New files are in the last manifests of a table, so it reads only those. */
final class RecentFiles {
    /** Bounds the work after a bulk load of small files. */
    private static final int MAX_FILE_COUNT = 16_384;

    private RecentFiles() {}

    /** Returns the small files of the writes from firstWriteId on, by partition. */
    static Map<List<Object>, List<DataFile>> groupSmallFiles(TableMetadata table, long firstWriteId) {
        Map<List<Object>, List<DataFile>> filesByPartition = new HashMap<>();
        int fileCount = 0;
        for (Manifest manifest : table.getManifests().reversed()) {
            int[] recentIndexes = IntStream.range(0, manifest.getFileCount())
                    .filter(index -> FileIds.getWriteId(manifest.getFileId(index)) >= firstWriteId)
                    .toArray();
            if (recentIndexes.length == 0 || fileCount >= MAX_FILE_COUNT) {
                break;
            }
            for (int index : recentIndexes) {
                if (FileIds.getWriteId(manifest.getContentId(index)) >= firstWriteId
                        && CandidateIndex.isSmallFile(manifest.getRowCount(index), manifest.getSizeBytes(index))) {
                    DataFile file = manifest.getFile(index);
                    filesByPartition
                            .computeIfAbsent(file.partitionValues(), _ -> new ArrayList<>())
                            .add(file);
                    fileCount++;
                }
            }
            FileReferences.yieldCarrier();
        }
        return filesByPartition;
    }

    static int countWrites(List<DataFile> files) {
        return (int) files.stream()
                .mapToLong(file -> FileIds.getWriteId(file.getContentId()))
                .distinct()
                .count();
    }
}
