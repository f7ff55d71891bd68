package io.nyala.function;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import java.util.List;

/** Binds expressions to precompiled kernels. Input batches hold inputColumns in order. */
@SuppressWarnings("DoNotCallSuggester")
public final class ExpressionCompiler {
    private ExpressionCompiler() {}

    public static Evaluator compileExpression(
            Expression expression, List<Column> inputColumns, EvaluationContext context) {
        throw new UnsupportedOperationException();
    }

    public static Projection compileProjection(
            List<? extends Expression> expressions, List<Column> inputColumns, EvaluationContext context) {
        throw new UnsupportedOperationException();
    }

    public static RowFilter compileFilter(Expression condition, List<Column> inputColumns, EvaluationContext context) {
        throw new UnsupportedOperationException();
    }
}
