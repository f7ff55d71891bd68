package io.nyala.function.text;

import static io.nyala.function.datetime.Timestamps.MICROS_PER_DAY;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_SECOND;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.EvaluationContext;
import io.nyala.function.datetime.CivilDate;
import io.nyala.function.datetime.TimeZone;
import io.nyala.function.number.Decimals;
import io.nyala.function.number.Integers;
import io.nyala.function.type.TypeCategory;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;

/**
 * Casts text columns to numbers, dates and timestamps. The plain forms, -123.45 and 2024-01-31 12:00:00.5, are
 * parsed from the bytes. Every other text, valid or not, goes to ValueText.
 */
public final class PlainTextParser {
    private static final long NOT_PLAIN = Long.MIN_VALUE;
    /** ValueText works on a String, and on a trimmed or lower-case copy of it. */
    private static final long SCRATCH_BYTES_PER_TEXT_BYTE = 4;

    private static final int MAX_DOUBLE_DIGITS = 15;
    private static final int DATE_LENGTH = 10;
    private static final int TIMESTAMP_LENGTH = 19;
    private static final int MAX_FRACTION_DIGITS = 6;

    private PlainTextParser() {}

    public static boolean supportsType(DataType type) {
        return type.getPhysicalType() == PhysicalType.LONG
                && (Decimals.isFixedPoint(type)
                        || (TypeCategory.of(type.kind()) == TypeCategory.DATETIME && type.kind() != TypeKind.TIME));
    }

    public static FlatVector parseVector(BytesVector input, DataType type, int rowCount, EvaluationContext context) {
        boolean isNumber = Decimals.isFixedPoint(type);
        TimeZone zone = type.kind() == TypeKind.TIMESTAMPTZ ? TimeZone.of(context.zone()) : TimeZone.UTC;
        LongVectorBuilder output = new LongVectorBuilder(type, rowCount);
        for (int row = 0; row < rowCount; row++) {
            int start = input.starts()[row];
            int end = start + input.lengths()[row];

            long value = isNumber
                    ? parseNumber(input.data(), start, end, type)
                    : parseDateTime(input.data(), start, end, type.kind(), zone);
            if (input.isNull(row)) {
                output.appendNull();
            } else if (value != NOT_PLAIN) {
                output.appendLong(value);
            } else {

                output.appendValue(ValueText.parseValue(type, decodeText(input, row), false, context));
            }
        }
        return output.build();
    }

    /** A plain number of at most 15 digits is an exact double, so one division by a power of ten rounds it correctly. */
    public static FlatVector parseDoubles(BytesVector input, int rowCount) {
        byte[] data = input.data();
        double[] values = new double[rowCount];
        for (int row = 0; row < rowCount; row++) {
            int start = input.starts()[row];
            int end = start + input.lengths()[row];
            boolean isNegative = start < end && data[start] == '-';
            int digitStart = isNegative ? start + 1 : start;
            int point = end - digitStart <= MAX_DOUBLE_DIGITS ? findPoint(data, digitStart, end) : digitStart;
            long integerPart = point == digitStart ? -1 : parseDigits(data, digitStart, point);
            long fraction = integerPart < 0 ? -1 : parseDigits(data, point + 1, end);
            if (fraction >= 0) {
                long divisor = Decimals.getPowerOfTen(Math.max(0, end - point - 1));
                values[row] = (integerPart * divisor + fraction) / (double) (isNegative ? -divisor : divisor);
            } else if (!input.isNull(row)) {
                values[row] = NumberText.parseFloat(decodeText(input, row), TypeKind.DOUBLE);
            }
        }
        return new DoubleVector(values, input.nulls(), rowCount);
    }

    private static String decodeText(BytesVector input, int row) {
        EvaluationBudget.checkCancellation(input.lengths()[row]);
        EvaluationBudget.reserveScratchBytes(SCRATCH_BYTES_PER_TEXT_BYTE * input.lengths()[row]);
        return input.getString(row);
    }

    /** Returns the index of the first decimal point, or end. */
    private static int findPoint(byte[] data, int start, int end) {
        int point = start;
        while (point < end && data[point] != '.') {
            point++;
        }
        return point;
    }

    private static long parseNumber(byte[] data, int start, int end, DataType type) {
        boolean isNegative = start < end && data[start] == '-';
        int digitStart = isNegative ? start + 1 : start;
        int point = type.scale() == 0 ? end : findPoint(data, digitStart, end);
        int decimalCount = Math.max(0, end - point - 1);
        int maxIntegerDigits =
                type.isFixedNumeric() ? Decimals.getIntegerDigits(type) : DataType.MAX_LONG_PRECISION + 1;
        if (point == digitStart || point - digitStart > maxIntegerDigits || decimalCount > type.scale()) {
            return NOT_PLAIN;
        }
        long integerPart = parseDigits(data, digitStart, point);
        long fraction = parseDigits(data, point + 1, end);
        long magnitude = integerPart * Decimals.getPowerOfTen(type.scale())
                + fraction * Decimals.getPowerOfTen(type.scale() - decimalCount);
        if ((integerPart | fraction) < 0 || !Integers.isInRange(magnitude, type.kind())) {
            return NOT_PLAIN;
        }
        return isNegative ? -magnitude : magnitude;
    }

    private static long parseDateTime(byte[] data, int start, int end, TypeKind kind, TimeZone zone) {
        if (end - start < DATE_LENGTH || data[start + 4] != '-' || data[start + 7] != '-') {
            return NOT_PLAIN;
        }
        long year = parseDigits(data, start, start + 4);
        long month = parseDigits(data, start + 5, start + 7);
        long day = parseDigits(data, start + 8, start + DATE_LENGTH);
        long micros = end - start == DATE_LENGTH ? 0 : parseTime(data, start, end);
        if (year <= 0 || micros < 0 || !CivilDate.isValid(year, month, day)) {
            return NOT_PLAIN;
        }
        long days = CivilDate.countDays(year, (int) month, (int) day);
        return kind == TypeKind.DATE ? days : zone.toUtc(days * MICROS_PER_DAY + micros);
    }

    /** Parses the time of the timestamp at start. Returns a negative value if it is not plain. */
    private static long parseTime(byte[] data, int start, int end) {
        int fractionStart = start + TIMESTAMP_LENGTH + 1;
        if (end - start < TIMESTAMP_LENGTH
                || end - fractionStart > MAX_FRACTION_DIGITS
                || (data[start + DATE_LENGTH] != ' ' && data[start + DATE_LENGTH] != 'T')
                || data[start + 13] != ':'
                || data[start + 16] != ':'
                || (end >= fractionStart && data[fractionStart - 1] != '.')) {
            return -1;
        }
        long hour = parseDigits(data, start + 11, start + 13);
        long minute = parseDigits(data, start + 14, start + 16);
        long second = parseDigits(data, start + 17, start + TIMESTAMP_LENGTH);
        long fraction = parseDigits(data, fractionStart, end);
        if ((hour | minute | second | fraction) < 0 || hour >= 24 || minute >= 60 || second >= 60) {
            return -1;
        }
        return ((hour * 60 + minute) * 60 + second) * MICROS_PER_SECOND
                + fraction * Decimals.getPowerOfTen(MAX_FRACTION_DIGITS - Math.max(0, end - fractionStart));
    }

    /** Parses at most 19 digits. Returns 0 for an empty range, and a negative number for another byte or an overflow. */
    private static long parseDigits(byte[] data, int start, int end) {
        long value = 0;
        long invalidBits = 0;
        for (int index = start; index < end; index += Long.BYTES) {
            int digitCount = Math.min(end - index, Long.BYTES);
            long digits = (Utf8.readWord(data, index) ^ 0x3030_3030_3030_3030L) << (Long.SIZE - Byte.SIZE * digitCount);
            invalidBits |= (digits | (digits + 0x0606_0606_0606_0606L)) & 0xF0F0_F0F0_F0F0_F0F0L;
            long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF_00FF_00FF_00FFL;
            long quads = (pairs * 100 + (pairs >>> 16)) & 0x0000_FFFF_0000_FFFFL;
            value = value * Decimals.getPowerOfTen(digitCount) + (int) (quads * 10_000 + (quads >>> 32));
        }
        return invalidBits == 0 ? value : -1;
    }
}
