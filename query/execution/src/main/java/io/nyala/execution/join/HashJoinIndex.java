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
 * head plus one. A probe matches a whole batch by hash, and then compares the keys one column at a time. If the slots
 * exceed the processor's cache and few rows match, a bitmap of an eighth of their size rejects most rows first.
 */
final class HashJoinIndex extends JoinIndex {
    /** The slots of this many rows stay in the cache between their lookup and their insertion. */
    private static final int BUILD_STEP_ROW_COUNT = 1024;

    private static final int MIN_UNCACHED_SLOT_COUNT = 64 * 1024;
    private static final int BITMAP_BITS_PER_SLOT = 8;
    private static final int SAMPLE_ROW_COUNT = 32;

    private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);

    private final Vector[] buildKeys;
    private long[] slots;

    /** One bit for each prefix of a tag, or null if the slots are few. */
    private long @Nullable [] tagBitmap;

    HashJoinIndex(Vector[] buildKeys, BuildScope scope) {
        super(scope);
        this.buildKeys = buildKeys;
        int slotCount = SlotCounts.chooseSlotCount(scope.rowCount());
        scope.reservation().addBytes(slotCount * 8L);
        slots = new long[slotCount];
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
        int candidateCount = selectCandidates(hashes, rowCount, probeRows);
        findHeads(hashes, probeRows, candidateCount, buildRows);
        int matchCount = 0;
        for (int index = 0; index < candidateCount; index++) {
            int buildRow = buildRows[index];
            probeRows[matchCount] = probeRows[index];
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

    /** Called after the last addRows. Shrinks slots that duplicates have left sparse, and fills the bitmap. */
    void finishSlots(BuildScope scope) {
        if (slots.length < MIN_UNCACHED_SLOT_COUNT) {
            return;
        }
        long[] oldSlots = slots;
        int keyCount = 0;
        for (long entry : oldSlots) {
            keyCount += -(int) entry >>> 31;
        }
        int slotCount = SlotCounts.chooseSlotCount(keyCount);
        if (slotCount <= oldSlots.length / 4) {
            scope.reservation().addBytes(slotCount * 8L);
            slots = new long[slotCount];
            for (long entry : oldSlots) {
                if (entry != 0) {
                    int slot = (int) (entry >>> getHashShift());
                    while (slots[slot] != 0) {
                        slot = (slot + 1) & (slotCount - 1);
                    }
                    slots[slot] = entry;
                }
            }
            scope.reservation().addBytes(oldSlots.length * -8L);
        }
        if (slots.length >= MIN_UNCACHED_SLOT_COUNT && slots.length <= Integer.MAX_VALUE / BITMAP_BITS_PER_SLOT) {
            scope.reservation().addBytes(slots.length);
            tagBitmap = createBitmap();
        }
    }

    private long[] createBitmap() {
        long[] words = new long[slots.length / (Long.SIZE / BITMAP_BITS_PER_SLOT)];
        int shift = getBitmapShift();
        for (long entry : slots) {
            int bit = (int) (entry >>> shift);
            words[bit >>> 6] |= 1L << bit;
        }
        return words;
    }

    /** Writes the rows that may have a match to rows, and returns their count. */
    private int selectCandidates(long[] hashes, int rowCount, int[] rows) {
        if (tagBitmap != null
                && filterRows(tagBitmap, hashes, Math.min(rowCount, SAMPLE_ROW_COUNT), rows)
                        < SAMPLE_ROW_COUNT * 2 / 3) {
            return filterRows(tagBitmap, hashes, rowCount, rows);
        }
        System.arraycopy(RowRanges.getSequence(rowCount), 0, rows, 0, rowCount);
        return rowCount;
    }

    private int filterRows(long[] words, long[] hashes, int rowCount, int[] rows) {
        int shift = getBitmapShift();
        for (int row = 0; row < rowCount; row++) {
            int bit = (int) (hashes[row] >>> shift);
            rows[row] = (int) (words[bit >>> 6] >>> bit) & 1;
        }
        int selectedCount = 0;
        for (int row = 0; row < rowCount; row++) {
            int isSelected = rows[row];
            rows[selectedCount] = row;
            selectedCount += isSelected;
        }
        return selectedCount;
    }

    /** Writes the first head with the tag of each of rows, or -1. Each round reads one slot per undecided row, without a branch. */
    private void findHeads(long[] hashes, int[] rows, int rowCount, int[] heads) {
        long[] table = slots;
        int shift = getHashShift();
        long[] entries = new long[rowCount];
        for (int index = 0; index < rowCount; index++) {
            long hash = hashes[rows[index]];
            entries[index] = table[(int) (hash >>> shift)] ^ (hash & TaggedSlots.TAG_MASK);
        }
        int[] pendingIndexes = new int[rowCount];
        int pendingCount = 0;
        for (int index = 0; index < rowCount; index++) {
            heads[index] = (int) entries[index] - 1;
            pendingIndexes[pendingCount] = index;
            pendingCount += countCollision(entries[index]);
        }
        for (int distance = 1; pendingCount > 0; distance++) {
            int roundCount = pendingCount;
            pendingCount = 0;
            for (int pending = 0; pending < roundCount; pending++) {
                int index = pendingIndexes[pending];
                long hash = hashes[rows[index]];
                long entry = table[((int) (hash >>> shift) + distance) & (table.length - 1)];
                heads[index] = (int) entry - 1;
                pendingIndexes[pendingCount] = index;
                pendingCount += countCollision(entry ^ (hash & TaggedSlots.TAG_MASK));
            }
        }
    }

    /** Returns 1 if a slot is occupied and has another tag than the one that has been XORed into it, and otherwise 0. */
    private static int countCollision(long difference) {
        return (-(int) difference >>> 31) & (int) (-(difference >>> 32) >>> 63);
    }

    private int getHashShift() {
        return Long.numberOfLeadingZeros(slots.length - 1L);
    }

    private int getBitmapShift() {
        return Long.numberOfLeadingZeros((long) slots.length * BITMAP_BITS_PER_SLOT - 1);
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
        int slot = TaggedSlots.findSlot(slots, hash, (int) (hash >>> getHashShift()));
        while (slots[slot] != 0 && !KeyEquality.equalRows(keys, row, buildKeys, (int) slots[slot] - 1)) {
            slot = TaggedSlots.findSlot(slots, hash, (slot + 1) & (slots.length - 1));
        }
        return (int) slots[slot] - 1;
    }
}
