package io.nyala.execution.hash;

import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Wraps the table of one key, so that only the first row with each id of the current dictionary reaches it. */
final class DictionaryGroupCache extends ForwardingGroupTable {
    static final int MAX_ENTRY_COUNT = 256 * 1024;

    /** Bounds the cost of clearing the entries, relative to the rows seen. */
    private static final int ENTRIES_PER_ROW = 16;

    /** Marks an id that is being looked up, or that a frozen table lacks. */
    private static final int ABSENT_ENTRY = -1;

    private @Nullable FlatVector dictionary;

    /** The group id plus one of each dictionary id, or 0 if it is unknown. */
    private int[] entries = new int[0];

    private long clearingBudget;

    DictionaryGroupCache(GroupTable table) {
        super(table);
    }

    @Override
    public void assignGroups(Vector[] keys, int rowCount, int[] groupIds) {
        clearingBudget = Math.min(clearingBudget + (long) rowCount * ENTRIES_PER_ROW, MAX_ENTRY_COUNT);
        if (keys[0] instanceof ConstantVector constant && rowCount > 0) {
            table.assignGroups(new Vector[] {constant.value()}, 1, groupIds);
            Arrays.fill(groupIds, 1, rowCount, groupIds[0]);
        } else if (keys[0] instanceof DictionaryVector key && trySelectDictionary(key.dictionary(), rowCount)) {
            if (!translateIds(key.ids(), rowCount, groupIds)) {
                resolveMissingIds(key, rowCount, groupIds);
                translateIds(key.ids(), rowCount, groupIds);
            }
        } else {
            table.assignGroups(keys, rowCount, groupIds);
        }
    }

    private boolean trySelectDictionary(FlatVector values, int rowCount) {
        if (values == dictionary) {
            return true;
        }
        if (values.size() > clearingBudget || (values instanceof LongVector && values.size() >= rowCount)) {
            return false;
        }
        clearingBudget -= values.size();
        dictionary = values;
        entries = new int[values.size()];
        return true;
    }

    /** Writes the group of each id, or a negative number if it is unknown. Returns whether all were known. */
    private boolean translateIds(int[] ids, int rowCount, int[] groupIds) {
        int[] groupEntries = entries;
        int signs = 0;
        for (int row = 0; row < rowCount; row++) {
            int group = groupEntries[ids[row]] - 1;
            groupIds[row] = group;
            signs |= group;
        }
        return signs >= 0;
    }

    private void resolveMissingIds(DictionaryVector key, int rowCount, int[] groupIds) {
        int[] ids = key.ids();
        int[] missingIds = new int[Math.min(rowCount, entries.length)];
        int missingCount = 0;
        for (int row = 0; row < rowCount && missingCount < missingIds.length; row++) {
            if (entries[ids[row]] == 0) {
                entries[ids[row]] = ABSENT_ENTRY;
                missingIds[missingCount++] = ids[row];
            }
        }
        table.assignGroups(
                new Vector[] {key.dictionary().gatherRows(missingIds, missingCount)}, missingCount, groupIds);
        for (int index = 0; index < missingCount; index++) {
            entries[missingIds[index]] = (groupIds[index] + 1) | (ABSENT_ENTRY & (groupIds[index] >> 31));
        }
    }
}
