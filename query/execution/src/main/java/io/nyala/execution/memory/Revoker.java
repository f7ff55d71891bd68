package io.nyala.execution.memory;

import java.util.concurrent.CompletableFuture;

/** The holder of a revocable reservation: it can give the memory back at any time, by spilling or by dropping a cache. */
@FunctionalInterface
public interface Revoker {
    /**
     * Starts to release everything that the reservation holds now, and returns when that has been done. It is called on
     * any thread, which may hold any lock, so it must only hand the work to an executor. The work must not wait for a
     * query task or for another node. A failure of the future fails the reservation's query.
     */
    CompletableFuture<?> revokeMemory();
}
