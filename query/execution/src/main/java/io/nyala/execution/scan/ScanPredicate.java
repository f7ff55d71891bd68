package io.nyala.execution.scan;

import io.nyala.execution.filter.ColumnFilter;
import io.nyala.function.EvaluationContext;
import io.nyala.function.RowFilter;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a scan's filter that is evaluated as one step.
 *
 * @param columnIndexes the scan columns that it reads
 * @param condition what every accepted row satisfies, for pruning by statistics
 * @param runtimeFilter if present, tests rows in place of condition, and may be ignored
 * @param isReorderable whether it can never raise an error, and may therefore run ahead of other predicates
 */
record ScanPredicate(
        int[] columnIndexes, Expression condition, @Nullable ColumnFilter runtimeFilter, boolean isReorderable) {
    /** Whether it is a runtime filter that becomes stricter during the scan. */
    boolean isDynamic() {
        return runtimeFilter != null && runtimeFilter.filter().isDynamic();
    }

    RowFilter compileFilter(List<Column> columns, EvaluationContext context) {
        return runtimeFilter == null
                ? ExpressionCompiler.compileFilter(condition, columns, context)
                : runtimeFilter.compileFilter(columns, context);
    }
}
