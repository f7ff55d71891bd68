package io.nyala.testing.sql.function;

import io.nyala.testing.sql.QueryOutcome;
import java.util.Map;

/** The differences from PostgreSQL 15 that are kept on purpose. docs/differences.md lists them. */
final class KnownDifferences {
    private static final Map<String, String> EQUAL_VALUES = Map.of("-0", "0", "30 days", "1 mon");

    private KnownDifferences() {}

    static boolean isKnown(String sql, QueryOutcome expected, QueryOutcome actual) {
        if (expected.errorMessage()
                .matches("(?s).*function round\\((real|double precision), integer\\) does not exist.*")) {
            return true; // Nyala has this overload.
        }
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
            return actual.errorMessage().contains("numeric(38,") // Fixed-scale arithmetic has 38 digits.
                    || (sql.contains("NULL")
                            && actual.sqlState().equals("22023")
                            && sql.matches(
                                    ".*\"(date_trunc|timezone|extract|date_part)\".*")) // A constant unit or zone is
                    // always checked.
                    || actual.errorMessage().contains("initial position must not be null")
                    || sql.matches(
                            ".*\"(make_interval|width_bucket)\".*'-?(\\de\\d\\d+|NaN|Infinity)'.*"); // PostgreSQL
            // overflows
            // silently.
        }
        return (sql.matches("SELECT (min|max|mode|percentile_(disc|cont))\\(.*")
                        && unifyEqualValues(sql, expected).equals(unifyEqualValues(sql, actual)))
                // In these two, PostgreSQL overflows, or rounds up into the next bucket.
                || (sql.contains("\"right\"") && sql.contains("'-2147483648'"))
                || (sql.contains("\"width_bucket\"") && sql.matches(".*(\\d{18}|\\de-?\\d\\d).*"));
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
