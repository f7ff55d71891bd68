package io.nyala.execution.filter;

import io.nyala.function.EvaluationContext;
import io.nyala.function.RowFilter;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.vector.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A runtime filter on value, which is an output of a scan or an expression of one output. */
public record ColumnFilter(Expression value, RuntimeFilter filter) {
    public Expression getCondition() {
        return filter.getCondition(value);
    }

    /** Returns a filter of batches of columns for one thread. */
    public RowFilter compileFilter(List<Column> columns, EvaluationContext context) {
        return filter instanceof VectorFilter vectorFilter
                ? new CachingFilter(vectorFilter, value, columns, context)
                : new ConditionFilter(columns, context, this);
    }

    /** Evaluates the condition of source, and compiles it again when it has changed. */
    private static final class ConditionFilter implements RowFilter {
        private final List<Column> columns;
        private final EvaluationContext context;
        private final ColumnFilter source;
        private Expression condition = Literal.TRUE;
        private @Nullable RowFilter compiledCondition;

        ConditionFilter(List<Column> columns, EvaluationContext context, ColumnFilter source) {
            this.columns = columns;
            this.context = context;
            this.source = source;
        }

        @Override
        public int filterRows(Batch input, int[] rows, int rowCount, int[] selectedRows) {
            Expression currentCondition = source.getCondition();
            if (compiledCondition == null || !currentCondition.equals(condition)) {
                condition = currentCondition;
                compiledCondition = ExpressionCompiler.compileFilter(condition, columns, context);
            }
            return compiledCondition.filterRows(input, rows, rowCount, selectedRows);
        }
    }
}
