package io.nyala.execution.operator;

import io.nyala.execution.pipeline.MappingOperator;
import io.nyala.execution.pipeline.Operator;
import io.nyala.vector.Batch;
import java.util.concurrent.atomic.AtomicLong;

/** The position of a Limit node, which all its instances share. */
public final class SharedLimit {
    private final long offset;
    private final long endRow;
    private final AtomicLong seenRowCount = new AtomicLong();

    public SharedLimit(long offset, long rowCount) {
        this.offset = offset;
        this.endRow = rowCount == 0 ? 0 : offset + Math.min(rowCount, Long.MAX_VALUE - offset);
    }

    public boolean isReached() {
        return seenRowCount.get() >= endRow;
    }

    public Operator createOperator() {
        return new MappingOperator() {
            @Override
            protected Batch mapBatch(Batch batch) {
                long firstRow = seenRowCount.getAndAdd(batch.rowCount());
                int from = Math.clamp(offset - firstRow, 0, batch.rowCount());
                int to = Math.clamp(endRow - firstRow, from, batch.rowCount());
                return batch.sliceRows(from, to - from);
            }

            @Override
            public boolean isSatisfied() {
                return isReached();
            }
        };
    }
}
