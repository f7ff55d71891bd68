package io.nyala.optimizer.subquery;

import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.optimizer.tree.Predicates;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Describes the pairs of rows for which the comparison of an IN or ANY subquery is NULL. */
final class UnknownComparisons {
    private UnknownComparisons() {}

    /**
     * Returns conditions of which at least one holds exactly if comparison is NULL. An equality of rows can be NULL only if
     * one of them has a NULL. The first condition therefore filters the subquery, and the second has a join key, so that
     * two rows without NULL are never compared.
     *
     * @param rightColumns the outputs of the subquery
     */
    static List<Expression> listConditions(Expression comparison, Set<Column> rightColumns) {
        Expression isUnknown = new IsNull(comparison);
        List<Expression> leftTests = new ArrayList<>();
        List<Expression> rightTests = new ArrayList<>();
        for (Expression conjunct : splitConjuncts(comparison)) {
            if (!(conjunct instanceof Comparison(ComparisonOperator operator, Expression left, Expression right))
                    || operator != ComparisonOperator.EQUAL
                    || Predicates.usesAny(left, rightColumns)
                    || !Predicates.usesOnly(right, rightColumns)) {
                return List.of(isUnknown);
            }
            leftTests.add(new IsNull(left));
            rightTests.add(new IsNull(right));
        }
        if (leftTests.size() < 2) {
            return List.of(isUnknown);
        }
        Expression rightHasNull = new Or(rightTests);
        return List.of(
                new And(List.of(rightHasNull, isUnknown)),
                new And(List.of(
                        new Comparison(ComparisonOperator.EQUAL, new Or(leftTests), new Not(rightHasNull)),
                        isUnknown)));
    }
}
