package io.nyala.metadata.bounds;

import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.manifest.ManifestEntry;
import io.nyala.metadata.manifest.ManifestWriter;
import io.nyala.metadata.manifest.PackedManifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.Values;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Finds the columns whose bounds pay: those in which the ranges of most pairs of files are disjoint. */
public final class ClusteredColumns {
    private static final double MAX_OVERLAP_FRACTION = 0.5;
    private static final int MIN_PAIR_COUNT = 3;

    private ClusteredColumns() {}

    /**
     * Returns the ids of the clustered candidates. Those that already get bounds come first, so that another sample of the
     * same table displaces none of them; then the least overlapping.
     *
     * @param sample at most one manifest of files, with the bounds of all BoundColumns.listCandidates
     */
    public static List<Integer> rankColumnIds(TableMetadata table, List<ManifestEntry> sample) {
        Manifest manifest =
                new PackedManifest(ManifestWriter.writeEntries(sample).getFirst());
        List<Integer> currentIds = BoundColumns.chooseColumnIds(table);
        Map<Integer, Double> overlapsByColumnId = new TreeMap<>();
        for (Column column : BoundColumns.listCandidates(table)) {
            overlapsByColumnId.put(
                    column.id(),
                    measureOverlap(
                            ColumnBounds.ofStoredColumn(table, manifest, column.id(), column.type()), sample.size()));
        }
        return overlapsByColumnId.entrySet().stream()
                .filter(entry -> entry.getValue() <= MAX_OVERLAP_FRACTION)
                .sorted(Comparator.<Map.Entry<Integer, Double>, Boolean>comparing(
                                entry -> !currentIds.contains(entry.getKey()))
                        .thenComparing(Map.Entry::getValue))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the share of the pairs of files with known bounds whose ranges intersect, or 1 if there are too few. */
    private static double measureOverlap(ColumnBounds bounds, int fileCount) {
        List<ValueBounds> ranges = IntStream.range(0, fileCount)
                .mapToObj(bounds::getFileBounds)
                .filter(range -> range.minimum() != null)
                .toList();
        int pairCount = 0;
        int overlapCount = 0;
        for (int index = 0; index < ranges.size(); index++) {
            ValueBounds range = ranges.get(index);
            for (ValueBounds other : ranges.subList(0, index)) {
                pairCount++;
                overlapCount += Values.compareValues(range.minimum(), other.maximum()) <= 0
                                && Values.compareValues(other.minimum(), range.maximum()) <= 0
                        ? 1
                        : 0;
            }
        }
        return pairCount < MIN_PAIR_COUNT ? 1 : (double) overlapCount / pairCount;
    }
}
