package io.nyala.execution.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.MemoryReservation;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One worker's cached results and partial aggregates. A key is a digest of everything that its value depends on, so no
 * entry is ever invalidated. The entries are a revocable part of the memory pool. Thread-safe.
 */
public final class QueryCache {
    private static final int POOL_SHARE_DIVISOR = 8;
    private static final int ENTRY_SHARE_DIVISOR = 16;
    /** The key, the map's node and the headers of the value. */
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private final Cache<ByteString, Entry> entries;
    private final MemoryReservation reservation;
    private final long limitBytes;

    public interface Entry {
        /** Called when the entry is put. */
        long getRetainedBytes();
    }

    public QueryCache(MemoryPool pool) {
        limitBytes = pool.getLimitBytes() / POOL_SHARE_DIVISOR;
        entries = Caffeine.newBuilder()
                .maximumWeight(limitBytes)
                .<ByteString, Entry>weigher(
                        (_, entry) -> Math.clamp(ENTRY_OVERHEAD_BYTES + entry.getRetainedBytes(), 0, Integer.MAX_VALUE))
                .executor(Runnable::run)
                .build();
        reservation = pool.createSharedReservation(
                "the query cache", () -> CompletableFuture.runAsync(this::clearEntries, Thread::startVirtualThread));
    }

    public <T extends Entry> @Nullable T findEntry(ByteString key, Class<T> entryClass) {
        return entryClass.cast(entries.getIfPresent(key));
    }

    public void putEntry(ByteString key, Entry entry) {
        entries.put(key, entry);
        updateReservation();
    }

    public long getMaxEntryBytes() {
        return limitBytes / ENTRY_SHARE_DIVISOR;
    }

    public long getUsedBytes() {
        return entries.policy().eviction().orElseThrow().weightedSize().orElseThrow();
    }

    private void clearEntries() {
        entries.invalidateAll();
        updateReservation();
    }

    /** Takes no lock, since the pool runs callbacks. It repeats instead if another thread has changed the size. */
    private void updateReservation() {
        for (long usedBytes = getUsedBytes(); usedBytes != reservation.getBytes(); usedBytes = getUsedBytes()) {
            reservation.setBytes(usedBytes);
        }
    }
}
