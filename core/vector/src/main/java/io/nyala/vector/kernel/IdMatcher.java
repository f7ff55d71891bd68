package io.nyala.vector.kernel;

import io.nyala.vector.LittleEndian;
import io.nyala.vector.RowBitmaps;
import java.util.Arrays;

/**
 * A set of dictionary ids, with the tables that test bit-packed ids against it without unpacking them to an array. One lookup
 * tests up to four ids. Confined to one thread at a time. See journal/encoded-filters.md.
 */
public final class IdMatcher {
    public static final int MAX_BIT_WIDTH = 16;

    private static final int MAX_COMBINED_BITS = 14;

    /** Fewer ids, such as those that remain after a SIMD loop, are not worth building combinedMatches. */
    private static final int MIN_COMBINED_COUNT = 128;

    final int entryCount;
    final int bitWidth;

    private final byte[] entryFlags;

    /** Negative for an id that exceeds the dictionary. */
    private final byte[] singleMatches;

    /** For each combination of idsPerLookup ids, one bit per id; negative if one of them exceeds the dictionary. */
    private byte[] combinedMatches;

    private int idsPerLookup = 1;
    private int[] setWords = new int[0];

    /** Negative once a tested id has exceeded the dictionary. */
    private int testedSignBits;

    /** @param entryFlags 1 for each of the first entryCount ids that matches, and 0 for the others */
    public IdMatcher(byte[] entryFlags, int entryCount, int bitWidth) {
        this.entryFlags = entryFlags;
        this.entryCount = entryCount;
        this.bitWidth = bitWidth;
        singleMatches = Arrays.copyOf(entryFlags, 1 << bitWidth);
        Arrays.fill(singleMatches, Math.min(entryCount, singleMatches.length), singleMatches.length, (byte) -1);
        combinedMatches = singleMatches;
    }

    public boolean isCreatedFrom(byte[] otherFlags) {
        return entryFlags == otherFlags;
    }

    /** Returns 1 if id matches, 0 if it does not, and -1 if it exceeds the dictionary. */
    public int matchId(int id) {
        return singleMatches[id];
    }

    /** Returns a bitmap of at least minSize ids, in which a word's lowest id has its highest bit. */
    int[] getSetWords(int minSize) {
        if (setWords.length < minSize / Integer.SIZE) {
            setWords = new int[minSize / Integer.SIZE];
            for (int id = 0; id < entryCount; id++) {
                setWords[id >>> 5] |= entryFlags[id] << ~id;
            }
        }
        return setWords;
    }

    /** The scalar form of Kernels.matchIds. */
    boolean matchPackedIds(byte[] bytes, int start, int firstIndex, int count, long[] bits, int firstBit) {
        while (count >= MIN_COMBINED_COUNT && idsPerLookup < 4 && 2 * idsPerLookup * bitWidth <= MAX_COMBINED_BITS) {
            combinedMatches = combinePairs(combinedMatches, idsPerLookup);
            idsPerLookup *= 2;
        }
        testedSignBits = 0;
        for (int offset = 0; offset < count; ) {
            int index = firstIndex + offset;
            int idCount = (index & 7) == 0 ? Math.min(Long.SIZE, (count - offset) & ~7) : 0;
            int position = start + (index >>> 3) * bitWidth;
            long matches;
            if (idCount == 0) {
                idCount = 1;
                matches = matchId(BitUnpacker.unpackValue(bytes, start, bitWidth, index));
                testedSignBits |= (int) matches;
            } else if (idsPerLookup == 4) {
                matches = matchQuadruples(bytes, position, idCount);
            } else {
                matches = idsPerLookup == 2
                        ? matchPairs(bytes, position, idCount)
                        : matchSingleIds(bytes, position, idCount);
            }
            RowBitmaps.appendBits(bits, firstBit + offset, matches, idCount);
            offset += idCount;
        }
        return testedSignBits >= 0;
    }

    private long matchQuadruples(byte[] bytes, int start, int idCount) {
        byte[] table = combinedMatches;
        int width = bitWidth;
        int mask = table.length - 1;
        long matches = 0;
        int signBits = 0;
        for (int position = start + (idCount / 8 - 1) * width; position >= start; position -= width) {
            int word = LittleEndian.getInt(bytes, position);
            int groupMatches = table[word & mask] | table[(word >>> (4 * width)) & mask] << 4;
            signBits |= groupMatches;
            matches = matches << 8 | groupMatches;
        }
        testedSignBits |= signBits;
        return matches;
    }

    private long matchPairs(byte[] bytes, int start, int idCount) {
        byte[] table = combinedMatches;
        int width = bitWidth;
        long matches = 0;
        int signBits = 0;
        for (int position = start + (idCount / 8 - 1) * width; position >= start; position -= width) {
            int groupMatches = lookUpFourFields(table, LittleEndian.getLong(bytes, position), 2 * width, 2);
            signBits |= groupMatches;
            matches = matches << 8 | groupMatches;
        }
        testedSignBits |= signBits;
        return matches;
    }

    /** One word holds half of a group. For an odd bitWidth the second half begins in the middle of a byte. */
    private long matchSingleIds(byte[] bytes, int start, int idCount) {
        byte[] table = singleMatches;
        int width = bitWidth;
        long matches = 0;
        int signBits = 0;
        for (int bit = (idCount - 4) * width; bit >= 0; bit -= 4 * width) {
            long word = LittleEndian.getLong(bytes, start + (bit >>> 3)) >>> (bit & 7);
            int halfMatches = lookUpFourFields(table, word, width, 1);
            signBits |= halfMatches;
            matches = matches << 4 | halfMatches;
        }
        testedSignBits |= signBits;
        return matches;
    }

    /** Concatenates the table entries of the lowest four fields of word, which have idCount bits each. */
    private static int lookUpFourFields(byte[] table, long word, int fieldBits, int idCount) {
        int mask = table.length - 1;
        long second = word >>> fieldBits;
        long third = second >>> fieldBits;
        return table[(int) word & mask]
                | table[(int) second & mask] << idCount
                | table[(int) third & mask] << (2 * idCount)
                | table[(int) (third >>> fieldBits) & mask] << (3 * idCount);
    }

    /** Rows of the result with equal matches of the high ids are equal, so only the first of them is computed. */
    private static byte[] combinePairs(byte[] matches, int idCount) {
        int rowLength = matches.length;
        byte[] pairMatches = new byte[rowLength * rowLength];
        int[] firstRowEnds = new int[(1 << idCount) + 1];
        for (int high = 0; high < rowLength; high++) {
            int highMatches = Math.max(matches[high], -1);
            int firstRowEnd = firstRowEnds[highMatches + 1];
            if (firstRowEnd > 0) {
                System.arraycopy(pairMatches, firstRowEnd - rowLength, pairMatches, high * rowLength, rowLength);
                continue;
            }
            for (int low = 0; low < rowLength; low++) {
                pairMatches[high * rowLength + low] = (byte) (highMatches << idCount | matches[low]);
            }
            firstRowEnds[highMatches + 1] = (high + 1) * rowLength;
        }
        return pairMatches;
    }
}
