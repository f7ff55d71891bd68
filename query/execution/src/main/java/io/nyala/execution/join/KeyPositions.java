package io.nyala.execution.join;

import io.nyala.execution.filter.KeyBitmap;
import io.nyala.vector.ArrayGather;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each value of a KeyBitmap an index in an array of getCount entries: its offset or, if the bitmap is sparse, its
 * rank. Immutable.
 */
final class KeyPositions {
    private static final int MAX_DIRECT_ENTRIES_PER_VALUE = 4;
    private static final int ALWAYS_DIRECT_ENTRY_COUNT = 4096;

    /** If this many first rows of a batch all have a match, the others are likely to have one. */
    private static final int SAMPLE_ROW_COUNT = 16;

    private final KeyBitmap bitmap;
    private final long[] words;
    private final int count;
    /** The number of values before each word of the bitmap, or null if positions are offsets. */
    private final int @Nullable [] wordRanks;

    /** The bitmap must already have its valueCount values, unless usesOffsets is true. */
    KeyPositions(KeyBitmap bitmap, int valueCount, BuildScope scope) {
        this.bitmap = bitmap;
        words = bitmap.getWords();
        boolean usesOffsets = usesOffsets(bitmap, valueCount);
        count = (usesOffsets ? bitmap.getSize() : valueCount) + 1;
        wordRanks = usesOffsets ? null : scope.allocateInts(words.length);
        for (int index = 0, rank = 0; wordRanks != null && index < words.length; index++) {
            wordRanks[index] = rank;
            rank += Long.bitCount(words[index]);
        }
    }

    static boolean usesOffsets(KeyBitmap bitmap, int valueCount) {
        return bitmap.getSize()
                <= Math.max((long) valueCount * MAX_DIRECT_ENTRIES_PER_VALUE, ALWAYS_DIRECT_ENTRY_COUNT);
    }

    static int countValues(KeyBitmap bitmap) {
        int valueCount = 0;
        for (long word : bitmap.getWords()) {
            valueCount += Long.bitCount(word);
        }
        return valueCount;
    }

    /** The last position belongs to no value, and is that of the bitmap's offset for NULL. */
    int getCount() {
        return count;
    }

    /** Replaces rowCount offsets by their positions. An offset whose bit is clear gets a position that belongs to no value. */
    void convertOffsets(int[] offsets, int rowCount) {
        int[] ranks = wordRanks;
        if (ranks == null) {
            return;
        }
        long[] bits = words;
        int lastPosition = count - 1;
        for (int row = 0; row < rowCount; row++) {
            int offset = offsets[row];
            // The bit of offset becomes the sign, and those before it follow.
            long shifted = bits[offset >>> 6] << ~offset;
            int rank = ranks[offset >>> 6] + Long.bitCount(shifted) - 1;
            offsets[row] = lastPosition + ((rank - lastPosition) & (int) (shifted >> 63));
        }
    }

    /** Writes the entry at the position of each of rowCount offsets, less one, over the offset. Returns whether none is negative. */
    boolean readEntries(int[] entries, int[] offsets, int rowCount) {
        convertOffsets(offsets, rowCount);
        int signs = 0;
        for (int row = 0; row < rowCount; row++) {
            int entry = entries[offsets[row]] - 1;
            offsets[row] = entry;
            signs |= entry;
        }
        return signs >= 0;
    }

    /**
     * Like readEntries for the offsets whose bit is set, which move to the start of offsets. Returns their count, and writes
     * their rows to selectedRows unless that is rowCount. Exactly the positions of values must have positive entries.
     */
    int selectEntries(int[] entries, int[] offsets, int rowCount, int[] selectedRows) {
        int sampleCount = Math.min(rowCount, SAMPLE_ROW_COUNT);
        if (bitmap.selectRows(offsets, sampleCount, selectedRows) < sampleCount) {
            // The bitmap is smaller than entries, and so more likely in the cache.
            int selectedCount = bitmap.selectRows(offsets, rowCount, selectedRows);
            readEntries(entries, ArrayGather.gatherInts(offsets, selectedRows, selectedCount, offsets), selectedCount);
            return selectedCount;
        } else if (readEntries(entries, offsets, rowCount)) {
            return rowCount;
        }
        int selectedCount = 0;
        for (int row = 0; row < rowCount; row++) {
            int entry = offsets[row];
            selectedRows[selectedCount] = row;
            offsets[selectedCount] = entry;
            selectedCount += ~entry >>> 31;
        }
        return selectedCount;
    }
}
