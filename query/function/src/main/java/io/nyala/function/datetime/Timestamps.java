package io.nyala.function.datetime;

import static io.nyala.common.SqlState.DATETIME_FIELD_OVERFLOW;
import static io.nyala.common.SqlState.FEATURE_NOT_SUPPORTED;

import io.nyala.common.NyalaException;
import io.nyala.vector.type.Interval;

/** The ranges and arithmetic of dates (days since 1970) and timestamps (microseconds since 1970). */
public final class Timestamps {
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
    public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
    public static final long MICROS_PER_DAY = Interval.MICROS_PER_DAY;
    /** Julian day 0, 4714-11-24 BC, which is the earliest date. */
    public static final long MIN_DAYS = -2_440_588;

    /** The origin of PostgreSQL's timestamps, which affects how it rounds them. */
    public static final long YEAR_2000_MICROS = CivilDate.countDays(2000, 1, 1) * MICROS_PER_DAY;

    private static final long MAX_DATE_DAYS = CivilDate.countDays(5_874_897, 12, 31);
    private static final long MAX_TIMESTAMP_DAYS = CivilDate.countDays(294_246, 12, 31);

    private Timestamps() {}

    public static long checkDate(long days) {
        if (days < MIN_DAYS || days > MAX_DATE_DAYS) {
            throw new NyalaException(DATETIME_FIELD_OVERFLOW, "date out of range");
        }
        return days;
    }

    public static long checkTimestamp(long micros) {
        if (micros < MIN_DAYS * MICROS_PER_DAY || micros >= (MAX_TIMESTAMP_DAYS + 1) * MICROS_PER_DAY) {
            throw createRangeError();
        }
        return micros;
    }

    /** Returns the timestamp at the start of a date. */
    public static long convertDate(long days) {
        if (days < MIN_DAYS || days > MAX_TIMESTAMP_DAYS) {
            throw createRangeError();
        }
        return days * MICROS_PER_DAY;
    }

    public static long addMicros(long timestamp, long micros) {
        long result = timestamp + micros;
        if (((timestamp ^ result) & (micros ^ result)) < 0) {
            throw createRangeError();
        }
        return checkTimestamp(result);
    }

    /** Adds the months and then the days in the local time of zone, and then the microseconds. */
    public static long addInterval(long timestamp, Interval interval, TimeZone zone) {
        long result = timestamp;
        if (interval.months() != 0) {
            long local = zone.toLocal(result);
            CivilDate date = CivilDate.ofDays(Math.floorDiv(local, MICROS_PER_DAY));
            long months = date.year() * 12L + date.month() - 1 + interval.months();
            long year = Math.floorDiv(months, 12);
            int month = Math.floorMod(months, 12) + 1;
            long days = CivilDate.countDays(year, month, Math.min(date.day(), CivilDate.getMonthLength(year, month)));
            result = zone.toUtc(convertDate(days) + Math.floorMod(local, MICROS_PER_DAY));
        }
        if (interval.days() != 0) {
            long local = zone.toLocal(result);
            result = zone.toUtc(convertDate(Math.floorDiv(local, MICROS_PER_DAY) + interval.days())
                    + Math.floorMod(local, MICROS_PER_DAY));
        }
        return addMicros(result, interval.micros());
    }

    /** Rounds to 0 to 6 decimals of a second. As in PostgreSQL, a half rounds away from the start of the year 2000. */
    public static long roundSeconds(long timestamp, long decimalCount) {
        return addMicros(YEAR_2000_MICROS, Intervals.roundSeconds(timestamp - YEAR_2000_MICROS, decimalCount));
    }

    public static long countElapsedMicros(long end, long start) {
        return Intervals.computeExactly(() -> Math.subtractExact(end, start));
    }

    /** Returns the difference in days of 24 hours and microseconds. */
    public static Interval subtractTimestamps(long left, long right) {
        long micros = countElapsedMicros(left, right);
        return new Interval(0, (int) (micros / MICROS_PER_DAY), micros % MICROS_PER_DAY);
    }

    /** Returns the difference in calendar fields. A negative day count borrows the length of the earlier date's month. */
    public static Interval computeAge(long left, long right, TimeZone zone) {
        if (left < right) {
            return Intervals.negateInterval(computeAge(right, left, zone));
        }
        long later = zone.toLocal(left);
        long earlier = zone.toLocal(right);
        CivilDate laterDate = CivilDate.ofDays(Math.floorDiv(later, MICROS_PER_DAY));
        CivilDate earlierDate = CivilDate.ofDays(Math.floorDiv(earlier, MICROS_PER_DAY));
        long micros = Math.floorMod(later, MICROS_PER_DAY) - Math.floorMod(earlier, MICROS_PER_DAY);
        int days = laterDate.day() - earlierDate.day() - (micros < 0 ? 1 : 0);
        int months = (laterDate.year() - earlierDate.year()) * 12 + laterDate.month() - earlierDate.month();
        for (; days < 0; months--) {
            days += CivilDate.getMonthLength(earlierDate.year(), earlierDate.month());
        }
        return new Interval(months, days, Math.floorMod(micros, MICROS_PER_DAY));
    }

    /** Returns the last multiple of stride from origin that is not after timestamp. */
    public static long binTimestamp(Interval stride, long timestamp, long origin) {
        if (stride.months() != 0) {
            throw new NyalaException(
                    FEATURE_NOT_SUPPORTED, "timestamps cannot be binned into intervals containing months or years");
        }
        long strideMicros = Intervals.computeExactly(
                () -> Math.addExact(Math.multiplyExact(stride.days(), MICROS_PER_DAY), stride.micros()));
        if (strideMicros <= 0) {
            throw new NyalaException(DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
        }
        return addMicros(timestamp, -Math.floorMod(countElapsedMicros(timestamp, origin), strideMicros));
    }

    public static NyalaException createInfinityError() {
        return new NyalaException(FEATURE_NOT_SUPPORTED, "infinite dates and timestamps are not supported");
    }

    public static NyalaException createRangeError() {
        return new NyalaException(DATETIME_FIELD_OVERFLOW, "timestamp out of range");
    }
}
