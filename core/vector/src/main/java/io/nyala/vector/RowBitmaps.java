package io.nyala.vector;

/** Bitmaps in which bit i % 64 of word i / 64 belongs to row i. The bits after the last row are clear. */
public final class RowBitmaps {
    private RowBitmaps() {}

    /** Returns the array length for rowCount rows. It includes a spare word, so that unaligned accesses need no branch. */
    public static int getWordCount(int rowCount) {
        return rowCount / Long.SIZE + 2;
    }

    /** Copies the lowest bitCount bits of word, from 1 to 64, to the end of a bitmap of firstRow rows. */
    public static void appendBits(long[] bits, int firstRow, long word, int bitCount) {
        long addedBits = word & (-1L >>> -bitCount);
        bits[firstRow >>> 6] |= addedBits << firstRow;
        bits[(firstRow >>> 6) + 1] = addedBits >>> 1 >>> ~firstRow;
    }

    /** Appends rowCount set bits to a bitmap of firstRow rows. */
    public static void appendOnes(long[] bits, int firstRow, int rowCount) {
        for (int offset = 0; offset < rowCount; offset += Long.SIZE) {
            appendBits(bits, firstRow + offset, -1L, Math.min(Long.SIZE, rowCount - offset));
        }
    }

    /** Sets the bits of rows[0..count), which ascend, in a clear bitmap. */
    public static void setRows(long[] bits, int[] rows, int count) {
        long word = 0;
        int wordIndex = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            // Reading the word from the array would wait for the previous store.
            word = (word & ((row >>> 6) - wordIndex - 1) >> 31) | 1L << row;
            wordIndex = row >>> 6;
            bits[wordIndex] = word;
        }
    }

    public static int countBits(long[] bits, int rowCount) {
        int setCount = 0;
        for (int index = 0, wordCount = Math.ceilDiv(rowCount, Long.SIZE); index < wordCount; index++) {
            setCount += Long.bitCount(bits[index]);
        }
        return setCount;
    }

    /** Clears the bits that are clear in otherBits. */
    public static void intersectBits(long[] bits, long[] otherBits, int rowCount) {
        for (int index = 0, wordCount = Math.ceilDiv(rowCount, Long.SIZE); index < wordCount; index++) {
            bits[index] &= otherBits[index];
        }
    }

    public static void invertBits(long[] bits, int rowCount) {
        for (int index = 0; index <= rowCount >>> 6; index++) {
            bits[index] = ~bits[index];
        }
        bits[rowCount >>> 6] &= ~(-1L << rowCount);
    }

    /** Fills target with the bits of those rows that are set in maskBits, without gaps. */
    public static void extractBits(long[] bits, long[] maskBits, int rowCount, long[] target) {
        int bitCount = 0;
        long pendingBits = 0;
        for (int index = 0, wordCount = Math.ceilDiv(rowCount, Long.SIZE); index < wordCount; index++) {
            long extractedBits = Long.compress(bits[index], maskBits[index]);
            long word = pendingBits | extractedBits << bitCount;
            target[bitCount >>> 6] = word;
            int addedCount = Long.bitCount(maskBits[index]);
            long isFullMask = -(((bitCount & 63) + addedCount) >>> 6);
            pendingBits = (word & ~isFullMask) | extractedBits >>> 1 >>> ~bitCount;
            bitCount += addedCount;
        }
        target[bitCount >>> 6] = pendingBits;
    }

    /** The inverse of extractBits, which clears the other bits of target. target may be one of the other arrays. */
    public static void depositBits(long[] bits, long[] maskBits, int rowCount, long[] target) {
        int rank = countBits(maskBits, rowCount);
        // In descending order, each word of bits is read before it is overwritten.
        for (int index = (rowCount - 1) >> 6; index >= 0; index--) {
            rank -= Long.bitCount(maskBits[index]);
            target[index] =
                    Long.expand(bits[rank >>> 6] >>> rank | bits[(rank >>> 6) + 1] << 1 << ~rank, maskBits[index]);
        }
    }
}
