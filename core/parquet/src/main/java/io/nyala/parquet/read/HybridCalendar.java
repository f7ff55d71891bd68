package io.nyala.parquet.read;

import io.nyala.vector.LongVector;
import io.nyala.vector.type.Interval;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.TimeZone;

/**
 * Rebases values from the hybrid calendar of java.util to the proleptic Gregorian one, so that each keeps the year,
 * month, day and local time that its writer saw.
 */
public final class HybridCalendar {
    /** From here on both calendars agree in every zone. Before 1900, java.util also lacks the offsets of local mean time. */
    public static final long FIRST_COMMON_MICROS = LocalDate.of(1900, 1, 2).toEpochDay() * Interval.MICROS_PER_DAY;

    private static final long FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();
    private static final long MILLIS_PER_DAY = Interval.MICROS_PER_DAY / 1000;

    private HybridCalendar() {}

    /** @param requiresExactValues whether a Julian leap day that the Gregorian calendar lacks is an error, or 1 March */
    static void rebaseDates(LongVector vector, boolean requiresExactValues) {
        long[] days = vector.values();
        for (int row = 0; row < vector.size(); row++) {
            days[row] = rebaseDate(days[row], requiresExactValues);
        }
    }

    public static long rebaseDate(long day, boolean requiresExactValues) {
        return day >= FIRST_GREGORIAN_DAY
                ? day
                : getDate(createCalendar(day * MILLIS_PER_DAY, ZoneOffset.UTC), requiresExactValues)
                        .toEpochDay();
    }

    static void rebaseTimestamps(LongVector vector, ZoneId zone, boolean requiresExactValues) {
        long[] micros = vector.values();
        for (int row = 0; row < vector.size(); row++) {
            if (micros[row] < FIRST_COMMON_MICROS) {
                Calendar calendar = createCalendar(Math.floorDiv(micros[row], 1000), zone);
                LocalDateTime localTime = getDate(calendar, requiresExactValues)
                        .atTime(
                                calendar.get(Calendar.HOUR_OF_DAY),
                                calendar.get(Calendar.MINUTE),
                                calendar.get(Calendar.SECOND));
                Instant instant = ZonedDateTime.of(localTime, zone).toInstant();
                micros[row] = Math.addExact(
                        Math.multiplyExact(instant.getEpochSecond(), 1_000_000), Math.floorMod(micros[row], 1_000_000));
            }
        }
    }

    private static Calendar createCalendar(long epochMillis, ZoneId zone) {
        Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone(zone));
        calendar.setTimeInMillis(epochMillis);
        return calendar;
    }

    private static LocalDate getDate(Calendar calendar, boolean requiresExactValues) {
        int yearOfEra = calendar.get(Calendar.YEAR);
        int year = calendar.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - yearOfEra : yearOfEra;
        int day = calendar.get(Calendar.DAY_OF_MONTH);
        LocalDate date = LocalDate.of(year, calendar.get(Calendar.MONTH) + 1, 1).plusDays(day - 1L);
        if (requiresExactValues && date.getDayOfMonth() != day) {
            throw new InexactValueException(
                    "the Julian date %04d-02-29 does not exist in the Gregorian calendar".formatted(year));
        }
        return date;
    }
}
