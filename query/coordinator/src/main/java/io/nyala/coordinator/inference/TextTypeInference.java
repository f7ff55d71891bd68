package io.nyala.coordinator.inference;

import io.nyala.common.NyalaException;
import io.nyala.coordinator.copy.ExactText;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the narrowest type that holds every value of a CSV column or a directory level without changing one. */
public final class TextTypeInference {
    private static final Set<String> NULL_MARKERS = Set.of("NA", "N/A", "#N/A", "NULL", "null", "None", "\\N");
    private static final Set<ValueSyntax> NUMBERS = EnumSet.range(ValueSyntax.INTEGER, ValueSyntax.SCIENTIFIC);

    private static final Pattern UNSIGNED_EXPONENT = Pattern.compile("[eE](?=\\d)");

    /** Any decimal number of at most this many characters, without an exponent, is the shortest form of a double. */
    private static final int MAX_SHORT_FLOAT_LENGTH = 15;

    /** The number of values that are still counted once the column is text, to find out whether most have another type. */
    private static final int TEXT_SAMPLE_COUNT = 32;

    private final TextNotation notation;
    private final Set<ValueSyntax> candidates = EnumSet.allOf(ValueSyntax.class);
    private final ValueShapes shapes = new ValueShapes();
    private final DecimalSpellings spellings = new DecimalSpellings();
    private final Set<String> directoryTexts = new HashSet<>();
    private boolean hasValue;
    private boolean hasDocument;
    private int sampledTextCount;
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

    /** Whether there is a value, and all values have the syntax of one type other than text. */
    public boolean hasOnlyTypedValues() {
        return hasValue && !candidates.isEmpty();
    }

    /** Whether field is a usual marker of NULL, or has a syntax that all values so far have. */
    public boolean isPlausibleValue(String field) {
        TextTypeInference fieldInference = new TextTypeInference(notation);
        fieldInference.addField(field);
        return NULL_MARKERS.contains(field) || !Collections.disjoint(candidates, fieldInference.candidates);
    }

    void addDirectoryValue(String text) {
        if (!notation.isNullMarker(text.strip()) && directoryTexts.add(text)) {
            addField(text);
        }
    }

    /** Adds a CSV field, in the regional notations that are allowed. */
    public void addField(String field) {
        if (sampledTextCount == TEXT_SAMPLE_COUNT || field.equals(previousField)) {
            return;
        }
        previousField = field;
        String text = field.strip();
        if (notation.isNullMarker(text)) {
            return;
        } else if (candidates.isEmpty()) {
            sampleValue(text);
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

    /** Adds a string of a JSON record, which may be a date or time, but never is a number or a boolean. */
    public void addJsonString(String field) {
        String text = !candidates.isEmpty() && notation.dateOrder() != null && TextNotation.isYearLastDate(field)
                ? notation.normalizeValue(DataType.DATE, field)
                : field;
        boolean wasTyped = !candidates.isEmpty();
        candidates.removeAll(NUMBERS);
        candidates.remove(ValueSyntax.BOOLEAN);
        if (wasTyped) {
            candidates.retainAll(new ValueShapes().addValue(text));
            if (!candidates.isEmpty() && !isValid(candidates.iterator().next().type, text)) {
                candidates.clear();
            }
        }
        hasValue = true;
    }

    /** Adds a number of a JSON record. Unlike a CSV field, it is no code or version, however it is spelled. */
    public void addJsonNumber(String text) {
        if (!candidates.isEmpty()) {
            spellings.ignoreSpellings();
            addValue(UNSIGNED_EXPONENT.matcher(text).replaceFirst("e+"));
        }
    }

    /** Adds an object or array of a JSON record, which makes the type jsonb. */
    public void addJsonDocument() {
        hasValue = true;
        hasDocument = true;
    }

    /** @param isSameFile whether other has seen a part of the same file */
    public void mergeInference(TextTypeInference other, boolean isSameFile) {
        if (!candidates.isEmpty() && other.hasValue) {
            firstText = other.firstText;
            isFirstTextInvalid = other.isFirstTextInvalid;
        }
        candidates.retainAll(other.candidates);
        hasValue |= other.hasValue;
        hasDocument |= other.hasDocument;
        shapes.mergeShapes(other.shapes);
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
        String reason;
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
        } else if (isDateWithWords(firstText)) {
            reason = "create the table first to read it as a date or timestamp";
        } else {
            return shapes.findOutlier()
                    .map(outlier -> formatExplanation(outlier, "its other values have another type; see --null"));
        }
        return Optional.of(formatExplanation(firstText, reason));
    }

    private static String formatExplanation(String value, String reason) {
        return "is text because of \"" + value + "\"; " + reason;
    }

    private static boolean isDateWithWords(String text) {
        return text.chars().anyMatch(Character::isLetter)
                && text.chars().anyMatch(Character::isDigit)
                && isValid(DataType.TIMESTAMPTZ, text);
    }

    DataType getType() {
        if (hasDocument) {
            return DataType.of(TypeKind.JSONB);
        } else if (!hasValue || candidates.isEmpty()) {
            return DataType.TEXT;
        }
        ValueSyntax syntax = candidates.iterator().next();
        if (NUMBERS.contains(syntax)
                && (spellings.mayMerge() || (!directoryTexts.isEmpty() && spellings.hasMixedScales()))) {
            return DataType.TEXT;
        }
        boolean isDecimal = syntax == ValueSyntax.DECIMAL
                || (candidates.contains(ValueSyntax.SCIENTIFIC) && spellings.hasDecimalExponents());
        DataType type = isDecimal ? spellings.getNumericType() : syntax.type;
        long partitionCount = directoryTexts.stream()
                .map(text -> ExactText.parseValue(type, notation.normalizeValue(type, text.strip())))
                .distinct()
                .count();
        return partitionCount < directoryTexts.size() ? DataType.TEXT : type;
    }

    private void sampleValue(String text) {
        sampledTextCount++;
        shapes.addValue(
                notation.hasDecimalComma() && TextNotation.isCommaNumber(text)
                        ? notation.normalizeValue(DataType.NUMERIC, text)
                        : text);
    }

    private void addValue(String text) {
        hasValue = true;
        firstText = text;
        candidates.retainAll(shapes.addValue(text));
        if (candidates.contains(ValueSyntax.FLOAT) || candidates.contains(ValueSyntax.SCIENTIFIC)) {
            boolean isPlain = spellings.addNumber(text);
            if (candidates.contains(ValueSyntax.FLOAT)
                    && (!isPlain || text.length() > MAX_SHORT_FLOAT_LENGTH)
                    && !isShortestDouble(text)) {
                candidates.remove(ValueSyntax.FLOAT);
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
}
