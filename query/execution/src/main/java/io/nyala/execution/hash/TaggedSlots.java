package io.nyala.execution.hash;

/**
 * Linear probing over an array whose length is a power of two. A slot holds the high 32 bits of a hash, its tag, above a
 * positive int, or 0 if it is empty. Probing starts at the slot that the highest bits select, so a table grows without
 * its keys. The tag of an occupied slot never changes.
 */
public final class TaggedSlots {
    public static final long TAG_MASK = 0xFFFFFFFF00000000L;

    private TaggedSlots() {}

    /**
     * Writes the slot from which to probe for each hash, skipping the first if it has another tag. The loop has no
     * branch, so its cache misses overlap and the probes that follow find their slots cached.
     */
    public static void findFirstSlots(long[] slots, long[] hashes, int rowCount, int[] firstSlots) {
        int hashShift = Long.numberOfLeadingZeros(slots.length - 1L);
        for (int row = 0; row < rowCount; row++) {
            int slot = (int) (hashes[row] >>> hashShift);
            long entry = slots[slot];
            int isOccupied = -(int) entry >>> 31;
            int hasOtherTag = (int) (-((entry ^ hashes[row]) >>> 32) >>> 63);
            firstSlots[row] = (slot + (isOccupied & hasOtherTag)) & (slots.length - 1);
        }
    }

    /** Returns the first slot from firstSlot that is empty or has the tag of hash. */
    public static int findSlot(long[] slots, long hash, int firstSlot) {
        int slot = firstSlot;
        while (((slots[slot] ^ hash) & TAG_MASK) != 0 && slots[slot] != 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
