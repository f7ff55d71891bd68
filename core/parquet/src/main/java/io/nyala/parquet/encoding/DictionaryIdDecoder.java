package io.nyala.parquet.encoding;

import io.nyala.vector.ArrayGather;
import io.nyala.vector.ArrayPool;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Values that are indexes into a dictionary. */
public final class DictionaryIdDecoder implements ValueDecoder {
    /** Unpacking single values costs about this many times more per value than unpacking in bulk. */
    private static final int RANDOM_ACCESS_COST = 2;

    /** Copying the ids between two NULLs at once costs as much as copying this many singly. */
    private static final int MIN_COPIED_RUN_LENGTH = 12;

    private static final int[] NO_INDEXES = new int[0];

    private final HybridDecoder ids;
    private final FlatVector dictionary;
    private final ArrayPool pool;
    private @Nullable IdMatcher matcher;

    /** Reads the ids of a dictionary-encoded page, which start with their bit width. */
    public DictionaryIdDecoder(ByteCursor input, FlatVector dictionary, ArrayPool pool) {
        this(new HybridDecoder(input, input.getRemainingBytes() == 0 ? 0 : input.readByte()), dictionary, pool);
    }

    DictionaryIdDecoder(HybridDecoder ids, FlatVector dictionary, ArrayPool pool) {
        this.ids = ids;
        this.dictionary = dictionary;
        this.pool = pool;
    }

    @Override
    public DictionaryVector readValues(int count) {
        return createVector(readIds(count), count);
    }

    @Override
    public DictionaryVector readSelectedValues(int count, int[] indexes, int selectedCount) {
        int[] values = pool.takeInts(selectedCount);
        if (selectedCount < count / RANDOM_ACCESS_COST) {
            ids.readSelectedValues(values, count, indexes, selectedCount);
        } else if (DenseSelection.isDense(count, selectedCount)) {
            DenseSelection.copyRuns(readIds(count), 0, indexes, 0, selectedCount, values);
        } else {
            ArrayGather.gatherInts(readIds(count), indexes, selectedCount, values);
        }
        return createVector(values, selectedCount);
    }

    /** Returns an id for each row: the next one if its bit in valueBits is set, and otherwise the dictionary's size. */
    public int[] readNullableIds(long[] valueBits, int valueCount, int rowCount) {
        int[] valueIds = readIds(valueCount);
        checkIds(valueIds, valueCount);
        int[] rowIds = pool.takeInts(rowCount);
        if (rowCount - valueCount < rowCount / MIN_COPIED_RUN_LENGTH) {
            copyBetweenNulls(valueIds, valueBits, dictionary.size(), rowIds, rowCount);
        } else {
            scatterIds(valueIds, valueBits, dictionary.size(), rowIds, rowCount);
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

    /** Whether readMatches supports this page. */
    public boolean canMatchIds() {
        return dictionary.size() > 0 && ids.getBitWidth() <= IdMatcher.MAX_BIT_WIDTH;
    }

    /** Consumes count ids, and fills a bitmap of RowBitmaps with their entries of entryFlags, which are 0 or 1 and immutable. */
    public void readMatches(byte[] entryFlags, long[] bits, int count) {
        if (matcher == null || matcher.entryFlags != entryFlags) {
            matcher = new IdMatcher(entryFlags, dictionary.size(), ids.getBitWidth());
        }
        ids.readMatches(matcher, bits, count);
    }

    /** Returns an independent decoder at the same position. It reuses the lookup table of previous, a page of the same chunk. */
    public DictionaryIdDecoder copyDecoder(@Nullable DictionaryIdDecoder previous) {
        DictionaryIdDecoder copy = new DictionaryIdDecoder(ids.copyDecoder(), dictionary, pool);
        copy.matcher = previous != null && previous.ids.getBitWidth() == ids.getBitWidth() ? previous.matcher : null;
        return copy;
    }

    private int[] readIds(int count) {
        int[] values = pool.takeInts(count);
        ids.readValues(values, count);
        return values;
    }

    private static void copyBetweenNulls(int[] valueIds, long[] valueBits, int nullId, int[] rowIds, int rowCount) {
        int nullCount = 0;
        int runStart = 0;
        for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
            long nullBits = ~valueBits[firstRow >>> 6] & (-1L >>> -Math.min(Long.SIZE, rowCount - firstRow));
            for (; nullBits != 0; nullBits &= nullBits - 1) {
                int row = firstRow + Long.numberOfTrailingZeros(nullBits);
                System.arraycopy(valueIds, runStart - nullCount++, rowIds, runStart, row - runStart);
                rowIds[row] = nullId;
                runStart = row + 1;
            }
        }
        System.arraycopy(valueIds, runStart - nullCount, rowIds, runStart, rowCount - runStart);
    }

    private static void scatterIds(int[] valueIds, long[] valueBits, int nullId, int[] rowIds, int rowCount) {
        Arrays.fill(rowIds, 0, rowCount, nullId);
        int valueIndex = 0;
        for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
            for (long bits = valueBits[firstRow >>> 6]; bits != 0; bits &= bits - 1) {
                rowIds[firstRow + Long.numberOfTrailingZeros(bits)] = valueIds[valueIndex++];
            }
        }
    }

    private DictionaryVector createVector(int[] values, int count) {
        checkIds(values, count);
        return new DictionaryVector(dictionary, values, count);
    }

    private void checkIds(int[] values, int count) {
        int maxId = dictionary.size() - 1;
        int signBits = 0;
        for (int index = 0; index < count; index++) {
            signBits |= values[index] | (maxId - values[index]);
        }
        IdMatcher.checkIds(signBits);
    }
}
