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
}
