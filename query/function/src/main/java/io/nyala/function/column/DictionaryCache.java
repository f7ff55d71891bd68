package io.nyala.function.column;

import io.nyala.vector.FlatVector;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds the result of a computation over all entries of the current dictionary of one column.
 *
 * <p>The computation runs once the rows that were evaluated singly have cost half as much as it will, which bounds the
 * loss on a large dictionary with few selected rows. Later dictionaries are assumed to have as many rows as the previous one, so
 * the computation runs at once or only when that assumption has failed. If it fails or its result is large, the cause may be an unused entry, so it is
 * dropped and rows go on being evaluated singly.
 */
public final class DictionaryCache<T> {
    /** Bounds the memory of a result. A dictionary from a hash join can have millions of entries. */
    private static final int MAX_ENTRY_COUNT = 1 << 17;

    private final Function<FlatVector, @Nullable T> computation;
    private @Nullable FlatVector dictionary;
    private @Nullable T result;
    private long evaluatedRowCount;
    private long expectedRowCount;
    private boolean hasFailed;

    /** @param computation returns null if it fails */
    public DictionaryCache(Function<FlatVector, @Nullable T> computation) {
        this.computation = computation;
    }

    /** Returns the result for newDictionary, or null if the caller should evaluate its rowCount rows singly. */
    public @Nullable T findResult(FlatVector newDictionary, int rowCount) {
        if (newDictionary != dictionary) {
            dictionary = newDictionary;
            result = null;
            expectedRowCount = evaluatedRowCount;
            evaluatedRowCount = 0;
            hasFailed = false;
        }
        evaluatedRowCount += rowCount;
        long maxEntryCount = Math.max(expectedRowCount, 2 * evaluatedRowCount - expectedRowCount);
        if (result == null && !hasFailed && newDictionary.size() <= Math.min(maxEntryCount, MAX_ENTRY_COUNT)) {
            result = computation.apply(newDictionary);
            hasFailed = result == null;
        }
        return result;
    }

    /** Has the result computed again, since the computation has changed. */
    public void clearResult() {
        dictionary = null;
        evaluatedRowCount = 0;
    }
}
