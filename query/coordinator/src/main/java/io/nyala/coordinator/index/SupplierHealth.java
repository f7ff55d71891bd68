package io.nyala.coordinator.index;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.runtime.proto.PostingsResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Which holders supply no postings to one shard, as with a full disk or old metadata. Confined to one thread. */
final class SupplierHealth {
    /** A holder usually stalls only because a commit has not reached it yet. */
    private static final Duration GRACE_PERIOD = Duration.ofMillis(500);

    private static final Duration AVOIDANCE_PERIOD = Duration.ofSeconds(5);

    private final Cache<String, Long> stallNanosByName = Caffeine.newBuilder()
            .expireAfterWrite(AVOIDANCE_PERIOD)
            .executor(Runnable::run)
            .build();

    void recordResponse(WorkerInfo holder, PostingsResponse response) {
        if (response.getIsStalled()) {
            stallNanosByName.asMap().putIfAbsent(holder.name(), System.nanoTime());
        } else {
            stallNanosByName.invalidate(holder.name());
        }
    }

    /** Whether a holder has just stalled, and is worth asking again at once. */
    boolean hasRecentStall() {
        return stallNanosByName.asMap().keySet().stream().anyMatch(name -> !isAvoided(name));
    }

    /** Returns the first of the healthiest workers among names. */
    Optional<WorkerInfo> chooseSupplier(List<String> names, MembershipView view) {
        return names.stream()
                .filter(view::isAlive)
                .map(name -> Objects.requireNonNull(view.findWorker(name)))
                .min(Comparator.comparing((WorkerInfo worker) -> isAvoided(worker.name()))
                        .thenComparing(WorkerInfo::slow));
    }

    private boolean isAvoided(String name) {
        Long stallNanos = stallNanosByName.getIfPresent(name);
        return stallNanos != null && System.nanoTime() - stallNanos > GRACE_PERIOD.toNanos();
    }
}
