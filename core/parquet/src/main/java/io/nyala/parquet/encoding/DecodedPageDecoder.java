package io.nyala.parquet.encoding;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;

/** Hands out the values of a page that was decoded at once, because each of them depends on the previous one. */
final class DecodedPageDecoder implements ValueDecoder {
    private final FlatVector values;
    private int position;

    DecodedPageDecoder(FlatVector values) {
        this.values = values;
    }

    @Override
    public FlatVector readValues(int count) {
        return readSelectedValues(count, RowRanges.getSequence(count), count);
    }

    @Override
    public FlatVector readSelectedValues(int count, int[] indexes, int selectedCount) {
        int[] rows = new int[selectedCount];
        for (int index = 0; index < selectedCount; index++) {
            rows[index] = position + indexes[index];
        }
        skipValues(count);
        return values.gatherRows(rows, selectedCount);
    }

    @Override
    public void skipValues(int count) {
        checkFormat(count <= values.size() - position, "a page ends before its last value");
        position += count;
    }
}
