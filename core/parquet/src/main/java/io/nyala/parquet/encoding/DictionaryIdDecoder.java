package io.nyala.parquet.encoding;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.vector.ArrayGather;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;

/** Values that are indexes into a dictionary. */
public final class DictionaryIdDecoder implements ValueDecoder {
    /** Unpacking single values costs about this many times more per value than unpacking in bulk. */
    private static final int RANDOM_ACCESS_COST = 4;

    private static final int[] NO_INDEXES = new int[0];

    private final HybridDecoder ids;
    private final FlatVector dictionary;
    private int[] scratchIds = NO_INDEXES;

    /** Reads the ids of a dictionary-encoded page, which start with their bit width. */
    public DictionaryIdDecoder(ByteCursor input, FlatVector dictionary) {
        this(new HybridDecoder(input, input.getRemainingBytes() == 0 ? 0 : input.readByte()), dictionary);
    }

    DictionaryIdDecoder(HybridDecoder ids, FlatVector dictionary) {
        this.ids = ids;
        this.dictionary = dictionary;
    }

    @Override
    public DictionaryVector readValues(int count) {
        int[] values = new int[count];
        ids.readValues(values, count);
        return createVector(values);
    }

    @Override
    public DictionaryVector readSelectedValues(int count, int[] indexes, int selectedCount) {
        if (selectedCount < count / RANDOM_ACCESS_COST) {
            int[] values = new int[selectedCount];
            ids.readSelectedValues(values, count, indexes, selectedCount);
            return createVector(values);
        }
        if (scratchIds.length < count) {
            scratchIds = new int[count];
        }
        ids.readValues(scratchIds, count);
        return createVector(ArrayGather.gatherInts(scratchIds, indexes, selectedCount));
    }

    /** Returns an id for each of rowCount levels: the next one for level 1, and the dictionary's size for level 0. */
    public int[] readNullableIds(int[] levels, int rowCount) {
        int valueCount = 0;
        for (int row = 0; row < rowCount; row++) {
            valueCount += levels[row];
        }
        int[] values = new int[rowCount];
        ids.readValues(values, valueCount);
        checkIds(values, valueCount);
        int nullId = dictionary.size();
        for (int row = rowCount - 1; row >= 0; row--) {
            valueCount -= levels[row];
            values[row] = nullId + ((values[valueCount] - nullId) & -levels[row]);
        }
        return values;
    }

    public FlatVector getDictionary() {
        return dictionary;
    }

    @Override
    public void skipValues(int count) {
        ids.readSelectedValues(NO_INDEXES, count, NO_INDEXES, 0);
    }

    private DictionaryVector createVector(int[] values) {
        checkIds(values, values.length);
        return new DictionaryVector(dictionary, values, values.length);
    }

    private void checkIds(int[] values, int count) {
        int maxId = dictionary.size() - 1;
        int signBits = 0;
        for (int index = 0; index < count; index++) {
            signBits |= values[index] | (maxId - values[index]);
        }
        checkFormat(signBits >= 0, "a dictionary id exceeds the dictionary");
    }
}
