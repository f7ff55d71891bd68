package io.nyala.execution.compile;

import io.nyala.execution.buffer.RowStore;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The rows of one query's LOCAL fragments on this node. They count against its memory until the query ends. */
public final class SharedResults {
    private final Map<Integer, CompletableFuture<RowStore>> futuresByFragmentId = new ConcurrentHashMap<>();

    /** The future completes only if the fragment has produced all its rows. */
    CompletableFuture<RowStore> getRowsFuture(int fragmentId) {
        return futuresByFragmentId.computeIfAbsent(fragmentId, _ -> new CompletableFuture<>());
    }
}
