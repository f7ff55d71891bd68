package io.nyala.execution.compile;

import io.nyala.execution.buffer.SpillableRows;
import io.nyala.vector.Batch;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The rows that one query's fragments share on this node. They are kept, in memory or on disk, until the query ends. */
public final class SharedResults {
    private final Map<Integer, CompletableFuture<SpillableRows>> futuresByFragmentId = new ConcurrentHashMap<>();

    private final Map<Integer, CompletableFuture<List<Batch>>> boundsByFragmentId = new ConcurrentHashMap<>();

    /** Returns the future of the rows that the TopGroupFilter of fragmentId reports. */
    CompletableFuture<List<Batch>> getBoundsFuture(int fragmentId) {
        return boundsByFragmentId.computeIfAbsent(fragmentId, _ -> new CompletableFuture<>());
    }

    /** The future completes only if the fragment has produced all its rows. */
    CompletableFuture<SpillableRows> getRowsFuture(int fragmentId) {
        return futuresByFragmentId.computeIfAbsent(fragmentId, _ -> new CompletableFuture<>());
    }
}
