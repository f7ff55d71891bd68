package io.nyala.parquet.encoding;

/** Writes DELTA_BINARY_PACKED. */
public final class DeltaEncoder {
    private static final int MINIBLOCK_COUNT = 4;
    private static final int MINIBLOCK_SIZE = 256;
    private static final int BLOCK_SIZE = MINIBLOCK_COUNT * MINIBLOCK_SIZE;

    private DeltaEncoder() {}

    /** Arithmetic wraps at 32 bits if isInt32, and otherwise at 64. */
    public static void writeValues(ByteSink output, long[] values, int count, boolean isInt32) {
        output.writeVarint(BLOCK_SIZE);
        output.writeVarint(MINIBLOCK_COUNT);
        output.writeVarint(count);
        output.writeZigZag(count == 0 ? 0 : values[0]);
        long[] deltas = new long[Math.min(count, BLOCK_SIZE)];
        int unusedBits = isInt32 ? Integer.SIZE : 0;
        for (int start = 1; start < count; start += BLOCK_SIZE) {
            int deltaCount = Math.min(BLOCK_SIZE, count - start);
            long minDelta = Long.MAX_VALUE;
            for (int index = 0; index < deltaCount; index++) {
                deltas[index] = (values[start + index] - values[start + index - 1]) << unusedBits >> unusedBits;
                minDelta = Math.min(minDelta, deltas[index]);
            }
            writeBlock(output, deltas, deltaCount, minDelta);
        }
    }

    private static void writeBlock(ByteSink output, long[] deltas, int deltaCount, long minDelta) {
        output.writeZigZag(minDelta);
        int[] bitWidths = new int[MINIBLOCK_COUNT];
        for (int miniblock = 0; miniblock < MINIBLOCK_COUNT; miniblock++) {
            long usedBits = 0;
            int end = Math.min(deltaCount, (miniblock + 1) * MINIBLOCK_SIZE);
            for (int index = miniblock * MINIBLOCK_SIZE; index < end; index++) {
                deltas[index] -= minDelta;
                usedBits |= deltas[index];
            }
            bitWidths[miniblock] = HybridEncoder.getBitWidth(usedBits);
            output.writeNumber(bitWidths[miniblock], 1);
        }
        for (int start = 0; start < deltaCount; start += MINIBLOCK_SIZE) {
            int end = Math.min(deltaCount, start + MINIBLOCK_SIZE);
            output.writePackedValues(deltas, start, end, bitWidths[start / MINIBLOCK_SIZE], MINIBLOCK_SIZE);
        }
    }
}
