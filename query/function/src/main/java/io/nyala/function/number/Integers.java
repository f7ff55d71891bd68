package io.nyala.function.number;

import static io.nyala.common.SqlState.DIVISION_BY_ZERO;
import static io.nyala.common.SqlState.NUMERIC_VALUE_OUT_OF_RANGE;

import io.nyala.common.NyalaException;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.function.LongBinaryOperator;

/** Range checks and conversions of smallint, integer and bigint. */
public final class Integers {
    private Integers() {}

    /** Returns the bit count of kind without the sign bit. */
    public static int getMagnitudeBits(TypeKind kind) {
        return switch (kind) {
            case SMALLINT -> 15;
            case INTEGER -> 31;
            default -> 63;
        };
    }

    public static boolean isInRange(long value, TypeKind kind) {
        return (value ^ (value >> 63)) >>> getMagnitudeBits(kind) == 0;
    }

    public static long checkRange(long value, TypeKind kind) {
        if (!isInRange(value, kind)) {
            throw createRangeError(kind);
        }
        return value;
    }

    /** Applies an operation that throws ArithmeticException on overflow, such as Math.addExact. */
    public static long applyChecked(LongBinaryOperator operation, long left, long right, TypeKind kind) {
        try {
            return checkRange(operation.applyAsLong(left, right), kind);
        } catch (ArithmeticException _) {
            throw createRangeError(kind);
        }
    }

    /** Rounds half to even. */
    public static long roundDouble(double value, TypeKind kind) {
        double rounded = Math.rint(value);
        if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
            throw createRangeError(kind);
        }
        return checkRange((long) rounded, kind);
    }

    /** Rounds half away from zero. */
    public static long roundNumeric(BigDecimal value, TypeKind kind) {
        BigInteger rounded = value.setScale(0, RoundingMode.HALF_UP).unscaledValue();
        if (rounded.bitLength() >= Long.SIZE) {
            throw createRangeError(kind);
        }
        return checkRange(rounded.longValue(), kind);
    }

    public static NyalaException createRangeError(TypeKind kind) {
        return new NyalaException(NUMERIC_VALUE_OUT_OF_RANGE, kind.getSqlName() + " out of range");
    }

    public static NyalaException createDivisionByZeroError() {
        return new NyalaException(DIVISION_BY_ZERO, "division by zero");
    }
}
