package io.nyala.coordinator.session;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.runtime.spool.ResultSpool;
import io.nyala.vector.Batch;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A forward-only position in a complete result. Closing it, and every part that takeRows returned, frees the result. */
public final class RowSource implements AutoCloseable {
    private final Result result;
    private final long endPosition;
    private Reader reader;
    /** The last result of takeRows, which advances reader. */
    private @Nullable RowSource part;

    private boolean isPart;
    private boolean isClosed;

    private static final class Result {
        final int batchCount;
        final IntFunction<Batch> batchReader;
        final Runnable closeAction;
        long maxBatchBytes;
        long totalBytes;
        long fileBytes;
        int openSourceCount;
        boolean isFailed;

        Result(int batchCount, IntFunction<Batch> batchReader, Runnable closeAction) {
            this.batchCount = batchCount;
            this.batchReader = batchReader;
            this.closeAction = closeAction;
        }
    }

    /** Holds no batch between two reads, since no quota covers that of an idle cursor. */
    private static final class Reader {
        final Result result;
        int batchIndex;
        int batchOffset;
        long position;

        /** Whether a read has asked for a row after the last one. */
        boolean isPastEnd;

        Reader(Result result) {
            this.result = result;
        }

        Iterable<Batch> readUntil(long endPosition) {
            return () -> new Iterator<>() {
                private @Nullable Batch batch;

                @Override
                public boolean hasNext() {
                    while (batch == null && position < endPosition && batchIndex < result.batchCount) {
                        Batch candidate = result.batchReader.apply(batchIndex);
                        batch = candidate.rowCount() == 0 ? null : candidate;
                        batchIndex += batch == null ? 1 : 0;
                    }
                    isPastEnd |= batch == null && position < endPosition;
                    return batch != null;
                }

                @Override
                public Batch next() {
                    if (!hasNext()) {
                        throw new NoSuchElementException();
                    }
                    Batch whole = Objects.requireNonNull(batch);
                    batch = null;
                    int rowCount = (int) Math.min(whole.rowCount() - batchOffset, endPosition - position);
                    Batch slice = whole.sliceRows(batchOffset, rowCount);
                    batchOffset += rowCount;
                    position += rowCount;
                    if (batchOffset == whole.rowCount()) {
                        batchIndex++;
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

    private RowSource(Result result, Reader reader, long endPosition) {
        this.result = result;
        this.reader = reader;
        this.endPosition = endPosition;
        result.openSourceCount++;
    }

    public static RowSource ofBatches(List<Batch> batches) {
        Result result = new Result(batches.size(), batches::get, () -> {});
        return new RowSource(result, new Reader(result), Long.MAX_VALUE);
    }

    /** Returns the first columnCount columns of the complete spool. closeAction must close it. */
    public static RowSource ofSpool(ResultSpool spool, int columnCount, Runnable closeAction) {
        IntFunction<Batch> batchReader = index -> {
            Batch batch = spool.readBatch(index);
            return batch.columns().length == columnCount
                    ? batch
                    : new Batch(Arrays.copyOf(batch.columns(), columnCount), batch.rowCount());
        };
        Result result = new Result(spool.getBatchCount(), batchReader, closeAction);
        result.maxBatchBytes = spool.getMaxDecodedBytes();
        result.totalBytes = spool.getTotalBytes();
        result.fileBytes = spool.getFileBytes();
        return new RowSource(result, new Reader(result), Long.MAX_VALUE);
    }

    /** Returns the size of the largest batch that a read decodes. */
    long getMaxBatchBytes() {
        return result.maxBatchBytes;
    }

    /** Returns the bytes on disk, or 0 for a result of takeRows, which shares them. */
    long getFileBytes() {
        return isPart || isClosed ? 0 : result.fileBytes;
    }

    long getTotalBytes() {
        return result.totalBytes;
    }

    /** Returns the number of rows read or taken so far. */
    public long getPosition() {
        return getReader().position;
    }

    /** Whether the last read or skip has ended at a row, and not before the first or after the last one. */
    public boolean isAtRow() {
        return getPosition() > 0 && !getReader().isPastEnd;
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
            Reader peekReader = new Reader(result);
            peekReader.skipUntil(position);
            return peekReader.readUntil(endPosition).iterator();
        };
    }

    /** Moves past the next rows, up to maxRowCount of them, and returns them as a source that later calls do not affect. */
    public RowSource takeRows(long maxRowCount) {
        long position = computeEndPosition(maxRowCount);
        part = new RowSource(result, reader, position);
        part.isPart = true;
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
                reader = new Reader(result);
            }
            reader.skipUntil(part.endPosition);
            part = null;
        }
        return reader;
    }
}
