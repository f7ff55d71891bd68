package io.nyala.runtime.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.MonotonicClock;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.runtime.schedule.LoadLevels;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sheds reads in a large cluster, where the slots of each coordinator do not bound what all of them send to one worker.
 * A burst or a cold start only queues on the workers. Shedding begins once the cluster has been congested for some
 * seconds, and ends when it has not been for longer, since shedding itself lowers the loads. A rack that leaves or returns
 * causes a backlog of retries that drains by itself, so no shedding begins soon after that. See journal/scheduling.md.
 */
public final class CongestionMonitor {
    /** One in this many workers congests the cluster. Queries can avoid fewer, such as a single slow machine. */
    private static final int CONGESTED_SHARE_DIVISOR = 20;

    private static final int MIN_WORKER_COUNT = 40;
    private static final int TOLERATED_VIEW_COUNT = 5;
    private static final long CONGESTION_RESET_NANOS = Duration.ofSeconds(5).toNanos();

    /** If one in this many workers has changed its availability within RECOVERY_NANOS, the cluster is recovering. */
    private static final int CHANGED_SHARE_DIVISOR = 25;

    private static final long RECOVERY_NANOS = Duration.ofSeconds(30).toNanos();

    private final MonotonicClock clock;
    private final Map<String, Long> changeNanosByWorkerName = new HashMap<>();

    @GuardedBy("this")
    private Set<String> availableWorkerNames = Set.of();

    @GuardedBy("this")
    private int congestedViewCount;

    @GuardedBy("this")
    private long lastCongestedNanos;

    public CongestionMonitor(MonotonicClock clock) {
        this.clock = clock;
    }

    /** Call it once a second. */
    public synchronized void recordView(MembershipView view) {
        List<WorkerInfo> workers = view.getAvailableWorkers();
        boolean isClusterCongested = workers.size() >= MIN_WORKER_COUNT
                && CONGESTED_SHARE_DIVISOR
                                * workers.stream()
                                        .filter(CongestionMonitor::isCongested)
                                        .count()
                        > workers.size();
        recordAvailability(workers);
        if (!isShedding() && CHANGED_SHARE_DIVISOR * changeNanosByWorkerName.size() >= workers.size()) {
            congestedViewCount = 0;
        } else if (isClusterCongested) {
            congestedViewCount++;
            lastCongestedNanos = clock.getNanos();
        } else if (clock.getNanos() - lastCongestedNanos > CONGESTION_RESET_NANOS) {
            congestedViewCount = 0;
        }
    }

    public synchronized boolean isShedding() {
        return congestedViewCount > TOLERATED_VIEW_COUNT;
    }

    /**
     * Refuses a read that cannot avoid a congested worker. Waiting would hold a session that other queries could use.
     *
     * @param workers the coordinator, and then the other participants
     */
    public static void checkWorkers(List<WorkerInfo> workers) {
        for (WorkerInfo worker : workers.subList(1, workers.size())) {
            if (isCongested(worker)) {
                throw AdmissionController.createOverloadError(
                        "the query needs %s, where %d queries per processor are waiting"
                                .formatted(worker.name(), worker.load() / 100));
            }
        }
    }

    @GuardedBy("this")
    private void recordAvailability(List<WorkerInfo> workers) {
        long nowNanos = clock.getNanos();
        Set<String> oldNames = availableWorkerNames;
        Set<String> newNames = workers.stream().map(WorkerInfo::name).collect(Collectors.toSet());
        availableWorkerNames = newNames;
        if (!oldNames.isEmpty() && !oldNames.equals(newNames)) {
            Stream.concat(oldNames.stream(), newNames.stream())
                    .filter(name -> oldNames.contains(name) != newNames.contains(name))
                    .forEach(name -> changeNanosByWorkerName.put(name, nowNanos));
        }
        changeNanosByWorkerName.values().removeIf(changeNanos -> nowNanos - changeNanos > RECOVERY_NANOS);
    }

    private static boolean isCongested(WorkerInfo worker) {
        return worker.load() >= LoadLevels.CONGESTED;
    }
}
