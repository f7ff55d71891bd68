package io.nyala.cli.load;

import io.nyala.metadata.column.Column;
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
    private static final Pattern COMMA_DECIMAL = Pattern.compile("[-+]?\\d[\\d.]*,(\\d{1,2}|\\d{4,})");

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

    /** Throws at once if column has too few fractional digits for a decimal point. */
    void addField(Column column, String text, long lineNumber) {
        DataType type = column.type();
        options.checkDecimalPoint(type, text);
        if (type.kind() != TypeKind.NUMERIC && !type.kind().isFloatingPoint()) {
            if (!hasSemicolons
                    && !text.isEmpty()
                    && text.charAt(0) <= '9'
                    && text.indexOf(',') > 0
                    && COMMA_DECIMAL.matcher(text).matches()) {
                hasDecimalComma = true;
            }
        } else if (hasSemicolons && type.isFixedNumeric() && type.scale() < 3 && options.isAmbiguousNumber(text)) {
            throw CsvOptions.createDecimalPointError(text);
        } else if (!decimalColumnNames.contains(column.name()) && text.indexOf('.') >= 0) {
            AmbiguousField first = firstFieldsByColumnName.get(column.name());
            if (!options.isAmbiguousNumber(text)) {
                decimalColumnNames.add(column.name());
            } else if (first == null || lineNumber < first.lineNumber) {
                firstFieldsByColumnName.put(column.name(), new AmbiguousField(lineNumber, text));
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
