package io.nyala.function.column;

import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import java.util.function.UnaryOperator;

/** Converts the values of vectors, once per entry for a dictionary that enough rows share. */
public final class EntryMapper {
    private final UnaryOperator<FlatVector> conversion;
    private final DictionaryCache<FlatVector> cache;

    public EntryMapper(UnaryOperator<FlatVector> conversion) {
        this.conversion = conversion;
        cache = new DictionaryCache<>(conversion);
    }

    public Vector mapValues(Vector values, int rowCount) {
        if (values instanceof DictionaryVector encoded) {
            FlatVector entries = cache.findResult(encoded.dictionary(), rowCount);
            if (entries != null) {
                return new DictionaryVector(entries, encoded.ids(), rowCount);
            }
        }
        return conversion.apply(values.toFlat());
    }
}
