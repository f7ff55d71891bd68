package io.nyala.execution.hash;

/** Linear probing over slots that hold a group id plus one. At most a quarter are used, so most keys need one probe. */
final class HashedGroupIndex implements LongGroupIndex {
    /** With fewer rows per new group, a branch on whether a key is new is mispredicted too often. */
    private static final int MIN_PREDICTABLE_ROWS_PER_GROUP = 16;

    private static final int MIN_PREFETCHED_SLOT_COUNT = 64 * 1024;

    private final int[] slots;
    private final int hashShift;
    private boolean expectsNewGroups = true;

    HashedGroupIndex(long maxGroupCount) {
        slots = new int[2 * SlotCounts.chooseSlotCount(maxGroupCount)];
        hashShift = Long.numberOfLeadingZeros(slots.length - 1L);
    }

    static long getRequiredBytes(long maxGroupCount) {
        return 8L * SlotCounts.chooseSlotCount(maxGroupCount);
    }

    boolean hasRoom(int groupCount) {
        return groupCount <= slots.length / 4;
    }

    @Override
    public void putGroup(long key, int group) {
        int slot = getFirstSlot(key);
        while (slots[slot] != 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = group + 1;
    }

    @Override
    public void assignGroups(long[] values, int rowCount, int[] groupIds, LongGroups groups) {
        int oldGroupCount = groups.count;
        for (int row = 0; row < rowCount; row++) {
            groupIds[row] = getFirstSlot(values[row]);
        }
        if (slots.length >= MIN_PREFETCHED_SLOT_COUNT) {
            prefetchKeys(groupIds, rowCount, groups.keys);
        }
        if (expectsNewGroups) {
            assignWithoutBranches(values, rowCount, groupIds, groups);
        } else {
            for (int row = 0; row < rowCount; row++) {
                groupIds[row] = findOrAddGroup(values[row], groupIds[row], groups);
            }
        }
        expectsNewGroups = groups.count - oldGroupCount > rowCount / MIN_PREDICTABLE_ROWS_PER_GROUP;
    }

    void addKeyIfAbsent(long key, LongGroups groups) {
        findOrAddGroup(key, getFirstSlot(key), groups);
    }

    @Override
    public long getRetainedBytes() {
        return slots.length * 4L;
    }

    /** No load depends on another row, so the cache misses overlap. The store to the unused last key keeps the loads. */
    private void prefetchKeys(int[] firstSlots, int rowCount, long[] keys) {
        long bits = 0;
        for (int row = 0; row < rowCount; row++) {
            bits |= keys[Math.max(slots[firstSlots[row]] - 1, 0)];
        }
        keys[keys.length - 1] = bits;
    }

    /** Writes every key as if it were new, and keeps it only if its slot was empty. Only a collision takes a branch. */
    private void assignWithoutBranches(long[] values, int rowCount, int[] groupIds, LongGroups groups) {
        int[] entries = slots;
        long[] keys = groups.keys;
        int groupCount = groups.count;
        for (int row = 0; row < rowCount; row++) {
            long key = values[row];
            int slot = groupIds[row];
            int entry = entries[slot];
            int emptyMask = (entry - 1) >> 31;
            keys[groupCount] = key;
            groupCount -= emptyMask;
            entry |= groupCount & emptyMask;
            entries[slot] = entry;
            groupIds[row] = entry - 1;
            if (keys[entry - 1] != key) {
                groups.count = groupCount;
                groupIds[row] = findOrAddGroup(key, (slot + 1) & (entries.length - 1), groups);
                groupCount = groups.count;
            }
        }
        groups.count = groupCount;
    }

    private int findOrAddGroup(long key, int firstSlot, LongGroups groups) {
        for (int slot = firstSlot; ; slot = (slot + 1) & (slots.length - 1)) {
            int group = slots[slot] - 1;
            if (group < 0) {
                slots[slot] = groups.count + 1;
                return groups.addGroup(key);
            }
            if (groups.keys[group] == key) {
                return group;
            }
        }
    }

    private int getFirstSlot(long key) {
        return (int) (KeyHasher.mixWord(key) >>> hashShift);
    }
}
