package io.nyala.testing.sql.function;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.sql.QueryOutcome;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs queries on PostgreSQL and Nyala, and collects the differences in type, text and SQLSTATE. */
final class ResultComparer {
    /** Gives PostgreSQL Nyala's round(double precision, integer), under a name that leaves overload resolution as it is. */
    static final String ROUND_FLOAT_DEFINITION = """
            CREATE FUNCTION round_float(value float8, scale int) RETURNS float8 RETURN
            CASE WHEN value <> 0 AND abs(value) < 1e17 THEN sign(value) * round(abs(value)::text::numeric, scale)::float8 ELSE value END""";

    private static final String REFUSAL_STATE = "0A000";

    private final Connection postgres;
    private final Connection nyala;
    private final List<String> differences = new ArrayList<>();
    private int queryCount;
    private int refusalCount;
    private int knownDifferenceCount;

    ResultComparer(Connection postgres, Connection nyala) {
        this.postgres = postgres;
        this.nyala = nyala;
    }

    /**
     * Returns whether both systems gave the same rows.
     *
     * @param allowsRounding whether floats may differ in the last bits, as two math libraries or summation orders do
     */
    boolean compareQuery(String sql, boolean allowsRounding) {
        QueryOutcome expected = QueryOutcome.executeStatement(postgres, sql);
        if (expected.errorMessage()
                .matches("(?s).*function round\\((real|double precision), integer\\) does not exist.*")) {
            expected = QueryOutcome.executeStatement(postgres, sql.replace("round(", "round_float("));
        }
        QueryOutcome actual = QueryOutcome.executeStatement(nyala, sql);
        queryCount++;
        if (areEqual(expected, actual, allowsRounding)) {
            return !actual.isError();
        }
        if (REFUSAL_STATE.equals(actual.sqlState())) {
            refusalCount++;
        } else if (KnownDifferences.isKnown(sql, expected, actual)) {
            knownDifferenceCount++;
        } else {
            differences.add(sql + "\n  expected " + formatOutcome(expected) + "\n  actual   " + formatOutcome(actual));
        }
        return false;
    }

    /** At most a fifth of the queries may be refused, so that refusing everything does not pass. */
    void assertNoDifference() {
        System.out.printf(
                "%d queries, %d refused with 0A000, %d known differences, %d others%n",
                queryCount, refusalCount, knownDifferenceCount, differences.size());
        assertThat(String.join("\n", differences)).isEmpty();
        assertThat(refusalCount).as("refused queries").isLessThanOrEqualTo(queryCount / 5);
    }

    private static String formatOutcome(QueryOutcome outcome) {
        return outcome.isError()
                ? outcome.sqlState() + " "
                        + outcome.errorMessage().lines().findFirst().orElse("")
                : outcome.typeNames() + " " + outcome.rows();
    }

    private static boolean areEqual(QueryOutcome expected, QueryOutcome actual, boolean allowsRounding) {
        if (!Objects.equals(expected.sqlState(), actual.sqlState())
                || !expected.typeNames().equals(actual.typeNames())
                || expected.rows().size() != actual.rows().size()) {
            return false;
        }
        boolean isApproximate = allowsRounding
                && !expected.isError()
                && expected.typeNames().getFirst().startsWith("float");
        return IntStream.range(0, expected.rows().size())
                .allMatch(row -> expected.rows().get(row).equals(actual.rows().get(row))
                        || (isApproximate
                                && areClose(
                                        expected.rows().get(row).getFirst(),
                                        actual.rows().get(row).getFirst(),
                                        expected.typeNames().getFirst().equals("float4") ? 1e-6 : 1e-12)));
    }

    private static boolean areClose(@Nullable String expected, @Nullable String actual, double tolerance) {
        return expected != null
                && actual != null
                && Math.abs(Double.parseDouble(expected) - Double.parseDouble(actual))
                        <= tolerance * Math.max(1, Math.abs(Double.parseDouble(expected)));
    }
}
