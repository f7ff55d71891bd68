package io.nyala.execution.sort;

import io.nyala.execution.filter.FilterProvider;
import io.nyala.execution.filter.RuntimeFilter;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.plan.SortKey;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.PhysicalType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The least leading sort word that any instance of a TopN has found for its last row. Rows with a greater word cannot be
 * in the result, so scans use it as a runtime filter that tightens while they run. Thread-safe.
 */
public final class TopNThreshold implements RuntimeFilter, FilterProvider {
    private final SortKey key;
    private final AtomicLong thresholdWord = new AtomicLong(Long.MAX_VALUE);

    public TopNThreshold(SortKey key) {
        this.key = key;
    }

    /** Lowers the threshold to the word of the only row of value. */
    void tightenThreshold(Vector value) {
        thresholdWord.accumulateAndGet(computeWords(value, 1)[0], Math::min);
    }

    @Override
    public int filterRows(Vector vector, int[] rows, int rowCount, int[] selectedRows) {
        long threshold = thresholdWord.get();
        if (threshold == Long.MAX_VALUE) {
            System.arraycopy(rows, 0, selectedRows, 0, rowCount);
            return rowCount;
        }
        long[] words = computeWords(RowRanges.isSequence(rows) ? vector : vector.gatherRows(rows, rowCount), rowCount);
        int selectedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            if (words[index] <= threshold) {
                selectedRows[selectedCount++] = rows[index];
            }
        }
        return selectedCount;
    }

    @Override
    public Expression getCondition(Column column) {
        long threshold = thresholdWord.get();
        if (threshold == Long.MAX_VALUE
                || threshold == Long.MIN_VALUE
                || column.type().getPhysicalType() != PhysicalType.LONG) {
            return Literal.TRUE;
        }
        LongVector bound = new LongVector(new long[] {key.isDescending() ? ~threshold : threshold}, null, 1);
        Expression comparison = new Expression.Comparison(
                key.isDescending() ? ComparisonOperator.GREATER_OR_EQUAL : ComparisonOperator.LESS_OR_EQUAL,
                column,
                new Literal(bound.getValue(column.type(), 0), column.type()));
        return key.isNullsFirst() ? new Expression.Or(List.of(comparison, new Expression.IsNull(column))) : comparison;
    }

    @Override
    public boolean isDynamic() {
        return true;
    }

    @Override
    public boolean prefersLastFiles() {
        return key.isDescending();
    }

    @Override
    public CompletableFuture<Void> subscribe() {
        return Pipeline.READY;
    }

    @Override
    public RuntimeFilter getFilter() {
        return this;
    }

    @Override
    public boolean rejectsNull() {
        return false;
    }

    private long[] computeWords(Vector vector, int rowCount) {
        long[] words = new long[rowCount];
        new SortColumn(vector.toFlat(), key.isDescending(), key.isNullsFirst())
                .loadWords(RowRanges.getSequence(rowCount), 0, rowCount, 0, words);
        return words;
    }
}
