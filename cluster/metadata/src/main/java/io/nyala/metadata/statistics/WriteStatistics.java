package io.nyala.metadata.statistics;

import java.util.HashMap;
import java.util.Map;

/**
 * What a write tells the catalog about its values. Workers receive only a summary. FileCodec encodes it.
 *
 * @param contentDigest the sum of a hash of each row, and so independent of order and files; 0 if no row was hashed
 * @param valueDigest the same sum with the ValueHashes, which earlier releases lack
 */
public record WriteStatistics(Map<Integer, ColumnSketch> sketchesByColumnId, long contentDigest, long valueDigest) {
    public static final WriteStatistics EMPTY = new WriteStatistics(Map.of());

    public WriteStatistics(Map<Integer, ColumnSketch> sketchesByColumnId) {
        this(sketchesByColumnId, 0, 0);
    }

    public WriteStatistics mergeStatistics(WriteStatistics other) {
        Map<Integer, ColumnSketch> merged = new HashMap<>(sketchesByColumnId);
        other.sketchesByColumnId.forEach(
                (columnId, sketch) -> merged.merge(columnId, sketch, ColumnSketch::mergeSketch));
        return new WriteStatistics(merged, contentDigest + other.contentDigest, valueDigest + other.valueDigest);
    }
}
