package io.nyala.function.evaluator;

import io.nyala.function.EvaluationContext;
import io.nyala.function.Evaluator;
import io.nyala.function.Projection;
import io.nyala.function.RowFilter;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import java.util.List;

/** Binds expressions to precompiled kernels. Input batches hold inputColumns in order. */
public final class ExpressionCompiler {
    private ExpressionCompiler() {}

    public static Evaluator compileExpression(
            Expression expression, List<Column> inputColumns, EvaluationContext context) {
        return new CompiledProjection(List.of(expression), inputColumns, context);
    }

    public static Projection compileProjection(
            List<? extends Expression> expressions, List<Column> inputColumns, EvaluationContext context) {
        return new CompiledProjection(expressions, inputColumns, context);
    }

    public static RowFilter compileFilter(Expression condition, List<Column> inputColumns, EvaluationContext context) {
        return new CompiledFilter(condition, inputColumns, context);
    }
}
