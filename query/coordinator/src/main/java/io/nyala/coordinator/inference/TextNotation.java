package io.nyala.coordinator.inference;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites CSV fields and the values of directory names into the notation that the server parses. It refuses a value
 * that could mean two things.
 *
 * @param nullMarkers the texts that mean NULL, besides the empty one
 * @param dateOrder null makes a date that ends with the year an error
 */
public record TextNotation(
        List<String> nullMarkers,
        boolean hasDecimalComma,
        @Nullable DateOrder dateOrder) {
    public static final TextNotation DEFAULT = new TextNotation(List.of(), false, null);

    private static final Pattern COMMA_NUMBER =
            Pattern.compile("[-+]?(\\d+|[1-9]\\d{0,2}([. \u00A0\u202F]\\d{3})+)(,\\d+)?([eE][-+]?\\d+)?");

    /** A single comma without a point, as in 1,234, could be a decimal comma. */
    private static final Pattern GROUPED_NUMBER =
            Pattern.compile("[-+]?[1-9]\\d{0,2}((,\\d{3})+\\.\\d+|(,\\d{3}){2,})");

    private static final Pattern YEAR_LAST_DATE =
            Pattern.compile("(\\d{1,2})([/.-])(\\d{1,2})\\2(\\d{4}|\\d{1,2})(\\D.*)?");

    /** The order of the fields of a date such as 01/02/2026. */
    public enum DateOrder {
        dmy,
        mdy
    }

    public boolean isNullMarker(String text) {
        return text.isEmpty() || nullMarkers.contains(text);
    }

    /** Returns null for NULL. An empty directory value is text, since NULL has a marker of its own there. */
    public @Nullable String normalizeDirectoryValue(DataType type, String text) {
        return nullMarkers.contains(text) ? null : normalizeValue(type, text);
    }

    /** @param text no NULL marker, and without surrounding spaces unless type is a character type */
    public String normalizeValue(DataType type, String text) {
        return switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT -> removeZeroFraction(normalizeNumber(text));
            case REAL, DOUBLE, NUMERIC -> normalizeNumber(text);
            case DATE, TIMESTAMP, TIMESTAMPTZ -> normalizeDate(text);
            default -> text;
        };
    }

    static boolean isCommaNumber(String field) {
        return COMMA_NUMBER.matcher(field).matches();
    }

    static boolean isGroupedNumber(String field) {
        return field.indexOf(',') >= 0 && GROUPED_NUMBER.matcher(field).matches();
    }

    static boolean isYearLastDate(String field) {
        // The ISO notation is by far the most common, and has digits in the first four positions.
        return field.length() > 4
                && !(Character.isDigit(field.charAt(1)) && Character.isDigit(field.charAt(2)))
                && YEAR_LAST_DATE.matcher(field).matches();
    }

    /** pandas writes an integer column that has a missing value as floats. */
    private static String removeZeroFraction(String number) {
        int end = number.length();
        while (end > 0 && number.charAt(end - 1) == '0') {
            end--;
        }
        return end > 1 && number.charAt(end - 1) == '.' ? number.substring(0, end - 1) : number;
    }

    private String normalizeNumber(String field) {
        if (!hasDecimalComma) {
            return isGroupedNumber(field) ? field.replace(",", "") : field;
        } else if (isCommaNumber(field)) {
            return field.replaceAll("[. \u00A0\u202F]", "").replace(',', '.');
        } else if (field.contains(".")) {
            throw new NyalaException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "\"" + field + "\" is not a number with a decimal comma");
        }
        return field;
    }

    private String normalizeDate(String field) {
        Matcher date = isYearLastDate(field) ? YEAR_LAST_DATE.matcher(field) : null;
        if (date == null || !date.matches()) {
            return field;
        } else if (date.group(4).length() < 4) {
            throw new NyalaException(SqlState.INVALID_DATETIME_FORMAT, "date \"" + field + "\" has no four-digit year");
        } else if (dateOrder == null) {
            throw new NyalaException(
                            SqlState.INVALID_DATETIME_FORMAT,
                            "the order of day and month in \"" + field + "\" is not stated")
                    .withHint("Use --date-order dmy or --date-order mdy.");
        }
        int monthGroup = dateOrder == DateOrder.mdy ? 1 : 3;
        return "%s-%02d-%02d%s"
                .formatted(
                        date.group(4),
                        Integer.parseInt(date.group(monthGroup)),
                        Integer.parseInt(date.group(4 - monthGroup)),
                        field.substring(date.end(4)));
    }
}
