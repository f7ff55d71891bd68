package io.nyala.function.datetime;

import static io.nyala.common.SqlState.FEATURE_NOT_SUPPORTED;
import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_HOUR;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_MINUTE;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_SECOND;

import io.nyala.common.NyalaException;
import io.nyala.vector.type.TypeKind;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The fields and units of extract, date_trunc and interval input. */
public enum DateField {
    MICROSECOND("us", "usec", "usecs", "usecond", "useconds", "microsecond", "microseconds"),
    MILLISECOND("ms", "msec", "msecs", "msecond", "mseconds", "millisecond", "milliseconds"),
    SECOND("s", "sec", "secs", "second", "seconds"),
    MINUTE("m", "min", "mins", "minute", "minutes"),
    HOUR("h", "hr", "hrs", "hour", "hours"),
    DAY("d", "day", "days"),
    WEEK("w", "week", "weeks"),
    MONTH("mon", "mons", "month", "months"),
    QUARTER("qtr", "quarter"),
    YEAR("y", "yr", "yrs", "year", "years"),
    DECADE("dec", "decs", "decade", "decades"),
    CENTURY("c", "cent", "century", "centuries"),
    MILLENNIUM("mil", "mils", "millennium", "millennia"),
    DAY_OF_WEEK("dow"),
    ISO_DAY_OF_WEEK("isodow"),
    DAY_OF_YEAR("doy"),
    ISO_YEAR("isoyear"),
    JULIAN("julian", "j", "jd"),
    EPOCH("epoch"),
    TIMEZONE("timezone"),
    TIMEZONE_HOUR("timezone_hour"),
    TIMEZONE_MINUTE("timezone_minute");

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> names;

    DateField(String... names) {
        this.names = List.of(names);
    }

    public static @Nullable DateField findField(String name) {
        String lowerCaseName = name.toLowerCase(Locale.ROOT);
        for (DateField field : values()) {
            if (field.names.contains(lowerCaseName)) {
                return field;
            }
        }
        return null;
    }

    public static DateField parseField(String name, TypeKind kind) {
        DateField field = findField(name);
        if (field == null) {
            throw new NyalaException(
                    INVALID_PARAMETER_VALUE, "unit \"" + name + "\" not recognized for type " + kind.getSqlName());
        }
        return field;
    }

    /** Returns the length of a unit up to HOUR, and 0 for any other field. */
    public long getMicros() {
        return switch (this) {
            case MICROSECOND -> 1;
            case MILLISECOND -> 1000;
            case SECOND -> MICROS_PER_SECOND;
            case MINUTE -> MICROS_PER_MINUTE;
            case HOUR -> MICROS_PER_HOUR;
            default -> 0;
        };
    }

    /** Returns the length of a unit from MONTH to MILLENNIUM, and 0 for any other field. */
    public int getMonths() {
        return switch (this) {
            case MONTH -> 1;
            case QUARTER -> 3;
            case YEAR -> 12;
            case DECADE -> 120;
            case CENTURY -> 1200;
            case MILLENNIUM -> 12_000;
            default -> 0;
        };
    }

    /** Returns the scale of the numeric that extract gives for a value of kind. */
    public int getScale(TypeKind kind) {
        return switch (this) {
            case MILLISECOND -> 3;
            case SECOND -> 6;
            case EPOCH -> kind == TypeKind.DATE ? 0 : 6;
            default -> 0;
        };
    }

    NyalaException createUnsupportedError(TypeKind kind) {
        String name = names.stream()
                .filter(name().toLowerCase(Locale.ROOT)::equals)
                .findFirst()
                .orElse(names.getFirst());
        return new NyalaException(
                FEATURE_NOT_SUPPORTED, "unit \"" + name + "\" not supported for type " + kind.getSqlName());
    }
}
