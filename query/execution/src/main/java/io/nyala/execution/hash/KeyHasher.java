package io.nyala.execution.hash;

import io.nyala.execution.batch.Batches;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.BytesVector;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.LongVector;
import io.nyala.vector.NestedValues;
import io.nyala.vector.NestedVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.Vector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Hashes rows of key columns. Equal keys hash equally in every vector encoding and every process. Different seeds give
 * independent hashes, so that the rows of one node or partition still spread over a whole table.
 */
public final class KeyHasher {
    public static final long TABLE_SEED = 0x243F6A8885A308D3L;
    public static final long PARTITION_SEED = 0x13198A2E03707344L;

    private static final long EXCHANGE_SEED = 0xA4093822299F31D0L;
    private static final int MAX_WORDWISE_LENGTH = 128;
    private static final int RUN_BITS = 16;
    private static final long RUN_MASK = (1 << RUN_BITS) - 1;

    private static final long NULL_WORD = 0x082EFA98EC4E6C89L;
    static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long SECOND_MULTIPLIER = 0xD6E8FEB86659FD93L;
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private KeyHasher() {}

    /** Writes one hash per row. The high bits are the best mixed. */
    public static void hashRows(Vector[] keys, int rowCount, long seed, long[] hashes) {
        Arrays.fill(hashes, 0, rowCount, seed);
        for (Vector key : keys) {
            if (key instanceof ConstantVector constant) {
                combineWord(getFlatWords(constant.value(), 1)[0], rowCount, hashes);
            } else {
                combineWords(getWords(key, rowCount), rowCount, hashes);
            }
        }
    }

    /**
     * Like hashRows with EXCHANGE_SEED, for reduceHash to receiverCount. Within a run of 2^16 values of a single integer
     * key, every receiverCount-th value goes to the same receiver, so ascending ids arrive with a constant stride, which
     * BatchCodec stores in few bits. The run from 0 is hashed as usual: it holds most keys that have few, spaced values.
     */
    public static void hashForReceivers(Vector[] keys, int rowCount, int receiverCount, long[] hashes) {
        FlatVector values = keys.length == 1 ? Batches.getValues(keys[0]) : null;
        if (!(values instanceof LongVector || values instanceof Int128Vector)) {
            hashRows(keys, rowCount, EXCHANGE_SEED, hashes);
            return;
        }
        long[] words = getWords(keys[0], rowCount);
        long hashPerReceiver = Long.divideUnsigned(-1L, receiverCount);
        for (int row = 0; row < rowCount; row++) {
            long word = words[row];
            long runOffset = word & RUN_MASK & (-(word >>> RUN_BITS) >> 63);
            hashes[row] = combineHash(EXCHANGE_SEED, word - runOffset) + runOffset * hashPerReceiver;
        }
    }

    /** Extends hash, or a seed, by one key. The word of an integer is its value. */
    public static long combineHash(long hash, long word) {
        return mixWord(Long.rotateLeft(hash, 32) ^ word);
    }

    static long mixWord(long word) {
        long product = word * MULTIPLIER;
        return (product ^ (product >>> 32)) * SECOND_MULTIPLIER;
    }

    /** Maps the high bits of hash to 0 to bucketCount - 1. */
    public static int reduceHash(long hash, int bucketCount) {
        return (int) (((hash >>> 32) * bucketCount) >>> 32);
    }

    /** Whether the length bytes at leftStart and at rightStart are equal. */
    static boolean equalBytes(byte[] left, int leftStart, byte[] right, int rightStart, int length) {
        if (length <= 8) {
            return readPrefix(left, leftStart, length) == readPrefix(right, rightStart, length);
        }
        if (length > MAX_WORDWISE_LENGTH) {
            return Arrays.equals(left, leftStart, leftStart + length, right, rightStart, rightStart + length);
        }
        // The last words overlap, so that few branches depend on the length.
        int lastOffset = length - 8;
        long difference = 0;
        int offset = -8;
        do {
            for (int step = 0; step < 4; step++) {
                offset = Math.min(offset + 8, lastOffset);
                difference |= (long) LONG_VIEW.get(left, leftStart + offset)
                        ^ (long) LONG_VIEW.get(right, rightStart + offset);
            }
        } while (offset < lastOffset);
        return difference == 0;
    }

    /** Returns up to 8 bytes as a little-endian number. */
    public static long readPrefix(byte[] data, int start, int length) {
        if (start <= data.length - 8) {
            return (long) LONG_VIEW.get(data, start) & ~(-1L << (4 * length) << (4 * length));
        }
        long word = 0;
        for (int index = 0; index < length; index++) {
            word |= (data[start + index] & 0xFFL) << (8 * index);
        }
        return word;
    }

    private static void combineWord(long word, int rowCount, long[] hashes) {
        for (int row = 0; row < rowCount; row++) {
            hashes[row] = combineHash(hashes[row], word);
        }
    }

    private static void combineWords(long[] words, int rowCount, long[] hashes) {
        for (int row = 0; row < rowCount; row++) {
            hashes[row] = combineHash(hashes[row], words[row]);
        }
    }

    /** Returns an unmixed 64-bit digest of each value. The caller must not modify the array. */
    private static long[] getWords(Vector key, int rowCount) {
        FlatVector values = Batches.getValues(key);
        if (key != values && values.size() < rowCount) {
            return ArrayGather.gatherLongs(getFlatWords(values, values.size()), Batches.getValueIndexes(key), rowCount);
        }
        return getFlatWords(key.toFlat(), rowCount);
    }

    private static long[] getFlatWords(FlatVector key, int rowCount) {
        boolean[] nulls = key.nulls();
        if (nulls == null && key instanceof LongVector vector) {
            return vector.values();
        }
        if (nulls == null && key instanceof Int128Vector vector && vector.high() == null) {
            return vector.low();
        }
        long[] words = new long[rowCount];
        switch (key) {
            case LongVector vector -> System.arraycopy(vector.values(), 0, words, 0, rowCount);
            case BytesVector vector -> digestStrings(vector, words);
            case DoubleVector vector ->
                Arrays.setAll(words, row -> Double.doubleToLongBits(vector.values()[row] + 0.0));
            case Int128Vector vector ->
                Arrays.setAll(
                        words,
                        row -> vector.low()[row] + (vector.getHigh(row) - (vector.low()[row] >> 63)) * MULTIPLIER);
            case ObjectVector vector -> Arrays.setAll(words, vector::hashRow);
            case NestedVector vector -> Arrays.setAll(words, row -> NestedValues.hashRow(vector, row));
        }
        if (nulls != null) {
            for (int row = 0; row < rowCount; row++) {
                words[row] = nulls[row] ? NULL_WORD : words[row];
            }
        }
        return words;
    }

    private static void digestStrings(BytesVector strings, long[] words) {
        byte[] data = strings.data();
        int[] starts = strings.starts();
        int[] lengths = strings.lengths();
        for (int row = 0; row < words.length; row++) {
            int start = starts[row];
            int length = lengths[row];
            long digest = length * SECOND_MULTIPLIER;
            if (length <= 8) {
                words[row] = digest ^ readPrefix(data, start, length);
                continue;
            }
            int lastStart = start + length - 8;
            for (int position = start; position < lastStart; position += 8) {
                long word = digest ^ (long) LONG_VIEW.get(data, position);
                digest = word * MULTIPLIER ^ Math.unsignedMultiplyHigh(word, MULTIPLIER);
            }
            words[row] = digest ^ (long) LONG_VIEW.get(data, lastStart);
        }
    }
}
