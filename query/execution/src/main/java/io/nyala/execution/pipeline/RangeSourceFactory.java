package io.nyala.execution.pipeline;

import io.nyala.vector.Batch;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Emits rows 0 to rowCount - 1 of a finished result, in batches that the instances claim. */
public final class RangeSourceFactory implements SourceFactory {
    /** The row count that amortizes one more instance of a pipeline. */
    public static final int ROWS_PER_INSTANCE = 32 * 1024;

    private final int rowCount;
    private final boolean isOrdered;
    private final RangeReader reader;
    private final AtomicLong nextRow = new AtomicLong();

    @FunctionalInterface
    public interface RangeReader {
        Batch readRows(int firstRow, int rowCount);

        /** Whether a result of fewer than rowCount rows is a non-empty prefix of the range, whose rest is yet to be read. */
        default boolean returnsPrefixes() {
            return false;
        }
    }

    public RangeSourceFactory(int rowCount, boolean isOrdered, RangeReader reader) {
        this.rowCount = rowCount;
        this.isOrdered = isOrdered;
        this.reader = reader;
    }

    public static RangeSourceFactory ofBatch(Batch batch) {
        return new RangeSourceFactory(batch.rowCount(), true, batch::sliceRows);
    }

    public static int getInstanceCount(long rowCount) {
        return Math.clamp(rowCount / ROWS_PER_INSTANCE, 1, Integer.MAX_VALUE);
    }

    @Override
    public int getUsefulInstanceCount() {
        return getInstanceCount(rowCount);
    }

    @Override
    public boolean isOrdered() {
        return isOrdered;
    }

    @Override
    public Source createSource() {
        return new SupplierSource(new SupplierSource.BatchSupplier() {
            private long firstRow;
            private long endRow;

            @Override
            public @Nullable Batch getNextBatch() {
                if (firstRow >= endRow) {
                    firstRow = nextRow.getAndAdd(Batch.TARGET_ROW_COUNT);
                    endRow = Math.min(firstRow + Batch.TARGET_ROW_COUNT, rowCount);
                }
                if (firstRow >= endRow) {
                    return null;
                }
                Batch batch = reader.readRows((int) firstRow, (int) (endRow - firstRow));
                firstRow = reader.returnsPrefixes() ? firstRow + batch.rowCount() : endRow;
                return batch;
            }
        });
    }
}
