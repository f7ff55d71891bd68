package io.nyala.parquet.encoding;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.parquet.ParquetFormatException;
import io.nyala.vector.ArrayPool;
import io.nyala.vector.LongVector;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;

/** Chooses the decoder for an encoding and a physical type. */
public final class ValueDecoders {
    private static final LongVector BOOLEAN_VALUES = new LongVector(new long[] {0, 1}, null, 2);

    private ValueDecoders() {}

    /**
     * Returns the decoder of any encoding that needs no dictionary page.
     *
     * @param valueBytes the size of a value, for every type but BOOLEAN and BYTE_ARRAY
     * @param maxCount the page's value count including NULLs
     */
    public static ValueDecoder createDecoder(
            Encoding encoding, Type type, int valueBytes, ByteCursor input, int maxCount) {
        return createDecoder(encoding, type, valueBytes, input, maxCount, ArrayPool.UNPOOLED);
    }

    /** Returns a decoder that takes the arrays of numbers from pool. */
    public static ValueDecoder createDecoder(
            Encoding encoding, Type type, int valueBytes, ByteCursor input, int maxCount, ArrayPool pool) {
        boolean isInteger = type == Type.INT32 || type == Type.INT64;
        boolean isBinary = type == Type.BYTE_ARRAY || type == Type.FIXED_LEN_BYTE_ARRAY;
        if (encoding == Encoding.PLAIN) {
            return createPlainDecoder(type, valueBytes, input, maxCount, pool);
        } else if (encoding == Encoding.RLE && type == Type.BOOLEAN) {
            return new DictionaryIdDecoder(new HybridDecoder(input.readPrefixedSection(), 1), BOOLEAN_VALUES, pool);
        } else if (encoding == Encoding.DELTA_BINARY_PACKED && isInteger) {
            return new DeltaIntegerDecoder(input, maxCount, type == Type.INT32, pool);
        } else if (encoding == Encoding.DELTA_LENGTH_BYTE_ARRAY && type == Type.BYTE_ARRAY) {
            return new DecodedPageDecoder(DeltaBytes.decodeLengthsAndBytes(input, maxCount));
        } else if (encoding == Encoding.DELTA_BYTE_ARRAY && isBinary) {
            return new DecodedPageDecoder(DeltaBytes.decodePrefixedBytes(input, valueBytes, maxCount));
        } else if (encoding == Encoding.BYTE_STREAM_SPLIT && valueBytes > 0) {
            return createPlainDecoder(type, valueBytes, interleaveStreams(input, valueBytes), maxCount, pool);
        }
        throw new ParquetFormatException("encoding " + encoding + " is not defined for type " + type);
    }

    private static ValueDecoder createPlainDecoder(
            Type type, int valueBytes, ByteCursor input, int maxCount, ArrayPool pool) {
        return switch (type) {
            case BOOLEAN -> new DictionaryIdDecoder(HybridDecoder.forPackedBits(input, maxCount), BOOLEAN_VALUES, pool);
            case INT32, INT64, FLOAT, DOUBLE -> new PlainNumberDecoder(input, type, pool);
            case INT96, FIXED_LEN_BYTE_ARRAY -> new PlainBytesDecoder(input, valueBytes);
            case BYTE_ARRAY -> new PlainBytesDecoder(input, PlainBytesDecoder.VARIABLE_LENGTH);
        };
    }

    /** Turns BYTE_STREAM_SPLIT, which has one stream per byte of a value, into PLAIN. */
    private static ByteCursor interleaveStreams(ByteCursor input, int valueBytes) {
        int byteCount = input.getRemainingBytes();
        checkFormat(byteCount % valueBytes == 0, "the byte streams of a page differ in length");
        int count = byteCount / valueBytes;
        byte[] plain = new byte[byteCount + ByteCursor.PADDING_BYTES];
        for (int stream = 0; count > 0 && stream < valueBytes; stream++) {
            int start = input.skipBytes(count);
            for (int index = 0; index < count; index++) {
                plain[index * valueBytes + stream] = input.bytes[start + index];
            }
        }
        return new ByteCursor(plain, 0, byteCount);
    }
}
