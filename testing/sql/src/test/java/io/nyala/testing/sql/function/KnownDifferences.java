package io.nyala.testing.sql.function;

import io.nyala.testing.sql.QueryOutcome;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The differences from PostgreSQL 15 that are kept on purpose. docs/differences.md lists them. */
final class KnownDifferences {
    private static final Map<String, String> EQUAL_VALUES = Map.of("-0", "0", "30 days", "1 mon", "24:00:00", "1 day");
    private static final Pattern FIXED_SCALE_OVERFLOW = Pattern.compile("numeric\\(38,(\\d+)\\)");
    private static final Pattern NUMBER_LITERAL = Pattern.compile("'(-?[\\d.]+(e-?\\d+)?)'");
    private static final Set<String> OUT_OF_RANGE_STATES = Set.of("22003", "22008");

    private KnownDifferences() {}

    static boolean isKnown(String sql, QueryOutcome expected, QueryOutcome actual) {
        if (expected.isError() && actual.isError()) {
            // Of several errors in one call, either may be reported.
            return actual.sqlState().startsWith("22")
                    && (sql.matches("(?s).*\"(regexp_(count|substr|instr)|make_timestamptz|array_position)\".*")
                            || expected.errorMessage().matches("(?s).*date/time field value out of range: \"\\d+ *\".*")
                            || expected.errorMessage().matches("(?s).*interval field.*\\d-\\d+-\\d.*"));
        }
        if (sql.matches(".*\"to_char\"\\(\\('-?\\d{10,}'::int4\\), \\('999V99'.*")) {
            return actual.rows().toString().contains("#####"); // PostgreSQL overflows an int.
        }
        if (expected.isError() && sql.contains("NULL::oid")) {
            return expected.sqlState().equals("22003"); // The other operand of a NULL constant is not evaluated.
        }
        if (expected.isError()) {
            // Arrays of different number types are comparable, and time and interval have a common type.
            return expected.sqlState().startsWith("42")
                    && ((sql.contains("::int4[]") && sql.contains("::float8[]"))
                            || (sql.contains("::time)") && sql.contains("::interval")));
        }
        if (actual.isError()) {
            return exceedsFixedScaleType(expected, actual)
                    || (sql.contains("NULL")
                            && actual.sqlState().equals("22023")
                            && sql.matches(
                                    ".*\"(date_trunc|timezone|extract|date_part)\".*")) // A constant unit or zone is
                    // always checked.
                    || actual.errorMessage().contains("initial position must not be null")
                    // PostgreSQL overflows silently.
                    || (OUT_OF_RANGE_STATES.contains(actual.sqlState())
                            && sql.matches(".*\"(make_interval|width_bucket)\".*'-?(\\de\\d\\d+|NaN|Infinity)'.*"));
        }
        return (sql.matches("SELECT (min|max|mode|percentile_(disc|cont))\\(.*")
                        && unifyEqualValues(sql, expected).equals(unifyEqualValues(sql, actual)))
                // In these two, PostgreSQL overflows, or rounds up into the next bucket.
                || (sql.contains("\"right\"")
                        && sql.contains("'-2147483648'")
                        && actual.rows().equals(List.of(List.of(""))))
                || isExactBucket(sql, actual);
    }

    /** Fixed-scale arithmetic has 38 digits. Its error is right only if the exact result needs more. */
    private static boolean exceedsFixedScaleType(QueryOutcome expected, QueryOutcome actual) {
        Matcher overflow = FIXED_SCALE_OVERFLOW.matcher(actual.errorMessage());
        if (!overflow.find() || !expected.typeNames().equals(List.of("numeric"))) {
            return false;
        }
        BigDecimal limit = BigDecimal.TEN.pow(38 - Integer.parseInt(overflow.group(1)));
        return expected.rows().stream()
                .map(List::getFirst)
                .anyMatch(value -> value != null && new BigDecimal(value).abs().compareTo(limit) >= 0);
    }

    /** Whether sql calls width_bucket on four constants, and actual is the bucket that exact arithmetic gives. */
    private static boolean isExactBucket(String sql, QueryOutcome actual) {
        List<BigDecimal> arguments = NUMBER_LITERAL
                .matcher(sql)
                .results()
                .map(literal -> new BigDecimal(literal.group(1)))
                .toList();
        if (!sql.contains("\"width_bucket\"") || arguments.size() != 4) {
            return false;
        }
        BigDecimal count = arguments.get(3);
        BigDecimal bucket = arguments
                .get(0)
                .subtract(arguments.get(1))
                .multiply(count)
                .divide(arguments.get(2).subtract(arguments.get(1)), 0, RoundingMode.FLOOR)
                .min(count)
                .add(BigDecimal.ONE)
                .max(BigDecimal.ZERO);
        return actual.rows().equals(List.of(List.of(bucket.toString())));
    }

    /** Returns the rows of outcome with one spelling for each pair of equal values of which sql has both. */
    private static String unifyEqualValues(String sql, QueryOutcome outcome) {
        String rows = outcome.rows().toString();
        for (Map.Entry<String, String> pair : EQUAL_VALUES.entrySet()) {
            if (sql.contains("'" + pair.getKey() + "'") && sql.contains("'" + pair.getValue() + "'")) {
                rows = rows.replaceAll("(?<=[\\[{,\"])" + pair.getKey() + "(?=[]},\"])", pair.getValue());
            }
        }
        return rows;
    }
}
