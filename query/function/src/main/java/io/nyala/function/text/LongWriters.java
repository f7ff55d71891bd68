package io.nyala.function.text;

import static io.nyala.function.datetime.Timestamps.MICROS_PER_DAY;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_SECOND;

import io.nyala.function.column.LongWriter;
import io.nyala.function.datetime.CivilDate;
import io.nyala.function.datetime.TimeZone;
import io.nyala.function.number.Decimals;
import io.nyala.vector.type.DataType;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** The text output of booleans, exact numbers, dates and times. */
public final class LongWriters {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private LongWriters() {}

    /** Returns the writer of the 64-bit values of type, or null if it has none. zone applies to timestamptz. */
    public static @Nullable LongWriter findWriter(DataType type, ZoneId zone) {
        int scale = type.scale();
        return switch (type.kind()) {
            case BOOLEAN -> (value, output, offset) -> writeCharacter(value != 0 ? 't' : 'f', output, offset);
            case SMALLINT, INTEGER, BIGINT, OID, NUMERIC ->
                (value, output, offset) -> writeNumber(value, scale, output, offset);
            case DATE -> (days, output, offset) -> writeEra(days, output, writeDate(days, output, offset));
            case TIME -> LongWriters::writeTime;
            case TIMESTAMP ->
                (micros, output, offset) ->
                        writeEra(Math.floorDiv(micros, MICROS_PER_DAY), output, writeTimestamp(micros, output, offset));
            case TIMESTAMPTZ -> createZonedWriter(TimeZone.of(zone));
            default -> null;
        };
    }

    /** Writes hours, minutes, seconds, and the fraction without trailing zeros. micros is not negative. */
    static int writeTime(long micros, byte[] output, int offset) {
        long seconds = micros / MICROS_PER_SECOND;
        int end = writeCharacter(':', output, writeDigits(seconds / 3600, 2, output, offset));
        end = writeCharacter(':', output, writeTwoDigits((int) (seconds / 60 % 60), output, end));
        end = writeTwoDigits((int) (seconds % 60), output, end);
        long fraction = micros % MICROS_PER_SECOND;
        if (fraction != 0) {
            end = writeDigits(fraction, 6, output, writeCharacter('.', output, end));
            while (output[end - 1] == '0') {
                end--;
            }
        }
        return end;
    }

    private static LongWriter createZonedWriter(TimeZone zone) {
        return (micros, output, offset) -> {
            int zoneSeconds = zone.getOffsetSeconds(micros);
            long localMicros = micros + zoneSeconds * MICROS_PER_SECOND;
            int end = writeCharacter(zoneSeconds < 0 ? '-' : '+', output, writeTimestamp(localMicros, output, offset));
            int magnitude = Math.abs(zoneSeconds);
            end = writeTwoDigits(magnitude / 3600, output, end);
            if (magnitude % 3600 != 0) {
                end = writeTwoDigits(magnitude / 60 % 60, output, writeCharacter(':', output, end));
            }
            if (magnitude % 60 != 0) {
                end = writeTwoDigits(magnitude % 60, output, writeCharacter(':', output, end));
            }
            return writeEra(Math.floorDiv(localMicros, MICROS_PER_DAY), output, end);
        };
    }

    private static int writeTimestamp(long micros, byte[] output, int offset) {
        int end = writeCharacter(' ', output, writeDate(Math.floorDiv(micros, MICROS_PER_DAY), output, offset));
        return writeTime(Math.floorMod(micros, MICROS_PER_DAY), output, end);
    }

    private static int writeDate(long days, byte[] output, int offset) {
        CivilDate date = CivilDate.ofDays(days);
        int end = writeCharacter('-', output, writeDigits(Math.abs(date.getDisplayedYear()), 4, output, offset));
        return writeTwoDigits(
                date.day(), output, writeCharacter('-', output, writeTwoDigits(date.month(), output, end)));
    }

    private static int writeEra(long days, byte[] output, int offset) {
        if (days >= CivilDate.FIRST_DAY_OF_COMMON_ERA) {
            return offset;
        }
        return writeCharacter('C', output, writeCharacter('B', output, writeCharacter(' ', output, offset)));
    }

    static int writeNumber(long unscaledValue, int scale, byte[] output, int offset) {
        int end = writeDigits(
                unscaledValue, scale + 1, output, unscaledValue < 0 ? writeCharacter('-', output, offset) : offset);
        if (scale == 0) {
            return end;
        }
        for (int index = end; index > end - scale; index--) {
            output[index] = output[index - 1];
        }
        output[end - scale] = '.';
        return end + 1;
    }

    /** Writes the magnitude of value, with leading zeros up to minDigitCount. May overwrite the bytes after it. */
    private static int writeDigits(long value, int minDigitCount, byte[] output, int offset) {
        long negative = -Math.abs(value);

        int end = offset + Math.max(Decimals.countDigits(-negative), minDigitCount);
        if (end - offset <= 2 * Long.BYTES && offset <= output.length - 2 * Long.BYTES) {
            int leadingCount = end - offset - Long.BYTES;
            if (leadingCount <= 0) {
                WORDS.set(output, offset, formatEightDigits(-negative) >>> (-8 * leadingCount));
            } else {
                WORDS.set(output, offset, formatEightDigits(-negative / 100_000_000) >>> (64 - 8 * leadingCount));
                WORDS.set(output, offset + leadingCount, formatEightDigits(-negative % 100_000_000));
            }
            return end;
        }
        int index = end;
        for (; index - 2 >= offset; index -= 2) {
            long quotient = negative / 100;
            writeTwoDigits((int) (quotient * 100 - negative), output, index - 2);
            negative = quotient;
        }
        if (index > offset) {
            output[offset] = (byte) ('0' - negative);
        }
        return end;
    }

    /** Returns the digits as a little-endian word. Each step halves all groups of digits with one multiplication. */
    private static long formatEightDigits(long value) {
        long quads = value / 10_000 | (value % 10_000) << 32;
        long hundreds = ((quads * 10_486) >>> 20) & 0x7F_0000_007FL;
        long pairs = hundreds | (quads - hundreds * 100) << 16;
        long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return tens | (pairs - tens * 10) << 8 | 0x3030_3030_3030_3030L;
    }

    private static int writeTwoDigits(int value, byte[] output, int offset) {
        int tens = (value * 103) >>> 10;
        output[offset] = (byte) ('0' + tens);
        output[offset + 1] = (byte) ('0' + value - tens * 10);
        return offset + 2;
    }

    private static int writeCharacter(char character, byte[] output, int offset) {
        output[offset] = (byte) character;
        return offset + 1;
    }
}
