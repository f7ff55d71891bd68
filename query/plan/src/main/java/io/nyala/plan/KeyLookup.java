package io.nyala.plan;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.vector.FlatVector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A column and the values that a condition compares it with, for Bloom filters and indexes.
 *
 * @param keys of the column's type
 */
public record KeyLookup(int columnIndex, FlatVector keys) {
    /** Returns lists of alternatives. A row that satisfies condition has a key of some lookup in each list. */
    public static List<List<KeyLookup>> findLookups(Expression condition, List<Column> columns, int maxKeyCount) {
        List<List<KeyLookup>> conjuncts = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(condition)) {
            List<KeyLookup> alternatives = new ArrayList<>();
            if (addAlternatives(conjunct, columns, maxKeyCount, alternatives)) {
                conjuncts.add(alternatives);
            }
        }
        return conjuncts;
    }

    /** Returns false if condition can be true for a row that matches no lookup. */
    private static boolean addAlternatives(
            Expression condition, List<Column> columns, int maxKeyCount, List<KeyLookup> lookups) {
        return switch (condition) {
            case Expression.Or(List<Expression> operands) ->
                operands.stream().allMatch(operand -> addAlternatives(operand, columns, maxKeyCount, lookups));
            case Comparison(ComparisonOperator operator, Column column, Literal literal) ->
                operator == ComparisonOperator.EQUAL
                        && addLookup(column, List.of(literal), columns, maxKeyCount, lookups);
            case Comparison(ComparisonOperator operator, Literal literal, Column column) ->
                operator == ComparisonOperator.EQUAL
                        && addLookup(column, List.of(literal), columns, maxKeyCount, lookups);
            case InList(Column column, List<Expression> candidates) ->
                addLookup(column, candidates, columns, maxKeyCount, lookups);
            default -> false;
        };
    }

    private static boolean addLookup(
            Column column,
            List<Expression> candidates,
            List<Column> columns,
            int maxKeyCount,
            List<KeyLookup> lookups) {
        if (candidates.size() > maxKeyCount
                || !candidates.stream()
                        .allMatch(key -> key instanceof Literal literal && fitsType(literal, column.type()))) {
            return false;
        }
        VectorBuilder keys = VectorBuilder.create(column.type(), candidates.size());
        candidates.stream()
                .map(key -> ((Literal) key).value())
                .filter(Objects::nonNull)
                .forEach(keys::appendValue);
        return lookups.add(new KeyLookup(columns.indexOf(column), keys.build()));
    }

    /** Whether a vector of type holds the value of literal unchanged. */
    private static boolean fitsType(Literal literal, DataType type) {
        TypeKind kind = literal.type().kind();
        if (literal.value() instanceof BigDecimal number) {
            return type.isFixedNumeric()
                    && number.scale() <= type.scale()
                    && number.precision() - number.scale() <= type.precision() - type.scale();
        }
        return literal.value() == null
                || (kind == type.kind() && type.children().isEmpty())
                || (kind.isInteger() && type.kind().isInteger())
                || (kind == TypeKind.TEXT && type.kind() == TypeKind.VARCHAR);
    }
}
