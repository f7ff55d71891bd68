package io.nyala.metadata.bounds;

import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.vector.Batch;
import io.nyala.vector.Extremes;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Builds the bounds of one file, from its rows or from the bounds of its row groups. Confined to one thread. */
public final class BoundsCollector {
    private final List<Column> columns;
    private final List<Integer> boundColumnIds;
    private final @Nullable ValueBounds[] bounds;
    private boolean isExact = true;

    /** @param boundColumnIds those of columns that get bounds; the values of the others are ignored */
    public BoundsCollector(List<Column> columns, List<Integer> boundColumnIds) {
        this.columns = columns;
        this.boundColumnIds = boundColumnIds;
        bounds = new ValueBounds[columns.size()];
    }

    /** Returns attributes with only the bounds of keptColumnIds, with all its other tags, and with addedBounds where it has none. */
    public static FileAttributes mergeAttributes(
            FileAttributes attributes, List<Integer> keptColumnIds, FileAttributes addedBounds) {
        SortedMap<Integer, Long> valuesByTag = attributes.toMap();
        Set<Integer> presentGroups = valuesByTag.keySet().stream()
                .map(tag -> tag / BoundsCodec.TAG_COUNT)
                .collect(Collectors.toSet());
        SortedMap<Integer, Long> added = addedBounds.toMap();
        Set<Integer> addedColumnIds =
                added.keySet().stream().map(BoundsCodec::getColumnId).collect(Collectors.toSet());
        valuesByTag.keySet().removeIf(tag -> {
            int columnId = BoundsCodec.getColumnId(tag);
            boolean hasFormerEncoding =
                    addedColumnIds.contains(columnId) && !added.containsKey(tag - tag % BoundsCodec.TAG_COUNT);
            return columnId != 0 && (!keptColumnIds.contains(columnId) || hasFormerEncoding);
        });
        added.keySet().removeIf(tag -> presentGroups.contains(tag / BoundsCodec.TAG_COUNT));
        valuesByTag.putAll(added);
        return FileAttributes.of(valuesByTag);
    }

    /** batch has all columns. */
    public void addBatch(Batch batch) {
        for (int index = 0; index < bounds.length; index++) {
            addVector(index, batch.getColumn(index));
        }
    }

    /** A column that gets any rows must get all rows of the file. */
    public void addVector(int columnIndex, Vector vector) {
        Column column = columns.get(columnIndex);
        if (vector.size() > 0 && boundColumnIds.contains(column.id())) {
            extendBounds(columnIndex, computeBounds(vector.toFlat(), column.type()));
        }
    }

    /** Adds rows of which only rowBounds is known. */
    public void addBounds(int columnIndex, ValueBounds rowBounds) {
        isExact = false;
        extendBounds(columnIndex, rowBounds);
    }

    public FileAttributes build() {
        SortedMap<Integer, Long> valuesByTag = new TreeMap<>();
        for (int index = 0; index < bounds.length; index++) {
            ValueBounds columnBounds = bounds[index];
            if (columnBounds != null) {
                new BoundsCodec(columns.get(index).id(), columns.get(index).type())
                        .encodeBounds(columnBounds, isExact, valuesByTag);
            }
        }
        return FileAttributes.of(valuesByTag);
    }

    private void extendBounds(int columnIndex, ValueBounds added) {
        ValueBounds known = bounds[columnIndex];
        bounds[columnIndex] = known == null ? added : known.mergeBounds(added);
    }

    private static ValueBounds computeBounds(FlatVector vector, DataType type) {
        Extremes extremes = Extremes.findExtremes(vector, 0, vector.size());
        return extremes.hasValue()
                ? ValueBounds.ofRange(
                        vector.getValue(type, extremes.minimumRow()),
                        vector.getValue(type, extremes.maximumRow()),
                        extremes.hasNull())
                : ValueBounds.ONLY_NULL;
    }
}
