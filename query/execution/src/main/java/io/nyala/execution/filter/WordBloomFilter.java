package io.nyala.execution.filter;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.hash.KeyHasher;
import io.nyala.execution.hash.LongRange;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** A Bloom filter that sets three bits of one word per value, so that a test reads one cache line. */
public record WordBloomFilter(long[] words, LongRange range) implements BoundedFilter {
    private static final int ROWS_PER_WORD = 4;
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    public static long[] allocateWords(int rowCount, MemoryReservation reservation) {
        int wordCount = rowCount / ROWS_PER_WORD + 64;
        reservation.addBytes(wordCount * 8L);
        return new long[wordCount];
    }

    public static void addValues(long[] words, Vector key, boolean isConcurrent) {
        long[] hashes = new long[key.size()];
        KeyHasher.hashRows(new Vector[] {key}, hashes.length, KeyHasher.TABLE_SEED, hashes);
        for (long hash : hashes) {
            int wordIndex = KeyHasher.reduceHash(hash, words.length);
            long bits = getBits(hash);
            if (!isConcurrent) {
                words[wordIndex] |= bits;
            } else if ((words[wordIndex] & bits) != bits) {
                long _ = (long) WORDS.getAndBitwiseOr(words, wordIndex, bits);
            }
        }
    }

    @Override
    public int filterRows(Vector vector, int[] rows, int rowCount, int[] selectedRows) {
        if (vector instanceof LongVector longs && longs.nulls() == null) {
            return filterLongs(longs.values(), rows, rowCount, selectedRows);
        }
        Vector key =
                RowRanges.isSequence(rows) && rowCount == vector.size() ? vector : vector.gatherRows(rows, rowCount);
        long[] hashes = new long[rowCount];
        KeyHasher.hashRows(new Vector[] {key}, rowCount, KeyHasher.TABLE_SEED, hashes);
        boolean hasNulls = Batches.getValues(key).nulls() != null;
        int selectedCount = 0;
        for (int index = 0; index < rowCount; index++) {

            selectedRows[selectedCount] = rows[index];
            selectedCount += hasNulls && key.isNull(index) ? 0 : testHash(hashes[index]);
        }
        return selectedCount;
    }

    private int filterLongs(long[] values, int[] rows, int rowCount, int[] selectedRows) {
        int selectedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            selectedRows[selectedCount] = row;
            selectedCount += testHash(KeyHasher.combineHash(KeyHasher.TABLE_SEED, values[row]));
        }
        return selectedCount;
    }

    /** Returns 1 if hash may have been added, and otherwise 0. */
    private int testHash(long hash) {
        long missingBits = getBits(hash) & ~words[KeyHasher.reduceHash(hash, words.length)];
        return (Long.bitCount(missingBits) - 1) >>> 31;
    }

    private static long getBits(long hash) {
        return 1L << (hash >>> 26) | 1L << (hash >>> 20) | 1L << (hash >>> 14);
    }
}
