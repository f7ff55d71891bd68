package io.nyala.execution.join;

import io.nyala.function.column.DictionaryCache;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.Arrays;

/** Looks up a single join key once per entry of its dictionary. Confined to one thread at a time. */
final class DictionaryProbe {
    private final JoinIndex index;
    private final DictionaryCache<int[]> cache = new DictionaryCache<>(this::findHeads);

    DictionaryProbe(JoinIndex index) {
        this.index = index;
    }

    /** See JoinIndex.findMatches. */
    int findMatches(Vector[] keys, int rowCount, int[] probeRows, int[] buildRows) {
        if (keys.length == 1 && keys[0] instanceof DictionaryVector key) {
            // A batch from an exchange has its own dictionary, so the cache waits for two rows per entry.
            int[] heads = cache.findResult(key.dictionary(), rowCount / 4);
            if (heads != null) {
                return translateIds(key.ids(), heads, rowCount, probeRows, buildRows);
            }
        }
        return index.findMatches(keys, rowCount, probeRows, buildRows);
    }

    private static int translateIds(int[] ids, int[] heads, int rowCount, int[] probeRows, int[] buildRows) {
        int signs = 0;
        for (int row = 0; row < rowCount; row++) {
            int head = heads[ids[row]];
            buildRows[row] = head;
            signs |= head;
        }
        if (signs >= 0) {
            System.arraycopy(RowRanges.getSequence(rowCount), 0, probeRows, 0, rowCount);
            return rowCount;
        }
        int matchCount = 0;
        for (int row = 0; row < rowCount; row++) {
            int head = buildRows[row];
            probeRows[matchCount] = row;
            buildRows[matchCount] = head;
            matchCount += ~head >>> 31;
        }
        return matchCount;
    }

    /** Returns the head of each entry's key, or -1 for an entry without a match. */
    private int[] findHeads(FlatVector entries) {
        int[] matchedEntries = new int[entries.size()];
        int[] matchedHeads = new int[entries.size()];
        int matchCount = index.findMatches(new Vector[] {entries}, entries.size(), matchedEntries, matchedHeads);
        int[] heads = new int[entries.size()];
        Arrays.fill(heads, -1);
        for (int match = 0; match < matchCount; match++) {
            heads[matchedEntries[match]] = matchedHeads[match];
        }
        return heads;
    }
}
