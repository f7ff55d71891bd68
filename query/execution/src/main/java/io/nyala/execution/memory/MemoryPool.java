package io.nyala.execution.memory;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The memory that the queries of one worker share. When it is exhausted, the largest query fails. Thread-safe. */
public final class MemoryPool {
    private final long limitBytes;
    private final Set<QueryMemory> queries = new HashSet<>();
    private long reservedBytes;

    public MemoryPool(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** @param failureHandler stops the query when another query needs its memory; must not block */
    public QueryMemory registerQuery(long queryLimitBytes, Consumer<NyalaException> failureHandler) {
        return new QueryMemory(this, Math.min(queryLimitBytes, limitBytes), failureHandler);
    }

    public synchronized long getReservedBytes() {
        return reservedBytes;
    }

    void changeReservation(QueryMemory query, long deltaBytes) {
        QueryMemory victim;
        synchronized (this) {
            if (query.isClosed) {
                return;
            }
            if (deltaBytes > 0 && query.isEvicted) {
                throw createPoolError();
            }
            if (deltaBytes > query.limitBytes - query.reservedBytes) {
                throw createError("the query needs more than its limit of %d MiB on one worker", query.limitBytes);
            }
            victim = deltaBytes > limitBytes - reservedBytes ? chooseVictim(query, deltaBytes) : null;
            queries.add(query);
            reservedBytes += deltaBytes;
            query.reservedBytes += deltaBytes;
            query.peakBytes = Math.max(query.peakBytes, query.reservedBytes);
        }
        if (victim != null) {
            victim.failureHandler.accept(createPoolError());
        }
    }

    synchronized void releaseQuery(QueryMemory query) {
        queries.remove(query);
        reservedBytes -= query.reservedBytes;
        query.reservedBytes = 0;
        query.isClosed = true;
    }

    /**
     * Returns the query to fail, or null if queries that are already stopping will free enough. Until they have, the
     * pool may exceed its limit by at most a quarter.
     */
    private @Nullable QueryMemory chooseVictim(QueryMemory requester, long deltaBytes) {
        long excessBytes = reservedBytes + deltaBytes - limitBytes;
        if (excessBytes > limitBytes / 4) {
            throw createPoolError();
        }
        QueryMemory largest = null;
        for (QueryMemory query : queries) {
            if (query.isEvicted) {
                excessBytes -= query.reservedBytes;
            } else if (largest == null || query.reservedBytes > largest.reservedBytes) {
                largest = query;
            }
        }
        if (excessBytes <= 0) {
            return null;
        }
        if (largest == null || largest.reservedBytes < requester.reservedBytes + deltaBytes) {
            requester.isEvicted = true;
            throw createPoolError();
        }
        largest.isEvicted = true;
        return largest;
    }

    private NyalaException createPoolError() {
        return createError("the queries on one worker need more than %d MiB, and this is the largest", limitBytes);
    }

    private static NyalaException createError(String reasonFormat, long byteCount) {
        return new NyalaException(SqlState.OUT_OF_MEMORY, "out of memory: " + reasonFormat.formatted(byteCount >> 20));
    }
}
