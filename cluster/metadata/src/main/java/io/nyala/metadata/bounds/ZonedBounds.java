package io.nyala.metadata.bounds;

import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.type.DataType;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The bounds of a timestamp column that some imported files store in UTC, together with their writer's zone. Each scan converts those
 * values by the zone rules of its JDK, which may differ from the rules under which the bounds were stored.
 */
record ZonedBounds(ColumnBounds stored, TableMetadata table, Manifest manifest, int columnId) implements ColumnBounds {
    private static final long MAX_ZONE_CHANGE_MICROS = TimeUnit.HOURS.toMicros(26);

    /** Whether any file that table has had needs that conversion. */
    static boolean hasWriterZone(TableMetadata table, int columnId, DataType type) {
        return type.equals(DataType.TIMESTAMP)
                && !table.isExternal()
                && IntStream.range(0, table.getColumnMappingCount())
                        .anyMatch(mappingId -> hasWriterZone(table, mappingId, columnId));
    }

    /** The writer's zone is the only read option of an imported scalar. */
    private static boolean hasWriterZone(TableMetadata table, int mappingId, int columnId) {
        return table.getColumnMapping(mappingId).findReadOptions(columnId) != null;
    }

    @Override
    public ValueBounds getManifestBounds() {
        return widenBounds(stored.getManifestBounds());
    }

    @Override
    public ValueBounds getBlockBounds(int firstIndex, int endIndex) {
        return widenBounds(stored.getBlockBounds(firstIndex, endIndex));
    }

    @Override
    public ValueBounds getFileBounds(int fileIndex) {
        return isZoned(fileIndex) ? widenBounds(stored.getFileBounds(fileIndex)) : stored.getFileBounds(fileIndex);
    }

    @Override
    public boolean hasBounds(int fileIndex) {
        return stored.hasBounds(fileIndex);
    }

    @Override
    public boolean isExact(int fileIndex) {
        return stored.isExact(fileIndex) && !isZoned(fileIndex);
    }

    private boolean isZoned(int fileIndex) {
        return hasWriterZone(table, manifest.getColumnMappingId(fileIndex), columnId);
    }

    private static ValueBounds widenBounds(ValueBounds bounds) {
        return new ValueBounds(
                bounds.minimum() instanceof Long minimum ? (Object) (minimum - MAX_ZONE_CHANGE_MICROS) : null,
                bounds.maximum() instanceof Long maximum ? (Object) (maximum + MAX_ZONE_CHANGE_MICROS) : null,
                bounds.mayHaveNull(),
                bounds.mayHaveValue());
    }
}
