package io.nyala.execution.hash;

/**
 * A direct-mapped index of the groups of a frozen table, a quarter to a half as large as a HashedGroupIndex. A slot holds a
 * group id below further bits of its key's hash, so that an absent key reads nothing else. Of colliding keys it keeps the
 * earliest, which is likely the most frequent. Immutable.
 */
final class FrozenGroupIndex {
    private final long[] keys;
    private final int[] slots;
    private final int slotBitCount;

    /** @param nullGroup a group whose key is meaningless, or -1 */
    FrozenGroupIndex(LongGroups groups, int nullGroup) {
        // A lookup that finds no group still reads the first key.
        keys = groups.count == 0 ? new long[1] : groups.keys;
        slots = new int[SlotCounts.chooseSlotCount(groups.count * 3L / 4)];
        slotBitCount = Integer.numberOfTrailingZeros(slots.length);
        for (int group = groups.count - 1; group >= 0; group--) {
            if (group != nullGroup) {
                int taggedSlot = getTaggedSlot(keys[group]);
                slots[taggedSlot & (slots.length - 1)] = (taggedSlot & -slots.length) | (group + 1);
            }
        }
    }

    /** Writes the group of each value, or -1. No loop has a branch. */
    void findGroups(long[] values, int rowCount, int[] groupIds) {
        for (int row = 0; row < rowCount; row++) {
            groupIds[row] = getTaggedSlot(values[row]);
        }
        int[] entries = slots;
        int slotMask = entries.length - 1;
        for (int row = 0; row < rowCount; row++) {
            int taggedSlot = groupIds[row];
            int entry = entries[taggedSlot & slotMask];
            int tagDifference = (entry ^ taggedSlot) & ~slotMask;
            groupIds[row] = ((entry & slotMask) - 1) | ((tagDifference | -tagDifference) >> 31);
        }
        long[] groupKeys = keys;
        for (int row = 0; row < rowCount; row++) {
            int group = groupIds[row];
            long difference = groupKeys[group & ~(group >> 31)] ^ values[row];
            groupIds[row] = group | (int) ((difference | -difference) >> 63);
        }
    }

    long getRetainedBytes() {
        return slots.length * 4L;
    }

    /** Returns the highest bits of the hash as the slot, and the following bits above them. */
    private int getTaggedSlot(long key) {
        return Integer.rotateLeft((int) (KeyHasher.mixWord(key) >>> 32), slotBitCount);
    }
}
