package io.nyala.execution.aggregate;

import io.nyala.vector.DictionaryVector;
import org.jspecify.annotations.Nullable;

/** Counts the rows of one batch per dictionary id. Expressions of one column share its ids, and so the counts. */
final class IdHistogram {
    private static final int MIN_ROW_COUNT = 256;
    private static final int MIN_ROWS_PER_ENTRY = 4;

    private int @Nullable [] countedIds;
    private int[] counts = new int[0];

    /** Returns the row count of each entry of the dictionary, or null if it has too many entries to gain from that. */
    int @Nullable [] countRows(DictionaryVector vector, int rowCount) {
        int entryCount = vector.dictionary().size();
        if (rowCount < MIN_ROW_COUNT || entryCount > rowCount / MIN_ROWS_PER_ENTRY) {
            return null;
        }
        int[] ids = vector.ids();
        if (ids != countedIds || entryCount != counts.length) {
            int[] newCounts = new int[entryCount];
            for (int row = 0; row < rowCount; row++) {
                newCounts[ids[row]]++;
            }
            counts = newCounts;
            countedIds = ids;
        }
        return counts;
    }
}
