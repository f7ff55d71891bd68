package io.nyala.metadata;

import java.util.HashMap;
import java.util.Map;

/** What a write tells the catalog about its values. Workers receive only a summary. FileCodec encodes it. */
public record WriteStatistics(Map<Integer, ColumnSketch> sketchesByColumnId) {
    public static final WriteStatistics EMPTY = new WriteStatistics(Map.of());

    public WriteStatistics mergeStatistics(WriteStatistics other) {
        Map<Integer, ColumnSketch> merged = new HashMap<>(sketchesByColumnId);
        other.sketchesByColumnId.forEach(
                (columnId, sketch) -> merged.merge(columnId, sketch, ColumnSketch::mergeSketch));
        return new WriteStatistics(merged);
    }
}
