package io.nyala.execution.filter;

import io.nyala.function.EvaluationContext;
import io.nyala.function.Evaluator;
import io.nyala.function.RowFilter;
import io.nyala.function.column.DictionaryCache;
import io.nyala.function.column.EntrySelection;
import io.nyala.function.evaluator.CompiledProjection;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.Batch;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies a VectorFilter to a column or an expression, once per entry for a dictionary. Confined to one thread at a time. */
final class CachingFilter implements RowFilter {
    private final VectorFilter filter;
    private final Evaluator evaluator;
    private final boolean testsColumn;
    private final DictionaryCache<EntrySelection> cache = new DictionaryCache<>(this::testEntries);

    /** The rows that have passed since the entries were tested. */
    private long passedRowCount;

    CachingFilter(VectorFilter filter, Expression value, List<Column> columns, EvaluationContext context) {
        this.filter = filter;
        int columnIndex = value instanceof Column column ? columns.indexOf(column) : -1;
        testsColumn = columnIndex >= 0;
        evaluator = testsColumn
                ? batch -> batch.getColumn(columnIndex)
                : new CompiledProjection(List.of(value), columns, context);
    }

    @Override
    public int filterRows(Batch input, int[] rows, int rowCount, int[] selectedRows) {
        Vector vector = evaluator.evaluateBatch(input);
        if (vector instanceof DictionaryVector encoded) {
            EntrySelection selection = cache.findResult(encoded.dictionary(), rowCount);
            if (selection != null) {
                int selectedCount = selection.selectRows(encoded.ids(), rows, rowCount, selectedRows);
                passedRowCount += selectedCount;
                if (filter.isDynamic() && passedRowCount > encoded.dictionary().size() / 8) {
                    cache.clearResult();
                }
                return selectedCount;
            }
        }
        return filter.filterRows(vector, rows, rowCount, selectedRows);
    }

    @Override
    public boolean tryMatchRows(Batch input, long[] bits) {
        return testsColumn && filter.tryMatchRows(evaluator.evaluateBatch(input), bits);
    }

    @Override
    public byte @Nullable [] matchEntries(FlatVector dictionary, int rowCount) {
        EntrySelection selection = testsColumn && !filter.isDynamic() ? cache.findResult(dictionary, rowCount) : null;
        return selection == null ? null : selection.getEntryFlags();
    }

    private EntrySelection testEntries(FlatVector entries) {
        passedRowCount = 0;
        int[] passingEntries = new int[entries.size()];
        return new EntrySelection(
                entries.size(),
                passingEntries,
                filter.filterRows(entries, RowRanges.getSequence(entries.size()), entries.size(), passingEntries));
    }
}
