package io.nyala.execution.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.MemoryReservation;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One worker's cached results and partial aggregates. A key is a digest of everything that its value depends on, so no
 * entry is ever invalidated. The entries are a revocable part of the memory pool. Thread-safe.
 *
 * <p>Most entries are never read, so this is a plain LRU map. See journal/query-cache.md.
 */
public final class QueryCache {
    private static final int POOL_SHARE_DIVISOR = 8;
    private static final int ENTRY_SHARE_DIVISOR = 16;
    /** The key, the map's node and the headers of the value. */
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    @GuardedBy("this")
    private final LinkedHashMap<ByteString, ChargedEntry> entries = new LinkedHashMap<>(16, 0.75f, true);

    private final MemoryReservation reservation;
    private final long limitBytes;

    @GuardedBy("this")
    private long usedBytes;

    public interface Entry {
        /** Called when the entry is put. */
        long getRetainedBytes();
    }

    private record ChargedEntry(Entry entry, long byteCount) {}

    public QueryCache(MemoryPool pool) {
        limitBytes = pool.getLimitBytes() / POOL_SHARE_DIVISOR;
        reservation = pool.createSharedReservation(
                "the query cache", () -> CompletableFuture.runAsync(this::clearEntries, Thread::startVirtualThread));
    }

    public synchronized <T extends Entry> @Nullable T findEntry(ByteString key, Class<T> entryClass) {
        ChargedEntry charged = entries.get(key);
        return charged == null ? null : entryClass.cast(charged.entry);
    }

    public void putEntry(ByteString key, Entry entry) {
        ChargedEntry charged = new ChargedEntry(entry, ENTRY_OVERHEAD_BYTES + entry.getRetainedBytes());
        long deltaBytes = charged.byteCount;
        synchronized (this) {
            ChargedEntry replaced = entries.put(key, charged);
            deltaBytes -= replaced == null ? 0 : replaced.byteCount;
            while (usedBytes + deltaBytes > limitBytes) {
                deltaBytes -= entries.pollFirstEntry().getValue().byteCount;
            }
            usedBytes += deltaBytes;
        }
        reservation.addBytes(deltaBytes);
    }

    public long getMaxEntryBytes() {
        return limitBytes / ENTRY_SHARE_DIVISOR;
    }

    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    private void clearEntries() {
        long releasedBytes;
        synchronized (this) {
            entries.clear();
            releasedBytes = usedBytes;
            usedBytes = 0;
        }
        reservation.addBytes(-releasedBytes);
    }
}
