package io.nyala.coordinator.copy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.function.text.IntervalParser;
import io.nyala.function.text.NestedText;
import io.nyala.function.text.NumberText;
import io.nyala.function.text.TextFormat;
import io.nyala.parquet.read.InexactValueException;
import io.nyala.vector.BytesVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.InternalChars;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses the texts that PostgreSQL's input functions accept only by rounding, by dropping a part or by guessing.
 * Timestamps without a zone count as UTC.
 */
public final class ExactText {
    static final EvaluationContext UTC_CONTEXT =
            new EvaluationContext(ZoneOffset.UTC, 0, 0, SessionFunctions.UNAVAILABLE);

    /** Every decimal number with at most this many significant digits survives the round trip through the type. */
    private static final int REAL_DIGITS = 6;

    private static final int DOUBLE_DIGITS = 15;

    /** A prefix of this, in which 9 is any digit, is a timestamp that the parser neither rounds nor shifts. */
    private static final String ISO_TIMESTAMP = "9999-99-99 99:99:59.999999";

    private static final int ISO_DATE_LENGTH = 10;
    private static final Pattern SUBMICROSECOND_DIGITS = Pattern.compile("\\.\\d{6}0*[1-9]");
    private static final Pattern LEAP_SECOND = Pattern.compile(":\\d\\d?:60");
    private static final Pattern TIME_ONLY = Pattern.compile(
            "(?i)\\s*T?(\\d\\d?:\\d\\d?(:\\d\\d?(\\.\\d*)?)?|\\d{4}|\\d{6})\\s*([ap]m|z|utc|\\+00(:?00)?)?\\s*");
    private static final Pattern FULL_YEAR =
            Pattern.compile("(?<![\\d:+]|:\\d\\d[-.])(\\d{4,5}|\\d{8})(?!\\d)|^\\s*\\d{6,7}-");

    /** A date can lie beyond the range of timestamps, with which the other notations are compared. */
    private static final Pattern DISTANT_DATE = Pattern.compile("\\d{6,7}-\\d\\d-\\d\\d");

    private static final Pattern NUMERIC_YEAR_LAST =
            Pattern.compile("(?<![\\d:./-])\\d\\d?[-/. ]+\\d\\d?[-/., ]+\\d{4}");

    /** The parser reads GMT+2 as west of Greenwich, and each of these abbreviations as one of its several zones. */
    private static final Pattern AMBIGUOUS_ZONE =
            Pattern.compile("(?i)(?<![a-z/])((gmt|utc?) ?[-+][0:]*[1-9][\\d:]*|(ist|cst|ast)(?![a-z]))");

    /** The parser reads 10:30.5 as minutes and seconds. */
    private static final Pattern FRACTIONAL_MINUTE = Pattern.compile("(?<![\\d:])\\d\\d?:\\d\\d?\\.\\d");

    /** The parser reads 1,5 hours as two fields. */
    private static final Pattern DECIMAL_COMMA = Pattern.compile("\\d,\\d");

    /** As a date the parser reads it as a year and its day. */
    private static final Pattern FRACTIONAL_NUMBER = Pattern.compile("\\s*[-+]?\\d+[.,]\\d*\\s*");

    /** As an interval the parser reads it as seconds. */
    private static final Pattern PLAIN_NUMBER = Pattern.compile("\\s*[-+]?(\\d+\\.?\\d*|\\.\\d+)\\s*");

    private ExactText() {}

    /** Returns the boxed value of text, or throws if type has no value that equals it. */
    public static Object parseValue(DataType type, String text) {
        if (type.isNested()) {
            return NestedText.parseValue(type, text, ExactText::parseValue);
        }
        Object value = TextFormat.parseValue(type, text, UTC_CONTEXT);
        byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
        if (!hasExactSyntax(type, bytes, 0, bytes.length) && !isExact(type, text, value)) {
            throw createInexactError(type, text);
        }
        return value;
    }

    /** Like parseValue, for the option of a statement, where a plain number is a count of seconds. */
    public static Interval parseDuration(String text) {
        return (Interval)
                parseValue(DataType.INTERVAL, PLAIN_NUMBER.matcher(text).matches() ? text + " s" : text);
    }

    /** Throws if parseValue would find one of texts inexact. It need not notice a syntax error. */
    static void checkVector(DataType type, BytesVector texts) {
        if (!canBeInexact(type.kind())) {
            return;
        }
        for (int row = 0; row < texts.size(); row++) {
            if (!texts.isNull(row) && !hasExactSyntax(type, texts.data(), texts.starts()[row], texts.lengths()[row])) {
                parseValue(type, texts.getString(row));
            }
        }
    }

    static InexactValueException createInexactError(DataType type, String text) {
        return new InexactValueException("type %s cannot hold \"%s\" exactly".formatted(type, text));
    }

    private static boolean canBeInexact(TypeKind kind) {
        return switch (kind) {
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, TEXT, CHAR, BYTEA, UUID, JSON -> false;
            default -> true;
        };
    }

    private static boolean isExact(DataType type, String text, Object value) {
        return switch (type.kind()) {
            case NUMERIC -> NumberText.parseNumeric(text).compareTo((BigDecimal) value) == 0;
            case REAL, DOUBLE -> isExactFloat(type.kind(), text.trim(), (Double) value);
            case VARCHAR, NAME -> value.equals(text);
            case INTERNAL_CHAR -> InternalChars.formatValue((String) value).equals(text);
            case DATE ->
                DISTANT_DATE.matcher(text).matches() || isExactTimestamp(text, (Long) value * Interval.MICROS_PER_DAY);
            case TIMESTAMP, TIMESTAMPTZ -> isExactTimestamp(text, (Long) value);
            case TIME -> TIME_ONLY.matcher(text).matches() && hasExactSeconds(text);
            case INTERVAL -> {
                if (PLAIN_NUMBER.matcher(text).matches() && !value.equals(new Interval(0, 0, 0))) {
                    throw new NyalaException(
                                    SqlState.INVALID_DATETIME_FORMAT, "the number " + text.strip() + " has no unit")
                            .withHint(
                                    "Load it into a numeric column and convert that. --allow-rounding reads it as seconds.");
                }
                yield IntervalParser.isExact(text)
                        && !DECIMAL_COMMA.matcher(text).find();
            }
            case OID -> !text.contains("-");
            case ARRAY -> {
                for (Object element :
                        (List<?>) TextFormat.parseValue(DataType.ofArray(DataType.TEXT), text, UTC_CONTEXT)) {
                    if (element != null) {
                        parseValue(type.getElementType(), (String) element);
                    }
                }
                yield true;
            }
            default -> true;
        };
    }

    /** Whether value gives text back, in its shortest form or when it is printed with as many digits as text has. */
    private static boolean isExactFloat(TypeKind kind, String text, double value) {
        if (!Double.isFinite(value) || value == 0) {
            return true;
        }
        String shortestText = kind == TypeKind.REAL ? Float.toString((float) value) : Double.toString(value);
        if (shortestText.equals(text)) {
            return true;
        }
        BigDecimal number = new BigDecimal(text).stripTrailingZeros();
        MathContext digits = new MathContext(number.precision(), RoundingMode.HALF_EVEN);
        return number.compareTo(new BigDecimal(shortestText)) == 0
                || number.compareTo(new BigDecimal(value, digits)) == 0;
    }

    private static boolean isExactTimestamp(String text, long utcMicros) {
        if (!FULL_YEAR.matcher(text).find()) {
            throw new NyalaException(SqlState.INVALID_DATETIME_FORMAT, "date \"" + text + "\" has no four-digit year");
        } else if (FRACTIONAL_NUMBER.matcher(text).matches()) {
            throw new NyalaException(
                            SqlState.INVALID_DATETIME_FORMAT,
                            "\"" + text + "\" could be a spreadsheet's count of days, or a year and its day")
                    .withHint("Format the column as YYYY-MM-DD, or load it into a numeric column and convert that.");
        } else if (NUMERIC_YEAR_LAST.matcher(text).find()) {
            throw new NyalaException(
                            SqlState.INVALID_DATETIME_FORMAT,
                            "the order of day and month in \"" + text + "\" is not stated")
                    .withHint("Write it as YYYY-MM-DD, or load it into a text column and convert that with to_date.");
        }
        Matcher zone = AMBIGUOUS_ZONE.matcher(text);
        if (zone.find()) {
            throw new NyalaException(
                            SqlState.INVALID_DATETIME_FORMAT,
                            "time zone \"%s\" in \"%s\" has more than one meaning".formatted(zone.group(), text))
                    .withHint(
                            "Write an offset such as +02:00 or a name such as Asia/Kolkata. --allow-rounding reads it as PostgreSQL does, where GMT+2 is west of Greenwich, IST is in Israel, and CST and AST are in North America.");
        }
        return hasExactSeconds(text)
                && !FRACTIONAL_MINUTE.matcher(text).find()
                && TextFormat.parseValue(DataType.TIMESTAMPTZ, text, UTC_CONTEXT)
                        .equals(utcMicros);
    }

    private static boolean hasExactSeconds(String text) {
        return !SUBMICROSECOND_DIGITS.matcher(text).find()
                && !LEAP_SECOND.matcher(text).find();
    }

    /** Recognizes the usual notations from their bytes. False means that parseValue has to decide. */
    private static boolean hasExactSyntax(DataType type, byte[] data, int start, int length) {
        return switch (type.kind()) {
            case NUMERIC -> !type.isFixedNumeric() || countFractionDigits(data, start, length) <= type.scale();
            case REAL -> length <= REAL_DIGITS + 1 && countPlainDigits(data, start, length) <= REAL_DIGITS;
            case DOUBLE -> length <= DOUBLE_DIGITS + 2 && countPlainDigits(data, start, length) <= DOUBLE_DIGITS;
            case VARCHAR -> length == 0 || data[start + length - 1] != ' ';
            case DATE -> length == ISO_DATE_LENGTH && isIsoTimestamp(data, start, length);
            case TIMESTAMP, TIMESTAMPTZ ->
                isIsoTimestamp(data, start, length - getZoneLength(type, data, start, length));
            default -> false;
        };
    }

    /** Returns Integer.MAX_VALUE for a number with an exponent. */
    private static int countFractionDigits(byte[] data, int start, int length) {
        int digitCount = 0;
        for (int index = start; index < start + length; index++) {
            if (data[index] > '9') {
                return Integer.MAX_VALUE;
            }
            digitCount = data[index] == '.' ? start + length - index - 1 : digitCount;
        }
        return digitCount;
    }

    /** Returns Integer.MAX_VALUE for a number with an exponent. */
    private static int countPlainDigits(byte[] data, int start, int length) {
        int digitCount = 0;
        for (int index = start; index < start + length; index++) {
            if (data[index] > '9') {
                return Integer.MAX_VALUE;
            }
            digitCount += data[index] >= '0' ? 1 : 0;
        }
        return digitCount;
    }

    /** Returns the length of a final Z, +HH or +HH:MM after the seconds, if type takes it into account. */
    private static int getZoneLength(DataType type, byte[] data, int start, int length) {
        int end = start + length;
        if (length < 20 || data[end - 1] == 'Z') {
            return length < 20 ? 0 : 1;
        }
        int zoneLength = data[end - 3] == ':' ? 6 : 3;
        boolean hasSign = data[end - zoneLength] == '+' || data[end - zoneLength] == '-';
        return hasSign && type.kind() == TypeKind.TIMESTAMPTZ ? zoneLength : 0;
    }

    private static boolean isIsoTimestamp(byte[] data, int start, int length) {
        boolean isMatch = length >= ISO_DATE_LENGTH && length <= ISO_TIMESTAMP.length();
        for (int index = 0; isMatch && index < length; index++) {
            char expected = ISO_TIMESTAMP.charAt(index);
            byte actual = data[start + index];
            isMatch = NumberText.isDigit(expected)
                    ? actual >= '0' && actual <= expected
                    : actual == expected || (expected == ' ' && actual == 'T');
        }
        return isMatch;
    }
}
