package io.nyala.vector;

import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.PhysicalType;
import java.math.BigDecimal;
import java.time.LocalDate;

/** The ranges of the types that do not use all values of their encoding. Another program's file may exceed them. */
public final class ValueRanges {
    private static final long MIN_DATE = LocalDate.of(-4713, 11, 24).toEpochDay();
    private static final long MAX_DATE = LocalDate.of(5_874_897, 12, 31).toEpochDay();
    private static final long MAX_TIMESTAMP = LocalDate.of(294_247, 1, 1).toEpochDay() * Interval.MICROS_PER_DAY - 1;

    private ValueRanges() {}

    /** Whether type, or a part of it, has such a range. */
    public static boolean isLimited(DataType type) {
        return type.children().isEmpty()
                ? type.isFixedNumeric()
                        || (type.getPhysicalType() == PhysicalType.LONG && getMaximum(type) < Long.MAX_VALUE)
                : type.children().stream().anyMatch(ValueRanges::isLimited);
    }

    /** @param type one that a LongVector holds */
    public static long getMaximum(DataType type) {
        return switch (type.kind()) {
            case SMALLINT -> Short.MAX_VALUE;
            case NUMERIC -> Math.powExact(10L, type.precision()) - 1;
            case OID, REGCLASS, REGTYPE, REGNAMESPACE, REGPROC -> Integer.toUnsignedLong(-1);
            case DATE -> MAX_DATE;
            case TIME -> Interval.MICROS_PER_DAY;
            case TIMESTAMP, TIMESTAMPTZ -> MAX_TIMESTAMP;
            default -> Long.MAX_VALUE;
        };
    }

    /** @param type one that a LongVector holds */
    public static long getMinimum(DataType type) {
        return switch (type.kind()) {
            case NUMERIC -> -getMaximum(type);
            case DATE -> MIN_DATE;
            case TIME, OID, REGCLASS, REGTYPE, REGNAMESPACE, REGPROC -> 0;
            case TIMESTAMP, TIMESTAMPTZ -> MIN_DATE * Interval.MICROS_PER_DAY;
            default -> -getMaximum(type) - 1;
        };
    }

    static boolean containsValue(DataType type, Object value) {
        return switch (value) {
            case Long number -> number >= getMinimum(type) && number <= getMaximum(type);
            case BigDecimal number
            when type.isFixedNumeric() ->
                number.signum() == 0 || number.precision() - number.scale() <= type.precision() - type.scale();
            default -> true;
        };
    }
}
