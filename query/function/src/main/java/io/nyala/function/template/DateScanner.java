package io.nyala.function.template;

import static io.nyala.common.SqlState.DATETIME_FIELD_OVERFLOW;
import static io.nyala.common.SqlState.FEATURE_NOT_SUPPORTED;
import static io.nyala.common.SqlState.INVALID_DATETIME_FORMAT;
import static io.nyala.common.SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_HOUR;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_MINUTE;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_SECOND;

import io.nyala.common.NyalaException;
import io.nyala.function.datetime.CivilDate;
import io.nyala.function.datetime.TimeZone;
import io.nyala.function.datetime.Timestamps;
import io.nyala.function.number.Decimals;
import io.nyala.function.template.DateTemplate.Element;
import io.nyala.function.text.NumberText;
import java.util.List;

/** Reads one date or timestamp by a DateTemplate, as tolerantly as PostgreSQL does. */
public final class DateScanner {
    private enum Field {
        YEAR,
        ISO_YEAR,
        ERA,
        MONTH,
        DAY,
        DAY_OF_YEAR,
        WEEK,
        ISO_WEEK,
        WEEK_OF_MONTH,
        DAY_OF_WEEK,
        JULIAN_DAY,
        IGNORED,
        HOUR,
        MERIDIEM,
        MINUTE,
        SECOND,
        SECOND_OF_DAY,
        MILLISECOND,
        MICROSECOND,
        ZONE_SIGN,
        ZONE_HOUR,
        ZONE_MINUTE
    }

    private static final int FIELD_COUNT = Field.values().length;

    private final String text;
    private final int[] values = new int[FIELD_COUNT];

    /** Bit i is set if the text has the field with ordinal i. */
    private int presentFields;

    private int index;
    /** The number of spaces in the text that no element of the template has matched. */
    private int skippedCount;

    private int fractionDigits = 6;

    /** Whether the number of the current field ends after its nominal width. */
    private boolean endsAtWidth;

    private boolean isExact;
    private boolean usesTwelveHours;
    private boolean hasIsoField;
    private boolean hasGregorianField;

    public DateScanner(DateTemplate template, String text) {
        this.text = text;
        List<Element> elements = template.elements();
        for (int elementIndex = 0; elementIndex < elements.size() && index < text.length(); elementIndex++) {
            Element element = elements.get(elementIndex);
            isExact |= element.keyword().equals("FX");
            if (!element.isLiteral() || elementIndex == 0) {
                skipSpaces();
            }
            if (element.isLiteral()) {
                skipLiteral(element.text());
            } else {
                readField(
                        element,
                        elementIndex + 1 < elements.size()
                                && elements.get(elementIndex + 1).startsWithDigit());
                if (element.startsWithDigit() && !element.keyword().equals("TZM")) {
                    index = Math.min(
                            text.length(), index + element.ordinalSuffix().length());
                }
                skippedCount = 0;
                skipSpaces();
            }
        }
        checkFormat(!(hasIsoField && hasGregorianField), "a template must not mix Gregorian and ISO week fields");
    }

    /** Returns the days since 1970. */
    public long getDate() {
        getTimeMicros();
        if (getField(Field.JULIAN_DAY, 0) != 0) {
            checkFormat(
                    !hasField(Field.WEEK)
                            && !hasField(Field.ISO_WEEK)
                            && !hasField(Field.WEEK_OF_MONTH)
                            && !hasField(Field.DAY_OF_YEAR),
                    "a template must not mix J with a week or a day of the year");
            CivilDate date =
                    CivilDate.ofDays(Timestamps.checkDate(getField(Field.JULIAN_DAY, 0) + Timestamps.MIN_DAYS));
            return countDays(date.year(), getField(Field.MONTH, date.month()), getField(Field.DAY, date.day()));
        }
        int namedYear = getField(hasIsoField ? Field.ISO_YEAR : Field.YEAR, 0) * (getField(Field.ERA, 0) == 1 ? -1 : 1);
        int year = namedYear < 0 ? namedYear + 1 : namedYear;
        checkRange(CivilDate.isValid(year, 1, 1));
        if (getField(Field.ISO_WEEK, 0) != 0) {
            checkFormat(!hasField(Field.DAY_OF_YEAR), "a template must not mix IW with IDDD");
            return Timestamps.checkDate(CivilDate.getIsoYearStart(year)
                    + 7L * (getField(Field.ISO_WEEK, 1) - 1)
                    + getField(Field.DAY_OF_WEEK, 1)
                    - 1);
        }
        int month = getField(Field.MONTH, 1);
        long day = getField(Field.WEEK_OF_MONTH, 0) != 0
                ? getField(Field.WEEK_OF_MONTH, 1) * 7L - 6
                : getField(Field.DAY, 1);
        long dayOfYear =
                getField(Field.WEEK, 0) != 0 ? getField(Field.WEEK, 1) * 7L - 6 : getField(Field.DAY_OF_YEAR, 0);
        if (dayOfYear != 0 && (month <= 1 || day <= 1)) {
            checkFormat(namedYear != 0, "cannot calculate day of year without year information");
            long days =
                    (hasIsoField ? CivilDate.getIsoYearStart(year) : CivilDate.countDays(year, 1, 1)) + dayOfYear - 1;
            checkRange(hasIsoField || CivilDate.ofDays(days).year() == year);
            if (hasIsoField) {
                return Timestamps.checkDate(days);
            }
            month = month <= 1 ? CivilDate.ofDays(days).month() : month;
            day = day <= 1 ? CivilDate.ofDays(days).day() : day;
        }
        return countDays(year, month, day);
    }

    private long countDays(int year, int month, long day) {
        checkRange(CivilDate.isValid(year, month, day));
        return Timestamps.checkDate(CivilDate.countDays(year, month, (int) day));
    }

    /** Returns the instant, using defaultZone unless the text has an offset. */
    public long getTimestamp(TimeZone defaultZone) {
        return Timestamps.roundSeconds(getExactTimestamp(defaultZone), fractionDigits);
    }

    private long getExactTimestamp(TimeZone defaultZone) {
        long localMicros = Timestamps.convertDate(getDate()) + getTimeMicros();
        if (!hasField(Field.ZONE_HOUR) && !hasField(Field.ZONE_MINUTE)) {
            return defaultZone.toUtc(localMicros);
        }
        int hours = getField(Field.ZONE_HOUR, 0);
        int minutes = getField(Field.ZONE_MINUTE, 0);
        if (hours < 0 || hours > 15 || minutes < 0 || minutes >= 60) {
            throw new NyalaException(
                    INVALID_TIME_ZONE_DISPLACEMENT_VALUE, "time zone displacement out of range: \"" + text + "\"");
        }
        return Timestamps.addMicros(
                localMicros, -getField(Field.ZONE_SIGN, 1) * (hours * MICROS_PER_HOUR + minutes * MICROS_PER_MINUTE));
    }

    private long getTimeMicros() {
        int secondOfDay = getField(Field.SECOND_OF_DAY, 0);
        int hour = getField(Field.HOUR, secondOfDay / 3600);
        int minute = getField(Field.MINUTE, secondOfDay / 60 % 60);
        int second = getField(Field.SECOND, secondOfDay % 60);
        if (usesTwelveHours) {
            checkFormat(hour >= 1 && hour <= 12, "hour \"" + hour + "\" is invalid for the 12-hour clock");
            hour = hour % 12 + 12 * getField(Field.MERIDIEM, 0);
        }
        long fraction = getField(Field.MILLISECOND, 0) * 1000L + getField(Field.MICROSECOND, 0);
        checkRange((hour | minute | second | fraction) >= 0
                && hour < 24
                && minute < 60
                && second < 60
                && fraction < MICROS_PER_SECOND);
        return hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + second * MICROS_PER_SECOND + fraction;
    }

    /** If isFixedWidth, the next element is a number too, so this one ends after its nominal width. */
    private void readField(Element element, boolean isFixedWidth) {
        String keyword = element.keyword();
        endsAtWidth =
                isFixedWidth && element.isFilled() && element.ordinalSuffix().isEmpty();
        hasIsoField |= element.convention() == DateTemplate.Convention.ISO_WEEK;
        hasGregorianField |= element.convention() == DateTemplate.Convention.GREGORIAN;
        usesTwelveHours |= element.convention() == DateTemplate.Convention.TWELVE_HOURS;
        switch (keyword) {
            case "YYYY", "IYYY", "YYY", "IYY", "YY", "IY", "Y", "I" -> readYear(keyword);
            case "MM" -> setField(Field.MONTH, readNumber(keyword, 2));
            case "MONTH", "MON" ->
                setField(
                        Field.MONTH,
                        readName(keyword, CivilDate.MONTH_NAMES, keyword.equals("MON") ? 3 : Integer.MAX_VALUE) + 1);
            case "RM" -> setField(Field.MONTH, readName(keyword, DateFormatter.ROMAN_MONTHS, Integer.MAX_VALUE) + 1);
            case "DAY", "DY" ->
                setField(
                        Field.DAY_OF_WEEK,
                        (readName(keyword, CivilDate.DAY_NAMES, keyword.equals("DY") ? 3 : Integer.MAX_VALUE) + 6) % 7
                                + 1);
            case "DD" -> setField(Field.DAY, readNumber(keyword, 2));
            case "DDD", "IDDD" -> setField(Field.DAY_OF_YEAR, readNumber(keyword, 3));
            case "ID" -> {
                int dayOfWeek = readNumber(keyword, 1);
                checkRange(dayOfWeek >= 0);
                // PostgreSQL reads 0 and the numbers above 7 as Sunday.
                setField(Field.DAY_OF_WEEK, dayOfWeek == 0 ? 7 : Math.min(dayOfWeek, 7));
            }
            case "D", "Q" -> replaceField(Field.IGNORED, readNumber(keyword, 1));
            case "WW", "IW" -> setField(keyword.equals("WW") ? Field.WEEK : Field.ISO_WEEK, readNumber(keyword, 2));
            case "W" -> setField(Field.WEEK_OF_MONTH, readNumber(keyword, 1));
            case "J" -> setField(Field.JULIAN_DAY, readNumber(keyword, 1));
            case "AD", "BC", "A.D.", "B.C." ->
                replaceField(
                        Field.ERA,
                        readName(keyword, keyword.length() == 2 ? List.of("AD", "BC") : List.of("A.D.", "B.C."), 4));
            case "AM", "PM", "A.M.", "P.M." ->
                replaceField(
                        Field.MERIDIEM,
                        readName(keyword, keyword.length() == 2 ? List.of("AM", "PM") : List.of("A.M.", "P.M."), 4));
            case "HH", "HH12", "HH24" -> setField(Field.HOUR, readNumber(keyword, 2));
            case "MI" -> setField(Field.MINUTE, readNumber(keyword, 2));
            case "SS" -> setField(Field.SECOND, readNumber(keyword, 2));
            case "SSSS", "SSSSS" -> setField(Field.SECOND_OF_DAY, readNumber(keyword, keyword.length()));
            case "MS" -> readFraction(Field.MILLISECOND, 3, keyword, 3);
            case "US" -> readFraction(Field.MICROSECOND, 6, keyword, 6);
            case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> {
                fractionDigits = keyword.charAt(2) - '0';
                readFraction(Field.MICROSECOND, 6, keyword, fractionDigits);
            }
            case "TZH" -> readZoneHour(keyword);
            case "TZM" -> setField(Field.ZONE_MINUTE, readNumber(keyword, 2));
            case "FX" -> {}
            default ->
                throw new NyalaException(
                        FEATURE_NOT_SUPPORTED,
                        "formatting field \"" + element.text() + "\" is only supported in to_char");
        }
    }

    /** A short year is completed to the one nearest to 2020. */
    private void readYear(String keyword) {
        int start = index;
        int year = readNumber(keyword, keyword.length());
        if (keyword.length() < 4 && index - start < 4) {
            year += year < 70 || (year >= 100 && year < 520) ? 2000 : year < 100 ? 1900 : 1000;
        }
        setField(keyword.startsWith("I") ? Field.ISO_YEAR : Field.YEAR, year);
    }

    private void readFraction(Field field, int scale, String keyword, int width) {
        int start = index;
        int value = readNumber(keyword, width);
        setField(field, value * (int) Decimals.getPowerOfTen(Math.max(0, scale - (index - start))));
    }

    /** A preceding separator of the template may have consumed the minus sign. */
    private void readZoneHour(String keyword) {
        boolean hasSign = index < text.length() && "+- ".indexOf(text.charAt(index)) >= 0;
        index += hasSign ? 1 : 0;
        setField(Field.ZONE_SIGN, (hasSign || skippedCount > 0) && text.charAt(index - 1) == '-' ? -1 : 1);
        setField(Field.ZONE_HOUR, readNumber(keyword, 2));
    }

    private int readNumber(String keyword, int width) {
        while (index < text.length() && Character.isWhitespace(text.charAt(index))) {
            index++;
        }
        char first = index < text.length() ? text.charAt(index) : ' ';
        int digitStart = first == '-' || first == '+' ? index + 1 : index;
        int limit = endsAtWidth ? Math.min(index + width, text.length()) : text.length();
        int value = 0;
        int end = digitStart;
        for (; end < limit && NumberText.isDigit(text.charAt(end)); end++) {
            value = 10 * value + text.charAt(end) - '0';
        }
        checkValue(end > digitStart && (!endsAtWidth || end == index + width), keyword);
        checkRange(end - digitStart <= 9);
        index = end;
        return first == '-' ? -value : value;
    }

    /** Returns the index of the longest of names, each cut to maxLength, that is next in the text. */
    private int readName(String keyword, List<String> names, int maxLength) {
        int bestIndex = -1;
        int bestLength = 0;
        for (int nameIndex = 0; nameIndex < names.size(); nameIndex++) {
            int length = Math.min(maxLength, names.get(nameIndex).length());
            if (length > bestLength && text.regionMatches(true, index, names.get(nameIndex), 0, length)) {
                bestIndex = nameIndex;
                bestLength = length;
            }
        }
        checkValue(bestIndex >= 0, keyword);
        index += bestLength;
        return bestIndex;
    }

    /** A separator matches one optional separator of the text. Any other character matches any character. */
    private void skipLiteral(String literal) {
        if (index == text.length()) {
            return;
        }
        if (!isExact && isSeparator(literal.charAt(0))) {
            boolean isMatched = isSeparator(text.charAt(index));
            index += isMatched ? 1 : 0;
            skippedCount -= isMatched ? 0 : 1;
        } else if (!isExact && skippedCount > 0) {
            skippedCount--;
        } else {
            index = text.offsetByCodePoints(index, 1);
        }
    }

    private void skipSpaces() {
        for (; !isExact && index < text.length() && Character.isWhitespace(text.charAt(index)); index++) {
            skippedCount++;
        }
    }

    private static boolean isSeparator(char character) {
        return character < 127 && !Character.isLetterOrDigit(character);
    }

    /** As in PostgreSQL, a field that is zero counts as absent. */
    private int getField(Field field, int defaultValue) {
        int value = values[field.ordinal()];
        return value == 0 ? defaultValue : value;
    }

    private void setField(Field field, int value) {
        checkFormat(getField(field, value) == value, "conflicting values for a field in formatting string");
        replaceField(field, value);
    }

    private void replaceField(Field field, int value) {
        values[field.ordinal()] = value;
        presentFields |= 1 << field.ordinal();
    }

    private boolean hasField(Field field) {
        return (presentFields >> field.ordinal() & 1) != 0;
    }

    private void checkValue(boolean isValid, String keyword) {
        if (!isValid) {
            throw new NyalaException(
                    INVALID_DATETIME_FORMAT, "invalid value \"" + text.substring(index) + "\" for \"" + keyword + "\"");
        }
    }

    private static void checkFormat(boolean isValid, String message) {
        if (!isValid) {
            throw new NyalaException(INVALID_DATETIME_FORMAT, message);
        }
    }

    private void checkRange(boolean isValid) {
        if (!isValid) {
            throw new NyalaException(DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
        }
    }
}
