package io.nyala.coordinator.inference;

import io.nyala.vector.type.DataType;
import java.util.regex.Pattern;

/** The notations from which a type is inferred, in order of preference. */
enum ValueSyntax {
    BOOLEAN("t|f|(?i)true|false", DataType.BOOLEAN),
    INTEGER(Parts.SIGN_SYNTAX + "(0|[1-9]\\d{0,17})", DataType.BIGINT),
    DECIMAL(Parts.DECIMAL_SYNTAX, DataType.NUMERIC),
    FLOAT(Parts.SCIENTIFIC_SYNTAX + "|(?i)[-+]?(nan|inf|infinity)", DataType.DOUBLE),
    SCIENTIFIC(Parts.SCIENTIFIC_SYNTAX, DataType.NUMERIC),
    DATE(Parts.DATE_SYNTAX, DataType.DATE),
    TIMESTAMP(Parts.DATE_SYNTAX + "([ T]" + Parts.TIME_SYNTAX + ")?", DataType.TIMESTAMP),
    TIMESTAMPTZ(
            Parts.DATE_SYNTAX + "[ T]" + Parts.TIME_SYNTAX + " ?(Z|UTC|[-+]\\d{2}(:?\\d{2})?)", DataType.TIMESTAMPTZ),
    TIME(Parts.TIME_SYNTAX, DataType.TIME);

    final Pattern pattern;

    @SuppressWarnings("ImmutableEnumChecker")
    final DataType type;

    ValueSyntax(String regularExpression, DataType type) {
        this.pattern = Pattern.compile(regularExpression);
        this.type = type;
    }

    private static final class Parts {
        private static final String DATE_SYNTAX = "\\d{4}([-/])\\d{1,2}\\1\\d{1,2}";
        private static final String TIME_SYNTAX = "\\d{1,2}:\\d{2}(:\\d{2}(\\.\\d+)?)?";

        /** A leading zero marks a code, and so does a plus sign before as many digits as a telephone number has. */
        private static final String SIGN_SYNTAX = "(?!\\+\\d{7,}$)[-+]?";

        private static final String DECIMAL_SYNTAX = SIGN_SYNTAX + "((0|[1-9]\\d*)(\\.\\d*)?|\\.\\d+)";

        /** Programs print an exponent after a point or with a sign. 12E3 is more often a code. */
        private static final String SCIENTIFIC_SYNTAX = "(?!-?\\d+[eE]\\d)" + DECIMAL_SYNTAX + "([eE][-+]?\\d{1,3})?";
    }
}
