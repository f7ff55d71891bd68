package io.nyala.execution.hash;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;

/** The sizes of open-addressing tables. */
public final class SlotCounts {
    private static final int MAX_ENTRY_COUNT = 1 << 28;

    private SlotCounts() {}

    /** Returns the least power of two that entryCount entries fill at most half. */
    public static int chooseSlotCount(long entryCount) {
        if (entryCount > MAX_ENTRY_COUNT) {
            throw new NyalaException(
                    SqlState.OUT_OF_MEMORY, "out of memory: a hash table exceeds " + MAX_ENTRY_COUNT + " entries");
        }
        return Integer.highestOneBit(Math.max(8, (int) entryCount) - 1) * 4;
    }
}
