package io.nyala.execution.sort;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.execution.pipeline.MappingOperator;
import io.nyala.execution.pipeline.Operator;
import io.nyala.function.expression.Expression;
import io.nyala.plan.SortKey;
import io.nyala.vector.Batch;
import io.nyala.vector.Values;
import io.nyala.vector.Vector;
import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The last of the first maxRank distinct keys among a sample of the rows. No later key can be among the first maxRank of all
 * rows, so scans use it as a runtime filter that tightens while they run. Thread-safe.
 */
public final class DenseRankThreshold extends SortThreshold {
    private static final int SAMPLE_ROW_COUNT = 32;
    private static final int MAX_SKIPPED_BATCH_COUNT = 8;

    private final int maxRank;

    @GuardedBy("this")
    private final TreeSet<Object> firstKeys;

    private volatile @Nullable Object threshold;

    public DenseRankThreshold(SortKey key, int maxRank) {
        super(key);
        this.maxRank = maxRank;
        Comparator<Object> ascending = Values::compareValues;
        firstKeys = new TreeSet<>(key.isDescending() ? ascending.reversed() : ascending);
    }

    /** Returns an operator that passes all rows on. It skips more batches the longer its samples have changed nothing. */
    public Operator createSampler(int keyIndex) {
        return new MappingOperator() {
            private int unchangedCount;
            private int skippedBatchCount;

            @Override
            protected Batch mapBatch(Batch batch) {
                if (skippedBatchCount++ >= unchangedCount) {
                    skippedBatchCount = 0;
                    unchangedCount = addSample(batch.getColumn(keyIndex), batch.rowCount())
                            ? 0
                            : Math.min(unchangedCount + 1, MAX_SKIPPED_BATCH_COUNT);
                }
                return batch;
            }
        };
    }

    @Override
    public Expression getCondition(Expression value) {
        return createCondition(value, threshold);
    }

    /** Returns whether firstKeys has changed. */
    private synchronized boolean addSample(Vector keys, int rowCount) {
        boolean hasChanged = false;
        for (int row = rowCount - 1; row >= 0; row -= (rowCount / SAMPLE_ROW_COUNT) | 1) {
            Object value = keys.getValue(key.column().type(), row);
            if (value != null && firstKeys.add(value)) {
                hasChanged = true;
                if (firstKeys.size() > maxRank) {
                    firstKeys.removeLast();
                }
            }
        }
        threshold = firstKeys.size() == maxRank ? firstKeys.getLast() : null;
        return hasChanged;
    }
}
