package io.nyala.execution.join;

import io.nyala.execution.buffer.Batches;
import io.nyala.execution.hash.KeyEquality;
import io.nyala.execution.hash.KeyHasher;
import io.nyala.execution.hash.SlotCounts;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * The index of any keys: linear probing over one slot per distinct key, which holds 32 bits of the hash and the head of
 * the chain plus one. A probe matches a whole batch by hash, and then compares the keys one column at a time.
 */
final class HashJoinIndex extends JoinIndex {
    private static final long TAG_MASK = 0xFFFFFFFF00000000L;
    private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);

    private final Vector[] buildKeys;
    private final long[] slots;
    private final int hashShift;

    HashJoinIndex(Vector[] buildKeys, BuildScope scope) {
        super(scope);
        this.buildKeys = buildKeys;
        int slotCount = SlotCounts.chooseSlotCount(scope.rowCount());
        scope.reservation().addBytes(slotCount * 8L);
        slots = new long[slotCount];
        hashShift = Long.numberOfLeadingZeros(slotCount - 1L);
    }

    void addRows(int firstRow, int endRow, boolean @Nullable [] isExcluded, boolean isConcurrent) {
        int rowCount = endRow - firstRow;
        long[] hashes = new long[rowCount];
        Vector[] keys = Batches.gatherColumns(buildKeys, RowRanges.getRange(firstRow, rowCount), rowCount);
        KeyHasher.hashRows(keys, rowCount, KeyHasher.TABLE_SEED, hashes);
        for (int row = endRow - 1; row >= firstRow; row--) {
            if (isExcluded == null || !isExcluded[row]) {
                addRow(row, hashes[row - firstRow], isConcurrent);
            }
        }
    }

    @Override
    int findMatches(Vector[] keys, int rowCount, int[] probeRows, int[] buildRows) {
        long[] hashes = new long[rowCount];
        KeyHasher.hashRows(keys, rowCount, KeyHasher.TABLE_SEED, hashes);
        long[] table = slots;
        // This loop has no unpredictable branch, so its cache misses overlap.
        int occupiedCount = 0;
        for (int row = 0; row < rowCount; row++) {
            probeRows[occupiedCount] = row;
            occupiedCount += -(int) table[(int) (hashes[row] >>> hashShift)] >>> 31;
        }
        int matchCount = 0;
        for (int index = 0; index < occupiedCount; index++) {
            int row = probeRows[index];
            int buildRow = (int) table[findSlot(hashes[row], (int) (hashes[row] >>> hashShift))] - 1;
            probeRows[matchCount] = row;
            buildRows[matchCount] = buildRow;
            matchCount += ~buildRow >>> 31;
        }
        boolean[] isDifferent = new boolean[matchCount];
        if (!KeyEquality.markDifferences(keys, probeRows, buildKeys, buildRows, matchCount, isDifferent)) {
            return matchCount;
        }
        int verifiedCount = 0;
        for (int index = 0; index < matchCount; index++) {
            int row = probeRows[index];
            buildRows[verifiedCount] = isDifferent[index] ? findEqualRow(keys, row, hashes[row]) : buildRows[index];
            probeRows[verifiedCount] = row;
            verifiedCount += buildRows[verifiedCount] >= 0 ? 1 : 0;
        }
        return verifiedCount;
    }

    private void addRow(int row, long hash, boolean isConcurrent) {
        long tag = hash & TAG_MASK;
        int slot = (int) (hash >>> hashShift);
        while (true) {
            long entry = (long) SLOTS.getOpaque(slots, slot);
            if (entry != 0
                    && ((entry & TAG_MASK) != tag
                            || !KeyEquality.equalRows(buildKeys, row, buildKeys, (int) entry - 1))) {
                slot = (slot + 1) & (slots.length - 1);
                continue;
            }
            nextRows[row] = (int) entry;
            if (entry != 0 && !hasDuplicates) {
                hasDuplicates = true;
            }
            if (!isConcurrent) {
                slots[slot] = tag | (row + 1);
                return;
            }
            if (SLOTS.compareAndSet(slots, slot, entry, tag | (row + 1))) {
                return;
            }
        }
    }

    /** Returns the first slot from firstSlot that is empty or has the tag of hash. */
    private int findSlot(long hash, int firstSlot) {
        int slot = firstSlot;
        while (((slots[slot] ^ hash) & TAG_MASK) != 0 && slots[slot] != 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private int findEqualRow(Vector[] keys, int row, long hash) {
        int slot = findSlot(hash, (int) (hash >>> hashShift));
        while (slots[slot] != 0 && !KeyEquality.equalRows(keys, row, buildKeys, (int) slots[slot] - 1)) {
            slot = findSlot(hash, (slot + 1) & (slots.length - 1));
        }
        return (int) slots[slot] - 1;
    }
}
