package io.nyala.parquet.encoding;

/** Writes what HybridDecoder reads. It prefers long bit-packed runs, since every run costs the decoder a branch. */
public final class HybridEncoder {
    private static final int GROUP_SIZE = 8;
    private static final int MIN_REPEAT_COUNT = 64;

    private HybridEncoder() {}

    public static int getBitWidth(long maxValue) {
        return Long.SIZE - Long.numberOfLeadingZeros(maxValue);
    }

    public static void writeValues(ByteSink output, long[] values, int count, int bitWidth) {
        int packedStart = 0;
        for (int index = 0; index < count; ) {
            int end = index + 1;
            while (end < count && values[end] == values[index]) {
                end++;
            }
            if (end - index < MIN_REPEAT_COUNT) {
                index += GROUP_SIZE;
            } else {
                writePackedRun(output, values, packedStart, index, bitWidth);
                writeRepeatedRun(output, values[index], end - index, bitWidth);
                packedStart = end;
                index = end;
            }
        }
        writePackedRun(output, values, packedStart, count, bitWidth);
    }

    public static void writeRepeatedRun(ByteSink output, long value, int count, int bitWidth) {
        output.writeVarint((long) count << 1);
        output.writeNumber(value, Math.ceilDiv(bitWidth, 8));
    }

    private static void writePackedRun(ByteSink output, long[] values, int from, int to, int bitWidth) {
        if (from < to) {
            int groupCount = Math.ceilDiv(to - from, GROUP_SIZE);
            output.writeVarint((long) groupCount << 1 | 1);
            output.writePackedValues(values, from, to, bitWidth, groupCount * GROUP_SIZE);
        }
    }
}
