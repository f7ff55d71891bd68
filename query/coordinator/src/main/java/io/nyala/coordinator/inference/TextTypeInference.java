package io.nyala.coordinator.inference;

import io.nyala.common.NyalaException;
import io.nyala.coordinator.copy.ExactText;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the narrowest type that holds every value of a CSV column or a directory level without changing one. */
public final class TextTypeInference {
    private static final String DATE_SYNTAX = "\\d{4}([-/])\\d{1,2}\\1\\d{1,2}";
    private static final String TIME_SYNTAX = "\\d{1,2}:\\d{2}(:\\d{2}(\\.\\d+)?)?";

    /** A leading zero marks a code, and so does a plus sign before as many digits as a telephone number has. */
    private static final String SIGN_SYNTAX = "(?!\\+\\d{7,}$)[-+]?";

    private static final String DECIMAL_SYNTAX = SIGN_SYNTAX + "((0|[1-9]\\d*)(\\.\\d*)?|\\.\\d+)";

    /** Programs print an exponent after a point or with a sign. 12E3 is more often a code. */
    private static final String SCIENTIFIC_SYNTAX = "(?!-?\\d+[eE]\\d)" + DECIMAL_SYNTAX + "([eE][-+]?\\d{1,3})?";

    private static final Set<String> NULL_MARKERS = Set.of("NA", "N/A", "#N/A", "NULL", "null", "None", "\\N");
    private static final Set<Syntax> NUMBERS = EnumSet.range(Syntax.INTEGER, Syntax.SCIENTIFIC);

    /** Any decimal number of at most this many characters, without an exponent, is the shortest form of a double. */
    private static final int MAX_SHORT_FLOAT_LENGTH = 15;

    /** In order of preference. */
    private enum Syntax {
        BOOLEAN("t|f|(?i)true|false", DataType.BOOLEAN),
        INTEGER(SIGN_SYNTAX + "(0|[1-9]\\d{0,17})", DataType.BIGINT),
        DECIMAL(DECIMAL_SYNTAX, DataType.NUMERIC),
        FLOAT(SCIENTIFIC_SYNTAX + "|(?i)[-+]?(nan|inf|infinity)", DataType.DOUBLE),
        SCIENTIFIC(SCIENTIFIC_SYNTAX, DataType.NUMERIC),
        DATE(DATE_SYNTAX, DataType.DATE),
        TIMESTAMP(DATE_SYNTAX + "([ T]" + TIME_SYNTAX + ")?", DataType.TIMESTAMP),
        TIMESTAMPTZ(DATE_SYNTAX + "[ T]" + TIME_SYNTAX + " ?(Z|UTC|[-+]\\d{2}(:?\\d{2})?)", DataType.TIMESTAMPTZ),
        TIME(TIME_SYNTAX, DataType.TIME);

        final Pattern pattern;

        @SuppressWarnings("ImmutableEnumChecker")
        final DataType type;

        Syntax(String regularExpression, DataType type) {
            this.pattern = Pattern.compile(regularExpression);
            this.type = type;
        }
    }

    private final TextNotation notation;
    private final Set<Syntax> candidates = EnumSet.allOf(Syntax.class);
    private final LongSet seenShapes = new LongOpenHashSet();
    private final DecimalSpellings spellings = new DecimalSpellings();
    private final Set<String> directoryTexts = new HashSet<>();
    private boolean hasValue;
    private String previousField = "";

    /** The value that ruled out the last candidate. */
    private String firstText = "";

    /** Whether firstText has the syntax of a type that cannot hold it. */
    private boolean isFirstTextInvalid;

    public TextTypeInference(TextNotation notation) {
        this.notation = notation;
    }

    boolean hasValue() {
        return hasValue;
    }

    void addDirectoryValue(String text) {
        if (!notation.isNullMarker(text.strip()) && directoryTexts.add(text)) {
            addField(text);
        }
    }

    /** Adds a CSV field, in the regional notations that are allowed. */
    public void addField(String field) {
        if (candidates.isEmpty() || field.equals(previousField)) {
            return;
        }
        previousField = field;
        String text = field.strip();
        if (notation.isNullMarker(text)) {
            return;
        } else if (notation.hasDecimalComma() && TextNotation.isCommaNumber(text)) {
            text = notation.normalizeValue(DataType.NUMERIC, text);
        } else if (notation.dateOrder() != null && TextNotation.isYearLastDate(text)) {
            text = notation.normalizeValue(DataType.DATE, text);
        } else if (notation.hasDecimalComma() && text.contains(".")) {
            candidates.removeAll(NUMBERS);
        }
        addValue(text);
    }

    /** @param isSameFile whether other has seen a part of the same file */
    public void mergeInference(TextTypeInference other, boolean isSameFile) {
        if (!candidates.isEmpty() && other.hasValue) {
            firstText = other.firstText;
            isFirstTextInvalid = other.isFirstTextInvalid;
        }
        candidates.retainAll(other.candidates);
        hasValue |= other.hasValue;
        spellings.mergeSpellings(other.spellings, isSameFile);
    }

    /** Returns why the column is text although it resembles another type. */
    Optional<String> explainText() {
        if (!candidates.isEmpty()) {
            return hasValue && getType().equals(DataType.TEXT)
                    ? Optional.of("is text, because another type could merge values such as 1.1 and 1.10; "
                            + "create the table first if they are the same")
                    : Optional.empty();
        }
        String reason = null;
        if (isFirstTextInvalid) {
            reason = "no other type holds it exactly";
        } else if (NULL_MARKERS.contains(firstText)) {
            reason = "see --null '" + firstText + "'";
        } else if (firstText.contains(",") && TextNotation.isCommaNumber(firstText)) {
            reason = "see --decimal-comma";
        } else if (TextNotation.isGroupedNumber(firstText)) {
            reason = "create the table first to read it as a number";
        } else if (TextNotation.isYearLastDate(firstText)) {
            reason = "see --date-order";
        }
        return Optional.ofNullable(reason).map(text -> "is text because of \"" + firstText + "\"; " + text);
    }

    DataType getType() {
        if (!hasValue || candidates.isEmpty()) {
            return DataType.TEXT;
        }
        Syntax syntax = candidates.iterator().next();
        if (NUMBERS.contains(syntax)
                && (spellings.mayMerge() || (!directoryTexts.isEmpty() && spellings.hasMixedScales()))) {
            return DataType.TEXT;
        }
        DataType type = syntax == Syntax.DECIMAL ? spellings.getNumericType() : syntax.type;
        long partitionCount = directoryTexts.stream()
                .map(text -> ExactText.parseValue(type, notation.normalizeValue(type, text.strip())))
                .distinct()
                .count();
        return partitionCount < directoryTexts.size() ? DataType.TEXT : type;
    }

    private void addValue(String text) {
        hasValue = true;
        firstText = text;
        if (seenShapes.add(hashShape(text))) {
            candidates.removeIf(syntax -> !syntax.pattern.matcher(text).matches());
        }
        if (candidates.contains(Syntax.FLOAT) || candidates.contains(Syntax.SCIENTIFIC)) {
            boolean isPlain = spellings.addNumber(text);
            if (candidates.contains(Syntax.FLOAT)
                    && (!isPlain || text.length() > MAX_SHORT_FLOAT_LENGTH)
                    && !isShortestDouble(text)) {
                candidates.remove(Syntax.FLOAT);
                isFirstTextInvalid = candidates.isEmpty();
            }
        } else if (!candidates.isEmpty() && !isValid(candidates.iterator().next().type, text)) {
            candidates.clear();
            isFirstTextInvalid = true;
        }
    }

    private static boolean isValid(DataType type, String text) {
        try {
            ExactText.parseValue(type, text);
            return true;
        } catch (NyalaException _) {
            return false;
        }
    }

    /** Whether a double prints as the same number, so that no two different numbers become one. */
    private static boolean isShortestDouble(String text) {
        if (!Character.isDigit(text.charAt(text.length() - 1)) && !text.endsWith(".")) {
            return true;
        }
        double value = Double.parseDouble(text);
        return Double.isFinite(value) && BigDecimal.valueOf(value).compareTo(new BigDecimal(text)) == 0;
    }

    /** Treats all digits alike, except a zero as the first. No Syntax tells two texts of one shape apart. */
    private static long hashShape(String text) {
        long hash = 0;
        char leastDigit = '1';
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            hash = hash * 1_000_003 + (character >= leastDigit && character <= '9' ? '9' : character);
            leastDigit = character >= '0' && character <= '9' ? '0' : leastDigit;
        }
        return hash;
    }
}
