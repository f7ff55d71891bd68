package io.nyala.parquet.encoding;

import io.nyala.vector.LittleEndian;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/** Parquet's split block Bloom filter. A value's hash selects one block, and one bit in each of its eight words. */
public final class BloomFilter {
    public static final int BLOCK_BYTES = 32;

    private static final int BLOCK_WORD_COUNT = BLOCK_BYTES / Integer.BYTES;
    private static final XXHash64 HASH = XXHashFactory.safeInstance().hash64();
    private static final int[] SALTS = {
        0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d, 0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31
    };

    /** A filter has from this many bits per value to twice as many, for 0.5% to 0.02% of false positives. */
    private static final int MIN_BITS_PER_VALUE = 12;

    /** The share of set bits at twice MIN_BITS_PER_VALUE. */
    private static final double MAX_FOLDABLE_FILL = 0.28;

    private final int[] words;

    /** Some readers accept only a power of two as the size. */
    public BloomFilter(int maxValueCount) {
        long blockCount = Math.ceilDiv((long) maxValueCount * MIN_BITS_PER_VALUE, BLOCK_BYTES * Byte.SIZE);
        words = new int[(int) Long.highestOneBit(Math.max(1, 2 * blockCount - 1)) * BLOCK_WORD_COUNT];
    }

    /** Hashes the PLAIN encoding of a value, without the length of a byte array. */
    public static long hashBytes(byte[] bytes, int start, int length) {
        return HASH.hash(bytes, start, length, 0);
    }

    /** @param scratch has eight bytes */
    public static long hashNumber(long value, int byteCount, byte[] scratch) {
        LittleEndian.putLong(scratch, 0, value);
        return hashBytes(scratch, 0, byteCount);
    }

    /** Returns where the block of hash starts in a bit set of sizeBytes. */
    public static int getBlockOffset(long hash, int sizeBytes) {
        return (int) (((hash >>> Integer.SIZE) * (sizeBytes / BLOCK_BYTES)) >>> Integer.SIZE) * BLOCK_BYTES;
    }

    public static boolean testBlock(byte[] bytes, int blockStart, long hash) {
        int missingBits = 0;
        for (int index = 0; index < BLOCK_WORD_COUNT; index++) {
            missingBits |= getMask(hash, index) & ~LittleEndian.getInt(bytes, blockStart + index * Integer.BYTES);
        }
        return missingBits == 0;
    }

    public void addHash(long hash) {
        int firstWord = getBlockOffset(hash, words.length * Integer.BYTES) / Integer.BYTES;
        for (int index = 0; index < BLOCK_WORD_COUNT; index++) {
            words[firstWord + index] |= getMask(hash, index);
        }
    }

    /** Returns the bit set. If values have repeated, it is halved by merging adjacent blocks. Call it once. */
    public byte[] finishBits() {
        int wordCount = words.length;
        while (wordCount > BLOCK_WORD_COUNT
                && Arrays.stream(words, 0, wordCount).map(Integer::bitCount).sum()
                        < MAX_FOLDABLE_FILL * Integer.SIZE * wordCount) {
            wordCount /= 2;
            for (int index = 0; index < wordCount; index++) {
                int sourceIndex = 2 * index - index % BLOCK_WORD_COUNT;
                words[index] = words[sourceIndex] | words[sourceIndex + BLOCK_WORD_COUNT];
            }
        }
        ByteBuffer bits = ByteBuffer.allocate(wordCount * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        bits.asIntBuffer().put(words, 0, wordCount);
        return bits.array();
    }

    private static int getMask(long hash, int wordIndex) {
        return 1 << (((int) hash * SALTS[wordIndex]) >>> 27);
    }
}
