package io.nyala.execution.join;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.hash.KeyEquality;
import io.nyala.execution.hash.KeyHasher;
import io.nyala.execution.hash.SlotCounts;
import io.nyala.execution.hash.TaggedSlots;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * The index of any keys: linear probing over one slot per distinct key, which holds 32 bits of the hash and the key's
 * head plus one. A probe matches a whole batch by hash, and then compares the keys one column at a time.
 */
final class HashJoinIndex extends JoinIndex {
    /** The slots of this many rows stay in the cache between their lookup and their insertion. */
    private static final int BUILD_STEP_ROW_COUNT = 1024;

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

    /** Matches the rows of each step by their tags, and then compares the keys of the apparent duplicates by column. */
    void addRows(int firstRow, int endRow, boolean @Nullable [] isExcluded, boolean isConcurrent) {
        long[] hashes = new long[Math.min(BUILD_STEP_ROW_COUNT, endRow - firstRow)];
        int[] firstSlots = new int[hashes.length];
        int[] matchedRows = new int[hashes.length];
        int[] matchedHeads = new int[hashes.length];
        for (int stepStart = firstRow; stepStart < endRow; stepStart += BUILD_STEP_ROW_COUNT) {
            int rowCount = Math.min(BUILD_STEP_ROW_COUNT, endRow - stepStart);
            Vector[] keys = Batches.gatherColumns(buildKeys, RowRanges.getRange(stepStart, rowCount), rowCount);
            KeyHasher.hashRows(keys, rowCount, KeyHasher.TABLE_SEED, hashes);
            TaggedSlots.findFirstSlots(slots, hashes, rowCount, firstSlots);
            int matchCount = 0;
            for (int index = 0; index < rowCount; index++) {
                if (isExcluded == null || !isExcluded[stepStart + index]) {
                    int head = findOrAddHead(stepStart + index, hashes[index], firstSlots[index], false, isConcurrent);
                    matchedRows[matchCount] = stepStart + index;
                    matchedHeads[matchCount] = head;
                    matchCount += ~head >>> 31;
                }
            }
            boolean[] isDifferent = new boolean[matchCount];
            KeyEquality.markDifferences(buildKeys, matchedRows, buildKeys, matchedHeads, matchCount, isDifferent);
            for (int match = 0; match < matchCount; match++) {
                int row = matchedRows[match];
                int head = isDifferent[match]
                        ? findOrAddHead(row, hashes[row - stepStart], firstSlots[row - stepStart], true, isConcurrent)
                        : matchedHeads[match];
                if (head >= 0) {
                    addDuplicate(row, head);
                }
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
            int buildRow = (int) table[TaggedSlots.findSlot(slots, hashes[row], (int) (hashes[row] >>> hashShift))] - 1;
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

    /** Returns a head with the tag of hash, and with the key of row if comparesKeys. If there is none, adds row and returns -1. */
    private int findOrAddHead(int row, long hash, int firstSlot, boolean comparesKeys, boolean isConcurrent) {
        long tag = hash & TaggedSlots.TAG_MASK;
        for (int slot = firstSlot; ; slot = (slot + 1) & (slots.length - 1)) {
            long entry = (long) SLOTS.getOpaque(slots, slot);
            if (entry == 0 && isConcurrent) {
                entry = (long) SLOTS.compareAndExchange(slots, slot, 0L, tag | (row + 1));
            } else if (entry == 0) {
                slots[slot] = tag | (row + 1);
            }
            int head = (int) entry - 1;
            if (entry == 0
                    || ((entry & TaggedSlots.TAG_MASK) == tag
                            && (!comparesKeys || KeyEquality.equalRows(buildKeys, row, buildKeys, head)))) {
                return head;
            }
        }
    }

    private int findEqualRow(Vector[] keys, int row, long hash) {
        int slot = TaggedSlots.findSlot(slots, hash, (int) (hash >>> hashShift));
        while (slots[slot] != 0 && !KeyEquality.equalRows(keys, row, buildKeys, (int) slots[slot] - 1)) {
            slot = TaggedSlots.findSlot(slots, hash, (slot + 1) & (slots.length - 1));
        }
        return (int) slots[slot] - 1;
    }
}
