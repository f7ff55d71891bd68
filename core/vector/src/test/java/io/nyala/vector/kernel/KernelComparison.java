package io.nyala.vector.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.nyala.vector.RowBitmaps;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Compares kernels with a computation of single bits and values, on seeded inputs in arrays of the least allowed length. */
final class KernelComparison {
    private static final int PADDING_BYTES = 16;
    private static final int MAX_COUNT = 700;

    private final Kernels kernels;
    private final Random random = new Random(1);
    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private long allocatedBytes;

    KernelComparison(Kernels kernels) {
        this.kernels = kernels;
    }

    /** Waits for the compiled SIMD kernels, and compares them. The argument is the maximum number of lanes. */
    public static void main(String[] arguments) throws InterruptedException {
        KernelSwitch.startActivation().join();
        assertThat(Kernels.getActive()).isInstanceOf(SimdKernels.class);
        assertThat(SimdLoops.LANE_COUNT).isLessThanOrEqualTo(Integer.parseInt(arguments[0]));
        KernelComparison comparison = new KernelComparison(Kernels.getActive());
        // The first round links the scalar code.
        comparison.compareAll(1);
        comparison.allocatedBytes = 0;
        comparison.compareAll(40);
        assertThat(comparison.allocatedBytes).as("bytes that kernels allocated").isZero();
    }

    void compareAll(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            for (int bitWidth = 0; bitWidth <= Long.SIZE; bitWidth++) {
                compareDeltas(bitWidth);
                compareUnpacking(bitWidth % 33);
                compareIdMatches(1 + bitWidth % IdMatcher.MAX_BIT_WIDTH);
                compareRanges();
                compareSelections();
            }
        }
    }

    private void compareUnpacking(int bitWidth) {
        Packed input = packValues(bitWidth, random.longs(chooseCount()).toArray());
        int count = input.values.length;
        int from = random.nextInt(20);
        int[] target = new int[from + count + random.nextInt(2) * 20];
        runKernel(() -> kernels.unpackInts(input.bytes, input.start, bitWidth, input.firstIndex, count, target, from));
        assertThat(Arrays.copyOf(target, from + count))
                .as("bitWidth %d", bitWidth)
                .isEqualTo(LongStream.concat(LongStream.of(new long[from]), LongStream.of(input.values))
                        .mapToInt(value -> (int) value)
                        .toArray());
    }

    private void compareDeltas(int bitWidth) {
        Packed input = packValues(bitWidth, random.longs(chooseCount()).toArray());
        int count = input.values.length;
        int from = random.nextInt(20);
        long minDelta = chooseLong();
        long lastValue = chooseLong();
        long[] target = new long[from + count + random.nextInt(2) * 20];
        runKernel(() -> kernels.sumDeltas(
                input.bytes, input.start, bitWidth, input.firstIndex, count, minDelta, lastValue, target, from));
        long[] expected = new long[from + count];
        for (int index = 0; index < count; index++) {
            expected[from + index] =
                    (index == 0 ? lastValue : expected[from + index - 1]) + minDelta + input.values[index];
        }
        assertThat(Arrays.copyOf(target, from + count))
                .as("bitWidth %d", bitWidth)
                .isEqualTo(expected);
        if (bitWidth <= Integer.SIZE) {
            int[] ints = new int[target.length];
            runKernel(() -> kernels.sumIntDeltas(
                    input.bytes,
                    input.start,
                    bitWidth,
                    input.firstIndex,
                    count,
                    (int) minDelta,
                    (int) lastValue,
                    ints,
                    from));
            assertThat(Arrays.copyOf(ints, from + count))
                    .as("bitWidth %d", bitWidth)
                    .isEqualTo(LongStream.of(expected)
                            .mapToInt(value -> (int) value)
                            .toArray());
        }
    }

    private void compareIdMatches(int bitWidth) {
        int entryCount = random.nextBoolean() ? 1 << bitWidth : 1 + random.nextInt(1 << bitWidth);
        byte[] entryFlags = new byte[entryCount];
        IntStream.range(0, entryCount).forEach(id -> entryFlags[id] = (byte) random.nextInt(2));
        long[] ids = random.longs(chooseCount(), 0, entryCount).toArray();
        boolean hasInvalidId = entryCount < 1 << bitWidth && ids.length > 0 && random.nextInt(3) == 0;
        if (hasInvalidId) {
            ids[random.nextInt(ids.length)] = random.nextBoolean() ? entryCount : (1 << bitWidth) - 1;
        }
        Packed input = packValues(bitWidth, ids);
        int firstBit = random.nextInt(130);
        IdMatcher matcher = new IdMatcher(entryFlags, entryCount, bitWidth);
        long[] bits = new long[RowBitmaps.getWordCount(firstBit + ids.length)];
        // The matcher allocates its tables at their first use.
        assertThat(kernels.matchIds(matcher, input.bytes, input.start, input.firstIndex, ids.length, bits, firstBit))
                .isEqualTo(!hasInvalidId);
        if (!hasInvalidId) {
            Arrays.fill(bits, 0);
            RowBitmaps.appendOnes(bits, 0, firstBit);
            runKernel(() ->
                    kernels.matchIds(matcher, input.bytes, input.start, input.firstIndex, ids.length, bits, firstBit));
            assertThat(bits)
                    .as("bitWidth %d", bitWidth)
                    .isEqualTo(createBits(
                            firstBit + ids.length,
                            bit -> bit < firstBit || entryFlags[(int) ids[bit - firstBit]] == 1));
        }
    }

    private void compareRanges() {
        long start = chooseLong();
        long anyWidth = chooseLong();
        long width = anyWidth == -1 ? -2 : anyWidth;
        long[] values = LongStream.generate(() -> random.nextInt(3) * start + random.nextInt(2) * width + chooseLong())
                .limit(chooseCount())
                .toArray();
        long[] bits = new long[RowBitmaps.getWordCount(values.length)];
        Arrays.fill(bits, 0, Math.ceilDiv(values.length, Long.SIZE), random.nextLong());
        runKernel(() -> kernels.matchRange(values, values.length, start, width, bits));
        assertThat(bits)
                .isEqualTo(createBits(values.length, row -> Long.compareUnsigned(values[row] - start, width) <= 0));
    }

    private void compareSelections() {
        int rowCount = chooseCount();
        double density = random.nextDouble(-0.2, 1.2);
        int[] rows = IntStream.range(0, rowCount)
                .filter(_ -> random.nextDouble() < density)
                .toArray();
        long[] bits = createBits(rowCount, row -> Arrays.binarySearch(rows, row) >= 0);
        int spareLength = rows.length + Kernels.SPARE_COUNT;
        int[] counts = new int[3];

        int[] selectedRows = new int[Math.min(rowCount, spareLength)];
        runKernel(() -> counts[0] = kernels.selectRows(bits, rowCount, selectedRows));
        assertThat(Arrays.copyOf(selectedRows, counts[0])).isEqualTo(rows);

        // The bits before and after the compressed rows are set.
        long[] laterBits = createBits(
                rowCount + 200, row -> row < 128 || row >= 128 + rowCount || Arrays.binarySearch(rows, row - 128) >= 0);
        int[] ints = random.ints(rowCount).toArray();
        int[] compressedInts = new int[3 + spareLength];
        runKernel(() -> counts[1] = kernels.compressInts(ints, laterBits, 128, rowCount, compressedInts, 3));
        assertThat(Arrays.copyOfRange(compressedInts, 3, counts[1]))
                .isEqualTo(IntStream.of(rows).map(row -> ints[row]).toArray());

        long[] longs = random.longs(rowCount).toArray();
        long[] compressedLongs = new long[3 + spareLength];
        runKernel(() -> counts[2] = kernels.compressLongs(longs, laterBits, 128, rowCount, compressedLongs, 3));
        assertThat(Arrays.copyOfRange(compressedLongs, 3, counts[2]))
                .isEqualTo(IntStream.of(rows).mapToLong(row -> longs[row]).toArray());

        int[] values = random.ints(spareLength).toArray();
        int filler = random.nextInt();
        int[] expanded = new int[rowCount];
        runKernel(() -> kernels.expandInts(values, bits, rowCount, filler, expanded));
        assertThat(expanded)
                .isEqualTo(IntStream.range(0, rowCount)
                        .map(row -> Arrays.binarySearch(rows, row))
                        .map(index -> index < 0 ? filler : values[index])
                        .toArray());
    }

    private void runKernel(Runnable call) {
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        call.run();
        allocatedBytes += threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    static long[] createBits(int rowCount, IntPredicate isSet) {
        BitSet bits = new BitSet();
        IntStream.range(0, rowCount).filter(isSet).forEach(bits::set);
        return Arrays.copyOf(bits.toLongArray(), RowBitmaps.getWordCount(rowCount));
    }

    private int chooseCount() {
        return random.nextInt(MAX_COUNT) & (random.nextInt(4) == 0 ? -Long.SIZE : random.nextBoolean() ? 31 : -1);
    }

    private long chooseLong() {
        return switch (random.nextInt(4)) {
            case 0 -> random.nextLong();
            case 1 -> Long.MAX_VALUE + random.nextLong(-2, 3);
            default -> random.nextLong(-2, 3);
        };
    }

    private record Packed(byte[] bytes, int start, int firstIndex, long[] values) {}

    /** Packs the lowest bits of values between random bits. */
    private Packed packValues(int bitWidth, long[] values) {
        int start = random.nextInt(9);
        int firstIndex = random.nextInt(20);
        int usedBytes = Math.ceilDiv((firstIndex + values.length) * bitWidth, 8);
        byte[] bytes = new byte[start + usedBytes + PADDING_BYTES + random.nextInt(2) * random.nextInt(200)];
        random.nextBytes(bytes);
        for (int index = 0; index < values.length * bitWidth; index++) {
            int bit = 8 * start + firstIndex * bitWidth + index;
            long valueBit = values[index / bitWidth] >>> (index % bitWidth) & 1;
            bytes[bit / 8] = (byte) ((bytes[bit / 8] & ~(1 << (bit % 8))) | valueBit << (bit % 8));
        }
        long mask = bitWidth == 0 ? 0 : -1L >>> -bitWidth;
        return new Packed(
                bytes,
                start,
                firstIndex,
                LongStream.of(values).map(value -> value & mask).toArray());
    }
}
