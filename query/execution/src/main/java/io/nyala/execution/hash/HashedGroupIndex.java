package io.nyala.execution.hash;

/** Linear probing over slots that hold the key itself, so that a lookup reads one cache line. */
final class HashedGroupIndex implements LongGroupIndex {
    /** Pairs of key and group id plus one; 0 marks an empty slot. */
    private final long[] slots;

    private final int hashShift;

    HashedGroupIndex(int slotCount) {
        slots = new long[slotCount * 2];
        hashShift = Long.numberOfLeadingZeros(slotCount - 1L);
    }

    boolean hasRoom(int groupCount) {
        return groupCount <= slots.length / 4;
    }

    @Override
    public void putGroup(long key, int group) {
        int slot = findSlot(key);
        slots[slot] = key;
        slots[slot + 1] = group + 1L;
    }

    @Override
    public void assignGroups(long[] values, int rowCount, int[] groupIds, LongGroups groups) {
        for (int row = 0; row < rowCount; row++) {
            int slot = findSlot(values[row]);
            if (slots[slot + 1] == 0) {
                slots[slot] = values[row];
                slots[slot + 1] = groups.addGroup(values[row]) + 1L;
            }
            groupIds[row] = (int) slots[slot + 1] - 1;
        }
    }

    /** Visits the slots in hash order, so that a larger table is written sequentially. */
    void copyGroups(LongGroupIndex target) {
        for (int slot = 0; slot < slots.length; slot += 2) {
            if (slots[slot + 1] != 0) {
                target.putGroup(slots[slot], (int) slots[slot + 1] - 1);
            }
        }
    }

    @Override
    public long getRetainedBytes() {
        return slots.length * 8L;
    }

    private int getFirstSlot(long key) {
        return (int) (KeyHasher.mixWord(key) >>> hashShift) << 1;
    }

    /** Returns the slot that holds key, or else the empty slot where it belongs. */
    private int findSlot(long key) {
        int slot = getFirstSlot(key);
        while (slots[slot + 1] != 0 && slots[slot] != key) {
            slot = (slot + 2) & (slots.length - 1);
        }
        return slot;
    }
}
