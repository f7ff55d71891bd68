package io.nyala.function.datetime;

import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_DAY;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_HOUR;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_MINUTE;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_SECOND;

import io.nyala.common.NyalaException;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import java.util.function.LongUnaryOperator;

/** Computes date_trunc. */
public final class FieldTruncation {
    private FieldTruncation() {}

    /** A unit below DAY keeps the offset of its input. A longer one takes the offset of the truncated local time. */
    public static LongUnaryOperator createTruncator(DateField field, TypeKind kind, TimeZone zone) {
        return switch (field) {
            case MICROSECOND -> micros -> micros;
            case MILLISECOND -> micros -> micros - Math.floorMod(micros, 1000);
            case SECOND -> micros -> micros - Math.floorMod(micros, MICROS_PER_SECOND);
            case MINUTE -> micros -> micros - Math.floorMod(zone.toLocal(micros), MICROS_PER_MINUTE);
            case HOUR -> micros -> micros - Math.floorMod(zone.toLocal(micros), MICROS_PER_HOUR);
            case DAY -> micros -> zone.toUtc(Math.floorDiv(zone.toLocal(micros), MICROS_PER_DAY) * MICROS_PER_DAY);
            case WEEK, MONTH, QUARTER, YEAR, DECADE, CENTURY, MILLENNIUM ->
                micros -> zone.toUtc(
                        truncateDate(field, Math.floorDiv(zone.toLocal(micros), MICROS_PER_DAY)) * MICROS_PER_DAY);
            default -> throw createUnitError(field, kind);
        };
    }

    public static Interval truncateInterval(DateField field, Interval value) {
        if (field.getMicros() > 0) {
            return new Interval(value.months(), value.days(), value.micros() / field.getMicros() * field.getMicros());
        }
        if (field.getMonths() > 0) {
            return new Interval(value.months() / field.getMonths() * field.getMonths(), 0, 0);
        }
        if (field != DateField.DAY) {
            throw createUnitError(field, TypeKind.INTERVAL);
        }
        return new Interval(value.months(), value.days(), 0);
    }

    private static long truncateDate(DateField field, long days) {
        if (field == DateField.WEEK) {
            return days + 1 - CivilDate.getIsoDayOfWeek(days);
        }
        CivilDate date = CivilDate.ofDays(days);
        return switch (field) {
            case MONTH -> days + 1 - date.day();
            case QUARTER -> CivilDate.countDays(date.year(), (date.month() - 1) / 3 * 3 + 1, 1);
            case YEAR -> CivilDate.countDays(date.year(), 1, 1);
            case DECADE -> CivilDate.countDays(date.year() - Math.floorMod(date.year(), 10), 1, 1);
            default -> CivilDate.countDays(date.year() - Math.floorMod(date.year() - 1, field.getMonths() / 12), 1, 1);
        };
    }

    private static NyalaException createUnitError(DateField field, TypeKind kind) {
        NyalaException error = field.createUnsupportedError(kind);
        boolean isUnit = field == DateField.WEEK || field.compareTo(DateField.TIMEZONE) >= 0;
        return isUnit ? error : new NyalaException(INVALID_PARAMETER_VALUE, error.getMessage());
    }
}
