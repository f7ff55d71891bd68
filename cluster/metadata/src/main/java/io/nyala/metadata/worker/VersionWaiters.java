package io.nyala.metadata.worker;

import io.nyala.metadata.MetadataSnapshot;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The acknowledged commits that wait briefly for the local metadata to show them. Thread-safe. */
final class VersionWaiters {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Supplier<MetadataSnapshot> snapshotSource;
    private final NavigableMap<Long, CompletableFuture<Void>> waitersByVersion = new ConcurrentSkipListMap<>();

    VersionWaiters(Supplier<MetadataSnapshot> snapshotSource) {
        this.snapshotSource = snapshotSource;
    }

    void handleSnapshot(MetadataSnapshot snapshot) {
        waitersByVersion.headMap(snapshot.getVersion(), true).values().forEach(waiter -> waiter.complete(null));
    }

    /** Completes normally after TIMEOUT too. */
    CompletableFuture<Void> waitForVersion(long version) {
        CompletableFuture<Void> waiter = waitersByVersion.computeIfAbsent(version, _ -> new CompletableFuture<>());
        if (snapshotSource.get().getVersion() >= version) {
            waiter.complete(null);
        }
        return waiter.completeOnTimeout(null, TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .whenComplete((_, _) -> waitersByVersion.remove(version));
    }
}
