package io.nyala.execution.compile;

import io.nyala.execution.buffer.SpillableRows;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The rows of one query's LOCAL fragments on this node. They are kept, in memory or on disk, until the query ends. */
public final class SharedResults {
    private final Map<Integer, CompletableFuture<SpillableRows>> futuresByFragmentId = new ConcurrentHashMap<>();

    /** The future completes only if the fragment has produced all its rows. */
    CompletableFuture<SpillableRows> getRowsFuture(int fragmentId) {
        return futuresByFragmentId.computeIfAbsent(fragmentId, _ -> new CompletableFuture<>());
    }
}
