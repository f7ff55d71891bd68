package io.nyala.testing.sql.random;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;

/** The type families of generated expressions. Values come from small domains, so that joins and groups match.
 * Some are equal but not identical: 1.0 and 1.00, 0 and -0, 1 day and 24 hours. */
@SuppressWarnings("ImmutableEnumChecker")
enum ValueType {
    INTEGER("integer", "bigint", "smallint"),
    NUMERIC("numeric(8,2)", "numeric(24,3)", "numeric(5,0)", "numeric"),
    /** Multiples of 0.25, whose sums are exact in any order. */
    DOUBLE("double precision", "real"),
    TEXT("text", "varchar(12)"),
    DATE("date"),
    TIMESTAMP("timestamp", "timestamptz"),
    BOOLEAN("boolean"),
    INTERVAL("interval"),
    ARRAY("bigint[]");

    private static final List<String> WORDS =
            List.of("", "1", "42", "a", "ab", "abc", "B", "b", "ba", "north", "north west", "é", "z%");

    private final List<String> sqlNames;

    ValueType(String... sqlNames) {
        this.sqlNames = List.of(sqlNames);
    }

    String chooseSqlName(Choices choices) {
        return choices.chooseFrom(sqlNames);
    }

    boolean isNumber() {
        return this == INTEGER || this == NUMERIC || this == DOUBLE;
    }

    String generateLiteral(Choices choices) {
        return switch (this) {
            case INTEGER -> "(" + (choices.chooseBelow(10) - 2) + ")";
            case NUMERIC -> {
                BigDecimal value = BigDecimal.valueOf(
                        choices.chooseWithPercent(25) ? 100 : (choices.chooseBelow(24) - 6) * 25L, 2);
                int minScale = Math.max(1, value.stripTrailingZeros().scale());
                yield "(" + value.setScale(minScale + choices.chooseBelow(2)) + ")";
            }
            case DOUBLE ->
                choices.chooseWithPercent(30)
                        ? choices.chooseFrom("'0'::float8", "'-0'::float8")
                        : "(" + (choices.chooseBelow(24) - 6) * 0.25 + ")::float8";
            case TEXT -> "'" + choices.chooseFrom(WORDS) + "'::text";
            case DATE -> "DATE '" + LocalDate.of(2026, 1, 28).plusDays(choices.chooseBelow(8)) + "'";
            case TIMESTAMP ->
                choices.chooseFrom("TIMESTAMP '", "TIMESTAMP '", "TIMESTAMPTZ '")
                        + (choices.chooseWithPercent(15)
                                ? choices.chooseFrom("2026-03-08", "2026-03-29", "2026-11-01")
                                : LocalDate.of(2026, 1, 30).plusDays(choices.chooseBelow(3)))
                        + choices.chooseFrom(" 00:00'", " 00:00'", " 02:30'", " 06:30'", " 23:59:59.5'");
            case BOOLEAN -> choices.chooseFrom("true", "false");
            case INTERVAL ->
                choices.chooseWithPercent(20)
                        ? generateIntervalWithFields(choices)
                        : "INTERVAL '"
                                + choices.chooseFrom(
                                        "0",
                                        "1 day",
                                        "1 day",
                                        "24 hours",
                                        "24 hours",
                                        "-2 days",
                                        "-48 hours",
                                        "1 minute",
                                        "1 day 2 minutes")
                                + "'";
            case ARRAY -> "'{" + choices.chooseFrom("", "1", "2", "1,2", "2,1", "1,NULL", "3,3,3") + "}'::bigint[]";
        };
    }

    /** Returns a literal in which the unit of a number depends on its neighbor or on the field range. */
    private static String generateIntervalWithFields(Choices choices) {
        return choices.chooseFrom(
                "INTERVAL '1 day 2' " + choices.chooseFrom("HOUR", "MINUTE", "DAY TO SECOND"),
                "INTERVAL '" + choices.chooseFrom("1 2:03", "-1 24 hours", "1.5", "24") + "' "
                        + choices.chooseFrom("", "DAY", "DAY TO HOUR", "MINUTE TO SECOND"));
    }

    boolean hasEqualRepresentations() {
        return this == NUMERIC || this == DOUBLE || this == INTERVAL;
    }

    /** Returns an expression that is identical for all equal values. It follows every free choice among such values. */
    String normalizeValue(String sql) {
        return switch (this) {
            case NUMERIC -> "trim_scale((" + sql + ")::numeric)";
            case DOUBLE -> "(" + sql + " + 0)";
            case INTERVAL -> "justify_interval(" + sql + ")";
            default -> sql;
        };
    }

    String formatNull() {
        return "NULL::" + sqlNames.getFirst();
    }
}
