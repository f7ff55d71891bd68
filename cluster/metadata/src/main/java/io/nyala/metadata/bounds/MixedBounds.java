package io.nyala.metadata.bounds;

import io.nyala.vector.ValueBounds;
import java.util.List;
import java.util.stream.IntStream;

/** The bounds of a manifest that has files from before and after a change of the column's type. */
record MixedBounds(List<PackedBounds> encodings, int fileCount) implements ColumnBounds {
    @Override
    public ValueBounds getManifestBounds() {
        return getBlockBounds(0, fileCount);
    }

    @Override
    public ValueBounds getBlockBounds(int firstIndex, int endIndex) {
        return IntStream.range(firstIndex, endIndex)
                .mapToObj(this::getFileBounds)
                .reduce(ValueBounds::mergeBounds)
                .orElse(ValueBounds.UNKNOWN);
    }

    @Override
    public ValueBounds getFileBounds(int fileIndex) {
        return findEncoding(fileIndex).getFileBounds(fileIndex);
    }

    @Override
    public boolean hasBounds(int fileIndex) {
        return findEncoding(fileIndex).hasBounds(fileIndex);
    }

    @Override
    public boolean isExact(int fileIndex) {
        return findEncoding(fileIndex).isExact(fileIndex);
    }

    private ColumnBounds findEncoding(int fileIndex) {
        for (PackedBounds encoding : encodings) {
            if (encoding.hasBounds(fileIndex)) {
                return encoding;
            }
        }
        return UNKNOWN;
    }
}
