package io.nyala.function.evaluator;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.registry.FunctionCatalog;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An expression with the properties that depend on all its nodes. Computing them anew at each node would take quadratic time.
 * Equality is that of the expression.
 *
 * @param onlyColumn null if the expression has no column, or several
 */
record Subtree(
        Expression expression,
        int hash,
        boolean isVolatile,
        boolean hasColumn,
        @Nullable Column onlyColumn) {
    /** @param cache holds the results of earlier calls, and receives those of this one for all nodes with operands */
    static Subtree describeExpression(Expression expression, IdentityHashMap<Expression, Subtree> cache) {
        if (expression instanceof Column column) {
            return new Subtree(column, column.hashCode(), false, true, column);
        } else if (expression instanceof Expression.Literal) {
            return new Subtree(expression, expression.hashCode(), false, false, null);
        }
        Subtree cached = cache.get(expression);
        if (cached != null) {
            return cached;
        }
        int hash = switch (expression) {
            case Call call -> call.name().hashCode();
            case Expression.Comparison comparison -> comparison.operator().hashCode();
            default -> expression.getClass().hashCode();
        };
        boolean isVolatile = expression instanceof Call call
                && FunctionCatalog.getDeclaration(call).isVolatile();
        boolean hasColumn = false;
        Column onlyColumn = null;
        for (Expression child : expression.getChildren()) {
            Subtree operand = describeExpression(child, cache);
            hash = 31 * Integer.rotateLeft(hash, 7) + operand.hash;
            isVolatile |= operand.isVolatile;
            if (operand.hasColumn) {
                onlyColumn = !hasColumn || (onlyColumn != null && onlyColumn.equals(operand.onlyColumn))
                        ? operand.onlyColumn
                        : null;
                hasColumn = true;
            }
        }
        Subtree subtree = new Subtree(expression, hash, isVolatile, hasColumn, onlyColumn);
        cache.put(expression, subtree);
        return subtree;
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Subtree subtree && hash == subtree.hash && expression.equals(subtree.expression);
    }
}
