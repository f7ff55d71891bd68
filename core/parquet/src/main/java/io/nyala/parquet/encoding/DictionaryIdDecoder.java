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

    @Override
    public void skipValues(int count) {
        ids.readSelectedValues(NO_INDEXES, count, NO_INDEXES, 0);
    }

    private DictionaryVector createVector(int[] values) {
        int maxId = dictionary.size() - 1;
        int signBits = 0;
        for (int id : values) {
            signBits |= id | (maxId - id);
        }
        checkFormat(signBits >= 0, "a dictionary id exceeds the dictionary");
        return new DictionaryVector(dictionary, values, values.length);
    }
}
