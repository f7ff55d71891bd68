package io.nyala.function;

import io.nyala.function.expression.Expression;
import org.jspecify.annotations.Nullable;

/** Evaluates the parts of an expression that do not depend on a row. */
@SuppressWarnings("DoNotCallSuggester")
public final class ConstantFolder {
    private ConstantFolder() {}

    /**
     * Replaces constant subexpressions by literals, simplifies AND, OR, NOT, CASE and COALESCE with constant operands,
     * turns strict calls with a NULL argument into NULL, and moves casts from a column to the literal that it is compared
     * with. The type is unchanged. A subexpression whose evaluation fails is kept, and fails only if a row reaches it.
     */
    public static Expression foldConstants(Expression expression, EvaluationContext context) {
        throw new UnsupportedOperationException();
    }

    /** Returns the boxed value of an expression without columns, or throws its error. */
    public static @Nullable Object evaluateConstant(Expression expression, EvaluationContext context) {
        throw new UnsupportedOperationException();
    }
}
