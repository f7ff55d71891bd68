package io.nyala.execution.filter;

import io.nyala.execution.hash.LongRange;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The exact set of the values of an integer key whose range is small relative to its row count, or whose values lie in few
 * pages of a large range, as the ids in a node's files do.
 */
public final class KeyBitmap {
    /** The grant of a join covers this many, in the place of hash slots. */
    private static final long GRANTED_BITS_PER_ROW = 128;

    private static final long MAX_BITS_PER_ROW = 1024;
    /** A bitmap of up to MAX_CACHED_BITS may be sparser, since its lookups still cost less than hashing. */
    private static final long MAX_CACHED_BITS_PER_ROW = 8192;

    private static final long MAX_CACHED_BITS = 32 << 20;
    private static final long ALWAYS_ALLOWED_BITS = 256 * 1024;

    /** A range with more bits than this for each row is searched for empty pages. */
    private static final long MAX_UNPAGED_BITS_PER_ROW = 32;

    private static final int MIN_PAGE_SHIFT = 12;
    private static final int ALWAYS_ALLOWED_PAGE_COUNT = 1024;
    private static final int MIN_ROWS_PER_PAGE = 4;
    private static final int MIN_PAGING_GAIN = 4;
    private static final int BLOCK_ROW_COUNT = 1024;
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    private final long minimum;
    private final int size;

    private final int pageShift;

    /** The first bit of each page of the range and of one more page, or size for a page without values; null if unpaged. */
    private final int @Nullable [] pageOffsets;

    /** The bit at size is always clear. */
    private final long[] words;

    @FunctionalInterface
    public interface OffsetConsumer {
        /** offsets[i] belongs to row firstRow + i. */
        void acceptOffsets(int[] offsets, int firstRow, int rowCount);
    }

    private KeyBitmap(
            long minimum, int size, int pageShift, int @Nullable [] pageOffsets, MemoryReservation reservation) {
        this.minimum = minimum;
        this.size = size;
        this.pageShift = pageShift;
        this.pageOffsets = pageOffsets;
        reservation.addBytes(size / 8 + (pageOffsets == null ? 0 : 4L * pageOffsets.length));
        words = new long[size / 64 + 1];
    }

    /**
     * Returns an empty bitmap for the rowCount values of keys, which span range, or null if it would be too large.
     *
     * @param spareBytes the limit of a bitmap that exceeds the grant of its rows
     */
    public static @Nullable KeyBitmap allocateBitmap(
            List<LongVector> keys, int rowCount, LongRange range, long spareBytes, MemoryReservation reservation) {
        long usefulSize =
                Math.max(rowCount * MAX_BITS_PER_ROW, Math.min(rowCount * MAX_CACHED_BITS_PER_ROW, MAX_CACHED_BITS));
        long affordableSize = Math.max(rowCount * GRANTED_BITS_PER_ROW, Math.min(spareBytes, 1 << 29) * Byte.SIZE);
        long maxSize = Math.clamp(Math.min(usefulSize, affordableSize), ALWAYS_ALLOWED_BITS, 1 << 29);
        if (range.getSize() > Math.clamp(rowCount * MAX_UNPAGED_BITS_PER_ROW, ALWAYS_ALLOWED_BITS, maxSize)) {
            long span = range.maximum() - range.minimum();
            int maxPageCount = Math.max(ALWAYS_ALLOWED_PAGE_COUNT, rowCount / MIN_ROWS_PER_PAGE);
            int pageShift = Math.max(
                    MIN_PAGE_SHIFT, Long.SIZE - Long.numberOfLeadingZeros(Long.divideUnsigned(span, maxPageCount)));
            boolean[] hasValues = new boolean[(int) (span >>> pageShift) + 2];
            long maxUsedPageCount = Math.min(maxSize, range.getSize() / MIN_PAGING_GAIN) >>> pageShift;
            int usedPageCount = 0;
            for (int index = 0; index < keys.size() && usedPageCount <= maxUsedPageCount; index++) {
                usedPageCount += markPages(
                        keys.get(index), range.minimum(), pageShift, maxUsedPageCount - usedPageCount, hasValues);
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

    /** Sets the elements of hasValues for the pages of key, until over maxCount are new. Returns the count of those. */
    private static int markPages(LongVector key, long minimum, int pageShift, long maxCount, boolean[] hasValues) {
        int newCount = 0;
        LongRange range = key.size() <= Batch.TARGET_ROW_COUNT ? LongRange.of(key, key.size()) : LongRange.EMPTY;
        // A batch of ascending ids fills a few adjacent pages.
        if (!range.isEmpty() && range.getSize() <= MAX_UNPAGED_BITS_PER_ROW * key.size()) {
            for (long page = (range.minimum() - minimum) >>> pageShift;
                    page <= (range.maximum() - minimum) >>> pageShift;
                    page++) {
                newCount += hasValues[(int) page] ? 0 : 1;
                hasValues[(int) page] = true;
            }
            return newCount;
        }
        for (int row = 0; row < key.size() && newCount <= maxCount; row++) {
            int page = key.isNull(row) ? 0 : (int) ((key.values()[row] - minimum) >>> pageShift);
            if (!hasValues[page]) {
                hasValues[page] = true;
                newCount++;
            }
        }
        return newCount;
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
     * Returns a base such that getOffset is value - base for the rows from firstRow to endRow - 1. It is empty if key has NULLs or
     * a value outside an unpaged bitmap. For a paged one, the first and the last value must bound all others, and consecutive bits.
     */
    private OptionalLong findOffsetBase(LongVector key, int firstRow, int endRow) {
        if (key.nulls() != null || firstRow == endRow || size == 0) {
            return OptionalLong.empty();
        }
        long[] values = key.values();
        long least = pageOffsets == null ? minimum : values[firstRow];
        long greatest = pageOffsets == null ? minimum + size - 1 : values[endRow - 1];
        int firstOffset = getOffset(least);
        int lastOffset = getOffset(greatest);
        long span = greatest - least;
        if (lastOffset == size || span < 0 || lastOffset - firstOffset != span || getOffset(values[firstRow]) == size) {
            return OptionalLong.empty();
        }
        long signs = 0;
        for (int row = firstRow; row < endRow; row++) {
            long distance = values[row] - least;
            signs |= distance | (span - distance);
        }
        return signs < 0 ? OptionalLong.empty() : OptionalLong.of(least - firstOffset);
    }

    /** Writes getOffset of the rows from firstRow to endRow - 1 to offsets from index 0. A NULL gets getSize(). */
    public void computeOffsets(LongVector key, int firstRow, int endRow, int[] offsets) {
        long[] values = key.values();
        for (int blockStart = firstRow; blockStart < endRow; blockStart += BLOCK_ROW_COUNT) {
            int blockEnd = Math.min(endRow, blockStart + BLOCK_ROW_COUNT);
            OptionalLong base = findOffsetBase(key, blockStart, blockEnd);
            if (base.isPresent()) {
                subtractBase(
                        values, blockStart, blockEnd - blockStart, base.getAsLong(), offsets, blockStart - firstRow);
            } else {
                for (int row = blockStart; row < blockEnd; row++) {
                    offsets[row - firstRow] = getOffset(values[row]);
                }
            }
        }
        boolean[] nulls = key.nulls();
        for (int row = firstRow; nulls != null && row < endRow; row++) {
            offsets[row - firstRow] = nulls[row] ? size : offsets[row - firstRow];
        }
    }

    /** Writes the rows below rowCount whose offsets have a set bit to selectedRows, which may be offsets, and returns their count. */
    public int selectRows(int[] offsets, int rowCount, int[] selectedRows) {
        long[] bits = words;
        int selectedCount = 0;
        for (int row = 0; row < rowCount; ) {
            int blockEnd = Math.min(rowCount, row + BLOCK_ROW_COUNT);
            if (areConsecutive(offsets, row, blockEnd)) {
                selectedCount = selectConsecutiveRows(offsets[row], row, blockEnd, selectedRows, selectedCount);
                row = blockEnd;
            }
            for (; row < blockEnd; row++) {
                int offset = offsets[row];
                selectedRows[selectedCount] = row;
                selectedCount += (int) (bits[offset >>> 6] >>> offset) & 1;
            }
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
        forEachBlock(key, firstRow, endRow, (offsets, _, rowCount) -> addOffsets(offsets, rowCount, isConcurrent));
    }

    /** Passes the results of computeOffsets to consumer, in blocks that fit the processor's cache. */
    public void forEachBlock(LongVector key, int firstRow, int endRow, OffsetConsumer consumer) {
        int[] offsets = new int[Math.min(BLOCK_ROW_COUNT, endRow - firstRow)];
        for (int row = firstRow; row < endRow; row += offsets.length) {
            int rowCount = Math.min(offsets.length, endRow - row);
            computeOffsets(key, row, row + rowCount, offsets);
            consumer.acceptOffsets(offsets, row, rowCount);
        }
    }

    /** Like addValues, for results of computeOffsets. */
    public void addOffsets(int[] offsets, int rowCount, boolean isConcurrent) {
        int wordIndex = 0;
        long pendingBits = 0;
        for (int index = 0; index < rowCount; index++) {
            int offset = offsets[index];
            if (offset != size) {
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

    private static void subtractBase(
            long[] values, int firstRow, int rowCount, long base, int[] offsets, int firstIndex) {
        for (int index = 0; index < rowCount; index++) {
            offsets[firstIndex + index] = (int) (values[firstRow + index] - base);
        }
    }

    /** Serial keys are consecutive, so 64 of them are tested by one word. */
    private static boolean areConsecutive(int[] offsets, int firstRow, int endRow) {
        int shift = offsets[firstRow] - firstRow;
        if (offsets[endRow - 1] != shift + endRow - 1) {
            return false;
        }
        int differences = 0;
        for (int row = firstRow + 1; row < endRow; row++) {
            differences |= offsets[row] - offsets[row - 1] - 1;
        }
        return differences == 0;
    }

    private int selectConsecutiveRows(int firstOffset, int firstRow, int endRow, int[] selectedRows, int earlierCount) {
        int selectedCount = earlierCount;
        for (int row = firstRow; row < endRow; ) {
            int offset = firstOffset + row - firstRow;
            int bitCount = Math.min(endRow - row, Long.SIZE - (offset & 63));
            for (long word = (words[offset >>> 6] >>> offset) & (-1L >>> -bitCount); word != 0; word &= word - 1) {
                selectedRows[selectedCount++] = row + Long.numberOfTrailingZeros(word);
            }
            row += bitCount;
        }
        return selectedCount;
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
