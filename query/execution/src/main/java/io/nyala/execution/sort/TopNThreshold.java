package io.nyala.execution.sort;

import io.nyala.execution.filter.VectorFilter;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.kernel.RangeTest;
import io.nyala.function.number.Floats;
import io.nyala.plan.SortKey;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The least leading sort word that any instance of a TopN has found for its last row. Rows with a greater word cannot be
 * in the result, so scans use it as a runtime filter that tightens while they run. Thread-safe.
 */
public final class TopNThreshold extends SortThreshold implements VectorFilter {

    private final AtomicLong thresholdWord = new AtomicLong(Long.MAX_VALUE);

    public TopNThreshold(SortKey key) {
        super(key);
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
        if (vector instanceof FlatVector flat
                && flat.nulls() == null
                && (flat instanceof LongVector || flat instanceof DoubleVector)) {
            RangeTest test = key.isDescending()
                    ? new RangeTest(~threshold, Long.MAX_VALUE, false)
                    : new RangeTest(Long.MIN_VALUE, threshold, false);
            return test.selectRows(flat, rows, rowCount, selectedRows);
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
    public Expression getCondition(Expression value) {
        long threshold = thresholdWord.get();
        if (threshold == Long.MAX_VALUE || threshold == Long.MIN_VALUE) {
            return Literal.TRUE;
        }
        long word = key.isDescending() ? ~threshold : threshold;
        Object bound = switch (value.type().getPhysicalType()) {
            case LONG -> new LongVector(new long[] {word}, null, 1).getValue(value.type(), 0);
            case DOUBLE -> Double.longBitsToDouble(Floats.flipNegativeBits(word));
            default -> null;
        };
        return createCondition(value, bound);
    }

    private long[] computeWords(Vector vector, int rowCount) {
        long[] words = new long[rowCount];
        new SortColumn(vector.toFlat(), key.isDescending(), key.isNullsFirst())
                .loadWords(RowRanges.getSequence(rowCount), 0, rowCount, 0, words);
        return words;
    }
}
