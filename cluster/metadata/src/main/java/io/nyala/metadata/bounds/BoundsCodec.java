package io.nyala.metadata.bounds;

import com.google.protobuf.ByteString;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the bounds of one column as FileAttributes. Each bound is an integer with the order of the values, or for text
 * two, which hold its first 16 bytes. The tags include the encoding, so bounds that were stored before a change of the
 * column's type are converted, or else absent, and never wrong.
 */
final class BoundsCodec {
    /** The offsets from getFirstTag. A file with FLAGS but without MINIMUM has only NULLs, unless it is UNBOUNDED. */
    static final int FLAGS = 0;

    static final int MINIMUM = 1;
    static final int MAXIMUM = 2;
    static final int MINIMUM_SUFFIX = 3;
    static final int MAXIMUM_SUFFIX = 4;
    static final int TAG_COUNT = 8;

    /** The bits of FLAGS. Each weakens the bounds, and a higher one weakens them more. */
    static final int HAS_NULL = 1;

    static final int INEXACT = 2;
    static final int UNBOUNDED = 4;

    /** The encodings below FLOAT_ENCODING are decimal scales. */
    private static final int FLOAT_ENCODING = 40;

    private static final int TEXT_ENCODING = 41;
    private static final int ENCODING_COUNT = 64;
    private static final int PREFIX_BYTES = 2 * Long.BYTES;

    private final DataType type;
    private final int columnId;
    private final int encoding;
    private final int firstTag;

    BoundsCodec(int columnId, DataType type) {
        this(
                columnId,
                type,
                isText(type) ? TEXT_ENCODING : type.kind().isFloatingPoint() ? FLOAT_ENCODING : type.scale());
    }

    private BoundsCodec(int columnId, DataType type, int encoding) {
        this.type = type;
        this.columnId = columnId;
        this.encoding = encoding;
        firstTag = (columnId * ENCODING_COUNT + encoding) * TAG_COUNT;
    }

    /** Returns decoders for the other encodings of the types that TypeWidening converts to type. They cannot encode. */
    List<BoundsCodec> listFormerCodecs() {
        int scaleCount = type.kind() == TypeKind.DOUBLE ? 1 : type.isFixedNumeric() ? type.scale() : 0;
        return IntStream.range(0, scaleCount)
                .mapToObj(scale -> new BoundsCodec(columnId, type, scale))
                .toList();
    }

    /** Returns the most bytes that a manifest needs per file for a column of type, or 0 if the type can have no bounds. */
    static int getMaxBytes(DataType type) {
        return switch (type.kind()) {
            case SMALLINT -> 1 + 2 * Short.BYTES;
            case INTEGER, DATE -> 1 + 2 * Integer.BYTES;
            case BIGINT, REAL, DOUBLE, TIME, TIMESTAMP, TIMESTAMPTZ -> 1 + 2 * Long.BYTES;
            case NUMERIC -> type.isFixedNumeric() ? 1 + 2 * Long.BYTES : 0;
            default -> isText(type) ? 1 + 2 * PREFIX_BYTES : 0;
        };
    }

    static boolean isText(DataType type) {
        return type.kind() == TypeKind.TEXT || type.kind() == TypeKind.VARCHAR || type.kind() == TypeKind.UUID;
    }

    /** Returns 0, which no column has, for a tag that holds no bound. */
    static int getColumnId(int tag) {
        return tag / (ENCODING_COUNT * TAG_COUNT);
    }

    int getFirstTag() {
        return firstTag;
    }

    /** @param isExact whether both bounds are values of the file */
    void encodeBounds(ValueBounds bounds, boolean isExact, Map<Integer, Long> valuesByTag) {
        long flags = (bounds.mayHaveNull() ? HAS_NULL : 0) | (isExact && !isText(type) ? 0 : INEXACT);
        if (bounds.minimum() instanceof ByteString minimum && bounds.maximum() instanceof ByteString maximum) {
            encodePrefix(minimum, MINIMUM, MINIMUM_SUFFIX, valuesByTag);
            encodePrefix(maximum, MAXIMUM, MAXIMUM_SUFFIX, valuesByTag);
        } else {
            Long minimum = encodeNumber(bounds.minimum());
            Long maximum = encodeNumber(bounds.maximum());
            if (minimum != null && maximum != null) {
                valuesByTag.put(firstTag + MINIMUM, minimum);
                valuesByTag.put(firstTag + MAXIMUM, maximum);
            } else if (bounds.mayHaveValue()) {
                flags |= UNBOUNDED;
            }
        }
        valuesByTag.put(firstTag + FLAGS, flags);
    }

    Object decodeNumber(long number) {
        if (type.kind().isFloatingPoint()) {
            return encoding == FLOAT_ENCODING ? Double.longBitsToDouble(flipNegativeBits(number)) : (double) number;
        }
        return type.kind() == TypeKind.NUMERIC
                ? BigDecimal.valueOf(number, encoding).setScale(type.scale())
                : (Object) number;
    }

    /** Returns bytes that are not above, or if isMaximum not below, any UTF-8 text with this prefix. */
    static ByteString decodePrefix(long high, long low, boolean isMaximum) {
        byte[] bytes = ByteBuffer.allocate(PREFIX_BYTES + 1)
                .putLong(high ^ Long.MIN_VALUE)
                .putLong(low ^ Long.MIN_VALUE)
                .put((byte) 0xFF)
                .array();
        int length = isMaximum ? bytes.length : PREFIX_BYTES;
        while (length > 0 && bytes[length - 1] == 0) {
            length--;
        }
        return ByteString.copyFrom(bytes, 0, length);
    }

    private void encodePrefix(ByteString text, int highOffset, int lowOffset, Map<Integer, Long> valuesByTag) {
        ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
        text.substring(0, Math.min(text.size(), PREFIX_BYTES)).copyTo(prefix);
        valuesByTag.put(firstTag + highOffset, prefix.getLong(0) ^ Long.MIN_VALUE);
        valuesByTag.put(firstTag + lowOffset, prefix.getLong(Long.BYTES) ^ Long.MIN_VALUE);
    }

    /** Returns null for an unknown bound, and for one beyond 64 bits. */
    private @Nullable Long encodeNumber(@Nullable Object bound) {
        return switch (bound) {
            case Long number -> number;
            case Double number -> flipNegativeBits(Double.doubleToLongBits(number));
            case BigDecimal number -> {
                BigInteger unscaled = number.setScale(type.scale()).unscaledValue();
                yield unscaled.bitLength() < Long.SIZE ? unscaled.longValue() : null;
            }
            case null, default -> null;
        };
    }

    /** Converts between the bits of a double and a signed integer of the same order, in either direction. */
    private static long flipNegativeBits(long bits) {
        return bits ^ ((bits >> (Long.SIZE - 1)) & Long.MAX_VALUE);
    }
}
