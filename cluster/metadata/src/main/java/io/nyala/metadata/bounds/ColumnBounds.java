package io.nyala.metadata.bounds;

import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.type.DataType;

/** What one manifest proves about the values of one column. Confined to one thread. */
public interface ColumnBounds {
    ColumnBounds UNKNOWN = new Constant(ValueBounds.UNKNOWN);

    static ColumnBounds ofPartitionKey(Manifest manifest, int keyIndex, DataType type) {
        return new KeyBounds(manifest, keyIndex, type);
    }

    /** For a column that files hold. */
    static ColumnBounds ofStoredColumn(TableMetadata table, Manifest manifest, int columnId, DataType type) {
        ColumnBounds stored = PackedBounds.readBounds(table, manifest, columnId, type);
        return ZonedBounds.hasWriterZone(table, columnId, type)
                ? new ZonedBounds(stored, table, manifest, columnId)
                : stored;
    }

    ValueBounds getManifestBounds();

    /** Returns bounds of the files from firstIndex to endIndex - 1. */
    ValueBounds getBlockBounds(int firstIndex, int endIndex);

    ValueBounds getFileBounds(int fileIndex);

    /** Whether the file's bounds have been computed, although they may prove nothing. */
    boolean hasBounds(int fileIndex);

    /** Whether the file holds both of its bounds as values, if it has any value. */
    boolean isExact(int fileIndex);

    /** Bounds that are the same for every file. */
    record Constant(ValueBounds bounds) implements ColumnBounds {
        @Override
        public ValueBounds getManifestBounds() {
            return bounds;
        }

        @Override
        public ValueBounds getBlockBounds(int firstIndex, int endIndex) {
            return bounds;
        }

        @Override
        public ValueBounds getFileBounds(int fileIndex) {
            return bounds;
        }

        @Override
        public boolean hasBounds(int fileIndex) {
            return !bounds.equals(ValueBounds.UNKNOWN);
        }

        @Override
        public boolean isExact(int fileIndex) {
            return false;
        }
    }
}
