package io.nyala.benchmark.suite;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * DuckDB's answer to one query. Rows must come in the same order, except that rows with equal sort keys may be
 * permuted, and a LIMIT may cut such a group anywhere.
 */
public final class ExpectedAnswer {
    /** DuckDB divides and averages decimals in double precision. */
    private static final double RELATIVE_TOLERANCE = 1e-11;

    private static final Pattern FINAL_LIMIT = Pattern.compile("(?i)\\s+LIMIT\\s+\\d+\\s*$");
    private static final Pattern FINAL_ORDER = Pattern.compile("(?is).*\\bORDER\\s+BY\\b(.*)");

    private final Connection duckDb;
    private final String sql;
    private final List<List<Object>> rows;
    private @Nullable List<List<List<Object>>> tieGroups;

    public ExpectedAnswer(Connection duckDb, String sql) throws SQLException {
        this.duckDb = duckDb;
        this.sql = sql;
        this.rows = QueryAnswer.fetchAnswer(duckDb, sql).rows();
    }

    public int getRowCount() {
        return rows.size();
    }

    /** Describes the first difference of actual, whose numbers may additionally be off by absoluteTolerance. */
    public Optional<String> findDifference(QueryAnswer actual, double absoluteTolerance) throws SQLException {
        List<List<Object>> actualRows = actual.rows();
        if (actualRows.size() != rows.size()) {
            return Optional.of("expected %d rows, got %d".formatted(rows.size(), actualRows.size()));
        }
        if (IntStream.range(0, rows.size())
                .allMatch(index -> isSameRow(rows.get(index), actualRows.get(index), absoluteTolerance))) {
            return Optional.empty();
        }
        int rowIndex = 0;
        for (List<List<Object>> group : getTieGroups()) {
            List<List<Object>> unmatched = new ArrayList<>(group);
            for (; !unmatched.isEmpty() && rowIndex < rows.size(); rowIndex++) {
                int matchIndex = findRow(unmatched, actualRows.get(rowIndex), absoluteTolerance);
                if (matchIndex < 0) {
                    return Optional.of("row %d: expected %s, got %s"
                            .formatted(rowIndex + 1, unmatched.getFirst(), actualRows.get(rowIndex)));
                }
                unmatched.remove(matchIndex);
            }
        }
        return Optional.empty();
    }

    /** Sorts the unlimited result twice, with all columns as opposite tie-breakers; each group comes out reversed. */
    private List<List<List<Object>>> getTieGroups() throws SQLException {
        if (tieGroups == null) {
            List<List<Object>> ascending = fetchWithTieBreakers("ASC NULLS LAST");
            List<List<Object>> descending = fetchWithTieBreakers("DESC NULLS FIRST");
            tieGroups = new ArrayList<>();
            for (int start = 0; start < rows.size(); ) {
                List<List<Object>> remaining = ascending.subList(start, ascending.size());
                int size = Math.max(0, findRow(remaining, descending.get(start), 0)) + 1;
                while (size < remaining.size() && isSameRow(remaining.get(size), descending.get(start), 0)) {
                    size++;
                }
                tieGroups.add(List.copyOf(remaining.subList(0, size)));
                start += size;
            }
        }
        return tieGroups;
    }

    private List<List<Object>> fetchWithTieBreakers(String direction) throws SQLException {
        String unlimitedSql = FINAL_LIMIT.matcher(sql).replaceFirst("");
        Matcher order = FINAL_ORDER.matcher(unlimitedSql);
        // An ORDER BY inside parentheses is followed by more closing than opening ones.
        boolean isOrdered =
                order.matches() && countCharacter(order.group(1), '(') == countCharacter(order.group(1), ')');
        String tieBreakers = IntStream.rangeClosed(1, rows.getFirst().size())
                .mapToObj(position -> position + " " + direction)
                .collect(Collectors.joining(", "));
        return QueryAnswer.fetchAnswer(duckDb, unlimitedSql + (isOrdered ? ", " : " ORDER BY ") + tieBreakers)
                .rows();
    }

    private static long countCharacter(String text, char character) {
        return text.chars().filter(candidate -> candidate == character).count();
    }

    private static int findRow(List<List<Object>> candidates, List<Object> row, double absoluteTolerance) {
        return IntStream.range(0, candidates.size())
                .filter(index -> isSameRow(candidates.get(index), row, absoluteTolerance))
                .findFirst()
                .orElse(-1);
    }

    private static boolean isSameRow(List<Object> expected, List<Object> actual, double absoluteTolerance) {
        return expected.size() == actual.size()
                && IntStream.range(0, expected.size())
                        .allMatch(index -> isSameValue(expected.get(index), actual.get(index), absoluteTolerance));
    }

    private static boolean isSameValue(@Nullable Object expected, @Nullable Object actual, double absoluteTolerance) {
        if (expected instanceof Double left && actual instanceof Double right) {
            return Math.abs(left - right) <= absoluteTolerance + RELATIVE_TOLERANCE * Math.max(1, Math.abs(left));
        }
        return Objects.equals(expected, actual);
    }
}
