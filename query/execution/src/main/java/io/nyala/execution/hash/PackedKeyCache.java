package io.nyala.execution.hash;

import io.nyala.execution.buffer.Batches;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Avoids hashing for keys with small domains. Each key column maps to a small code: its dictionary id, or its offset in
 * an integer range. The codes of a row are packed into an index of an array of group ids, and only the first row with
 * each index reaches the hash table. The array is cleared when a dictionary or a range changes.
 */
final class PackedKeyCache implements GroupTable {
    private static final int MIN_ROW_COUNT = 64;
    private static final int MAX_ENTRY_COUNT = 256 * 1024;

    /** Bounds the cost of clearing the array, relative to the rows seen. */
    private static final int ENTRIES_PER_ROW = 16;

    private static final int BYPASSED_BATCH_COUNT = 8;

    private final GroupTable table;
    private final @Nullable KeyDomain[] domains;

    /** Group id plus one, 0 if unknown, or the complement of an index in the current batch's missing rows. */
    private int[] entries = new int[0];

    private long clearingBudget;
    private int remainingBypassCount;

    /** The entries of a dictionary, or else size - 1 integers from minimum, followed by NULL. */
    private record KeyDomain(@Nullable FlatVector dictionary, long minimum, int size) {}

    PackedKeyCache(GroupTable table, int keyCount) {
        this.table = table;
        this.domains = new KeyDomain[keyCount];
    }

    @Override
    public void assignGroups(Vector[] keys, int rowCount, int[] groupIds) {
        clearingBudget = Math.min(clearingBudget + (long) rowCount * ENTRIES_PER_ROW, MAX_ENTRY_COUNT);
        Vector firstValues = Batches.getValues(keys[0]);
        boolean isOneInteger = keys.length == 1 && firstValues instanceof LongVector && firstValues.size() >= rowCount;
        if (isOneInteger || rowCount < MIN_ROW_COUNT || remainingBypassCount > 0) {
            remainingBypassCount = Math.max(0, remainingBypassCount - 1);
            table.assignGroups(keys, rowCount, groupIds);
            return;
        }
        Vector[] codedKeys = keys.clone();
        if (!updateDomains(codedKeys, rowCount)) {
            Arrays.fill(domains, null);
            remainingBypassCount = BYPASSED_BATCH_COUNT;
            table.assignGroups(codedKeys, rowCount, groupIds);
            return;
        }
        Arrays.fill(groupIds, 0, rowCount, 0);
        for (int column = 0; column < keys.length; column++) {
            packCodes(codedKeys[column], Objects.requireNonNull(domains[column]), rowCount, groupIds);
        }
        if (!translateIndexes(rowCount, groupIds)) {
            resolveMissingRows(codedKeys, rowCount, groupIds);
        }
    }

    @Override
    public int getGroupCount() {
        return table.getGroupCount();
    }

    @Override
    public Vector[] getKeys() {
        return table.getKeys();
    }

    /** Flattens the integer keys, and returns whether the domains are small enough. */
    private boolean updateDomains(Vector[] keys, int rowCount) {
        boolean isChanged = false;
        long entryCount = 1;
        for (int column = 0; column < keys.length; column++) {
            FlatVector values = Batches.getValues(keys[column]);
            KeyDomain oldDomain = domains[column];
            KeyDomain domain = null;
            if (values instanceof LongVector && keys.length > 1) {
                keys[column] = keys[column].toFlat();
                domain = extendRange(oldDomain, LongRange.of((LongVector) keys[column], rowCount));
            } else if (keys[column] != values) {
                domain = oldDomain != null && oldDomain.dictionary() == values
                        ? oldDomain
                        : new KeyDomain(values, 0, values.size());
            }
            if (domain == null || entryCount * domain.size() > MAX_ENTRY_COUNT) {
                return false;
            }
            entryCount *= domain.size();
            isChanged |= domain != oldDomain;
            domains[column] = domain;
        }
        if (isChanged) {
            if (entryCount > clearingBudget) {
                return false;
            }
            clearingBudget -= entryCount;
            entries = new int[(int) entryCount];
        }
        return true;
    }

    /** Returns oldDomain if it covers range, else a domain that covers both, or null if that is too large. */
    private static @Nullable KeyDomain extendRange(@Nullable KeyDomain oldDomain, LongRange range) {
        LongRange union = range.isEmpty() ? new LongRange(0, 0) : range;
        if (oldDomain != null && oldDomain.dictionary() == null) {
            LongRange oldRange = new LongRange(oldDomain.minimum(), oldDomain.minimum() + oldDomain.size() - 2);
            union = range.union(oldRange);
            if (union.equals(oldRange)) {
                return oldDomain;
            }
        }
        if (union.getSize() >= MAX_ENTRY_COUNT
                || union.minimum() < Long.MIN_VALUE + MAX_ENTRY_COUNT
                || union.maximum() > Long.MAX_VALUE - MAX_ENTRY_COUNT) {
            return null;
        }
        int margin = (int) union.getSize() / 32;
        return new KeyDomain(null, union.minimum() - margin, (int) union.getSize() + 2 * margin + 1);
    }

    private static void packCodes(Vector key, KeyDomain domain, int rowCount, int[] indexes) {
        int size = domain.size();
        if (key instanceof DictionaryVector vector) {
            int[] ids = vector.ids();
            for (int row = 0; row < rowCount; row++) {
                indexes[row] = indexes[row] * size + ids[row];
            }
        } else if (key instanceof LongVector vector) {
            long[] values = vector.values();
            boolean[] nulls = vector.nulls();
            long minimum = domain.minimum();
            for (int row = 0; row < rowCount; row++) {
                int code = nulls != null && nulls[row] ? size - 1 : (int) (values[row] - minimum);
                indexes[row] = indexes[row] * size + code;
            }
        } else {
            for (int row = 0; row < rowCount; row++) {
                indexes[row] *= size;
            }
        }
    }

    /** Replaces each index by its group id, or by its complement if that is unknown. Returns whether all were known. */
    private boolean translateIndexes(int rowCount, int[] indexes) {
        int[] groupEntries = entries;
        int signs = 0;
        for (int row = 0; row < rowCount; row++) {
            int index = indexes[row];
            int group = groupEntries[index] - 1;
            indexes[row] = group ^ (index & group >> 31);
            signs |= group;
        }
        return signs >= 0;
    }

    private void resolveMissingRows(Vector[] keys, int rowCount, int[] groupIds) {
        int[] missingRows = new int[Math.min(rowCount, entries.length)];
        int missingCount = 0;
        for (int row = 0; row < rowCount; row++) {
            if (groupIds[row] < 0 && entries[~groupIds[row]] == 0) {
                entries[~groupIds[row]] = -1;
                missingRows[missingCount++] = row;
            }
        }
        int[] missingGroups = new int[missingCount];
        table.assignGroups(Batches.gatherColumns(keys, missingRows, missingCount), missingCount, missingGroups);
        for (int index = 0; index < missingCount; index++) {
            entries[~groupIds[missingRows[index]]] = missingGroups[index] + 1;
        }
        for (int row = 0; row < rowCount; row++) {
            if (groupIds[row] < 0) {
                groupIds[row] = entries[~groupIds[row]] - 1;
            }
        }
    }
}
