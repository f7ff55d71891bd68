package io.nyala.function.datetime;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** Computes date_diff and time_bucket on timestamps. */
public final class TimeUnits {
    /** Monday 2000-01-03, so that buckets of weeks start on Mondays, and those of months in January. */
    public static final long BUCKET_ORIGIN_MICROS = Timestamps.YEAR_2000_MICROS + 2 * Timestamps.MICROS_PER_DAY;

    private TimeUnits() {}

    /** Returns the function of a start and an end that counts the boundaries of unitName, in the local time of zone. */
    public static LongBinaryOperator createBoundaryCounter(String unitName, TypeKind kind, TimeZone zone) {
        DateField unit = DateField.parseField(unitName, kind);
        return switch (unit) {
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> {
                LongUnaryOperator truncator = FieldTruncation.createTruncator(unit, kind, zone);
                long unitMicros = unit.getMicros();
                yield (start, end) ->
                        Timestamps.countElapsedMicros(truncator.applyAsLong(end), truncator.applyAsLong(start))
                                / unitMicros;
            }
            case DAY, WEEK -> {
                int unitDays = unit == DateField.WEEK ? 7 : 1;
                yield (start, end) -> (getDays(zone.toLocal(end)) - getDays(zone.toLocal(start))) / unitDays;
            }
            case MONTH, QUARTER, YEAR -> {
                int unitMonths = unit.getMonths();
                yield (start, end) -> Math.floorDiv(getMonths(zone.toLocal(end)), unitMonths)
                        - Math.floorDiv(getMonths(zone.toLocal(start)), unitMonths);
            }
            default -> throw unit.createUnsupportedError(kind);
        };
    }

    /** Returns the function of a timestamp and an origin that gives the start of the timestamp's bucket. */
    public static LongBinaryOperator createBucketFinder(Interval width) {
        if (width.months() == 0) {
            return (micros, origin) -> Timestamps.binTimestamp(width, micros, origin);
        } else if (width.months() < 0 || width.days() != 0 || width.micros() != 0) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "a bucket width with months must be positive and have neither days nor a time");
        }
        return (micros, origin) -> {
            long months = getMonths(micros);
            months -= Math.floorMod(months - getMonths(origin), width.months());
            return Timestamps.convertDate(
                    CivilDate.countDays(Math.floorDiv(months, 12), Math.floorMod(months, 12) + 1, 1));
        };
    }

    private static long getDays(long micros) {
        return Math.floorDiv(micros, Timestamps.MICROS_PER_DAY);
    }

    /** Returns the months since the start of the year 0. */
    private static long getMonths(long micros) {
        CivilDate date = CivilDate.ofDays(getDays(micros));
        return date.year() * 12L + date.month() - 1;
    }
}
