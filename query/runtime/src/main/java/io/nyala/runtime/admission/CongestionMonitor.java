package io.nyala.runtime.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.MonotonicClock;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.runtime.schedule.LoadLevels;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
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

    /** At LoadLevels.CONGESTED, every read up to this cost per available worker is admitted. */
    private static final double ADMITTED_COST_NANOS = 40e6;

    /** A read below this cost per available worker overtakes the others on a worker, so their queue says little about it. */
    private static final double EXEMPT_COST_NANOS = 2e6;

    /** If a backlog outlasts the shedding of the other reads by more views, each of those halves the exempt cost. */
    private static final int TOLERATED_BACKLOG_VIEW_COUNT = 15;

    private final MonotonicClock clock;
    private final Map<String, Long> changeNanosByWorkerName = new HashMap<>();

    @GuardedBy("this")
    private Set<String> availableWorkerNames = Set.of();

    @GuardedBy("this")
    private int congestedViewCount;

    @GuardedBy("this")
    private int backlogViewCount;

    @GuardedBy("this")
    private long lastCongestedNanos;

    public CongestionMonitor(MonotonicClock clock) {
        this.clock = clock;
    }

    /** Call it once a second. */
    public synchronized void recordView(MembershipView view) {
        List<WorkerInfo> workers = view.getAvailableWorkers();
        boolean isClusterCongested = isLoadWidespread(workers, LoadLevels.CONGESTED);
        backlogViewCount = Math.clamp(
                backlogViewCount + (isShedding() && isLoadWidespread(workers, LoadLevels.UNBOUNDED_BACKLOG) ? 1L : -1L),
                0,
                2 * TOLERATED_BACKLOG_VIEW_COUNT);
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
     * Refuses some of the reads that cannot avoid a congested worker: the more, the higher their cost and its load. Waiting
     * would hold a session that other queries could use. See journal/shedding-by-cost.md.
     *
     * @param workers the coordinator, and then the other participants
     * @param costNanos the estimated time of the query, summed over its workers
     */
    public synchronized void checkRead(List<WorkerInfo> workers, double costNanos, RandomGenerator random) {
        WorkerInfo busiest = workers.stream()
                .skip(1)
                .max(Comparator.comparingInt(WorkerInfo::load))
                .orElse(null);
        double meanCostNanos = costNanos / availableWorkerNames.size();
        if (busiest == null
                || !isCongested(busiest)
                || meanCostNanos
                        < Math.scalb(EXEMPT_COST_NANOS, Math.min(0, TOLERATED_BACKLOG_VIEW_COUNT - backlogViewCount))) {
            return;
        }
        double admittedCostNanos = ADMITTED_COST_NANOS * Math.pow((double) LoadLevels.CONGESTED / busiest.load(), 3);
        if (random.nextDouble() >= Math.sqrt(admittedCostNanos / meanCostNanos)) {
            throw AdmissionController.createOverloadError(
                    "the query needs %s, where %d queries per processor are waiting"
                            .formatted(busiest.name(), busiest.load() / 100));
        }
    }

    private static boolean isLoadWidespread(List<WorkerInfo> workers, int minLoad) {
        return workers.size() >= MIN_WORKER_COUNT
                && CONGESTED_SHARE_DIVISOR
                                * workers.stream()
                                        .filter(worker -> worker.load() >= minLoad)
                                        .count()
                        > workers.size();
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
