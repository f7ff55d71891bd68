package io.nyala.execution.memory;

/**
 * The peak size of what one pipeline instance keeps between its time slices without a reservation. It counts toward no limit,
 * so it cannot fail a query. It counts toward QueryMemory.getGrowthFuture, so permits bound its sum over all queries.
 * Used by one thread at a time.
 */
public final class InFlightMemory implements AutoCloseable {
    /** The accounts change only when the peak crosses a multiple of this size. */
    private static final long GRANULE_BYTES = 64 << 10;

    private final QueryMemory query;
    private long countedBytes;

    public InFlightMemory(QueryMemory query) {
        this.query = query;
    }

    /** Raises the peak to byteCount, unless it is already greater. */
    public void recordBytes(long byteCount) {
        if (byteCount - countedBytes >= GRANULE_BYTES) {
            setCountedBytes(byteCount / GRANULE_BYTES * GRANULE_BYTES);
        }
    }

    @Override
    public void close() {
        if (countedBytes > 0) {
            setCountedBytes(0);
        }
    }

    private void setCountedBytes(long byteCount) {
        query.pool.addInFlightBytes(query, byteCount - countedBytes);
        countedBytes = byteCount;
    }
}
