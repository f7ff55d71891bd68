package io.nyala.execution.window;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.vector.Batch;

/**
 * Evaluates calls such as array_agg, whose results grow with their frames, for only as many rows at a time as give about
 * TARGET_BYTES. Thread-safe if its delegate is.
 */
final class BoundedOutputReader implements RangeSourceFactory.RangeReader {
    private static final long TARGET_BYTES = 1 << 20;
    private static final int INITIAL_ROW_COUNT = 64;
    private static final int MAX_CHANGE_FACTOR = 4;

    private final RangeSourceFactory.RangeReader delegate;
    private final int callCount;
    private volatile int maxRowCount = INITIAL_ROW_COUNT;

    BoundedOutputReader(RangeSourceFactory.RangeReader delegate, int callCount) {
        this.callCount = callCount;
        this.delegate = delegate;
    }

    @Override
    public Batch readRows(int firstRow, int rowCount) {
        int readRowCount = Math.min(rowCount, maxRowCount);
        try {
            Batch batch = delegate.readRows(firstRow, readRowCount);
            maxRowCount = Math.clamp(
                    readRowCount * TARGET_BYTES / getResultBytes(batch),
                    1,
                    Math.min(MAX_CHANGE_FACTOR * maxRowCount, Batch.TARGET_ROW_COUNT));
            return batch;
        } catch (NyalaException e) {
            if (!e.hasKind(ErrorKind.NO_MEMORY) || readRowCount == 1) {
                throw e;
            }
            maxRowCount = Math.ceilDiv(readRowCount, MAX_CHANGE_FACTOR);
            return readRows(firstRow, Math.ceilDiv(readRowCount, MAX_CHANGE_FACTOR));
        }
    }

    @Override
    public boolean returnsPrefixes() {
        return true;
    }

    /** The results are the last columns. Rows with equal frames share one value, which counts once. */
    private long getResultBytes(Batch batch) {
        long byteCount = 1;
        for (int index = batch.columns().length - callCount; index < batch.columns().length; index++) {
            byteCount += batch.getColumn(index).getRetainedBytes();
        }
        return byteCount;
    }
}
