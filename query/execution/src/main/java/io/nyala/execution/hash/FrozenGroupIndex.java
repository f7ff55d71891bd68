package io.nyala.execution.hash;

/**
 * A direct-mapped index of the groups of a frozen table. The hash is a bijection. Its highest bits select a slot, which holds
 * all other bits above a group id plus one, so a lookup is one read and needs no key. Of colliding keys it keeps the earliest,
 * which is likely the most frequent. Immutable.
 */
final class FrozenGroupIndex {
    private final long[] slots;
    private final int slotBitCount;

    /** @param nullGroup a group whose key is meaningless, or -1 */
    FrozenGroupIndex(LongGroups groups, int nullGroup) {
        slots = new long[SlotCounts.chooseSlotCount(groups.count * 3L / 4)];
        slotBitCount = Integer.numberOfTrailingZeros(slots.length);
        for (int group = groups.count - 1; group >= 0; group--) {
            if (group != nullGroup) {
                long hash = hashKey(groups.keys[group]);
                slots[(int) (hash >>> -slotBitCount)] = hash << slotBitCount | (group + 1);
            }
        }
    }

    /** Writes the group of each value, or -1. The loop has no branch. */
    void findGroups(long[] values, int rowCount, int[] groupIds) {
        long[] entries = slots;
        int bitCount = slotBitCount;
        int slotShift = Long.SIZE - bitCount;
        for (int row = 0; row < rowCount; row++) {
            long hash = hashKey(values[row]);
            long difference = entries[(int) (hash >>> slotShift) & (entries.length - 1)] ^ (hash << bitCount);
            groupIds[row] = ((int) difference - 1) | (int) (-(difference >>> bitCount) >> 63);
        }
    }

    long getRetainedBytes() {
        return (long) slots.length * Long.BYTES;
    }

    /** Fibonacci hashing, under which nearby keys collide less often than random ones. */
    private static long hashKey(long key) {
        return (key ^ (key >>> 17)) * KeyHasher.MULTIPLIER;
    }
}
