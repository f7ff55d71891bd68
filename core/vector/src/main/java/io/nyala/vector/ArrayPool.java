package io.nyala.vector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;

/**
 * Provides the arrays of one batch at a time. A reused array is still in the processor's cache, whereas a new one is cleared in
 * main memory and evicts hash tables. An array may be longer than requested, and its content is arbitrary. Confined to one
 * thread at a time. See journal/batch-reuse.md.
 */
public final class ArrayPool {
    /** Allocates every array at its exact length. Thread-safe. */
    public static final ArrayPool UNPOOLED = new ArrayPool(0);

    /** The length of the scratch arrays, which fit the first-level cache. */
    public static final int SCRATCH_LENGTH = 1024;

    private static final long MAX_RETAINED_BYTES = 1 << 20;

    /** With assertions, as in tests, every array is too long and holds extreme values, also once it is recycled. */
    private static final boolean POISONS_ARRAYS = ArrayPool.class.desiredAssertionStatus();

    private static final int EXCESS_LENGTH = POISONS_ARRAYS ? 7 : 0;

    private final long maxRetainedBytes;
    private final TypedArrays<long[]> longs = new TypedArrays<>(
            long[]::new, array -> array.length, Long.BYTES, array -> Arrays.fill(array, Long.MAX_VALUE));
    private final TypedArrays<int[]> ints = new TypedArrays<>(
            int[]::new, array -> array.length, Integer.BYTES, array -> Arrays.fill(array, Integer.MAX_VALUE));
    private final TypedArrays<double[]> doubles = new TypedArrays<>(
            double[]::new, array -> array.length, Double.BYTES, array -> Arrays.fill(array, Double.NaN));
    private long[] scratchLongs = new long[0];
    private int[] scratchInts = new int[0];
    private long retainedBytes;

    public ArrayPool() {
        this(MAX_RETAINED_BYTES);
    }

    private ArrayPool(long maxRetainedBytes) {
        this.maxRetainedBytes = maxRetainedBytes;
    }

    public long[] takeLongs(int minLength) {
        return longs.takeArray(minLength);
    }

    public int[] takeInts(int minLength) {
        return ints.takeArray(minLength);
    }

    public double[] takeDoubles(int minLength) {
        return doubles.takeArray(minLength);
    }

    /** Returns an array that all callers share, so its content does not outlast a call of theirs. minLength is at most SCRATCH_LENGTH. */
    public long[] getScratchLongs(int minLength) {
        if (this == UNPOOLED) {
            return new long[minLength];
        }
        scratchLongs = scratchLongs.length < minLength ? new long[SCRATCH_LENGTH] : scratchLongs;
        return scratchLongs;
    }

    /** As getScratchLongs. */
    public int[] getScratchInts(int minLength) {
        if (this == UNPOOLED) {
            return new int[minLength];
        }
        scratchInts = scratchInts.length < minLength ? new int[SCRATCH_LENGTH] : scratchInts;
        return scratchInts;
    }

    /** Like vector.gatherRows, with numbers and dictionary ids in arrays of this pool. */
    public Vector gatherRows(Vector vector, int[] rows, int rowCount) {
        if (vector instanceof DictionaryVector encoded) {
            return new DictionaryVector(
                    encoded.dictionary(),
                    ArrayGather.gatherInts(encoded.ids(), rows, rowCount, takeInts(rowCount)),
                    rowCount);
        } else if (vector instanceof LongVector flat) {
            return new LongVector(
                    ArrayGather.gatherLongs(flat.values(), rows, rowCount, takeLongs(rowCount)),
                    ArrayGather.gatherNulls(flat.nulls(), rows, rowCount),
                    rowCount);
        }
        return vector.gatherRows(rows, rowCount);
    }

    /** Allows all arrays that have been taken to be taken again. No user may read them afterwards. */
    public void recycleArrays() {
        longs.recycleArrays();
        ints.recycleArrays();
        doubles.recycleArrays();
    }

    /** Transfers the ownership of all arrays to their users. */
    public void detachArrays() {
        longs.arrays.clear();
        ints.arrays.clear();
        doubles.arrays.clear();
        recycleArrays();
        retainedBytes = 0;
    }

    public long getRetainedBytes() {
        return retainedBytes;
    }

    /** Consecutive batches take their arrays in the same order, so each request is compared with only one array. */
    private final class TypedArrays<T> {
        private final List<T> arrays = new ArrayList<>();
        private final IntFunction<T> allocator;
        private final ToIntFunction<T> lengthReader;
        private final long entryBytes;
        private final Consumer<T> poisoner;
        private int takenCount;

        TypedArrays(IntFunction<T> allocator, ToIntFunction<T> lengthReader, long entryBytes, Consumer<T> poisoner) {
            this.allocator = allocator;
            this.lengthReader = lengthReader;
            this.entryBytes = entryBytes;
            this.poisoner = poisoner;
        }

        void recycleArrays() {
            if (POISONS_ARRAYS) {
                arrays.stream().limit(takenCount).forEach(poisoner);
            }
            takenCount = 0;
        }

        T takeArray(int minLength) {
            boolean hasArray = takenCount < arrays.size();
            int oldLength = hasArray ? lengthReader.applyAsInt(arrays.get(takenCount)) : 0;
            if (!hasArray || oldLength < minLength) {
                long newLength = (long) minLength + oldLength / 8 + EXCESS_LENGTH;
                long newRetainedBytes = retainedBytes + (newLength - oldLength) * entryBytes;
                if (newRetainedBytes >= maxRetainedBytes) {
                    return allocator.apply(minLength);
                }
                T array = allocator.apply((int) newLength);
                if (POISONS_ARRAYS) {
                    poisoner.accept(array);
                }
                if (hasArray) {
                    arrays.set(takenCount, array);
                } else {
                    arrays.add(array);
                }
                retainedBytes = newRetainedBytes;
            }
            return arrays.get(takenCount++);
        }
    }
}
