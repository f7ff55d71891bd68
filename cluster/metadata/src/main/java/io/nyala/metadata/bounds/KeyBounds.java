package io.nyala.metadata.bounds;

import io.nyala.metadata.file.Manifest;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import org.jspecify.annotations.Nullable;

/** The bounds of a partition key column, which has one value per file. */
final class KeyBounds implements ColumnBounds {
    private final Manifest manifest;
    private final int keyIndex;
    private final DataType type;
    private @Nullable Vector keys;

    KeyBounds(Manifest manifest, int keyIndex, DataType type) {
        this.manifest = manifest;
        this.keyIndex = keyIndex;
        this.type = type;
    }

    @Override
    public ValueBounds getManifestBounds() {
        return ValueBounds.ofRange(
                manifest.getKeyMinimum(keyIndex), manifest.getKeyMaximum(keyIndex), manifest.hasNullKey(keyIndex));
    }

    @Override
    public ValueBounds getBlockBounds(int firstIndex, int endIndex) {
        return getManifestBounds();
    }

    @Override
    public ValueBounds getFileBounds(int fileIndex) {
        keys = keys == null ? manifest.getKeyVector(keyIndex, type) : keys;
        return ValueBounds.ofValue(keys.getValue(type, fileIndex));
    }

    @Override
    public boolean hasBounds(int fileIndex) {
        return true;
    }

    @Override
    public boolean isExact(int fileIndex) {
        return true;
    }
}
