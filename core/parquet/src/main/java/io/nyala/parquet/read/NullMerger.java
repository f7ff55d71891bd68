package io.nyala.parquet.read;

import io.nyala.parquet.encoding.DictionaryIdDecoder;
import io.nyala.parquet.encoding.HybridDecoder;
import io.nyala.parquet.encoding.ValueDecoder;
import io.nyala.parquet.read.PageReader.DataPage;
import io.nyala.vector.ArrayPool;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowBitmaps;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.kernel.Kernels;
import io.nyala.vector.kernel.Selection;
import io.nyala.vector.type.DataType;
import org.jspecify.annotations.Nullable;

/**
 * Combines definition levels with the non-NULL values of a page. A dense selection is translated to the values as a bitmap. In a
 * sparse one, a NULL row reads the value of a neighbour, so that selection and NULL expansion are one branch-free gather.
 */
final class NullMerger {
    private final DataType type;

    /** The non-NULL values that belong to a selected row. */
    private final Selection selectedValues = new Selection();

    /** The selected rows that are not NULL. */
    private final Selection presentRows = new Selection();

    /** One bit per row, which is set unless the row is NULL. */
    private long[] valueBits = new long[0];

    /** The number of values before each word of valueBits. */
    private int[] wordRanks = new int[0];

    private int[] valueIndexes = new int[0];
    private int[] nullIndexes = new int[0];
    private @Nullable FlatVector plainDictionary;
    private @Nullable FlatVector nullableDictionary;

    /** The last dictionary of a batch that may have had NULLs. */
    private @Nullable FlatVector sharedDictionary;

    NullMerger(DataType type) {
        this.type = type;
    }

    Vector readNullableValues(DataPage page, int valueLevel, Selection selection, ArrayPool pool) {
        int valueCount = readLevels(page.definitionLevels(), valueLevel, selection.getRowCount());
        sharedDictionary = page.values() instanceof DictionaryIdDecoder ids ? ids.getDictionary() : null;
        int selectedCount = selection.getSize();
        if (valueCount == 0) {
            return ConstantVector.of(type, null, selectedCount);
        } else if (selection.isDense()) {
            return readDenseValues(page.values(), selection, valueCount, pool);
        }
        int[] selectedRows = selection.getRows();
        int nullCount = computeValueIndexes(selectedRows, selectedCount, valueCount);
        Vector values = page.values().readSelectedValues(valueCount, valueIndexes, selectedCount);
        if (values instanceof DictionaryVector(FlatVector dictionary, int[] ids, int size)) {
            for (int index = 0; index < nullCount; index++) {
                ids[nullIndexes[index]] = dictionary.size();
            }
            return new DictionaryVector(getNullableDictionary(dictionary), ids, size);
        }
        return nullCount == 0 ? values : ((FlatVector) values).withNulls(createNulls(nullCount, selectedCount));
    }

    /** Fills bits with the entry of entryFlags of each row. That of NULL is the last one. */
    void matchNullableIds(
            HybridDecoder levels,
            DictionaryIdDecoder ids,
            int valueLevel,
            int rowCount,
            byte[] entryFlags,
            long[] bits) {
        ids.readMatches(entryFlags, bits, readLevels(levels, valueLevel, rowCount));
        RowBitmaps.depositBits(bits, valueBits, rowCount, bits);
        if (entryFlags[entryFlags.length - 1] != 0) {
            int lastIndex = (rowCount - 1) >>> 6;
            for (int index = 0; index <= lastIndex; index++) {
                bits[index] |= ~valueBits[index];
            }
            bits[lastIndex] &= -1L >>> -rowCount;
        }
    }

    /** Gives values without NULLs the dictionary of earlier batches, so that work cached by its identity stays valid. */
    Vector shareDictionary(Vector values) {
        return values instanceof DictionaryVector vector && vector.dictionary() == sharedDictionary
                ? new DictionaryVector(getNullableDictionary(vector.dictionary()), vector.ids(), vector.size())
                : values;
    }

    private Vector readDenseValues(ValueDecoder decoder, Selection selection, int valueCount, ArrayPool pool) {
        int rowCount = selection.getRowCount();
        int selectedCount = selection.getSize();
        RowBitmaps.extractBits(selection.getBits(), valueBits, rowCount, selectedValues.prepareBits(rowCount));
        selectedValues.acceptBits(valueCount);
        if (selectedValues.getSize() == 0) {
            decoder.skipValues(valueCount);
            return ConstantVector.of(type, null, selectedCount);
        }
        Vector values = decoder.readSelection(selectedValues);
        if (values.size() == selectedCount) {
            return shareDictionary(values);
        }
        long[] presentBits = presentRows.prepareBits(rowCount);
        RowBitmaps.extractBits(valueBits, selection.getBits(), rowCount, presentBits);
        int[] indexes = pool.takeInts(selectedCount);
        if (values instanceof DictionaryVector(FlatVector dictionary, int[] ids, int _)) {
            Kernels.getActive().expandInts(ids, presentBits, selectedCount, dictionary.size(), indexes);
            return new DictionaryVector(getNullableDictionary(dictionary), indexes, selectedCount);
        }
        int[] sequence = RowRanges.getSequence(values.size() + Kernels.SPARE_COUNT);
        Kernels.getActive().expandInts(sequence, presentBits, selectedCount, 0, indexes);
        boolean[] nulls = new boolean[selectedCount];
        for (int row = 0; row < selectedCount; row++) {
            nulls[row] = (presentBits[row >>> 6] >>> row & 1) == 0;
        }
        return ((FlatVector) pool.gatherRows(values, indexes, selectedCount)).withNulls(nulls);
    }

    /** Fills valueBits and wordRanks, and returns the number of values. A row with a level below valueLevel is NULL. */
    private int readLevels(HybridDecoder levels, int valueLevel, int rowCount) {
        int wordCount = RowBitmaps.getWordCount(rowCount);
        if (valueBits.length < wordCount) {
            valueBits = new long[wordCount];
            wordRanks = new int[wordCount];
        }
        levels.readMatches(valueLevel, valueBits, rowCount);
        int valueCount = 0;
        for (int index = 0; index < wordCount; index++) {
            wordRanks[index] = valueCount;
            valueCount += Long.bitCount(valueBits[index]);
        }
        return valueCount;
    }

    /** Fills valueIndexes for each selected row, and nullIndexes with the indexes of those that are NULL. Returns their count. */
    private int computeValueIndexes(int[] selectedRows, int selectedCount, int valueCount) {
        if (valueIndexes.length < selectedCount) {
            valueIndexes = new int[selectedCount];
            nullIndexes = new int[selectedCount];
        }
        int nullCount = 0;
        for (int index = 0; index < selectedCount; index++) {
            int row = selectedRows[index];
            long word = valueBits[row >>> 6];
            valueIndexes[index] = Math.min(valueCount - 1, wordRanks[row >>> 6] + Long.bitCount(word & ~(-1L << row)));
            nullIndexes[nullCount] = index;
            nullCount += (int) (~word >>> row) & 1;
        }
        return nullCount;
    }

    private boolean[] createNulls(int nullCount, int selectedCount) {
        boolean[] nulls = new boolean[selectedCount];
        for (int index = 0; index < nullCount; index++) {
            nulls[nullIndexes[index]] = true;
        }
        return nulls;
    }

    /** Returns dictionary with a NULL entry appended: the same instance for as long as dictionary stays the same. */
    FlatVector getNullableDictionary(FlatVector dictionary) {
        if (nullableDictionary == null || plainDictionary != dictionary) {
            int size = dictionary.size();
            int[] entries = RowRanges.getRange(0, size + 1);
            entries[size] = size - 1;
            boolean[] nulls = new boolean[size + 1];
            nulls[size] = true;
            plainDictionary = dictionary;
            nullableDictionary = dictionary.gatherRows(entries, size + 1).withNulls(nulls);
        }
        return nullableDictionary;
    }
}
