package io.nyala.parquet.read;

import io.nyala.parquet.encoding.DictionaryIdDecoder;
import io.nyala.parquet.read.PageReader.DataPage;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Combines definition levels with the non-NULL values of a page. A NULL row reads the value of a neighbour, so that
 * selection and NULL expansion are one branch-free gather.
 */
final class NullMerger {
    private final DataType type;
    private int[] levels = new int[0];
    private int[] valueIndexes = new int[0];
    private @Nullable FlatVector plainDictionary;
    private @Nullable FlatVector nullableDictionary;

    NullMerger(DataType type) {
        this.type = type;
    }

    Vector readNullableValues(DataPage page, int valueLevel, int rowCount, int[] selectedRows, int selectedCount) {
        if (levels.length < rowCount) {
            levels = new int[rowCount];
            valueIndexes = new int[rowCount];
        }
        page.definitionLevels().readValues(levels, rowCount);
        if (valueLevel > 1) {
            reduceLevels(levels, valueLevel, rowCount);
        }
        if (selectedCount == rowCount
                && page.values() instanceof DictionaryIdDecoder decoder
                && decoder.getDictionary().size() > 0) {
            return new DictionaryVector(
                    getNullableDictionary(decoder.getDictionary()),
                    decoder.readNullableIds(levels, rowCount),
                    rowCount);
        }
        int valueCount = computeValueIndexes(levels, valueIndexes, rowCount);
        if (valueCount == 0) {
            return ConstantVector.of(type, null, selectedCount);
        }
        if (selectedCount < rowCount) {
            compactRows(levels, valueIndexes, selectedRows, selectedCount);
        }
        Vector values = page.values().readSelectedValues(valueCount, valueIndexes, selectedCount);
        if (values instanceof DictionaryVector(FlatVector dictionary, int[] ids, int size)) {
            int nullId = dictionary.size();
            int[] rowLevels = levels;
            for (int row = 0; row < size; row++) {
                ids[row] = nullId + ((ids[row] - nullId) & -rowLevels[row]);
            }
            return new DictionaryVector(getNullableDictionary(dictionary), ids, size);
        }
        return ((FlatVector) values).withNulls(createNulls(levels, selectedCount));
    }

    /** Gives values without NULLs the dictionary of earlier batches, so that work cached by its identity stays valid. */
    Vector shareDictionary(Vector values) {
        return values instanceof DictionaryVector vector && vector.dictionary() == plainDictionary
                ? new DictionaryVector(getNullableDictionary(vector.dictionary()), vector.ids(), vector.size())
                : values;
    }

    /** A field of a struct is NULL at every level below valueLevel. Those become 0, and valueLevel becomes 1. */
    private static void reduceLevels(int[] levels, int valueLevel, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            levels[row] = ((levels[row] ^ valueLevel) - 1) >>> 31;
        }
    }

    /** Returns the number of non-NULL values. */
    private static int computeValueIndexes(int[] levels, int[] valueIndexes, int rowCount) {
        int valueCount = 0;
        for (int row = 0; row < rowCount; row++) {
            valueIndexes[row] = valueCount;
            valueCount += levels[row];
        }
        for (int row = rowCount - 1; row >= 0 && levels[row] == 0; row--) {
            valueIndexes[row] = valueCount - 1;
        }
        return valueCount;
    }

    private static void compactRows(int[] levels, int[] valueIndexes, int[] selectedRows, int selectedCount) {
        for (int index = 0; index < selectedCount; index++) {
            levels[index] = levels[selectedRows[index]];
            valueIndexes[index] = valueIndexes[selectedRows[index]];
        }
    }

    private static boolean @Nullable [] createNulls(int[] levels, int rowCount) {
        boolean[] nulls = new boolean[rowCount];
        int minLevel = 1;
        for (int row = 0; row < rowCount; row++) {
            nulls[row] = levels[row] == 0;
            minLevel &= levels[row];
        }
        return minLevel == 0 ? nulls : null;
    }

    /** Returns dictionary with a NULL entry appended: the same instance for as long as dictionary stays the same. */
    private FlatVector getNullableDictionary(FlatVector dictionary) {
        if (nullableDictionary == null || plainDictionary != dictionary) {
            int size = dictionary.size();
            int[] entries = new int[size + 1];
            Arrays.setAll(entries, index -> Math.min(index, size - 1));
            boolean[] nulls = new boolean[size + 1];
            nulls[size] = true;
            plainDictionary = dictionary;
            nullableDictionary = dictionary.gatherRows(entries, size + 1).withNulls(nulls);
        }
        return nullableDictionary;
    }
}
