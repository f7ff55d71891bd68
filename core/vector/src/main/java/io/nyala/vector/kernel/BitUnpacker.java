package io.nyala.vector.kernel;

import io.nyala.vector.LittleEndian;

/** Extracts values that are packed from the least significant bit. A group of 8 values takes bitWidth bytes. */
public final class BitUnpacker {
    private BitUnpacker() {}

    /** Returns the value at index of the run that begins at bytes[start]. bitWidth is at most 32. */
    public static int unpackValue(byte[] bytes, int start, int bitWidth, int index) {
        long bitOffset = (long) index * bitWidth;
        long word = LittleEndian.getLong(bytes, start + (int) (bitOffset >>> 3));
        return (int) ((word >>> (bitOffset & 7)) & ((1L << bitWidth) - 1));
    }

    /** Like unpackValue, for a bitWidth of up to 64. */
    public static long unpackLong(byte[] bytes, int start, int bitWidth, int index) {
        long bitOffset = (long) index * bitWidth;
        int byteIndex = start + (int) (bitOffset >>> 3);
        int shift = (int) (bitOffset & 7);
        long word = LittleEndian.getLong(bytes, byteIndex) >>> shift;
        if (bitWidth + shift > Long.SIZE) {
            word |= (long) bytes[byteIndex + Long.BYTES] << (Long.SIZE - shift);
        }
        return bitWidth == Long.SIZE ? word : word & ((1L << bitWidth) - 1);
    }

    /** Writes count values, from firstIndex of the run, to target from targetIndex. */
    static void unpackValues(
            byte[] bytes, int start, int bitWidth, int firstIndex, int count, int[] target, int targetIndex) {
        int headCount = Math.min(count, -firstIndex & 7);
        int groupEnd = headCount + ((count - headCount) & ~7);
        for (int index = 0; index < headCount; index++) {
            target[targetIndex + index] = unpackValue(bytes, start, bitWidth, firstIndex + index);
        }
        int groupStart = start + ((firstIndex + headCount) >>> 3) * bitWidth;
        if (bitWidth <= 8) {
            unpackNarrowGroups(bytes, groupStart, bitWidth, target, targetIndex + headCount, targetIndex + groupEnd);
        } else if (bitWidth <= 16) {
            unpackMediumGroups(bytes, groupStart, bitWidth, target, targetIndex + headCount, targetIndex + groupEnd);
        } else {
            groupEnd = headCount;
        }
        for (int index = groupEnd; index < count; index++) {
            target[targetIndex + index] = unpackValue(bytes, start, bitWidth, firstIndex + index);
        }
    }

    /** For each i from from to to - 1, writes the value at indexes[i] + indexShift of the run to target[i]. */
    public static void unpackSelectedValues(
            byte[] bytes, int start, int bitWidth, int[] indexes, int indexShift, int from, int to, int[] target) {
        long firstBit = 8L * start + (long) indexShift * bitWidth;
        int mask = (int) ((1L << bitWidth) - 1);
        for (int index = from; index < to; index++) {
            long bit = firstBit + (long) indexes[index] * bitWidth;
            target[index] = (int) (LittleEndian.getLong(bytes, (int) (bit >>> 3)) >>> (bit & 7)) & mask;
        }
    }

    /** Returns the first position in indexes[from..to) whose entry is at least bound, or to. Entries may repeat. */
    public static int findFirstIndex(int[] indexes, int from, int to, int bound) {
        int low = from;
        int high = to;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int isBelowMask = (indexes[middle] - bound) >> 31;
            low += (middle + 1 - low) & isBelowMask;
            high += (middle - high) & ~isBelowMask;
        }
        return low;
    }

    /** One word holds a whole group. */
    private static void unpackNarrowGroups(byte[] bytes, int start, int bitWidth, int[] target, int from, int to) {
        int mask = (1 << bitWidth) - 1;
        for (int index = from, position = start; index < to; index += 8, position += bitWidth) {
            long word = LittleEndian.getLong(bytes, position);
            storeFourValues(word, bitWidth, mask, target, index);
            storeFourValues(word >>> (4 * bitWidth), bitWidth, mask, target, index + 4);
        }
    }

    /** One word holds half of a group. For an odd bitWidth the second half begins in the middle of a byte. */
    private static void unpackMediumGroups(byte[] bytes, int start, int bitWidth, int[] target, int from, int to) {
        int mask = (1 << bitWidth) - 1;
        int halfBytes = bitWidth >>> 1;
        int halfShift = (bitWidth & 1) << 2;
        for (int index = from, position = start; index < to; index += 8, position += bitWidth) {
            storeFourValues(LittleEndian.getLong(bytes, position), bitWidth, mask, target, index);
            storeFourValues(
                    LittleEndian.getLong(bytes, position + halfBytes) >>> halfShift, bitWidth, mask, target, index + 4);
        }
    }

    private static void storeFourValues(long word, int bitWidth, int mask, int[] target, int index) {
        long rest = word >>> bitWidth;
        target[index] = (int) word & mask;
        target[index + 1] = (int) rest & mask;
        rest >>>= bitWidth;
        target[index + 2] = (int) rest & mask;
        target[index + 3] = (int) (rest >>> bitWidth) & mask;
    }
}
