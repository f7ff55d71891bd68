package io.nyala.function.text;

import static io.nyala.common.SqlState.DATETIME_FIELD_OVERFLOW;
import static io.nyala.common.SqlState.INVALID_DATETIME_FORMAT;
import static io.nyala.common.SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_DAY;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_HOUR;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_MINUTE;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_SECOND;

import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationContext;
import io.nyala.function.datetime.CivilDate;
import io.nyala.function.datetime.TimeZone;
import io.nyala.function.datetime.Timestamps;
import io.nyala.function.datetime.ZoneNames;
import io.nyala.vector.type.TypeKind;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The text input of date, time, timestamp and timestamptz. It accepts ISO 8601, month-day-year order, month and day
 * names, AM and PM, BC, zone offsets and names, and the words epoch, now, today, tomorrow, yesterday and allballs.
 */
public final class DateTimeParser {
    private static final int MAX_OFFSET_HOURS = 15;
    private static final int MAX_FIELD_DIGITS = 9;

    private final String originalText;
    private final String text;
    private final TypeKind kind;
    private final EvaluationContext context;
    private int index;
    /** The numbers of the date, in the order of the text, and their digit counts. */
    private final int[] numbers = new int[3];

    private final int[] digitCounts = new int[3];
    private int numberCount;
    private int namedMonth;
    private @Nullable Long specialDays;
    private long timeMicros = -1;
    private String meridiem = "";
    private boolean isBeforeCommonEra;
    private @Nullable TimeZone zone;

    private DateTimeParser(String text, TypeKind kind, EvaluationContext context) {
        this.originalText = text;
        this.text = text.toLowerCase(Locale.ROOT);
        this.kind = kind;
        this.context = context;
    }

    public static long parseValue(String text, TypeKind kind, EvaluationContext context) {
        DateTimeParser parser = new DateTimeParser(text, kind, context);
        parser.readFields();
        return parser.buildValue();
    }

    /** Whether the value of text depends on the transaction's start time. */
    public static boolean refersToCurrentTime(String text) {
        String lowerCaseText = text.toLowerCase(Locale.ROOT);
        return lowerCaseText.contains("now")
                || lowerCaseText.contains("today")
                || lowerCaseText.contains("tomorrow")
                || lowerCaseText.contains("yesterday");
    }

    private void readFields() {
        while (index < text.length()) {
            char character = text.charAt(index);
            if (NumberText.isDigit(character)) {
                readNumericField();
            } else if (character >= 'a' && character <= 'z') {
                readWord();
            } else if ((character == '+' || character == '-')
                    && NumberText.isDigit(getCharacter(index + 1))
                    && (hasCompleteDate() || timeMicros >= 0)) {
                readOffset();
            } else {
                checkSyntax(Character.isWhitespace(character)
                        || character == ','
                        || (index > 0 && "-/.".indexOf(character) >= 0)
                        || text.startsWith("infinity", index + 1));
                index++;
            }
        }
    }

    private void readNumericField() {
        int end = NumberText.skipDigits(text, index);
        int digitCount = end - index;
        if (getCharacter(end) == ':') {
            readTime(readNumber(end), true);
        } else if ((hasCompleteDate()
                        || (kind == TypeKind.TIME && numberCount == 0 && "-/".indexOf(getCharacter(end)) < 0))
                && (digitCount == 4 || digitCount == 6)) {
            readTime(readNumber(index + 2), false);
        } else if (numberCount == 0
                && namedMonth == 0
                && (digitCount == 6 || digitCount == 8)
                && "-/.".indexOf(getCharacter(end)) < 0) {
            addDateNumber(end - 4);
            addDateNumber(end - 2);
            addDateNumber(end);
            digitCounts[0] = 4;
            numbers[0] = digitCount == 6 ? expandYear(numbers[0]) : numbers[0];
        } else {
            addDateNumber(end);
        }
    }

    private void addDateNumber(int end) {
        checkSyntax(!hasCompleteDate());
        digitCounts[numberCount] = end - index;
        numbers[numberCount++] = readNumber(end);
    }

    private void readTime(int hour, boolean hasColons) {
        checkSyntax(timeMicros < 0);
        int minute = readNumber(hasColons ? NumberText.skipDigits(text, ++index) : index + 2);
        int second = 0;
        boolean hasSeconds = hasColons ? getCharacter(index) == ':' : NumberText.isDigit(getCharacter(index));
        if (hasSeconds) {
            index += hasColons ? 1 : 0;
            second = readNumber(NumberText.skipDigits(text, index));
        }
        long fractionMicros = 0;
        if (getCharacter(index) == '.') {
            int start = index;
            index = NumberText.skipDigits(text, index + 1);
            fractionMicros =
                    (long) Math.rint(Double.parseDouble("0" + text.substring(start, index)) * MICROS_PER_SECOND);
            if (!hasSeconds) { // Two fields with a fraction are minutes and seconds.
                setTime(0, hour, minute, fractionMicros);
                return;
            }
        }
        setTime(hour, minute, second, fractionMicros);
    }

    private void setTime(int hour, int minute, int second, long fractionMicros) {
        timeMicros = hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + second * MICROS_PER_SECOND + fractionMicros;
        checkRange(minute < 60 && second <= 60 && timeMicros <= MICROS_PER_DAY);
    }

    private void readOffset() {
        checkSyntax(zone == null
                && (timeMicros >= 0 || text.charAt(index) == '+' || !NumberText.isDigit(text.charAt(index - 1))));
        int sign = text.charAt(index++) == '-' ? -1 : 1;
        int end = NumberText.skipDigits(text, index);
        int hours = readNumber(end - index > 2 ? end - 2 : end);
        int minutes = index < end ? readNumber(end) : readOffsetField();
        int seconds = readOffsetField();
        if (hours > MAX_OFFSET_HOURS || minutes >= 60 || seconds >= 60) {
            throw new NyalaException(
                    INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                    "time zone displacement out of range: \"" + originalText + "\"");
        }
        zone = TimeZone.of(ZoneOffset.ofTotalSeconds(sign * ((hours * 60 + minutes) * 60 + seconds)));
    }

    private int readOffsetField() {
        return getCharacter(index) == ':' ? readNumber(NumberText.skipDigits(text, ++index)) : 0;
    }

    private void readWord() {
        int start = index;
        while (getCharacter(index) >= 'a' && getCharacter(index) <= 'z') {
            index++;
        }
        String word = text.substring(start, index);
        switch (word) {
            case "t" -> checkSyntax(NumberText.isDigit(getCharacter(index)));
            case "at", "on", "ad", "tues", "weds", "thur", "thurs" -> {}
            case "am", "pm" -> {
                checkSyntax(meridiem.isEmpty());
                meridiem = word;
            }
            case "bc" -> isBeforeCommonEra = true;
            case "allballs" -> setInstant(null, 0, ZoneOffset.UTC);
            case "epoch" -> setInstant(0L, 0, ZoneOffset.UTC);
            case "now", "today", "tomorrow", "yesterday" -> readRelativeWord(word);
            case "infinity" -> throw Timestamps.createInfinityError();
            default -> readName(word, start);
        }
    }

    private void readRelativeWord(String word) {
        int offsetSeconds = TimeZone.of(context.zone()).getOffsetSeconds(context.transactionStartMicros());
        long localMicros = context.transactionStartMicros() + offsetSeconds * MICROS_PER_SECOND;
        long today = Math.floorDiv(localMicros, MICROS_PER_DAY);
        switch (word) {
            case "now" ->
                setInstant(today, Math.floorMod(localMicros, MICROS_PER_DAY), ZoneOffset.ofTotalSeconds(offsetSeconds));
            case "today" -> specialDays = today;
            case "tomorrow" -> specialDays = today + 1;
            default -> specialDays = today - 1;
        }
    }

    private void setInstant(@Nullable Long days, long micros, ZoneOffset offset) {
        specialDays = days;
        timeMicros = micros;
        zone = TimeZone.of(offset);
    }

    /** Reads the name of a month, a day of the week or a zone, of which word is the leading letters. */
    private void readName(String word, int start) {
        int month = findName(CivilDate.MONTH_NAMES, word.equals("sept") ? "sep" : word) + 1;
        if (month > 0) {
            checkSyntax(namedMonth == 0 && !hasCompleteDate());
            namedMonth = month;
        } else if (findName(CivilDate.DAY_NAMES, word) < 0) {
            while (index < text.length() && !Character.isWhitespace(text.charAt(index))) {
                index++;
            }
            String name = text.substring(start, index);
            checkSyntax(zone == null);
            zone = name.contains("/") ? ZoneNames.parseZoneArgument(name) : ZoneNames.findZone(name);
            checkSyntax(zone != null);
        }
    }

    private static int findName(List<String> names, String word) {
        for (int nameIndex = 0; nameIndex < names.size(); nameIndex++) {
            String name = names.get(nameIndex);
            if (word.equalsIgnoreCase(word.length() == 3 ? name.substring(0, 3) : name)) {
                return nameIndex;
            }
        }
        return -1;
    }

    private long buildValue() {
        long micros = Math.max(timeMicros, 0);
        if (!meridiem.isEmpty()) {
            checkRange(micros < 13 * MICROS_PER_HOUR);
            micros = micros % (12 * MICROS_PER_HOUR) + (meridiem.equals("pm") ? 12 * MICROS_PER_HOUR : 0);
        }
        long days = kind == TypeKind.TIME && numberCount == 0 ? 0 : buildDate();
        checkSyntax(kind != TypeKind.TIME || timeMicros >= 0);
        return switch (kind) {
            case DATE -> Timestamps.checkDate(days);
            case TIME -> micros;
            case TIMESTAMP -> Timestamps.addMicros(Timestamps.convertDate(days), micros);
            default -> (zone != null ? zone : TimeZone.of(context.zone())).toUtc(Timestamps.convertDate(days) + micros);
        };
    }

    private long buildDate() {
        if (specialDays != null) {
            checkSyntax(numberCount == 0 && namedMonth == 0);
            return specialDays;
        }
        boolean isYearFirst = digitCounts[0] > 2;
        if (numberCount == 2
                && namedMonth == 0
                && isYearFirst
                && digitCounts[1] == 3) { // A year and a day of the year.
            checkRange(numbers[1] >= 1 && numbers[1] <= 366);
            return CivilDate.countDays(numbers[0], 1, numbers[1]);
        }
        checkSyntax(hasCompleteDate());
        int yearIndex = isYearFirst ? 0 : numberCount - 1;
        int month = namedMonth > 0 ? namedMonth : numbers[isYearFirst ? 1 : 0];
        int day = numbers[isYearFirst ? numberCount - 1 : numberCount - 2];
        int year =
                digitCounts[yearIndex] <= 2 && !isBeforeCommonEra ? expandYear(numbers[yearIndex]) : numbers[yearIndex];
        checkRange(year > 0);
        year = isBeforeCommonEra ? 1 - year : year;
        checkRange(CivilDate.isValid(year, month, day));
        return CivilDate.countDays(year, month, day);
    }

    private static int expandYear(int twoDigitYear) {
        return twoDigitYear + (twoDigitYear < 70 ? 2000 : 1900);
    }

    private boolean hasCompleteDate() {
        return numberCount + (namedMonth > 0 ? 1 : 0) >= 3;
    }

    private int readNumber(int end) {
        checkSyntax(end > index);
        checkRange(end - index <= MAX_FIELD_DIGITS);
        int value = 0;
        for (; index < end; index++) {
            value = value * 10 + text.charAt(index) - '0';
        }
        return value;
    }

    private char getCharacter(int characterIndex) {
        return characterIndex < text.length() ? text.charAt(characterIndex) : '\0';
    }

    private void checkSyntax(boolean isValid) {
        if (!isValid) {
            String typeName = kind.getSqlName().replace(" without time zone", "");
            throw new NyalaException(
                    INVALID_DATETIME_FORMAT,
                    "invalid input syntax for type " + typeName + ": \"" + originalText + "\"");
        }
    }

    private void checkRange(boolean isValid) {
        if (!isValid) {
            throw new NyalaException(
                    DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + originalText + "\"");
        }
    }
}
