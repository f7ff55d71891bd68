package io.nyala.parquet.encoding;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.vector.ArrayPool;
import io.nyala.vector.BytesVector;

/** The two DELTA encodings of byte arrays. maxCount is the page's value count including NULLs. */
final class DeltaBytes {
    private static final int MAX_VALUE_COUNT = 1 << 25;
    private static final int MAX_DECODED_BYTES = 1 << 29;

    private DeltaBytes() {}

    /** Decodes DELTA_LENGTH_BYTE_ARRAY. */
    static BytesVector decodeLengthsAndBytes(ByteCursor input, int maxCount) {
        long[] decodedLengths = decodeLengths(input, maxCount);
        int[] starts = new int[decodedLengths.length];
        int[] lengths = new int[decodedLengths.length];
        for (int index = 0; index < lengths.length; index++) {
            starts[index] = input.skipBytes(decodedLengths[index]);
            lengths[index] = (int) decodedLengths[index];
        }
        return new BytesVector(input.bytes, starts, lengths, null, lengths.length);
    }

    /**
     * Decodes DELTA_BYTE_ARRAY, in which each value starts with a prefix of the previous one.
     *
     * @param valueBytes the length of every value, or 0 if it varies
     */
    static BytesVector decodePrefixedBytes(ByteCursor input, int valueBytes, int maxCount) {
        long[] prefixLengths = decodeLengths(input, maxCount);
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
            checkFormat(valueBytes == 0 || lengths[index] == valueBytes, "a value differs from its type's length");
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

    private static long[] decodeLengths(ByteCursor input, int maxCount) {
        DeltaIntegerDecoder decoder =
                new DeltaIntegerDecoder(input, Math.min(maxCount, MAX_VALUE_COUNT), true, ArrayPool.UNPOOLED);
        return decoder.readValues(decoder.getRemainingCount()).values();
    }
}
