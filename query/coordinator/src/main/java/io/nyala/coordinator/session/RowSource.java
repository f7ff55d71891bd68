package io.nyala.coordinator.session;

import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/** A forward-only position in a complete result. Closing it frees the result. */
public final class RowSource implements AutoCloseable {
    private final Iterator<Batch> batches;
    private final Runnable closeAction;
    private Batch batch = new Batch(new Vector[0], 0);
    private int batchOffset;
    private long position;

    public RowSource(Iterator<Batch> batches, Runnable closeAction) {
        this.batches = batches;
        this.closeAction = closeAction;
    }

    public static RowSource ofBatches(List<Batch> batches) {
        return new RowSource(batches.iterator(), () -> {});
    }

    /** Returns the number of rows read so far. */
    public long getPosition() {
        return position;
    }

    /** Returns the next rows, up to maxRowCount of them, as they are iterated. */
    public Iterable<Batch> readRows(long maxRowCount) {
        long endPosition = position + Math.min(maxRowCount, Long.MAX_VALUE - position);
        return () -> new Iterator<>() {
            @Override
            public boolean hasNext() {
                while (position < endPosition && batchOffset == batch.rowCount() && batches.hasNext()) {
                    batch = batches.next();
                    batchOffset = 0;
                }
                return position < endPosition && batchOffset < batch.rowCount();
            }

            @Override
            public Batch next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                int rowCount = (int) Math.min(batch.rowCount() - batchOffset, endPosition - position);
                Batch slice = batch.sliceRows(batchOffset, rowCount);
                batchOffset += rowCount;
                position += rowCount;
                return slice;
            }
        };
    }

    /** Returns the number of rows skipped, which is less than maxRowCount at the end of the result. */
    public long skipRows(long maxRowCount) {
        long rowCount = 0;
        for (Batch skipped : readRows(maxRowCount)) {
            rowCount += skipped.rowCount();
        }
        return rowCount;
    }

    @Override
    public void close() {
        closeAction.run();
    }
}
