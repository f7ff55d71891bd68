package io.nyala.function.datetime;

import static io.nyala.function.datetime.Timestamps.MICROS_PER_DAY;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_HOUR;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_MINUTE;

import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.util.function.LongUnaryOperator;

/** Computes the fields of extract, as unscaled values with the scale that DateField.getScale gives. */
public final class FieldExtraction {
    private static final long SECONDS_PER_DAY = 86_400;

    private FieldExtraction() {}

    /** kind is DATE, TIME, TIMESTAMP or TIMESTAMPTZ. The JULIAN field of a timestamp is that of its date. */
    public static LongUnaryOperator createExtractor(DateField field, TypeKind kind, TimeZone zone) {
        if (field == DateField.EPOCH) {
            return kind == TypeKind.DATE ? days -> days * SECONDS_PER_DAY : micros -> micros;
        }
        if (field.getMicros() > 0 && kind != TypeKind.DATE) {
            return kind == TypeKind.TIME
                    ? micros -> extractTimeField(field, micros)
                    : micros -> extractTimeField(field, Math.floorMod(zone.toLocal(micros), MICROS_PER_DAY));
        }
        if (field.compareTo(DateField.TIMEZONE) >= 0 && kind == TypeKind.TIMESTAMPTZ) {
            return switch (field) {
                case TIMEZONE_HOUR -> micros -> zone.getOffsetSeconds(micros) / 3600;
                case TIMEZONE_MINUTE -> micros -> zone.getOffsetSeconds(micros) / 60 % 60;
                default -> zone::getOffsetSeconds;
            };
        }
        if (field.getMicros() > 0 || field.compareTo(DateField.TIMEZONE) >= 0 || kind == TypeKind.TIME) {
            throw field.createUnsupportedError(kind);
        }
        LongUnaryOperator extractor = createDateExtractor(field);
        return kind == TypeKind.DATE
                ? extractor
                : micros -> extractor.applyAsLong(Math.floorDiv(zone.toLocal(micros), MICROS_PER_DAY));
    }

    public static BigDecimal extractIntervalField(DateField field, Interval interval) {
        if (field == DateField.EPOCH) {
            long seconds = (interval.months() / 12 * 1461L + (interval.months() % 12 * 30L + interval.days()) * 4)
                    * (SECONDS_PER_DAY / 4);
            return BigDecimal.valueOf(seconds).add(BigDecimal.valueOf(interval.micros(), 6));
        }
        long value = switch (field) {
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> extractTimeField(field, interval.micros());
            case DAY -> interval.days();
            case MONTH -> interval.months() % 12;
            case QUARTER -> interval.months() % 12 / 3 + 1;
            case YEAR, DECADE, CENTURY, MILLENNIUM -> interval.months() / field.getMonths();
            default -> throw field.createUnsupportedError(TypeKind.INTERVAL);
        };
        return BigDecimal.valueOf(value, field.getScale(TypeKind.INTERVAL));
    }

    /** Returns the 1-based number of the century or millennium, which is negative before year 1. */
    public static long getPeriodNumber(int year, int yearsPerPeriod) {
        return year > 0 ? (year - 1) / yearsPerPeriod + 1 : year / yearsPerPeriod - 1;
    }

    private static long extractTimeField(DateField field, long micros) {
        return switch (field) {
            case HOUR -> micros / MICROS_PER_HOUR;
            case MINUTE -> micros / MICROS_PER_MINUTE % 60;
            default -> micros % MICROS_PER_MINUTE;
        };
    }

    private static LongUnaryOperator createDateExtractor(DateField field) {
        return switch (field) {
            case DAY -> days -> CivilDate.ofDays(days).day();
            case WEEK -> CivilDate::getIsoWeek;
            case MONTH -> days -> CivilDate.ofDays(days).month();
            case QUARTER -> days -> (CivilDate.ofDays(days).month() + 2) / 3;
            case YEAR -> days -> CivilDate.ofDays(days).getDisplayedYear();
            case DECADE -> days -> Math.floorDiv(CivilDate.ofDays(days).year(), 10);
            case CENTURY, MILLENNIUM ->
                days -> getPeriodNumber(CivilDate.ofDays(days).year(), field.getMonths() / 12);
            case DAY_OF_WEEK -> days -> CivilDate.getIsoDayOfWeek(days) % 7;
            case ISO_DAY_OF_WEEK -> CivilDate::getIsoDayOfWeek;
            case DAY_OF_YEAR -> days -> CivilDate.ofDays(days).getDayOfYear();
            case ISO_YEAR -> days -> new CivilDate(CivilDate.getIsoYear(days), 1, 1).getDisplayedYear();
            default -> days -> days - Timestamps.MIN_DAYS;
        };
    }
}
