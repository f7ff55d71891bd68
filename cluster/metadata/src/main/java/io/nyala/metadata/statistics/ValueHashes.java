package io.nyala.metadata.statistics;

import com.google.protobuf.ByteString;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;

/**
 * Hashes of 64 bits that distinguish all values of a type, and that no conversion of TypeWidening changes. Load labels
 * store their sums, so they must never change.
 */
final class ValueHashes {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private ValueHashes() {}

    /** Whether the hash that a column's sketch uses for type lacks one of those properties. */
    static boolean isNeeded(DataType type) {
        return switch (type.kind()) {
            case NUMERIC, REAL, DOUBLE, BYTEA, INTERVAL, ARRAY, MAP, STRUCT -> true;
            default -> false;
        };
    }

    /** An integral number is its own hash. The row must not be NULL. */
    static long hashRow(DataType type, FlatVector vector, int row) {
        return switch (vector) {
            case LongVector longs -> hashDecimal(longs.values()[row], type.scale());
            case DoubleVector doubles -> hashDouble(doubles.values()[row]);
            default -> hashValue(type, Objects.requireNonNull(vector.getValue(type, row)));
        };
    }

    private static long hashValue(DataType type, Object value) {
        return switch (value) {
            case Long number -> number;
            case Double number -> hashDouble(number);
            case Boolean flag -> flag ? 1 : 0;
            case BigDecimal number -> hashDecimal(number);
            case Interval interval ->
                combineHashes(combineHashes(interval.months(), interval.days()), interval.micros());
            case String text -> hashBytes(ByteString.copyFromUtf8(text));
            case ByteString bytes -> hashBytes(bytes);
            case List<?> items -> hashItems(type, items);
            default -> throw new IllegalArgumentException("no hash for a value of " + value.getClass());
        };
    }

    /** A NULL field does not count, like a field that the struct gains later. */
    private static long hashItems(DataType type, List<?> items) {
        boolean isStruct = type.kind() == TypeKind.STRUCT;
        long hash = isStruct ? 0 : items.size();
        for (int index = 0; index < items.size(); index++) {
            Object item = items.get(index);
            if (item != null) {
                hash += combineHashes(
                        isStruct ? type.getFieldName(index).hashCode() : index,
                        hashValue(type.getChildType(index), item));
            }
        }
        return hash;
    }

    private static long hashDouble(double number) {
        long bits = Double.doubleToLongBits(number);
        return bits == Double.doubleToLongBits((int) number) ? (int) number : combineHashes(-1, bits);
    }

    private static long hashDecimal(BigDecimal number) {
        BigDecimal stripped = number.stripTrailingZeros();
        BigDecimal reduced = stripped.scale() < 0 ? stripped.setScale(0) : stripped;
        return reduced.unscaledValue().bitLength() < Long.SIZE
                ? hashDecimal(reduced.unscaledValue().longValue(), reduced.scale())
                : combineHashes(
                        reduced.scale(),
                        hashBytes(ByteString.copyFrom(reduced.unscaledValue().toByteArray())));
    }

    private static long hashDecimal(long unscaledValue, int scale) {
        long digits = unscaledValue;
        int remainingScale = scale;
        while (remainingScale > 0 && digits % 10 == 0) {
            digits /= 10;
            remainingScale--;
        }
        return remainingScale == 0 ? digits : combineHashes(remainingScale, digits);
    }

    private static long hashBytes(ByteString bytes) {
        long hash = bytes.size();
        for (int index = 0; index < bytes.size(); index++) {
            hash = HashCommon.mix(hash + 1 + Byte.toUnsignedInt(bytes.byteAt(index)));
        }
        return hash;
    }

    private static long combineHashes(long first, long second) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(first + MULTIPLIER) + second);
    }
}
