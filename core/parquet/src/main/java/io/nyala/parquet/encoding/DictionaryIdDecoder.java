package io.nyala.parquet.encoding;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.vector.ArrayGather;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import java.util.Arrays;

/** Values that are indexes into a dictionary. */
public final class DictionaryIdDecoder implements ValueDecoder {
    /** Unpacking single values costs about this many times more per value than unpacking in bulk. */
    private static final int RANDOM_ACCESS_COST = 4;

    /** Copying the ids between two NULLs at once costs as much as copying this many singly. */
    private static final int MIN_COPIED_RUN_LENGTH = 12;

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
        return createVector(ArrayGather.gatherInts(readScratchIds(count), indexes, selectedCount));
    }

    /** Returns an id for each row: the next one if its bit in valueBits is set, and otherwise the dictionary's size. */
    public int[] readNullableIds(long[] valueBits, int valueCount, int rowCount) {
        int[] valueIds = readScratchIds(valueCount);
        checkIds(valueIds, valueCount);
        int[] rowIds = new int[rowCount];
        if (rowCount - valueCount < rowCount / MIN_COPIED_RUN_LENGTH) {
            copyBetweenNulls(valueIds, valueBits, dictionary.size(), rowIds);
        } else {
            scatterIds(valueIds, valueBits, dictionary.size(), rowIds);
        }
        return rowIds;
    }

    public FlatVector getDictionary() {
        return dictionary;
    }

    @Override
    public void skipValues(int count) {
        ids.readSelectedValues(NO_INDEXES, count, NO_INDEXES, 0);
    }

    private int[] readScratchIds(int count) {
        if (scratchIds.length < count) {
            scratchIds = new int[count + count / 8];
        }
        ids.readValues(scratchIds, count);
        return scratchIds;
    }

    private static void copyBetweenNulls(int[] valueIds, long[] valueBits, int nullId, int[] rowIds) {
        int nullCount = 0;
        int runStart = 0;
        for (int firstRow = 0; firstRow < rowIds.length; firstRow += Long.SIZE) {
            long nullBits = ~valueBits[firstRow >>> 6] & (-1L >>> -Math.min(Long.SIZE, rowIds.length - firstRow));
            for (; nullBits != 0; nullBits &= nullBits - 1) {
                int row = firstRow + Long.numberOfTrailingZeros(nullBits);
                System.arraycopy(valueIds, runStart - nullCount++, rowIds, runStart, row - runStart);
                rowIds[row] = nullId;
                runStart = row + 1;
            }
        }
        System.arraycopy(valueIds, runStart - nullCount, rowIds, runStart, rowIds.length - runStart);
    }

    private static void scatterIds(int[] valueIds, long[] valueBits, int nullId, int[] rowIds) {
        Arrays.fill(rowIds, nullId);
        int valueIndex = 0;
        for (int firstRow = 0; firstRow < rowIds.length; firstRow += Long.SIZE) {
            for (long bits = valueBits[firstRow >>> 6]; bits != 0; bits &= bits - 1) {
                rowIds[firstRow + Long.numberOfTrailingZeros(bits)] = valueIds[valueIndex++];
            }
        }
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
