package io.nyala.coordinator.session;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** A forward-only position in a complete result. Closing it, and every part that takeRows returned, frees the result. */
public final class RowSource implements AutoCloseable {
    private static final Batch EMPTY_BATCH = new Batch(new Vector[0], 0);

    private final Result result;
    private final long endPosition;
    private Reader reader;
    /** The last result of takeRows, which advances reader. */
    private @Nullable RowSource part;

    private boolean isClosed;

    private static final class Result {
        final Iterable<Batch> batches;
        final Runnable closeAction;
        long maxBatchBytes;
        int openSourceCount;
        boolean isFailed;

        Result(Iterable<Batch> batches, Runnable closeAction) {
            this.batches = batches;
            this.closeAction = closeAction;
        }
    }

    private static final class Reader {
        final Iterator<Batch> batches;
        Batch batch = EMPTY_BATCH;
        int batchOffset;
        long position;

        Reader(Iterator<Batch> batches) {
            this.batches = batches;
        }

        Iterable<Batch> readUntil(long endPosition) {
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
                    if (batchOffset == batch.rowCount()) {
                        // An idle cursor must not keep the values that it has returned.
                        batch = EMPTY_BATCH;
                        batchOffset = 0;
                    }
                    return slice;
                }
            };
        }

        void skipUntil(long endPosition) {
            readUntil(endPosition).forEach(_ -> {});
        }
    }

    /** @param batches is iterated again only after takeRows or peekRows */
    public RowSource(Iterable<Batch> batches, Runnable closeAction) {
        this(new Result(batches, closeAction), new Reader(batches.iterator()), Long.MAX_VALUE);
    }

    private RowSource(Result result, Reader reader, long endPosition) {
        this.result = result;
        this.reader = reader;
        this.endPosition = endPosition;
        result.openSourceCount++;
    }

    public static RowSource ofBatches(List<Batch> batches) {
        return new RowSource(batches, () -> {});
    }

    /** States the size of the largest batch that a read decodes. Returns this source. */
    public RowSource withMaxBatchBytes(long byteCount) {
        result.maxBatchBytes = byteCount;
        return this;
    }

    long getMaxBatchBytes() {
        return result.maxBatchBytes;
    }

    /** Returns the number of rows read or taken so far. */
    public long getPosition() {
        return getReader().position;
    }

    /** Returns the next rows, up to maxRowCount of them, as they are iterated. */
    public Iterable<Batch> readRows(long maxRowCount) {
        long position = computeEndPosition(maxRowCount);
        return reader.readUntil(position);
    }

    /** Returns the remaining rows, without changing the position. */
    public Iterable<Batch> peekRows() {
        long position = getPosition();
        return () -> {
            Reader peekReader = new Reader(result.batches.iterator());
            peekReader.skipUntil(position);
            return peekReader.readUntil(endPosition).iterator();
        };
    }

    /** Moves past the next rows, up to maxRowCount of them, and returns them as a source that later calls do not affect. */
    public RowSource takeRows(long maxRowCount) {
        long position = computeEndPosition(maxRowCount);
        part = new RowSource(result, reader, position);
        return part;
    }

    /** Returns the number of rows skipped, which is less than maxRowCount at the end of the result. */
    public long skipRows(long maxRowCount) {
        long startPosition = getPosition();
        reader.skipUntil(computeEndPosition(maxRowCount));
        return reader.position - startPosition;
    }

    /** Makes all later reads of the result fail, since the client has lost some of the rows before their position. */
    void markFailed() {
        result.isFailed = true;
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            if (--result.openSourceCount == 0) {
                result.closeAction.run();
            }
        }
    }

    private long computeEndPosition(long maxRowCount) {
        long position = getPosition();
        return position + Math.min(maxRowCount, endPosition - position);
    }

    private Reader getReader() {
        if (result.isFailed) {
            throw new NyalaException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "portal cannot be run, because an earlier read of it failed");
        }
        if (part != null) {
            if (!part.isClosed) {
                reader = new Reader(result.batches.iterator());
            }
            reader.skipUntil(part.endPosition);
            part = null;
        }
        return reader;
    }
}
