package io.nyala.cli.load;

import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Finds the columns of one CSV file whose points could all separate thousands, if the file has the semicolons or the decimal
 * commas of the regions that write them so. Thread-safe.
 */
final class DecimalPointEvidence {
    /** The comma of 1,234 could itself separate thousands. */
    private static final Pattern COMMA_DECIMAL = Pattern.compile("\\s*[-+]?\\d[\\d.]*,(\\d{1,2}|\\d{4,})\\s*");

    private record AmbiguousField(long lineNumber, String text) {}

    private final CsvOptions options;
    private final boolean hasSemicolons;
    private final Map<String, AmbiguousField> firstFieldsByColumnName = new ConcurrentHashMap<>();
    private final Set<String> decimalColumnNames = ConcurrentHashMap.newKeySet();
    private volatile boolean hasDecimalComma;

    DecimalPointEvidence(CsvOptions options, char delimiter) {
        this.options = options;
        hasSemicolons = delimiter == ';';
    }

    /** Adds a field that is not loaded as a decimal number. */
    void addOtherField(String text) {
        if (!hasSemicolons
                && !text.isEmpty()
                && text.charAt(0) <= '9'
                && text.indexOf(',') > 0
                && COMMA_DECIMAL.matcher(text).matches()) {
            hasDecimalComma = true;
        }
    }

    /**
     * Throws at once if type has too few fractional digits for a decimal point.
     *
     * @param path the name of a column, or the dotted path of a part of one
     */
    void addField(String path, DataType type, String text, long lineNumber) {
        options.checkDecimalPoint(type, text);
        if (type.kind() != TypeKind.NUMERIC && !type.kind().isFloatingPoint()) {
            addOtherField(text);
        } else if (hasSemicolons && type.isFixedNumeric() && type.scale() < 3 && options.isAmbiguousNumber(text)) {
            throw CsvOptions.createDecimalPointError(text);
        } else if (!decimalColumnNames.contains(path) && text.indexOf('.') >= 0) {
            AmbiguousField first = firstFieldsByColumnName.get(path);
            if (!options.isAmbiguousNumber(text)) {
                decimalColumnNames.add(path);
            } else if (first == null || lineNumber < first.lineNumber) {
                firstFieldsByColumnName.put(path, new AmbiguousField(lineNumber, text));
            }
        }
    }

    /** All fields must have been added. */
    void checkColumns() {
        new TreeMap<>(firstFieldsByColumnName).forEach((name, field) -> {
            if ((hasSemicolons || hasDecimalComma) && !decimalColumnNames.contains(name)) {
                throw CsvRecords.addPosition(field.lineNumber, name, CsvOptions.createDecimalPointError(field.text));
            }
        });
    }
}
