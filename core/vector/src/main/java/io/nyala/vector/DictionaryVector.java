package io.nyala.vector;

import io.nyala.vector.type.DataType;
import org.jspecify.annotations.Nullable;

/**
 * Row i holds dictionary[ids[i]]; a NULL row refers to a NULL entry. Entries may be unused or repeated. Batches of one
 * Parquet column chunk share one dictionary instance, so per-entry work can be cached by its identity.
 */
public record DictionaryVector(FlatVector dictionary, int[] ids, int size) implements Vector {
    @Override
    public boolean isNull(int row) {
        return dictionary.isNull(ids[row]);
    }

    @Override
    public DictionaryVector gatherRows(int[] rows, int rowCount) {
        return new DictionaryVector(dictionary, ArrayGather.gatherInts(ids, rows, rowCount), rowCount);
    }

    @Override
    public FlatVector toFlat() {
        return dictionary.gatherRows(ids, size);
    }

    @Override
    public @Nullable Object getValue(DataType type, int row) {
        return dictionary.getValue(type, ids[row]);
    }

    @Override
    public long getRetainedBytes() {
        return 40 + ids.length * 4L + dictionary.getRetainedBytes();
    }

    /** Returns the entries that rows refer to. It omits repetitions unless the dictionary has more entries than there are rows. */
    public FlatVector selectUsedEntries() {
        if (dictionary.size() > size) {
            return toFlat();
        }
        boolean[] isUsed = new boolean[dictionary.size()];
        for (int row = 0; row < size; row++) {
            isUsed[ids[row]] = true;
        }
        int[] usedIds = new int[isUsed.length];
        int usedCount = 0;
        for (int id = 0; id < isUsed.length; id++) {
            usedIds[usedCount] = id;
            usedCount += isUsed[id] ? 1 : 0;
        }
        return dictionary.gatherRows(usedIds, usedCount);
    }

    /** Returns the used entries whose elements of isKnown are false, and sets those. */
    public FlatVector selectNewEntries(boolean[] isKnown) {
        int[] newIds = new int[Math.min(size, dictionary.size())];
        int newCount = 0;
        for (int row = 0; row < size; row++) {
            if (!isKnown[ids[row]]) {
                isKnown[ids[row]] = true;
                newIds[newCount++] = ids[row];
            }
        }
        return dictionary.gatherRows(newIds, newCount);
    }
}
