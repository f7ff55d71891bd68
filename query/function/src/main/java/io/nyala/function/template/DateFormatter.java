package io.nyala.function.template;

import static io.nyala.common.SqlState.FEATURE_NOT_SUPPORTED;
import static io.nyala.common.SqlState.INVALID_DATETIME_FORMAT;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_DAY;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_HOUR;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_MINUTE;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_SECOND;

import io.nyala.common.NyalaException;
import io.nyala.function.datetime.CivilDate;
import io.nyala.function.datetime.FieldExtraction;
import io.nyala.function.datetime.TimeZone;
import io.nyala.function.datetime.Timestamps;
import io.nyala.function.number.Decimals;
import io.nyala.function.template.DateTemplate.Element;
import io.nyala.vector.type.Interval;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Prints one timestamp or interval by a DateTemplate. */
public final class DateFormatter {
    static final List<String> ROMAN_MONTHS =
            IntStream.rangeClosed(1, 12).mapToObj(RomanNumerals::formatNumber).toList();

    private static final int NAME_WIDTH = 9;

    private final StringBuilder output = new StringBuilder(32);
    private final CivilDate date;
    private final long days;
    private final long timeMicros;
    private final boolean isInterval;
    /** Null unless the value is a timestamptz. */
    private @Nullable TimeZone zone;

    private long instantMicros;

    private DateFormatter(CivilDate date, long days, long timeMicros, boolean isInterval) {
        this.date = date;
        this.days = days;
        this.timeMicros = timeMicros;
        this.isInterval = isInterval;
    }

    /** zone is null for a timestamp without time zone. */
    public static String formatTimestamp(DateTemplate template, long micros, @Nullable TimeZone zone) {
        long localMicros = zone == null ? micros : zone.toLocal(micros);
        long days = Math.floorDiv(localMicros, MICROS_PER_DAY);
        DateFormatter formatter =
                new DateFormatter(CivilDate.ofDays(days), days, Math.floorMod(localMicros, MICROS_PER_DAY), false);
        formatter.zone = zone;
        formatter.instantMicros = micros;
        return formatter.formatElements(template);
    }

    public static String formatInterval(DateTemplate template, Interval interval) {
        CivilDate fields = new CivilDate(interval.months() / 12, interval.months() % 12, interval.days());
        return new DateFormatter(fields, interval.months() * 30L + interval.days(), interval.micros(), true)
                .formatElements(template);
    }

    private String formatElements(DateTemplate template) {
        for (Element element : template.elements()) {
            if (element.isLiteral()) {
                output.append(element.text());
            } else if (!appendDateField(element) && !appendTimeField(element)) {
                if (isInterval) {
                    boolean isNumeric = element.keyword().matches("W+|Q|J|RM|IW|IDDD|IY*");
                    throw new NyalaException(
                            isNumeric ? FEATURE_NOT_SUPPORTED : INVALID_DATETIME_FORMAT,
                            "invalid format specification for an interval value: " + element.text());
                }
                appendCalendarField(element);
            }
        }
        return output.toString();
    }

    /** Returns false if element is not a field of the time of day. */
    private boolean appendTimeField(Element element) {
        long hour = timeMicros / MICROS_PER_HOUR;
        long fraction = timeMicros % MICROS_PER_SECOND;
        switch (element.keyword()) {
            case "HH24" -> appendNumber(element, hour, 2);
            case "HH", "HH12" ->
                appendNumber(element, hour % 12 == 0 ? 12 : hour % 12, hour < 0 && hour % 12 == 0 ? 3 : 2);
            case "MI" -> appendNumber(element, timeMicros / MICROS_PER_MINUTE % 60, 2);
            case "SS" -> appendNumber(element, timeMicros / MICROS_PER_SECOND % 60, 2);
            case "SSSS", "SSSSS" -> appendNumber(element, timeMicros / MICROS_PER_SECOND, 0);
            case "MS" -> appendFraction(element, fraction, 3);
            case "US" -> appendFraction(element, fraction, 6);
            case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
                appendFraction(element, fraction, element.keyword().charAt(2) - '0');
            case "AM", "PM" -> output.append(element.applyCase(hour % 24 >= 12 ? "Pm" : "Am"));
            case "A.M.", "P.M." -> output.append(element.applyCase(hour % 24 >= 12 ? "P.m." : "A.m."));
            case "FX" -> {}
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Returns false if element is not a date field that intervals also have. */
    private boolean appendDateField(Element element) {
        int year = isInterval ? date.year() : Math.abs(date.getDisplayedYear());
        switch (element.keyword()) {
            case "YYYY" -> appendNumber(element, year, 4);
            case "YYY", "YY", "Y" -> appendLastDigits(element, year);
            case "Y,YYY" -> appendDigits(element, year / 1000 + "," + padDigits(year % 1000, year % 1000 < 0 ? 2 : 3));
            case "CC" ->
                appendNumber(element, isInterval ? year / 100 : FieldExtraction.getPeriodNumber(date.year(), 100), 2);
            case "MM" -> appendNumber(element, date.month(), 2);
            case "DD" -> appendNumber(element, date.day(), date.day() < 0 ? 0 : 2);
            case "DDD" ->
                appendNumber(element, isInterval ? days : date.getDayOfYear(), isInterval && days < 0 ? 2 : 3);
            default -> {
                return false;
            }
        }
        return true;
    }

    private void appendCalendarField(Element element) {
        int dayOfWeek = CivilDate.getIsoDayOfWeek(days);
        int offsetSeconds = zone == null ? 0 : zone.getOffsetSeconds(instantMicros);
        int offsetMinutes = offsetSeconds / 60;
        String offsetHours = (offsetSeconds < 0 ? "-" : "+")
                + padDigits(
                        Math.abs(offsetMinutes) / 60,
                        element.isFilled() || element.keyword().equals("TZH") ? 2 : 0);
        switch (element.keyword()) {
            case "AD", "BC" -> output.append(element.applyCase(date.year() > 0 ? "Ad" : "Bc"));
            case "A.D.", "B.C." -> output.append(element.applyCase(date.year() > 0 ? "A.d." : "B.c."));
            case "MONTH" -> appendName(element, CivilDate.MONTH_NAMES.get(date.month() - 1), NAME_WIDTH);
            case "MON" ->
                appendName(element, CivilDate.MONTH_NAMES.get(date.month() - 1).substring(0, 3), 0);
            case "RM" -> appendName(element, ROMAN_MONTHS.get(date.month() - 1), 4);
            case "DAY" -> appendName(element, CivilDate.DAY_NAMES.get(dayOfWeek % 7), NAME_WIDTH);
            case "DY" ->
                appendName(element, CivilDate.DAY_NAMES.get(dayOfWeek % 7).substring(0, 3), 0);
            case "D" -> appendNumber(element, dayOfWeek % 7 + 1, 0);
            case "ID" -> appendNumber(element, dayOfWeek, 0);
            case "Q" -> appendNumber(element, (date.month() + 2) / 3, 0);
            case "W" -> appendNumber(element, (date.day() + 6) / 7, 0);
            case "WW" -> appendNumber(element, (date.getDayOfYear() + 6) / 7, 2);
            case "IW" -> appendNumber(element, CivilDate.getIsoWeek(days), 2);
            case "IDDD" -> appendNumber(element, days - CivilDate.getIsoYearStart(CivilDate.getIsoYear(days)) + 1, 3);
            case "IYYY" -> appendNumber(element, getIsoYear(), 4);
            case "IYY", "IY", "I" -> appendLastDigits(element, getIsoYear());
            case "J" -> appendNumber(element, days - Timestamps.MIN_DAYS, 0);
            case "TZH" -> output.append(offsetHours);
            case "TZM" -> output.append(padDigits(Math.abs(offsetMinutes) % 60, 2));
            case "OF" ->
                output.append(offsetHours)
                        .append(offsetSeconds % 3600 == 0 ? "" : ":" + padDigits(Math.abs(offsetMinutes) % 60, 2));
            default -> {
                String name = zone == null ? "" : zone.getAbbreviation(instantMicros);
                output.append(element.text().equals("TZ") ? name : element.applyCase(name));
            }
        }
    }

    private int getIsoYear() {
        int year = CivilDate.getIsoYear(days);
        return year > 0 ? year : 1 - year;
    }

    private void appendName(Element element, String name, int width) {
        output.append(element.applyCase(name)).repeat(' ', element.isFilled() ? Math.max(0, width - name.length()) : 0);
    }

    private void appendLastDigits(Element element, int year) {
        int digitCount = element.keyword().length();
        long lastDigits = year % Decimals.getPowerOfTen(digitCount);
        // PostgreSQL reserves a character for the sign of a negative year, and pads it if lastDigits has no sign.
        boolean padsSign = year < 0 && lastDigits == 0 && digitCount > 1;
        appendNumber(element, lastDigits, padsSign ? digitCount + 1 : digitCount);
    }

    private void appendFraction(Element element, long micros, int digitCount) {
        long value = micros / Decimals.getPowerOfTen(6 - digitCount);
        appendDigits(element, padDigits(value, value < 0 ? digitCount - 1 : digitCount));
    }

    private void appendNumber(Element element, long value, int width) {
        int paddedWidth = element.isFilled() ? width : 0;
        if (value < 0 || !element.ordinalSuffix().isEmpty()) {
            appendDigits(element, padDigits(value, paddedWidth));
            return;
        }
        for (int exponent = paddedWidth - 1; exponent > 0 && value < Decimals.getPowerOfTen(exponent); exponent--) {
            output.append('0');
        }
        output.append(value);
    }

    private void appendDigits(Element element, String digits) {
        output.append(digits)
                .append(
                        element.ordinalSuffix().isEmpty()
                                ? ""
                                : DateTemplate.getOrdinalSuffix(digits, element.ordinalSuffix()));
    }

    private static String padDigits(long value, int width) {
        String digits = Long.toString(Math.abs(value));
        return value >= 0 && digits.length() >= width
                ? digits
                : (value < 0 ? "-" : "") + "0".repeat(Math.max(0, width - digits.length())) + digits;
    }
}
