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
    private static final long CONGESTION_RESET_NANOS = Duration.ofSeconds(15).toNanos();

    /** If one in this many workers has changed its availability within RECOVERY_NANOS, the cluster is recovering. */
    private static final int CHANGED_SHARE_DIVISOR = 25;

    private static final long RECOVERY_NANOS = Duration.ofSeconds(30).toNanos();

    /** A worker is congested if it holds the arrivals of this time, which by Little's law is their mean delay. */
    private static final double CONGESTED_DELAY_SECONDS = 0.2;

    private static final double START_RATE_WEIGHT = 0.1;

    /** The multiple of the congested load from which shedding begins. */
    private static final double TRIGGER_FACTOR = 2.5;

    /** The multiple at which nearly all costly reads are refused, so that cheap ones are the cause if it lasts. */
    private static final double BACKLOG_FACTOR = 4;

    /** The probability of admission falls with these powers of the busiest worker's load and of the read's cost. */
    private static final double LOAD_EXPONENT = 1.5;

    private static final double COST_EXPONENT = 0.15;

    /** A read below this cost per available worker overtakes the others on a worker, so their queue says little about it. */
    private static final double EXEMPT_COST_NANOS = 8e6;

    /** If a backlog outlasts the shedding of the other reads by more views, each of those halves the exempt cost. */
    private static final int TOLERATED_BACKLOG_VIEW_COUNT = 10;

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

    @GuardedBy("this")
    private double lastStartCount;

    /** Per second and processor. This worker's rate stands for that of all. */
    @GuardedBy("this")
    private double startRate;

    public CongestionMonitor(MonotonicClock clock) {
        this.clock = clock;
    }

    /**
     * Call it once a second.
     *
     * @param startCount the attempts that this worker has ever started, per processor
     */
    public synchronized void recordView(MembershipView view, double startCount) {
        startRate += START_RATE_WEIGHT * (startCount - lastStartCount - startRate);
        lastStartCount = startCount;
        List<WorkerInfo> workers = view.getAvailableWorkers();
        boolean isClusterCongested =
                isLoadWidespread(workers, (isShedding() ? 1 : TRIGGER_FACTOR) * getCongestedLoad());
        backlogViewCount = Math.clamp(
                backlogViewCount
                        + (isShedding() && isLoadWidespread(workers, BACKLOG_FACTOR * getCongestedLoad()) ? 1L : -1L),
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
                || busiest.load() < getCongestedLoad()
                || meanCostNanos
                        < Math.scalb(EXEMPT_COST_NANOS, Math.min(0, TOLERATED_BACKLOG_VIEW_COUNT - backlogViewCount))) {
            return;
        }
        double loadRatio = busiest.load() / getCongestedLoad();
        double costRatio = Math.max(1, meanCostNanos / EXEMPT_COST_NANOS);
        if (random.nextDouble()
                >= Math.pow(loadRatio, -LOAD_EXPONENT)
                        * Math.pow(costRatio, -COST_EXPONENT * Math.min(1, loadRatio - 1))) {
            throw AdmissionController.createOverloadError(
                    "the query needs %s, where %d queries per processor are waiting"
                            .formatted(busiest.name(), busiest.load() / 100));
        }
    }

    private static boolean isLoadWidespread(List<WorkerInfo> workers, double minLoad) {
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

    @GuardedBy("this")
    private double getCongestedLoad() {
        return Math.max(LoadLevels.CONGESTED, LoadMeter.LOAD_PER_QUERY * startRate * CONGESTED_DELAY_SECONDS);
    }
}
