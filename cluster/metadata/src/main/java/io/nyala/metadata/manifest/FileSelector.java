package io.nyala.metadata.manifest;

import io.nyala.vector.Values;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Selects manifest entries, and skips the manifests whose ranges exclude a match. */
public interface FileSelector {
    /** Returns the indexes of the selected files, in ascending order. */
    int[] selectFiles(PackedManifest manifest);

    /** Selects the files whose partition keys, by key index, equal the given nullable values. */
    static FileSelector ofKeyValues(Map<Integer, Object> valuesByKeyIndex) {
        return manifest -> {
            IntStream indexes = IntStream.range(0, manifest.getFileCount());
            for (Map.Entry<Integer, Object> entry : valuesByKeyIndex.entrySet()) {
                if (!manifest.mayContainKey(entry.getKey(), entry.getValue())) {
                    return new int[0];
                }
                indexes = indexes.filter(index ->
                        Values.compareValues(manifest.getKeyValue(entry.getKey(), index), entry.getValue()) == 0);
            }
            return indexes.toArray();
        };
    }

    static FileSelector ofPartitions(Collection<List<Object>> partitions) {
        TreeSet<List<Object>> sortedPartitions = new TreeSet<>(Values::compareLists);
        sortedPartitions.addAll(partitions);
        return manifest -> {
            int lastIndex = manifest.getFileCount() - 1;
            Set<List<Object>> candidates = sortedPartitions.subSet(
                    manifest.getPartitionValues(0), true, manifest.getPartitionValues(lastIndex), true);
            return candidates.isEmpty()
                    ? new int[0]
                    : IntStream.rangeClosed(0, lastIndex)
                            .filter(index -> sortedPartitions.contains(manifest.getPartitionValues(index)))
                            .toArray();
        };
    }

    /** fileIds must not be empty. */
    static FileSelector ofFileIds(List<Long> fileIds) {
        long[] sortedIds = fileIds.stream().mapToLong(Long::longValue).sorted().toArray();
        return manifest -> manifest.mayContainFileIds(sortedIds[0], sortedIds[sortedIds.length - 1])
                ? IntStream.range(0, manifest.getFileCount())
                        .filter(index -> Arrays.binarySearch(sortedIds, manifest.getFileId(index)) >= 0)
                        .toArray()
                : new int[0];
    }
}
