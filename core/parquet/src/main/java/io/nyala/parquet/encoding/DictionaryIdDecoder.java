package io.nyala.parquet.encoding;

import io.nyala.parquet.ParquetFormatException;
import io.nyala.vector.ArrayPool;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.kernel.IdMatcher;
import io.nyala.vector.kernel.Kernels;
import io.nyala.vector.kernel.Selection;
import org.jspecify.annotations.Nullable;

/** Values that are indexes into a dictionary. */
public final class DictionaryIdDecoder implements ValueDecoder {
    private static final int STEP_COUNT = ArrayPool.SCRATCH_LENGTH;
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

    /** The array of ids has Kernels.SPARE_COUNT spare entries, as those of the other methods do. */
    @Override
    public DictionaryVector readValues(int count) {
        int[] values = pool.takeInts(count + Kernels.SPARE_COUNT);
        ids.readValues(values, count);
        return createVector(values, count);
    }

    @Override
    public DictionaryVector readSelectedValues(int count, int[] indexes, int selectedCount) {
        int[] values = pool.takeInts(selectedCount + Kernels.SPARE_COUNT);
        ids.readSelectedValues(values, count, indexes, selectedCount);
        return createVector(values, selectedCount);
    }

    @Override
    public DictionaryVector readDenseValues(Selection selection) {
        int count = selection.getRowCount();
        int[] values = pool.takeInts(selection.getSize() + Kernels.SPARE_COUNT);
        int[] stepValues = pool.getScratchInts(Math.min(STEP_COUNT, count));
        for (int start = 0, valueCount = 0; start < count; start += STEP_COUNT) {
            int stepCount = Math.min(STEP_COUNT, count - start);
            ids.readValues(stepValues, stepCount);
            valueCount = Kernels.getActive()
                    .compressInts(stepValues, selection.getBits(), start, stepCount, values, valueCount);
        }
        return createVector(values, selection.getSize());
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
        if (matcher == null || !matcher.isCreatedFrom(entryFlags)) {
            matcher = new IdMatcher(entryFlags, dictionary.size(), ids.getBitWidth());
        }
        checkIds(ids.readMatches(matcher, bits, count));
    }

    /** Returns an independent decoder at the same position. It reuses the lookup table of previous, a page of the same chunk. */
    public DictionaryIdDecoder copyDecoder(@Nullable DictionaryIdDecoder previous) {
        DictionaryIdDecoder copy = new DictionaryIdDecoder(ids.copyDecoder(), dictionary, pool);
        copy.matcher = previous != null && previous.ids.getBitWidth() == ids.getBitWidth() ? previous.matcher : null;
        return copy;
    }

    private DictionaryVector createVector(int[] values, int count) {
        int maxId = dictionary.size() - 1;
        int signBits = 0;
        for (int index = 0; index < count; index++) {
            signBits |= values[index] | (maxId - values[index]);
        }
        checkIds(signBits >= 0);
        return new DictionaryVector(dictionary, values, count);
    }

    private static void checkIds(boolean areValid) {
        ParquetFormatException.checkFormat(areValid, "a dictionary id exceeds the dictionary");
    }
}
