package io.nyala.function.text;

import static io.nyala.common.SqlState.INTERVAL_FIELD_OVERFLOW;
import static io.nyala.common.SqlState.INVALID_DATETIME_FORMAT;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_DAY;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_SECOND;

import io.nyala.common.NyalaException;
import io.nyala.function.datetime.DateField;
import io.nyala.function.datetime.Intervals;
import io.nyala.vector.type.Interval;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text input of interval, in PostgreSQL's, the SQL standard's and ISO 8601's formats. */
public final class IntervalParser {
    private static final String NUMBER = "(?:\\d{1,30}(?:\\.\\d{0,30})?|\\.\\d{1,30})";
    private static final Pattern FIELD = Pattern.compile("\\G[\\s,@]*+(?:(?<sign>[+-]?)\\s*+(?:"
            + "(?<first>\\d{1,30}):(?<second>" + NUMBER + ")(?::(?<third>" + NUMBER + "))?(?![-.:\\d])"
            + "|(?<years>\\d{1,30})-(?<months>\\d{1,30})(?![-.\\d])"
            + "|(?<quantity>" + NUMBER + ")(?![-.\\d])\\s*(?<unit>[a-z]*))|(?<ago>ago))");

    private static final Pattern ISO_FIELD = Pattern.compile("\\G(-?" + NUMBER + ")([A-Z])");

    /**
     * The text before or after the T of ISO 8601.
     *
     * @param designators the letters of units
     * @param positionalFormats the basic and the extended alternative format, whose groups count the first of units
     */
    private record IsoPart(String designators, List<DateField> units, List<Pattern> positionalFormats) {
        static final IsoPart DATE = new IsoPart(
                "YMDW",
                List.of(DateField.YEAR, DateField.MONTH, DateField.DAY, DateField.WEEK),
                compileFormats(4, '-'));
        static final IsoPart TIME =
                new IsoPart("HMS", List.of(DateField.HOUR, DateField.MINUTE, DateField.SECOND), compileFormats(2, ':'));

        /** The extended format excludes the basic one with a fraction, which is refused. */
        private static List<Pattern> compileFormats(int firstWidth, char separator) {
            return List.of(
                    Pattern.compile("(\\d{%d})(\\d\\d)(\\d\\d)".formatted(firstWidth)),
                    Pattern.compile("(?!\\d{%1$d}\\.)(%2$s)(?:%3$c(%2$s)(?:%3$c(%2$s))?)?"
                            .formatted(firstWidth + 4, NUMBER, separator)));
        }
    }

    private final String text;
    private final Set<DateField> usedUnits = EnumSet.noneOf(DateField.class);
    private BigInteger months = BigInteger.ZERO;
    private BigInteger days = BigInteger.ZERO;
    private BigInteger micros = BigInteger.ZERO;

    private boolean isRounded;

    private IntervalParser(String text) {
        this.text = text;
    }

    /** @param fieldRange the fields of the type, such as [day, hour], or none. The result is not truncated to them */
    public static Interval parseInterval(String text, List<String> fieldRange) {
        IntervalParser parser = new IntervalParser(text);
        boolean isNegated = parser.readText(fieldRange);
        parser.checkRange(parser.micros.bitLength() < Long.SIZE
                && parser.days.bitLength() < Integer.SIZE
                && parser.months.bitLength() < Long.SIZE);
        Interval interval =
                Intervals.createInterval(parser.months.longValue(), parser.days.longValue(), parser.micros.longValue());
        return isNegated ? Intervals.negateInterval(interval) : interval;
    }

    /** Whether parseInterval needs to round text neither to whole months nor to whole microseconds. */
    public static boolean isExact(String text) {
        IntervalParser parser = new IntervalParser(text);
        parser.readText(List.of());
        return !parser.isRounded;
    }

    /** Returns whether the result has to be negated. */
    private boolean readText(List<String> fieldRange) {
        if (isIsoFormat()) {
            readIsoFields();
            return false;
        }
        return readFields(fieldRange);
    }

    private boolean isIsoFormat() {
        return text.startsWith("P");
    }

    private void recordRounding(BigDecimal quantity, long stepsPerUnit) {
        isRounded |= quantity.multiply(BigDecimal.valueOf(stepsPerUnit))
                        .remainder(BigDecimal.ONE)
                        .signum()
                != 0;
    }

    /**
     * Returns whether the text has the word ago. The fields are read from the right, because a number without a unit
     * counts days before a time or an hour count, and the last field of fieldRange at the end of the text.
     */
    private boolean readFields(List<String> fieldRange) {
        boolean isNegated = false;
        DateField impliedUnit = fieldRange.isEmpty() ? DateField.SECOND : DateField.findField(fieldRange.getLast());
        for (MatchResult field : splitFields().reversed()) {
            String sign = field.group("sign");
            if (field.group("ago") != null) {
                isNegated = true;
                impliedUnit = null;
            } else if (field.group("first") != null) {
                addTime(field, fieldRange.equals(List.of("minute", "second")));
                impliedUnit = DateField.DAY;
            } else if (field.group("years") != null) {
                checkRange(Double.parseDouble(field.group("months")) < 12);
                BigInteger monthCount = new BigInteger(field.group("years"))
                        .multiply(BigInteger.valueOf(12))
                        .add(new BigInteger(field.group("months")));
                addQuantity(sign + monthCount, DateField.MONTH);
                impliedUnit = null;
            } else {
                DateField unit = field.group("unit").isEmpty() ? impliedUnit : DateField.findField(field.group("unit"));
                addQuantity(sign + field.group("quantity"), unit);
                impliedUnit = unit == DateField.HOUR ? DateField.DAY : null;
            }
        }
        checkSyntax(!usedUnits.isEmpty());
        return isNegated;
    }

    private List<MatchResult> splitFields() {
        String fieldText = text.toLowerCase(Locale.ROOT);
        List<MatchResult> fields = FIELD.matcher(fieldText)
                .results()
                .limit(DateField.values().length)
                .toList();
        checkSyntax(
                !fields.isEmpty() && fieldText.substring(fields.getLast().end()).matches("[\\s,@]*+"));
        return fields;
    }

    private void readIsoFields() {
        String[] parts = text.substring(1).split("T", -1);
        checkSyntax(text.length() > 1 && parts.length <= 2);
        readIsoPart(parts[0], IsoPart.DATE);
        if (parts.length == 2) {
            readIsoPart(parts[1], IsoPart.TIME);
        }
    }

    private void readIsoPart(String partText, IsoPart part) {
        for (Pattern format : part.positionalFormats) {
            Matcher matcher = format.matcher(partText);
            if (matcher.matches()) {
                for (int index = 0; index < matcher.groupCount() && matcher.group(index + 1) != null; index++) {
                    addQuantity(matcher.group(index + 1), part.units.get(index));
                }
                return;
            }
        }
        Matcher matcher = ISO_FIELD.matcher(partText);
        int end = 0;
        while (matcher.find()) {
            int index = part.designators.indexOf(matcher.group(2));
            checkSyntax(index >= 0);
            addQuantity(matcher.group(1), part.units.get(index));
            end = matcher.end();
        }
        checkSyntax(end == partText.length());
    }

    /** Two numbers are hours and minutes, unless the second has a fraction or isMinuteToSecond. */
    private void addTime(MatchResult field, boolean isMinuteToSecond) {
        String second = field.group("second");
        String third = field.group("third");
        checkSyntax(third == null || !second.contains("."));
        boolean hasHours = third != null || !(isMinuteToSecond || second.contains("."));
        String minutes = hasHours ? second : field.group("first");
        BigDecimal seconds = new BigDecimal(hasHours ? Objects.requireNonNullElse(third, "0") : second);
        checkRange(Double.parseDouble(minutes) < 60 && seconds.doubleValue() < 61);

        String sign = field.group("sign");
        recordRounding(seconds, MICROS_PER_SECOND);
        double fractionMicros = Math.rint(seconds.remainder(BigDecimal.ONE).doubleValue() * MICROS_PER_SECOND);
        addQuantity(sign + (hasHours ? field.group("first") : "0"), DateField.HOUR);
        addQuantity(sign + minutes, DateField.MINUTE);
        addQuantity(sign + seconds.intValue(), DateField.SECOND);
        addQuantity(sign + (long) fractionMicros, DateField.MICROSECOND);
    }

    /**
     * The fraction of a year is rounded to months. That of a month, week or day passes to the smaller fields. As in
     * PostgreSQL, fractions are computed in double precision.
     */
    private void addQuantity(String number, @Nullable DateField unit) {
        if (unit == null
                || unit == DateField.QUARTER
                || unit.compareTo(DateField.MILLENNIUM) > 0
                || !(usedUnits.add(unit) || isIsoFormat())) {
            throw createSyntaxError();
        }
        BigDecimal quantity = new BigDecimal(number);
        BigInteger count = quantity.toBigInteger();
        double fraction = quantity.remainder(BigDecimal.ONE).doubleValue();
        switch (unit) {
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> {
                micros = micros.add(count.multiply(BigInteger.valueOf(unit.getMicros())));
                addMicros(fraction * unit.getMicros());
                recordRounding(quantity, unit.getMicros());
            }
            case DAY, WEEK -> {
                int unitDays = unit == DateField.WEEK ? 7 : 1;
                days = days.add(count.multiply(BigInteger.valueOf(unitDays)));
                addDays(fraction * unitDays);
                recordRounding(quantity, unitDays * MICROS_PER_DAY);
            }
            case MONTH -> {
                months = months.add(count);
                addDays(fraction * 30);
                recordRounding(quantity, 30 * MICROS_PER_DAY);
            }
            default -> {
                recordRounding(quantity, unit.getMonths());
                months = months.add(count.multiply(BigInteger.valueOf(unit.getMonths())))
                        .add(BigInteger.valueOf((long) Math.rint(fraction * (unit.getMonths() / 12.0) * 12)));
            }
        }
    }

    private void addDays(double dayCount) {
        days = days.add(BigInteger.valueOf((long) dayCount));
        addMicros(dayCount % 1 * MICROS_PER_DAY);
    }

    private void addMicros(double microCount) {
        micros = micros.add(
                new BigDecimal(microCount).setScale(0, RoundingMode.HALF_DOWN).toBigInteger());
    }

    private void checkSyntax(boolean isValid) {
        if (!isValid) {
            throw createSyntaxError();
        }
    }

    private NyalaException createSyntaxError() {
        return new NyalaException(INVALID_DATETIME_FORMAT, "invalid input syntax for type interval: \"" + text + "\"");
    }

    private void checkRange(boolean isValid) {
        if (!isValid) {
            throw new NyalaException(INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"");
        }
    }
}
