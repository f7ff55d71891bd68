package io.nyala.metadata.manifest;

import io.nyala.metadata.relation.KeyCondition;
import io.nyala.vector.Values;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Selects manifest entries, and skips the manifests whose ranges exclude a match. */
public interface FileSelector {
    /** Returns the indexes of the selected files, in ascending order. */
    int[] selectFiles(PackedManifest manifest);

    /** Selects the files that satisfy all conditions, whose columns must be among keyColumnIds. */
    static FileSelector ofConditions(List<KeyCondition> conditions, List<Integer> keyColumnIds) {
        return manifest -> {
            if (!conditions.stream()
                    .allMatch(condition ->
                            mayMatchKey(manifest, keyColumnIds.indexOf(condition.columnId()), condition))) {
                return new int[0];
            }
            int[] indexes = new int[manifest.getFileCount()];
            Arrays.setAll(indexes, index -> index);
            int count = indexes.length;
            for (KeyCondition condition : conditions) {
                int keyIndex = keyColumnIds.indexOf(condition.columnId());
                int candidateCount = count;
                count = 0;
                for (int candidate = 0; candidate < candidateCount; candidate++) {
                    indexes[count] = indexes[candidate];
                    count += condition.matchesKey(manifest.getKeyValue(keyIndex, indexes[candidate])) ? 1 : 0;
                }
            }
            return Arrays.copyOf(indexes, count);
        };
    }

    /** Finds each partition by binary search, so that the cost follows the number of partitions. */
    static FileSelector ofPartitions(Collection<List<Object>> partitions) {
        TreeSet<List<Object>> sortedPartitions = new TreeSet<>(Values::compareLists);
        sortedPartitions.addAll(partitions);
        return manifest -> {
            if (!manifest.mayContainPartitions(sortedPartitions)) {
                return new int[0];
            }
            int fileCount = manifest.getFileCount();
            IntArrayList indexes = new IntArrayList();
            int index = 0;
            for (List<Object> partition : sortedPartitions.subSet(
                    manifest.getPartitionValues(0), true, manifest.getPartitionValues(fileCount - 1), true)) {
                index = findPartitionStart(manifest, partition, index);
                while (index < fileCount && comparePartition(manifest, index, partition) == 0) {
                    indexes.add(index++);
                }
            }
            return indexes.toIntArray();
        };
    }

    /** fileIds must not be empty. */
    static FileSelector ofFileIds(List<Long> fileIds) {
        long[] sortedIds = fileIds.stream().mapToLong(Long::longValue).sorted().toArray();
        return manifest -> manifest.mayContainFileIds(sortedIds)
                ? IntStream.range(0, manifest.getFileCount())
                        .filter(index -> Arrays.binarySearch(sortedIds, manifest.getFileId(index)) >= 0)
                        .toArray()
                : new int[0];
    }

    private static boolean mayMatchKey(PackedManifest manifest, int keyIndex, KeyCondition condition) {
        Object minimum = manifest.getKeyMinimum(keyIndex);
        Object maximum = manifest.getKeyMaximum(keyIndex);
        return condition.value() == null
                ? manifest.hasNullKey(keyIndex)
                : condition.matchesKey(minimum)
                        || condition.matchesKey(maximum)
                        || (Values.compareValues(minimum, condition.value()) < 0
                                && Values.compareValues(condition.value(), maximum) < 0);
    }

    /** Returns the first index from startIndex whose partition is not less than partition. */
    private static int findPartitionStart(PackedManifest manifest, List<Object> partition, int startIndex) {
        int low = startIndex;
        int high = manifest.getFileCount();
        for (int probe = low; low < high; probe = (low + high) >>> 1) {
            if (comparePartition(manifest, probe, partition) < 0) {
                low = probe + 1;
            } else {
                high = probe;
            }
        }
        return low;
    }

    private static int comparePartition(PackedManifest manifest, int fileIndex, List<Object> partition) {
        return Values.compareLists(manifest.getPartitionValues(fileIndex), partition);
    }
}
