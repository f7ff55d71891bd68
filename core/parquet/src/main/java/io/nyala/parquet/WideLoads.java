package io.nyala.parquet;

import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.vector.type.DataType;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Bounds the heap that loads take for each leaf of a very wide table, however few rows they have. Thread-safe. */
public final class WideLoads {
    /** A reader, a writer, and the entries of a footer for each. */
    private static final long BYTES_PER_LEAF = 3 << 10;

    /** The fixed allowances of a statement cover this many. */
    private static final long FREE_LEAF_COUNT = 2000;

    private static final long POLL_MILLIS = 200;
    private static final int LIMIT_KIB = (int) (HeapBudget.WIDE_LOADS.getLimitBytes() >> 10);
    private static final Semaphore PERMITS = new Semaphore(LIMIT_KIB, true);
    private static final Semaphore IMPORT_PERMITS = new Semaphore(LIMIT_KIB, true);

    /** A share of HeapBudget.WIDE_LOADS. */
    public record Permit(Semaphore permits, int sizeKib) implements AutoCloseable {
        @Override
        public void close() {
            if (sizeKib > 0) {
                permits.release(sizeKib);
            }
        }
    }

    private WideLoads() {}

    /** Returns the heap that a load of one file with columnTypes takes for its leaves, which is 0 for an ordinary table. */
    public static long estimateBytes(Stream<DataType> columnTypes) {
        return BYTES_PER_LEAF
                * Math.max(0, columnTypes.mapToLong(DataType::countLeaves).sum() - FREE_LEAF_COUNT);
    }

    /** Blocks. A load that exceeds the budget runs alone. It must not have a query's permit yet, which another may need. */
    public static Permit acquirePermit(long byteCount, Runnable cancellationCheck) {
        return acquireFrom(PERMITS, byteCount, cancellationCheck);
    }

    /**
     * Blocks an import on its coordinator, since its requests hold the table's types while they wait for acquirePermit on the
     * workers. The permits are separate, because the coordinator is one of those workers.
     */
    public static Permit acquireImportPermit(long byteCount, Runnable cancellationCheck) {
        return acquireFrom(IMPORT_PERMITS, byteCount, cancellationCheck);
    }

    private static Permit acquireFrom(Semaphore permits, long byteCount, Runnable cancellationCheck) {
        int sizeKib = (int) Math.min(LIMIT_KIB, byteCount >> 10);
        try {
            while (sizeKib > 0 && !permits.tryAcquire(sizeKib, POLL_MILLIS, TimeUnit.MILLISECONDS)) {
                cancellationCheck.run();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new NyalaException(SqlState.QUERY_CANCELED, "the wait for memory to load a file was interrupted", e);
        }
        return new Permit(permits, sizeKib);
    }
}
