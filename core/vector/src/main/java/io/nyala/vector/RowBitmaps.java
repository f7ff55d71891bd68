package io.nyala.vector;

/** Bitmaps in which bit i % 64 of word i / 64 belongs to row i. The bits after the last row are clear. */
public final class RowBitmaps {
    /** The number of entries after its result that selectRows may overwrite. */
    public static final int SPARE_ROW_COUNT = 3;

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

    /** Clears the bits that are clear in otherBits, which may be the same array, and returns the number of the remaining ones. */
    public static int intersectBits(long[] bits, long[] otherBits, int rowCount) {
        int setCount = 0;
        for (int index = 0, wordCount = Math.ceilDiv(rowCount, Long.SIZE); index < wordCount; index++) {
            bits[index] &= otherBits[index];
            setCount += Long.bitCount(bits[index]);
        }
        return setCount;
    }

    /** Writes the rows whose bits are set to selectedRows, four per iteration, so that fewer branches are mispredicted. */
    public static void selectRows(long[] bits, int rowCount, int[] selectedRows) {
        int selectedCount = 0;
        for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
            long word = bits[firstRow >>> 6];
            int index = selectedCount;
            selectedCount += Long.bitCount(word);
            for (; word != 0; index += 4) {
                selectedRows[index] = firstRow + Long.numberOfTrailingZeros(word);
                word &= word - 1;
                selectedRows[index + 1] = firstRow + Long.numberOfTrailingZeros(word);
                word &= word - 1;
                selectedRows[index + 2] = firstRow + Long.numberOfTrailingZeros(word);
                word &= word - 1;
                selectedRows[index + 3] = firstRow + Long.numberOfTrailingZeros(word);
                word &= word - 1;
            }
        }
    }
}
