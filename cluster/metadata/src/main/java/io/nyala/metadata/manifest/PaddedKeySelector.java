package io.nyala.metadata.manifest;

import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.KeyCondition;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.vector.Values;
import io.nyala.vector.type.PaddedValues;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Selects partitions whose key may have trailing spaces. Manifests are ordered with those, so it tests every file. */
public final class PaddedKeySelector implements FileSelector {
    private final List<Column> partitionKey;
    private final Predicate<List<Object>> isSelected;

    public PaddedKeySelector(List<Column> partitionKey, PartitionSelection selection) {
        this.partitionKey = partitionKey;
        isSelected = switch (selection) {
            case PartitionSelection.Listed listed -> {
                Set<List<Object>> partitions = new TreeSet<>(Values::compareLists);
                listed.partitions().forEach(partition -> partitions.add(removePadding(partition)));
                yield partitions::contains;
            }
            case PartitionSelection.Matching matching ->
                matching.conditions().stream().map(this::createTest).reduce(_ -> true, Predicate::and);
        };
    }

    public static boolean isNeeded(List<Column> partitionKey) {
        return partitionKey.stream().anyMatch(column -> PaddedValues.holdsPadding(column.type()));
    }

    @Override
    public int[] selectFiles(PackedManifest manifest) {
        return IntStream.range(0, manifest.getFileCount())
                .filter(index -> isSelected.test(removePadding(manifest.getPartitionValues(index))))
                .toArray();
    }

    private Predicate<List<Object>> createTest(KeyCondition condition) {
        int keyIndex = partitionKey.stream().map(Column::id).toList().indexOf(condition.columnId());
        KeyCondition unpadded = new KeyCondition(
                condition.columnId(),
                condition.comparison(),
                PaddedValues.removePadding(
                        condition.value(), partitionKey.get(keyIndex).type()));
        return partition -> unpadded.matchesKey(partition.get(keyIndex));
    }

    private List<Object> removePadding(List<Object> partition) {
        return IntStream.range(0, partition.size())
                .mapToObj(index -> PaddedValues.removePadding(
                        partition.get(index), partitionKey.get(index).type()))
                .toList();
    }
}
