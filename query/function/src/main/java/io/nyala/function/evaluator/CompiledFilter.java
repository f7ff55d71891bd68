package io.nyala.function.evaluator;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.EvaluationContext;
import io.nyala.function.RowFilter;
import io.nyala.function.column.EntrySelection;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.Batch;
import io.nyala.vector.FlatVector;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The entry point of a compiled condition. */
public final class CompiledFilter implements RowFilter {
    private final EvaluationBudget budget;
    private final FilterNode node;

    public CompiledFilter(Expression condition, List<Column> inputColumns, EvaluationContext context) {
        budget = new EvaluationBudget(context);
        node = new NodeCompiler(inputColumns, context).compileFilter(condition, true);
    }

    @Override
    public int filterRows(Batch input, int[] rows, int rowCount, int[] selectedRows) {
        return rowCount == 0
                ? 0
                : budget.runEvaluation(() -> node.selectRows(new Frame(input, rows, rowCount), selectedRows));
    }

    @Override
    public boolean tryMatchRows(Batch input, long[] bits) {
        return node.tryMatchRows(input, bits);
    }

    @Override
    public byte @Nullable [] matchEntries(FlatVector dictionary, int rowCount) {
        return node instanceof SingleColumnFilter filter
                ? budget.runEvaluation(() -> Optional.ofNullable(filter.selectEntries(dictionary, rowCount)))
                        .map(EntrySelection::getEntryFlags)
                        .orElse(null)
                : null;
    }
}
