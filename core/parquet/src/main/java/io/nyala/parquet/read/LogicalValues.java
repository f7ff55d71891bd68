package io.nyala.parquet.read;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.parquet.ParquetFormatException;
import io.nyala.parquet.footer.FileColumn.ScalarType;
import io.nyala.parquet.footer.PhysicalFormat;
import io.nyala.parquet.footer.WriterZone;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.LittleEndian;
import io.nyala.vector.LongVector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Turns physical values without NULLs into the vector encoding of the file column's own SQL type. */
final class LogicalValues {
    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
    private static final int MAX_DECIMAL_BYTES = 512;

    private LogicalValues() {}

    /**
     * May modify physical, which must be a new vector.
     *
     * @param requiresExactValues whether a value that the SQL type lacks is an error, or becomes an adjacent one
     */
    static FlatVector decodeValues(ScalarType scalar, FlatVector physical, boolean requiresExactValues) {
        if (requiresExactValues) {
            checkMicroseconds(scalar, physical);
            checkUnsignedRange(scalar, physical);
        }
        FlatVector values = decodeFormat(scalar, physical);
        ZoneId zone = scalar.hybridCalendarZone();
        WriterZone writerZone = scalar.writerZone();
        // The legacy rules apply the offset in the hybrid calendar, and the current ones in the proleptic calendar.
        if (writerZone != null && writerZone.usesLegacyRules()) {
            writerZone.convertToLocalTimes((LongVector) values);
        }
        if (zone != null && scalar.type().kind() == TypeKind.DATE) {
            HybridCalendar.rebaseDates((LongVector) values, requiresExactValues);

        } else if (zone != null) {
            HybridCalendar.rebaseTimestamps((LongVector) values, zone, requiresExactValues);
        }
        if (writerZone != null && !writerZone.usesLegacyRules()) {
            writerZone.convertToLocalTimes((LongVector) values);
        }
        return values;
    }

    /** Returns the greatest value of an unsigned 8-bit or 16-bit integer, or 0 for another type. */
    static long getUnsignedMaximum(ScalarType scalar) {
        return switch (scalar.format()) {
            case UNSIGNED_8, UNSIGNED_16, MASKED_UNSIGNED -> scalar.type().kind() == TypeKind.SMALLINT ? 0xFF : 0xFFFF;
            default -> 0;
        };
    }

    private static void checkUnsignedRange(ScalarType scalar, FlatVector physical) {
        long maximum = getUnsignedMaximum(scalar);
        for (int row = 0; maximum > 0 && row < physical.size(); row++) {
            long value = ((LongVector) physical).values()[row];
            if (value < 0 || value > maximum) {
                throw new InexactValueException(
                        "an unsigned integer of %d bits is stored as %d; rounding reads it as %d"
                                .formatted(Long.bitCount(maximum), value, value & maximum));
            }
        }
    }

    private static LongVector maskIntegers(ScalarType scalar, LongVector vector) {
        long mask = getUnsignedMaximum(scalar);
        for (int row = 0; row < vector.size(); row++) {
            vector.values()[row] &= mask;
        }
        return vector;
    }

    private static void checkMicroseconds(ScalarType scalar, FlatVector physical) {
        boolean hasNanoseconds = scalar.format() == PhysicalFormat.NANOSECONDS
                || scalar.format() == PhysicalFormat.INT96_TIMESTAMP
                || scalar.durationUnit() == TimeUnit.NANOSECONDS;
        for (int row = 0; hasNanoseconds && row < physical.size(); row++) {
            long nanos = physical instanceof BytesVector bytes
                    ? LittleEndian.getLong(bytes.data(), bytes.starts()[row])
                    : ((LongVector) physical).values()[row];
            if (nanos % 1000 != 0) {
                throw new InexactValueException("a value has the fraction .%09d s, and SQL types hold only microseconds"
                        .formatted(Math.floorMod(nanos, 1_000_000_000)));
            }
        }
    }

    private static FlatVector decodeFormat(ScalarType scalar, FlatVector physical) {
        DataType type = scalar.type();
        return switch (scalar.format()) {
            case NATIVE, FIXED_16, UNSIGNED_8, UNSIGNED_16 -> physical;
            case MASKED_UNSIGNED -> maskIntegers(scalar, (LongVector) physical);
            case UNSIGNED_32, MILLISECONDS, NANOSECONDS -> scaleIntegers(scalar, (LongVector) physical);
            case UNSIGNED_64 ->
                new Int128Vector(((LongVector) physical).values(), new long[physical.size()], null, physical.size());
            case INT96_TIMESTAMP -> decodeInt96((BytesVector) physical);
            case BINARY_DECIMAL ->
                type.isFixedNumeric()
                        ? decodeFixedDecimals(type, (BytesVector) physical)
                        : boxValues(type, physical, bytes -> decodeWideDecimal(bytes, scalar.decimalScale()));
            case FLOAT_16 -> boxValues(type, physical, bytes -> (double) Float.float16ToFloat(bytes.getShort()));
            case UUID -> boxValues(type, physical, LogicalValues::decodeUuid);
            case INTERVAL_12 ->
                boxValues(
                        type,
                        physical,
                        bytes -> new Interval(
                                bytes.getInt(), bytes.getInt(), Integer.toUnsignedLong(bytes.getInt()) * 1000));
            case INTERVAL_16 ->
                boxValues(type, physical, bytes -> new Interval(bytes.getInt(), bytes.getInt(), bytes.getLong()));
            case NUMERIC_TEXT ->
                boxValues(
                        type,
                        physical,
                        bytes -> new BigDecimal(
                                StandardCharsets.US_ASCII.decode(bytes).toString()));
            case ALWAYS_NULL -> throw new ParquetFormatException("a column of the NULL type has a value");
        };
    }

    private static LongVector scaleIntegers(ScalarType scalar, LongVector vector) {
        long[] values = vector.values();
        // The array may be from a pool, with arbitrary values after the last row.
        for (int row = 0; row < vector.size(); row++) {
            values[row] = switch (scalar.format()) {
                case UNSIGNED_32 -> values[row] & 0xFFFF_FFFFL;
                case MILLISECONDS -> Math.multiplyExact(values[row], 1000);
                default -> Math.floorDiv(values[row], 1000);
            };
        }
        return vector;
    }

    private static LongVector decodeInt96(BytesVector vector) {
        long[] values = new long[vector.size()];
        for (int row = 0; row < values.length; row++) {
            long nanosOfDay = LittleEndian.getLong(vector.data(), vector.starts()[row]);
            long day = LittleEndian.getInt(vector.data(), vector.starts()[row] + Long.BYTES) - JULIAN_DAY_OF_EPOCH;
            values[row] =
                    Math.addExact(Math.multiplyExact(day, Interval.MICROS_PER_DAY), Math.floorDiv(nanosOfDay, 1000));
        }
        return new LongVector(values, null, values.length);
    }

    private static FlatVector decodeFixedDecimals(DataType type, BytesVector vector) {
        byte[] data = vector.data();
        long[] lows = new long[vector.size()];
        long[] highs = new long[vector.size()];
        boolean needsHigh = false;
        for (int row = 0; row < lows.length; row++) {
            int start = vector.starts()[row];
            int length = vector.lengths()[row];
            long high = length > 0 ? data[start] >> 7 : 0;
            long low = high;
            if (length == 2 * Long.BYTES) {
                high = Long.reverseBytes(LittleEndian.getLong(data, start));
                low = Long.reverseBytes(LittleEndian.getLong(data, start + Long.BYTES));
            } else {
                for (int index = start; index < start + length; index++) {
                    checkFormat(high >> 55 == high >> 63, "a DECIMAL exceeds its precision");
                    high = high << 8 | low >>> 56;
                    low = low << 8 | (data[index] & 0xFF);
                }
            }
            lows[row] = low;
            highs[row] = high;
            needsHigh |= high != low >> 63;
        }
        if (type.getPhysicalType() == PhysicalType.INT128) {
            return new Int128Vector(lows, needsHigh ? highs : null, null, lows.length);
        }
        checkFormat(!needsHigh, "a DECIMAL exceeds its precision");
        return new LongVector(lows, null, lows.length);
    }

    private static BigDecimal decodeWideDecimal(ByteBuffer bytes, int scale) {
        checkFormat(bytes.remaining() <= MAX_DECIMAL_BYTES, "a DECIMAL exceeds its precision");
        byte[] unscaled = new byte[bytes.remaining()];
        bytes.get(unscaled);
        return new BigDecimal(new BigInteger(unscaled), scale);
    }

    private static String decodeUuid(ByteBuffer bytes) {
        return new UUID(Long.reverseBytes(bytes.getLong()), Long.reverseBytes(bytes.getLong())).toString();
    }

    /** decoder receives the bytes of one value in little-endian order. */
    private static FlatVector boxValues(DataType type, FlatVector physical, Function<ByteBuffer, Object> decoder) {
        BytesVector vector = (BytesVector) physical;
        VectorBuilder builder = VectorBuilder.create(type, vector.size());
        for (int row = 0; row < vector.size(); row++) {
            builder.appendValue(
                    decoder.apply(LittleEndian.wrapBytes(vector.data(), vector.starts()[row], vector.lengths()[row])));
        }
        return builder.build();
    }
}
