package io.nyala.coordinator.system;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Cheap tests that a scan's filter implies for single columns. A table uses them to skip a relation before it computes
 * that relation's rows, which replaces PostgreSQL's catalog indexes.
 */
final class ScanRestrictions {
    private static final Pattern LIKE_PREFIX = Pattern.compile("([^%_\\\\]*+).*", Pattern.DOTALL);
    /** The form into which psql turns a name without wildcards. */
    private static final Pattern EXACT_REGEX = Pattern.compile("\\^\\((\\w+)\\)\\$");

    private final PlanNode.VirtualScan scan;
    private final Map<String, Predicate<Object>> testsByColumnName = new HashMap<>();
    private final Map<String, Object> minimums = new HashMap<>();
    private final Map<String, Object> maximums = new HashMap<>();

    ScanRestrictions(PlanNode.VirtualScan scan) {
        this.scan = scan;
        for (Expression conjunct : Expressions.splitConjuncts(scan.filterHint())) {
            switch (conjunct) {
                case Expression.Comparison comparison -> {
                    addComparison(comparison.left(), comparison.operator(), comparison.right());
                    addComparison(comparison.right(), comparison.operator().swapOperands(), comparison.left());
                }
                case Expression.InList inList
                when inList.candidates().stream().allMatch(Literal.class::isInstance) -> {
                    Set<Object> values = new HashSet<>();
                    inList.candidates().forEach(candidate -> values.add(((Literal) candidate).value()));
                    addTest(inList.operand(), values::contains);
                }
                case Expression.Call call
                when call.arguments().size() > 1
                        && call.arguments().get(1) instanceof Literal(String pattern, DataType _) ->
                    addPattern(call, pattern);
                default -> {}
            }
        }
    }

    /** Returns a test that is false only for boxed values of the column that no result row has. */
    Predicate<Object> getTest(String columnName) {
        return testsByColumnName.getOrDefault(columnName, _ -> true);
    }

    /** Returns the one value that the column has in all result rows, if the filter's bounds allow no other. */
    Optional<Object> findOnlyValue(String columnName) {
        return Optional.ofNullable(minimums.get(columnName))
                .filter(minimum -> minimum.equals(maximums.get(columnName)));
    }

    private void addComparison(Expression operand, ComparisonOperator operator, Expression bound) {
        if (!(bound instanceof Literal literal) || literal.value() == null) {
            return;
        }
        Object limit = literal.value();
        if (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.GREATER_OR_EQUAL) {
            addTest(operand, value -> Values.compareValues(value, limit) >= 0);
            findColumnName(operand).ifPresent(name -> minimums.put(name, limit));
        }
        if (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.LESS_OR_EQUAL) {
            addTest(operand, value -> Values.compareValues(value, limit) <= 0);
            findColumnName(operand).ifPresent(name -> maximums.put(name, limit));
        }
    }

    private void addPattern(Expression.Call call, String pattern) {
        boolean isRegex = call.name().equals("regexp_like")
                && call.arguments().getLast() instanceof Literal(String flags, DataType _)
                && flags.isEmpty();
        Matcher matcher = (isRegex ? EXACT_REGEX : LIKE_PREFIX).matcher(pattern);
        if ((isRegex || call.name().equals("~~")) && matcher.matches()) {
            String prefix = matcher.group(1);
            if (isRegex || prefix.equals(pattern)) {
                addComparison(
                        call.arguments().getFirst(), ComparisonOperator.EQUAL, new Literal(prefix, DataType.TEXT));
            } else {
                addTest(call.arguments().getFirst(), value -> ((String) value).startsWith(prefix));
            }
        }
    }

    private void addTest(Expression operand, Predicate<Object> test) {
        findColumnName(operand).ifPresent(name -> testsByColumnName.merge(name, test, Predicate::and));
    }

    private Optional<String> findColumnName(Expression operand) {
        Expression column = operand instanceof Expression.Cast cast && keepsValue(cast) ? cast.operand() : operand;
        int outputIndex =
                column instanceof Expression.Column output ? scan.outputs().indexOf(output) : -1;
        return outputIndex < 0
                ? Optional.empty()
                : Optional.of(
                        scan.table().getColumnNames().get(scan.columnIndexes().get(outputIndex)));
    }

    private static boolean keepsValue(Expression.Cast cast) {
        return switch (cast.operand().type().kind()) {
            case NAME -> cast.type().equals(DataType.TEXT);
            case OID -> cast.type().kind() == TypeKind.BIGINT || cast.type().kind() == TypeKind.REGCLASS;
            default -> false;
        };
    }
}
