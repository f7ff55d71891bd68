package io.nyala.metadata.manifest;

import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.manifest.ManifestColumns.Attribute;
import io.nyala.vector.Values;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Joins two manifests column by column. Every node does this for every append. */
final class ManifestMerger {
    private ManifestMerger() {}

    /** Returns the same bytes as ManifestWriter.writeEntries for the entries of both, which must fit one manifest. */
    static Blob mergeManifests(PackedManifest first, PackedManifest second) {
        if (first.isExternal() || second.isExternal()) {
            List<ManifestEntry> entries = new ArrayList<>(first.getEntries());
            entries.addAll(second.getEntries());
            return ManifestWriter.writeEntries(entries).getFirst();
        }
        int fileCount = first.getFileCount() + second.getFileCount();
        List<List<Object>> partitions = new ArrayList<>(fileCount);
        long[] fileIds = new long[fileCount];
        for (PackedManifest manifest : List.of(first, second)) {
            for (int index = 0; index < manifest.getFileCount(); index++) {
                fileIds[partitions.size()] = manifest.getFileId(index);
                partitions.add(manifest.getPartitionValues(index));
            }
        }
        int[] sourceIndexes = IntStream.range(0, fileCount).toArray();
        IntArrays.mergeSort(sourceIndexes, (left, right) -> {
            int order = Values.compareLists(partitions.get(left), partitions.get(right));
            return order != 0 ? order : Long.compare(fileIds[left], fileIds[right]);
        });
        int[] targetIndexes = new int[fileCount];
        for (int index = 0; index < fileCount; index++) {
            targetIndexes[sourceIndexes[index]] = index;
        }
        ManifestColumns merged = new ManifestColumns(
                new long[ManifestColumns.FILE_COLUMN_COUNT][fileCount],
                createKeys(partitions, sourceIndexes),
                new TreeMap<>(),
                List.of());
        copyColumns(first, merged, Arrays.copyOf(targetIndexes, first.getFileCount()));
        copyColumns(second, merged, Arrays.copyOfRange(targetIndexes, first.getFileCount(), fileCount));
        return ManifestWriter.writeColumns(merged);
    }

    private static List<ManifestColumns.Key> createKeys(List<List<Object>> partitions, int[] sourceIndexes) {
        List<ManifestColumns.Key> keys = new ArrayList<>();
        while (keys.size() < partitions.getFirst().size()) {
            List<Object> values = new ArrayList<>(sourceIndexes.length);
            for (int index : sourceIndexes) {
                values.add(partitions.get(index).get(keys.size()));
            }
            keys.add(ManifestColumns.Key.ofValues(values));
        }
        return keys;
    }

    private static void copyColumns(PackedManifest manifest, ManifestColumns target, int[] targetIndexes) {
        ManifestColumns source =
                manifest.selectColumns(IntStream.range(0, targetIndexes.length).toArray());
        for (int column = 0; column < ManifestColumns.FILE_COLUMN_COUNT; column++) {
            for (int index = 0; index < targetIndexes.length; index++) {
                target.fileColumns()[column][targetIndexes[index]] = source.fileColumns()[column][index];
            }
        }
        source.attributesByTag().forEach((tag, attribute) -> {
            Attribute merged = target.attributesByTag()
                    .computeIfAbsent(
                            tag,
                            _ -> new Attribute(new long[target.getFileCount()], new BitSet(target.getFileCount())));
            for (int index = 0; index < targetIndexes.length; index++) {
                if (attribute.presentIndexes().get(index)) {
                    merged.setValue(targetIndexes[index], attribute.values()[index]);
                }
            }
        });
    }
}
