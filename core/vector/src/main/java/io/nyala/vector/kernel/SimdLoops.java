package io.nyala.vector.kernel;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ULE;
import static jdk.incubator.vector.VectorOperators.XOR;

import io.nyala.vector.RowRanges;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The only code that uses the Vector API, for 8 or 16 lanes of ints. Each loop handles a positive number of whole vectors, or of
 * whole words of a bitmap.
 *
 * <p>A vector that crosses a call is allocated, so the loops share no code, and bin/jvm.options keeps them from being inlined. A
 * branch that has never been taken discards the compiled code, so they have none that depends on the data. A vector that changes from one iteration
 * to the next is cast to its exact class, which C2 would otherwise know only from profiles that may not exist yet.
 */
final class SimdLoops {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = INTS.withLanes(long.class);
    private static final VectorSpecies<Byte> BYTES = INTS.withLanes(byte.class);

    static final int LANE_COUNT = INTS.length();
    static final int VECTOR_BYTES = BYTES.length();

    private static final int LONG_LANE_COUNT = LONGS.length();
    private static final int LANE_BITS = (1 << LANE_COUNT) - 1;
    private static final int LONG_LANE_BITS = (1 << LONG_LANE_COUNT) - 1;
    private static final int[] LANES = RowRanges.getRange(0, LANE_COUNT);

    /** AVX2 has no mask registers, and permutes by these source lanes for each mask faster than it compresses and expands. */
    private static final int[] COMPRESSED_LANES = new int[256 * 8];

    private static final int[] COMPRESSED_LANE_PAIRS = new int[16 * 8];

    /** -1 for a lane whose bit is clear. */
    private static final int[] EXPANDED_LANES = new int[256 * 8];

    static {
        for (int mask = 0; mask < 256; mask++) {
            for (int lane = 0; lane < 8; lane++) {
                int rank = Integer.bitCount(mask & ~(-1 << lane));
                boolean isSet = (mask >>> lane & 1) != 0;
                EXPANDED_LANES[8 * mask + lane] = isSet ? rank : -1;
                if (isSet) {
                    COMPRESSED_LANES[8 * mask + rank] = lane;
                }
                if (isSet && mask < 16) {
                    COMPRESSED_LANE_PAIRS[8 * mask + 2 * rank] = 2 * lane;
                    COMPRESSED_LANE_PAIRS[8 * mask + 2 * rank + 1] = 2 * lane + 1;
                }
            }
        }
    }

    private SimdLoops() {}

    /** @param shift the position of the first value in bytes[start], below 8 */
    static void unpackInts(byte[] bytes, int start, int shift, int bitWidth, int[] target, int from, int to) {
        IntVector firstBits = IntVector.fromArray(INTS, LANES, 0).mul(bitWidth).add(shift);
        IntVector lowWords = firstBits.lanewise(LSHR, 5);
        IntVector highWords = lowWords.add(1);
        IntVector highShifts = firstBits.not();
        int mask = ~(-1 << bitWidth);
        int step = bitWidth * (LANE_COUNT / 8);
        for (int index = from, position = start; index < to; index += LANE_COUNT, position += step) {
            IntVector words = ByteVector.fromArray(BYTES, bytes, position).reinterpretAsInts();
            lowWords.selectFrom(words)
                    .lanewise(LSHR, firstBits)
                    .or(highWords.selectFrom(words).lanewise(LSHL, 1).lanewise(LSHL, highShifts))
                    .and(mask)
                    .intoArray(target, index);
        }
    }

    /** Permutes pairs of ints, since AVX2 cannot permute longs by a vector of indexes. */
    static void sumDeltas(
            byte[] bytes,
            int start,
            int shift,
            int bitWidth,
            long minDelta,
            long lastValue,
            long[] target,
            int from,
            int to) {
        IntVector lanes = IntVector.fromArray(INTS, LANES, 0);
        IntVector halves = lanes.and(1);
        IntVector offsets = lanes.lanewise(LSHR, 1).mul(bitWidth);
        IntVector firstBits = offsets.add(shift);
        int stepBits = bitWidth * LONG_LANE_COUNT;
        // Four values may end in the middle of a byte, so that two positions alternate.
        IntVector toggledBits = offsets.add((shift + stepBits) & 7).lanewise(XOR, firstBits);
        IntVector lastLanes = halves.add(LANE_COUNT - 2);
        LongVector longLanes = lanes.reinterpretAsLongs().lanewise(LSHR, 33);
        VectorMask<Long> fromLane1 = longLanes.compare(VectorOperators.GT, 0);
        VectorMask<Long> fromLane2 = longLanes.compare(VectorOperators.GT, 1);
        VectorMask<Long> fromLane4 = longLanes.compare(VectorOperators.GT, 3);
        LongVector carry = LongVector.broadcast(LONGS, lastValue);
        long mask = ~(-1L << bitWidth);
        for (int index = from, bit = shift; index < to; index += LONG_LANE_COUNT, bit += stepBits) {
            carry = (LongVector) LONGS.vectorType().cast(carry);
            firstBits = (IntVector) INTS.vectorType().cast(firstBits);
            IntVector words =
                    ByteVector.fromArray(BYTES, bytes, start + (bit >>> 3)).reinterpretAsInts();
            LongVector sums = firstBits
                    .lanewise(LSHR, 5)
                    .add(halves)
                    .selectFrom(words)
                    .reinterpretAsLongs()
                    .lanewise(LSHR, firstBits.reinterpretAsLongs().and(31))
                    .and(mask)
                    .add(minDelta);
            sums = sums.add(lanes.sub(2).selectFrom(sums.reinterpretAsInts()).reinterpretAsLongs(), fromLane1);
            sums = sums.add(lanes.sub(4).selectFrom(sums.reinterpretAsInts()).reinterpretAsLongs(), fromLane2);
            if (LONG_LANE_COUNT == 8) {
                sums = sums.add(
                        lanes.sub(8).selectFrom(sums.reinterpretAsInts()).reinterpretAsLongs(), fromLane4);
            } else {
                firstBits = firstBits.lanewise(XOR, toggledBits);
            }
            sums.add(carry).intoArray(target, index);
            carry = carry.add(lastLanes.selectFrom(sums.reinterpretAsInts()).reinterpretAsLongs());
        }
    }

    static void sumIntDeltas(
            byte[] bytes,
            int start,
            int shift,
            int bitWidth,
            int minDelta,
            int lastValue,
            int[] target,
            int from,
            int to) {
        IntVector lanes = IntVector.fromArray(INTS, LANES, 0);
        IntVector firstBits = lanes.mul(bitWidth).add(shift);
        IntVector lowWords = firstBits.lanewise(LSHR, 5);
        IntVector highWords = lowWords.add(1);
        IntVector highShifts = firstBits.not();
        IntVector lastLanes = IntVector.broadcast(INTS, LANE_COUNT - 1);
        IntVector carry = IntVector.broadcast(INTS, lastValue);
        int mask = ~(-1 << bitWidth);
        int step = bitWidth * (LANE_COUNT / 8);
        for (int index = from, position = start; index < to; index += LANE_COUNT, position += step) {
            carry = (IntVector) INTS.vectorType().cast(carry);
            IntVector words = ByteVector.fromArray(BYTES, bytes, position).reinterpretAsInts();
            IntVector sums = lowWords.selectFrom(words)
                    .lanewise(LSHR, firstBits)
                    .or(highWords.selectFrom(words).lanewise(LSHL, 1).lanewise(LSHL, highShifts))
                    .and(mask)
                    .add(minDelta);
            sums = sums.add(sums.reinterpretAsLongs().lanewise(LSHL, 32).reinterpretAsInts());
            // A lane in the upper half of a group of 4, 8 or 16 lanes adds the last lane of the lower half.
            sums = sums.add(lanes.and(-4)
                    .add(1)
                    .selectFrom(sums)
                    .and(lanes.lanewise(LSHL, 30).lanewise(ASHR, 31)));
            sums = sums.add(lanes.and(-8)
                    .add(3)
                    .selectFrom(sums)
                    .and(lanes.lanewise(LSHL, 29).lanewise(ASHR, 31)));
            if (LANE_COUNT == 16) {
                sums = sums.add(lastLanes
                        .sub(8)
                        .selectFrom(sums)
                        .and(lanes.lanewise(LSHL, 28).lanewise(ASHR, 31)));
            }
            sums.add(carry).intoArray(target, index);
            carry = carry.add(lastLanes.selectFrom(sums));
        }
    }

    static void fillSequence(long delta, long lastValue, long[] target, int from, int to) {
        LongVector longLanes =
                IntVector.fromArray(INTS, LANES, 0).reinterpretAsLongs().lanewise(LSHR, 33);
        LongVector values = longLanes.mul(delta).add(lastValue + delta);
        for (int index = from; index < to; index += LONG_LANE_COUNT) {
            values = (LongVector) LONGS.vectorType().cast(values);
            values.intoArray(target, index);
            values = values.add(delta * LONG_LANE_COUNT);
        }
    }

    /** Appends the bits of set, which is one vector, at count packed ids to bits. Returns 0 unless one exceeds maxId. */
    static long matchPackedIds(
            byte[] bytes,
            int start,
            int shift,
            int bitWidth,
            int count,
            int[] set,
            int maxId,
            long[] bits,
            int firstBit) {
        IntVector firstBits = IntVector.fromArray(INTS, LANES, 0).mul(bitWidth).add(shift);
        IntVector lowWords = firstBits.lanewise(LSHR, 5);
        IntVector highWords = lowWords.add(1);
        IntVector highShifts = firstBits.not();
        IntVector setWords = IntVector.fromArray(INTS, set, 0);
        long excessBits = 0;
        int mask = ~(-1 << bitWidth);
        int step = bitWidth * (LANE_COUNT / 8);
        int wordIndex = firstBit >>> 6;
        long pendingBits = bits[wordIndex];
        for (int index = 0, position = start; index < count; index += Long.SIZE) {
            long matches = 0;
            for (int bit = 0; bit < Long.SIZE; bit += LANE_COUNT, position += step) {
                IntVector words = ByteVector.fromArray(BYTES, bytes, position).reinterpretAsInts();
                IntVector ids = lowWords.selectFrom(words)
                        .lanewise(LSHR, firstBits)
                        .or(highWords.selectFrom(words).lanewise(LSHL, 1).lanewise(LSHL, highShifts))
                        .and(mask);
                excessBits |= ids.compare(VectorOperators.GT, maxId).toLong();
                matches |= ids.lanewise(LSHR, 5)
                                .selectFrom(setWords)
                                .lanewise(LSHL, ids)
                                .lt(0)
                                .toLong()
                        << bit;
            }
            bits[wordIndex++] = pendingBits | matches << firstBit;
            pendingBits = matches >>> 1 >>> ~firstBit;
        }
        bits[wordIndex] = pendingBits;
        return excessBits;
    }

    /** Like matchPackedIds, for a set of eight vectors. */
    static long matchPackedIdsInLargeSet(
            byte[] bytes,
            int start,
            int shift,
            int bitWidth,
            int count,
            int[] set,
            int maxId,
            long[] bits,
            int firstBit) {
        IntVector firstBits = IntVector.fromArray(INTS, LANES, 0).mul(bitWidth).add(shift);
        IntVector lowWords = firstBits.lanewise(LSHR, 5);
        IntVector highWords = lowWords.add(1);
        IntVector highShifts = firstBits.not();
        long excessBits = 0;
        int mask = ~(-1 << bitWidth);
        int step = bitWidth * (LANE_COUNT / 8);
        int wordIndex = firstBit >>> 6;
        long pendingBits = bits[wordIndex];
        for (int index = 0, position = start; index < count; index += Long.SIZE) {
            long matches = 0;
            for (int bit = 0; bit < Long.SIZE; bit += LANE_COUNT, position += step) {
                IntVector words = ByteVector.fromArray(BYTES, bytes, position).reinterpretAsInts();
                IntVector ids = lowWords.selectFrom(words)
                        .lanewise(LSHR, firstBits)
                        .or(highWords.selectFrom(words).lanewise(LSHL, 1).lanewise(LSHL, highShifts))
                        .and(mask);
                excessBits |= ids.compare(VectorOperators.GT, maxId).toLong();
                IntVector indexes = ids.lanewise(LSHR, 5);
                IntVector setWords = indexes.selectFrom(IntVector.fromArray(INTS, set, 0));
                for (int offset = LANE_COUNT; offset < 8 * LANE_COUNT; offset += LANE_COUNT) {
                    setWords = (IntVector) INTS.vectorType().cast(setWords);
                    setWords = setWords.blend(
                            indexes.selectFrom(IntVector.fromArray(INTS, set, offset)),
                            indexes.compare(VectorOperators.GT, offset - 1));
                }
                setWords = (IntVector) INTS.vectorType().cast(setWords);
                matches |= setWords.lanewise(LSHL, ids).lt(0).toLong() << bit;
            }
            bits[wordIndex++] = pendingBits | matches << firstBit;
            pendingBits = matches >>> 1 >>> ~firstBit;
        }
        bits[wordIndex] = pendingBits;
        return excessBits;
    }

    static void matchRange(long[] values, int rowCount, long start, long width, long[] bits) {
        for (int row = 0; row < rowCount; row += Long.SIZE) {
            long matches = 0;
            for (int bit = 0; bit < Long.SIZE; bit += LONG_LANE_COUNT) {
                matches |= LongVector.fromArray(LONGS, values, row + bit)
                                .sub(start)
                                .compare(ULE, width)
                                .toLong()
                        << bit;
            }
            bits[row >>> 6] = matches;
        }
    }

    static int selectRows(long[] bits, int rowCount, int[] selectedRows) {
        IntVector lanes = IntVector.fromArray(INTS, LANES, 0);
        int count = 0;
        for (int row = 0; row < rowCount; row += LANE_COUNT) {
            int mask = (int) (bits[row >>> 6] >>> row) & LANE_BITS;
            if (LANE_COUNT == 8) {
                IntVector.fromArray(INTS, COMPRESSED_LANES, 8 * mask).add(row).intoArray(selectedRows, count);
            } else {
                lanes.compress(VectorMask.fromLong(INTS, mask)).add(row).intoArray(selectedRows, count);
            }
            count += Integer.bitCount(mask);
        }
        return count;
    }

    static int compressInts(int[] values, long[] bits, int firstWord, int rowCount, int[] target, int targetCount) {
        int count = targetCount;
        for (int row = 0; row < rowCount; row += LANE_COUNT) {
            int mask = (int) (bits[firstWord + (row >>> 6)] >>> row) & LANE_BITS;
            IntVector vector = IntVector.fromArray(INTS, values, row);
            if (LANE_COUNT == 8) {
                IntVector.fromArray(INTS, COMPRESSED_LANES, 8 * mask)
                        .selectFrom(vector)
                        .intoArray(target, count);
            } else {
                vector.compress(VectorMask.fromLong(INTS, mask)).intoArray(target, count);
            }
            count += Integer.bitCount(mask);
        }
        return count;
    }

    static int compressLongs(long[] values, long[] bits, int firstWord, int rowCount, long[] target, int targetCount) {
        int count = targetCount;
        for (int row = 0; row < rowCount; row += LONG_LANE_COUNT) {
            int mask = (int) (bits[firstWord + (row >>> 6)] >>> row) & LONG_LANE_BITS;
            LongVector vector = LongVector.fromArray(LONGS, values, row);
            if (LANE_COUNT == 8) {
                IntVector.fromArray(INTS, COMPRESSED_LANE_PAIRS, 8 * mask)
                        .selectFrom(vector.reinterpretAsInts())
                        .reinterpretAsLongs()
                        .intoArray(target, count);
            } else {
                vector.compress(VectorMask.fromLong(LONGS, mask)).intoArray(target, count);
            }
            count += Integer.bitCount(mask);
        }
        return count;
    }

    /** Returns the number of values that it has used. */
    static int expandInts(int[] values, long[] bits, int rowCount, int filler, int[] target) {
        int count = 0;
        for (int row = 0; row < rowCount; row += LANE_COUNT) {
            int mask = (int) (bits[row >>> 6] >>> row) & LANE_BITS;
            IntVector vector = IntVector.fromArray(INTS, values, count).lanewise(XOR, filler);
            if (LANE_COUNT == 8) {
                IntVector sources = IntVector.fromArray(INTS, EXPANDED_LANES, 8 * mask);
                vector = sources.selectFrom(vector)
                        .and(sources.lanewise(ASHR, 31).not());
            } else {
                vector = vector.expand(VectorMask.fromLong(INTS, mask));
            }
            vector.lanewise(XOR, filler).intoArray(target, row);
            count += Integer.bitCount(mask);
        }
        return count;
    }
}
