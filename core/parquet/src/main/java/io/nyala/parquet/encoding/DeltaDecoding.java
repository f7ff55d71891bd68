package io.nyala.parquet.encoding;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.vector.BytesVector;

/** The three DELTA encodings. maxCount is the page's value count including NULLs. */
final class DeltaDecoding {
    private static final int MAX_VALUE_COUNT = 1 << 25;
    private static final int MAX_DECODED_BYTES = 1 << 29;

    private DeltaDecoding() {}

    /** Decodes DELTA_BINARY_PACKED. Arithmetic wraps at 32 bits if isInt32. */
    static long[] decodeIntegers(ByteCursor input, int maxCount, boolean isInt32) {
        long blockSize = input.readVarint();
        long miniblockCount = input.readVarint();
        long count = input.readVarint();
        checkFormat(
                miniblockCount > 0
                        && miniblockCount <= blockSize
                        && blockSize <= MAX_VALUE_COUNT
                        && blockSize % (8 * miniblockCount) == 0,
                "a delta block has an invalid size");
        checkFormat(count >= 0 && count <= Math.min(maxCount, MAX_VALUE_COUNT), "a delta page has too many values");
        long firstValue = input.readZigZag();
        long[] values = new long[(int) count];
        if (count > 0) {
            values[0] = firstValue;
        }
        for (int index = 1; index < count; ) {
            index = decodeBlock(input, (int) miniblockCount, (int) (blockSize / miniblockCount), values, index);
        }
        for (int index = 0; isInt32 && index < count; index++) {
            values[index] = (int) values[index];
        }
        return values;
    }

    /** Decodes DELTA_LENGTH_BYTE_ARRAY. */
    static BytesVector decodeLengthsAndBytes(ByteCursor input, int maxCount) {
        long[] decodedLengths = decodeIntegers(input, maxCount, true);
        int[] starts = new int[decodedLengths.length];
        int[] lengths = new int[decodedLengths.length];
        for (int index = 0; index < lengths.length; index++) {
            starts[index] = input.skipBytes(decodedLengths[index]);
            lengths[index] = (int) decodedLengths[index];
        }
        return new BytesVector(input.bytes, starts, lengths, null, lengths.length);
    }

    /** Decodes DELTA_BYTE_ARRAY, in which each value starts with a prefix of the previous one. */
    static BytesVector decodePrefixedBytes(ByteCursor input, int maxCount) {
        long[] prefixLengths = decodeIntegers(input, maxCount, true);
        BytesVector suffixes = decodeLengthsAndBytes(input, maxCount);
        int count = suffixes.size();
        checkFormat(prefixLengths.length == count, "a delta page has unequal prefix and suffix counts");
        int[] starts = new int[count];
        int[] lengths = new int[count];
        long byteCount = 0;
        for (int index = 0; index < count; index++) {
            long prefixLength = prefixLengths[index];
            checkFormat(
                    prefixLength >= 0 && prefixLength <= (index == 0 ? 0 : lengths[index - 1]),
                    "a prefix is longer than the previous value");
            starts[index] = (int) byteCount;
            lengths[index] = (int) prefixLength + suffixes.lengths()[index];
            byteCount += lengths[index];
            checkFormat(byteCount <= MAX_DECODED_BYTES, "a delta page decodes to more than 512 MiB");
        }
        byte[] data = new byte[(int) byteCount];
        for (int index = 0; index < count; index++) {
            int prefixLength = (int) prefixLengths[index];
            System.arraycopy(data, starts[Math.max(index - 1, 0)], data, starts[index], prefixLength);
            System.arraycopy(
                    input.bytes,
                    suffixes.starts()[index],
                    data,
                    starts[index] + prefixLength,
                    suffixes.lengths()[index]);
        }
        return new BytesVector(data, starts, lengths, null, count);
    }

    /** Returns the index after the last decoded value. */
    private static int decodeBlock(
            ByteCursor input, int miniblockCount, int miniblockSize, long[] values, int firstIndex) {
        long minDelta = input.readZigZag();
        int widthsStart = input.skipBytes(miniblockCount);
        int index = firstIndex;
        long value = values[index - 1];
        for (int miniblock = 0; miniblock < miniblockCount && index < values.length; miniblock++) {
            int bitWidth = input.bytes[widthsStart + miniblock] & 0xFF;
            checkFormat(bitWidth <= Long.SIZE, "a bit width exceeds 64");
            int count = Math.min(miniblockSize, values.length - index);
            // Some writers omit the padding of the last miniblock.
            long paddedBytes = Math.min((long) miniblockSize / 8 * bitWidth, input.getRemainingBytes());
            int start = input.skipBytes(Math.max(paddedBytes, Math.ceilDiv((long) count * bitWidth, 8)));
            for (int offset = 0; offset < count; offset++) {
                value += minDelta + BitUnpacker.unpackLong(input.bytes, start, bitWidth, offset);
                values[index++] = value;
            }
        }
        return index;
    }
}
