package io.nyala.execution.filter;

import io.nyala.execution.hash.LongRange;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.vector.LongVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * The exact set of the values of an integer key whose range is small relative to its row count, or whose values lie in few
 * pages of a large range, as the ids in a node's files do.
 */
public final class KeyBitmap {
    private static final long MAX_BITS_PER_ROW = 1024;
    private static final long ALWAYS_ALLOWED_BITS = 256 * 1024;

    /** A range with more bits than this for each row is searched for empty pages. */
    private static final long MAX_UNPAGED_BITS_PER_ROW = 32;

    private static final int MIN_PAGE_SHIFT = 12;
    private static final int ALWAYS_ALLOWED_PAGE_COUNT = 1024;
    private static final int MIN_ROWS_PER_PAGE = 4;
    private static final int MIN_PAGING_GAIN = 4;
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    private final long minimum;
    private final int size;

    private final int pageShift;

    /** The first bit of each page of the range and of one more page, or size for a page without values; null if unpaged. */
    private final int @Nullable [] pageOffsets;

    /** The bit at size is always clear. */
    private final long[] words;

    private KeyBitmap(
            long minimum, int size, int pageShift, int @Nullable [] pageOffsets, MemoryReservation reservation) {
        this.minimum = minimum;
        this.size = size;
        this.pageShift = pageShift;
        this.pageOffsets = pageOffsets;
        reservation.addBytes(size / 8 + (pageOffsets == null ? 0 : 4L * pageOffsets.length));
        words = new long[size / 64 + 1];
    }

    /** Returns an empty bitmap for the first rowCount values of key, which span range, or null if it would be too large. */
    public static @Nullable KeyBitmap allocateBitmap(
            LongVector key, int rowCount, LongRange range, MemoryReservation reservation) {
        long maxSize = Math.clamp(rowCount * MAX_BITS_PER_ROW, ALWAYS_ALLOWED_BITS, 1 << 29);
        if (range.getSize() > Math.clamp(rowCount * MAX_UNPAGED_BITS_PER_ROW, ALWAYS_ALLOWED_BITS, maxSize)) {
            long span = range.maximum() - range.minimum();
            int maxPageCount = Math.max(ALWAYS_ALLOWED_PAGE_COUNT, rowCount / MIN_ROWS_PER_PAGE);
            int pageShift = Math.max(
                    MIN_PAGE_SHIFT, Long.SIZE - Long.numberOfLeadingZeros(Long.divideUnsigned(span, maxPageCount)));
            boolean[] hasValues = new boolean[(int) (span >>> pageShift) + 2];
            long maxUsedPageCount = Math.min(maxSize, range.getSize() / MIN_PAGING_GAIN) >>> pageShift;
            int usedPageCount = 0;
            for (int row = 0; row < rowCount && usedPageCount <= maxUsedPageCount; row++) {
                int page = key.isNull(row) ? 0 : (int) ((key.values()[row] - range.minimum()) >>> pageShift);
                if (!hasValues[page]) {
                    hasValues[page] = true;
                    usedPageCount++;
                }
            }
            if (usedPageCount <= maxUsedPageCount) {
                int size = usedPageCount << pageShift;
                return new KeyBitmap(
                        range.minimum(), size, pageShift, assignOffsets(hasValues, pageShift, size), reservation);
            }
        }
        return range.getSize() <= maxSize
                ? new KeyBitmap(range.minimum(), (int) range.getSize(), 0, null, reservation)
                : null;
    }

    /** Returns the bit index of value, or getSize() if it has no bit. */
    public int getOffset(long value) {
        if (pageOffsets != null) {
            long distance = value - minimum;
            int page = (int) Math.min(distance >>> pageShift, pageOffsets.length - 1);
            return Math.min(pageOffsets[page] + ((int) distance & ((1 << pageShift) - 1)), size);
        }
        return (int) (Math.min(value - minimum + Long.MIN_VALUE, size + Long.MIN_VALUE) - Long.MIN_VALUE);
    }

    /**
     * Writes the rows below rowCount whose value is in the set to selectedRows, and returns their count. Returns -1 unless key
     * has no NULL and its range maps to consecutive bits, so that no row needs getOffset.
     */
    public int trySelectRows(LongVector key, int rowCount, int[] selectedRows) {
        if (key.nulls() != null
                || rowCount == 0
                || getOffset(key.values()[0]) == size
                || getOffset(key.values()[rowCount - 1]) == size) {
            return -1;
        }
        LongRange range = LongRange.of(key, rowCount);
        int firstOffset = getOffset(range.minimum());
        int lastOffset = getOffset(range.maximum());
        if (lastOffset == size || lastOffset - firstOffset + 1 != range.getSize()) {
            return -1;
        }
        long[] values = key.values();
        long[] bits = words;
        long base = range.minimum() - firstOffset;
        int selectedCount = 0;
        for (int row = 0; row < rowCount; row++) {
            int offset = (int) (values[row] - base);
            selectedRows[selectedCount] = row;
            selectedCount += (int) (bits[offset >>> 6] >>> offset) & 1;
        }
        return selectedCount;
    }

    public int getSize() {
        return size;
    }

    public long[] getWords() {
        return words;
    }

    /** Adds the non-NULL values of rows firstRow to endRow - 1. */
    public void addValues(LongVector key, int firstRow, int endRow, boolean isConcurrent) {
        long[] values = key.values();
        boolean[] nulls = key.nulls();
        int wordIndex = 0;
        long pendingBits = 0;
        for (int row = firstRow; row < endRow; row++) {
            if (nulls == null || !nulls[row]) {
                int offset = getOffset(values[row]);
                if (offset >>> 6 != wordIndex) {
                    setBits(wordIndex, pendingBits, isConcurrent);
                    wordIndex = offset >>> 6;
                    pendingBits = 0;
                }
                pendingBits |= 1L << offset;
            }
        }
        setBits(wordIndex, pendingBits, isConcurrent);
    }

    private static int[] assignOffsets(boolean[] hasValues, int pageShift, int size) {
        int[] offsets = new int[hasValues.length];
        int usedPageCount = 0;
        for (int page = 0; page < offsets.length; page++) {
            offsets[page] = hasValues[page] ? usedPageCount++ << pageShift : size;
        }
        return offsets;
    }

    private void setBits(int wordIndex, long bits, boolean isConcurrent) {
        if (!isConcurrent) {
            words[wordIndex] |= bits;
        } else if ((words[wordIndex] & bits) != bits) {
            long _ = (long) WORDS.getAndBitwiseOr(words, wordIndex, bits);
        }
    }
}
