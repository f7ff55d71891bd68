package io.nyala.execution.hash;

import io.nyala.execution.memory.MemoryReservation;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The GroupTable of one integer key: linear probing over slots that hold the key itself. */
final class LongGroupTable implements GroupTable {
    private final MemoryReservation reservation;

    /** Pairs of key and group id plus one; 0 marks an empty slot. */
    private long[] slots = new long[0];

    private int hashShift;
    private long[] groupKeys = new long[0];
    private int groupCount;
    private int nullGroup = -1;
    private boolean @Nullable [] groupNulls;

    LongGroupTable(MemoryReservation reservation) {
        this.reservation = reservation;
    }

    @Override
    public void assignGroups(Vector[] keys, int rowCount, int[] groupIds) {
        if (groupKeys.length - groupCount < rowCount) {
            growTable((long) groupCount + rowCount);
        }
        LongVector key = (LongVector) keys[0].toFlat();
        long[] values = key.values();
        boolean[] nulls = key.nulls();
        long[] table = slots;
        int mask = table.length - 1;
        for (int row = 0; row < rowCount; row++) {
            if (nulls != null && nulls[row]) {
                groupIds[row] = getNullGroup();
                continue;
            }
            long value = values[row];
            int slot = getFirstSlot(value);
            long entry = table[slot + 1];
            while (entry != 0 && table[slot] != value) {
                slot = (slot + 2) & mask;
                entry = table[slot + 1];
            }
            if (entry == 0) {
                groupKeys[groupCount++] = value;
                entry = groupCount;
                table[slot] = value;
                table[slot + 1] = entry;
            }
            groupIds[row] = (int) entry - 1;
        }
    }

    @Override
    public int getGroupCount() {
        return groupCount;
    }

    @Override
    public Vector[] getKeys() {
        return new Vector[] {new LongVector(groupKeys, groupNulls, groupCount)};
    }

    private int getFirstSlot(long value) {
        return (int) (KeyHasher.mixWord(value) >>> hashShift) << 1;
    }

    private int getNullGroup() {
        if (nullGroup < 0) {
            nullGroup = groupCount++;
            groupNulls = new boolean[groupKeys.length];
            groupNulls[nullGroup] = true;
        }
        return nullGroup;
    }

    private void growTable(long requiredGroupCount) {
        int slotCount = SlotCounts.chooseSlotCount(requiredGroupCount);
        reservation.setBytes(slotCount * 21L + slots.length * 8L);
        long[] oldSlots = slots;
        long[] table = new long[slotCount * 2];
        hashShift = Long.numberOfLeadingZeros(slotCount - 1L);
        int mask = table.length - 1;
        for (int oldSlot = 0; oldSlot < oldSlots.length; oldSlot += 2) {
            if (oldSlots[oldSlot + 1] != 0) {
                int slot = getFirstSlot(oldSlots[oldSlot]);
                while (table[slot + 1] != 0) {
                    slot = (slot + 2) & mask;
                }
                table[slot] = oldSlots[oldSlot];
                table[slot + 1] = oldSlots[oldSlot + 1];
            }
        }
        slots = table;
        groupKeys = Arrays.copyOf(groupKeys, slotCount / 2);
        groupNulls = groupNulls == null ? null : Arrays.copyOf(groupNulls, groupKeys.length);
        reservation.setBytes(slotCount * 21L);
    }
}
