package io.nyala.function.library.text;

import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;

import io.nyala.common.NyalaException;
import io.nyala.function.kernel.Row;
import io.nyala.function.number.Integers;
import io.nyala.function.registry.Declarations;
import io.nyala.function.template.DateFormatter;
import io.nyala.function.template.DateScanner;
import io.nyala.function.template.DateTemplate;
import io.nyala.function.template.FormatString;
import io.nyala.function.template.NumberTemplate;
import io.nyala.function.text.NumberText;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Conversion between values and text by templates. */
public final class FormattingFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    private static final List<String> SIZE_UNITS = List.of("bytes", "kB", "MB", "GB", "TB", "PB");
    private static final Pattern SIZE =
            Pattern.compile("\\s*+([+-]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?)\\s*+(\\w*+)\\s*+");
    private static final BigDecimal MAX_SIZE_IN_UNIT = BigDecimal.valueOf(10 * 1024);

    static {
        FUNCTIONS
                .declareStable(
                        "to_char(N, text) text for timestamp timestamptz",
                        "Formats by a template such as YYYY-MM-DD HH24:MI.")
                .evaluateRows(row -> row.getString(1).isEmpty()
                        ? null
                        : DateFormatter.formatTimestamp(
                                getDateTemplate(row),
                                row.getLong(0),
                                row.getType(0).kind() == TypeKind.TIMESTAMPTZ ? row.getSessionZone() : null));
        FUNCTIONS
                .declareStable("to_char(interval, text) text", "Formats by a template such as HH24:MI:SS.")
                .evaluateRows(row -> row.getString(1).isEmpty()
                        ? null
                        : DateFormatter.formatInterval(getDateTemplate(row), row.getInterval(0)));
        FUNCTIONS
                .declareStable(
                        "to_char(N, text) text for int4 int8 float4 float8 numeric",
                        "Formats by a template such as FM999,990.00.")
                .evaluateRows(FormattingFunctions::formatNumber);
        FUNCTIONS
                .declareStable("to_date(text, text) date", "Parses by a template.")
                .markClockIndependent()
                .evaluateRows(row -> new DateScanner(getDateTemplate(row), row.getString(0)).getDate());
        FUNCTIONS
                .declareStable("to_timestamp(text, text) timestamptz", "Parses by a template.")
                .markClockIndependent()
                .evaluateRows(row ->
                        new DateScanner(getDateTemplate(row), row.getString(0)).getTimestamp(row.getSessionZone()));
        FUNCTIONS
                .declareStable("to_number(text, text) numeric", "Parses by a template.")
                .evaluateRows(row -> row.getString(1).isEmpty()
                        ? null
                        : getNumberTemplate(row).parseNumber(row.getString(0)));
        FUNCTIONS
                .declareStable(
                        "format(text, any...?) text",
                        "Substitutes %s by a value, %I by an identifier and %L by a literal.")
                .acceptNulls()
                .evaluateRows(row -> row.findValue(0) == null
                        ? null
                        : row.compileCached(row.getString(0), FormatString::new).formatArguments(row));
        FUNCTIONS
                .declareStable("pg_size_pretty(N) text for int8 numeric", "A byte count with a unit.")
                .evaluateRows(row -> formatSize(new BigDecimal(row.formatValue(0))));
        FUNCTIONS
                .declareStable("pg_size_bytes(text) int8", "The inverse of pg_size_pretty.")
                .evaluateRows(row -> parseSize(row.getString(0)));
    }

    private FormattingFunctions() {}

    private static DateTemplate getDateTemplate(Row row) {
        return row.compileCached(row.getString(1), DateTemplate::parseTemplate);
    }

    private static NumberTemplate getNumberTemplate(Row row) {
        return row.compileCached(row.getString(1), NumberTemplate::new);
    }

    private static String formatNumber(Row row) {
        return switch (row.getValue(0)) {
            case Double value ->
                getNumberTemplate(row).formatFloat(value, row.getType(0).kind() == TypeKind.REAL);
            case Long value
            when row.getType(0).kind() == TypeKind.INTEGER ->
                getNumberTemplate(row).formatInteger(value.intValue());
            case Long value -> getNumberTemplate(row).formatBigint(value);
            default -> getNumberTemplate(row).formatExact(row.getNumeric(0));
        };
    }

    /** Uses the smallest unit in which the rounded size is below 10,240. */
    private static String formatSize(BigDecimal byteCount) {
        BigDecimal size = byteCount;
        int unit = 0;
        while (size.abs().compareTo(MAX_SIZE_IN_UNIT) >= 0 && unit < SIZE_UNITS.size() - 1) {
            size = byteCount.divide(BigDecimal.valueOf(1024).pow(++unit), 0, RoundingMode.HALF_UP);
        }
        return size.toPlainString() + " " + SIZE_UNITS.get(unit);
    }

    private static long parseSize(String text) {
        Matcher matcher = SIZE.matcher(text);
        String unit = matcher.matches() ? matcher.group(2) : "?";
        for (int exponent = 0; exponent < SIZE_UNITS.size(); exponent++) {
            if (unit.isEmpty() || unit.equalsIgnoreCase(SIZE_UNITS.get(exponent))) {
                return Integers.roundNumeric(
                        NumberText.parseNumeric(matcher.group(1))
                                .multiply(BigDecimal.valueOf(1024).pow(exponent)),
                        TypeKind.BIGINT);
            }
        }
        throw new NyalaException(INVALID_PARAMETER_VALUE, "invalid size: \"" + text + "\"")
                .withHint("Valid units are " + String.join(", ", SIZE_UNITS) + ".");
    }
}
