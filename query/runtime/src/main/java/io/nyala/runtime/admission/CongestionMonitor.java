package io.nyala.runtime.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.MonotonicClock;
import io.nyala.common.share.ShareOwner;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.runtime.schedule.LoadLevels;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sheds reads in a large cluster, where the slots of each coordinator do not bound what all of them send to one worker.
 * A burst or a cold start only queues on the workers. Shedding begins once the cluster has been congested for some
 * seconds, and ends when it has not been for longer, since shedding itself lowers the loads. A rack that leaves or returns
 * causes a backlog of retries that drains by itself, so no shedding begins soon after that. See journal/scheduling.md.
 * An owner that causes the overload while others are active is shed at once instead, by the OwnerThrottle.
 */
public final class CongestionMonitor {
    /** One in this many workers congests the cluster. Queries can avoid fewer, such as a single slow machine. */
    private static final int CONGESTED_SHARE_DIVISOR = 20;

    private static final int MIN_WORKER_COUNT = 40;

    /** The time that the replica choice gets to relieve some congested workers while most have capacity. */
    private static final int TOLERATED_VIEW_COUNT = 25;

    /** A view in which one in OVERLOADED_SHARE_DIVISOR workers is congested counts as this many. */
    private static final int OVERLOADED_VIEW_WEIGHT = 5;

    private static final int OVERLOADED_SHARE_DIVISOR = 3;

    /** The busiest worker of a cluster that sustains its rate is often congested too. Shedding ends if it admits more than this. */
    private static final double MAX_ADMITTED_SHARE = 0.6;

    private static final double ADMITTED_SHARE_WEIGHT = 0.1;
    private static final long CONGESTION_RESET_NANOS = Duration.ofSeconds(15).toNanos();

    /** If one in this many workers has changed its availability within RECOVERY_NANOS, the cluster is recovering. */
    private static final int CHANGED_SHARE_DIVISOR = 25;

    private static final long RECOVERY_NANOS = Duration.ofSeconds(30).toNanos();

    /** A worker is congested if it holds the arrivals of this time, which by Little's law is their mean delay. */
    private static final double CONGESTED_DELAY_SECONDS = 0.2;

    private static final double START_RATE_WEIGHT = 0.1;

    /** Until a worker has run the attempts of this time at its current rate, much of its code is still being compiled. */
    private static final double WARM_UP_SECONDS = 90;

    /** Neither cold code nor a lost rack explains this load on one in OVERLOADED_SHARE_DIVISOR workers. */
    private static final double EXTREME_LOAD = 25_000;

    /** The OwnerThrottle holds this quantile of the workers' loads at THROTTLED_LOAD_FACTOR times the congested load. */
    private static final double THROTTLED_LOAD_QUANTILE = 0.9;

    private static final double THROTTLED_LOAD_FACTOR = 0.5;

    /** If an overload outlasts the backlog of the throttled owners by more views, the others cause it, and are shed too. */
    private static final int TOLERATED_OVERLOAD_VIEW_COUNT = 20;

    /** The multiple of the congested load from which shedding begins. */
    private static final double TRIGGER_FACTOR = 2.5;

    /** While most workers have capacity, shedding also needs queues that hold the arrivals of this time. Cheap reads overtake them. */
    private static final double HOT_WORKER_DELAY_SECONDS = 2;

    /** After more views at the congested load, a queue for permits is unlikely to drain. */
    private static final int TOLERATED_BUSY_VIEW_COUNT = 10;

    static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(15);

    /** The multiple at which nearly all costly reads are refused, so that cheap ones are the cause if it lasts. */
    private static final double BACKLOG_FACTOR = 4;

    /** The probability of admission falls with these powers of the busiest worker's load and of the read's cost. */
    private static final double LOAD_EXPONENT = 1.5;

    private static final double COST_EXPONENT = 0.15;

    /** A read below this cost per available worker overtakes the others on a worker, so their queue says little about it. */
    private static final double EXEMPT_COST_NANOS = 8e6;

    /** A read on at most this share of the workers had a choice of replicas, and is exempt up to twice EXEMPT_COST_NANOS. */
    private static final double NARROW_READ_SHARE = 0.6;

    /** If a backlog outlasts the shedding of the other reads by more views, each of those halves the exempt cost. */
    private static final int TOLERATED_BACKLOG_VIEW_COUNT = 10;

    /** An owner is exempt while another has offered this many times as much for its weight. Its reads overtake that one's. */
    private static final double DOMINANT_COST_RATIO = 2;

    private static final double OFFERED_COST_DECAY = 0.98;

    private final MonotonicClock clock;
    private final int processorCount;
    private final Map<String, Long> changeNanosByWorkerName = new HashMap<>();

    /** The nanoseconds since the last view. Query threads add to it without the monitor's lock. */
    private final Map<ShareOwner, Long> pendingDemands = new ConcurrentHashMap<>();

    @GuardedBy("this")
    private Set<String> availableWorkerNames = Set.of();

    @GuardedBy("this")
    private int congestedViewCount;

    @GuardedBy("this")
    private int backlogViewCount;

    @GuardedBy("this")
    private int busyViewCount;

    @GuardedBy("this")
    private int overloadViewCount;

    @GuardedBy("this")
    private final OwnerThrottle throttle = new OwnerThrottle();

    @GuardedBy("this")
    private long lastCongestedNanos;

    @GuardedBy("this")
    private double lastStartCount;

    /** Per second and processor. This worker's rate stands for that of all. */
    @GuardedBy("this")
    private double startRate;

    /** The recent mean probability that a read on all workers is admitted; 0 unless shedding. */
    @GuardedBy("this")
    private double admittedShare;

    /** The decayed cost per weight of the reads that this coordinator was offered during the congestion. */
    @GuardedBy("this")
    private final Map<Integer, Double> offeredNanosByGroupId = new HashMap<>();

    /** As of the last view. Without congestion, a query takes no lock here. */
    private volatile boolean isCongested;

    public CongestionMonitor(MonotonicClock clock, int processorCount) {
        this.clock = clock;
        this.processorCount = processorCount;
    }

    /** Adds time during which a query of owner was running on a processor of this worker or waiting for one. */
    public void recordDemand(ShareOwner owner, long demandNanos) {
        pendingDemands.merge(owner, demandNanos, Long::sum);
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
        double minLoad = (isShedding() ? 1 : TRIGGER_FACTOR) * getCongestedLoad();
        double minHotLoad = isShedding() ? minLoad : Math.max(minLoad, getArrivalLoad(HOT_WORKER_DELAY_SECONDS));
        double maxLoadRatio =
                Math.max(1, workers.stream().mapToInt(WorkerInfo::load).max().orElse(0) / getCongestedLoad());
        admittedShare = isShedding()
                ? admittedShare + ADMITTED_SHARE_WEIGHT * (Math.pow(maxLoadRatio, -LOAD_EXPONENT) - admittedShare)
                : 0;
        backlogViewCount = Math.clamp(
                backlogViewCount
                        + (isShedding()
                                        && isLoadWidespread(
                                                workers, BACKLOG_FACTOR * getCongestedLoad(), CONGESTED_SHARE_DIVISOR)
                                ? 1L
                                : -1L),
                0,
                2 * TOLERATED_BACKLOG_VIEW_COUNT);
        recordAvailability(workers);
        offeredNanosByGroupId.replaceAll((_, costNanos) -> OFFERED_COST_DECAY * costNanos);
        offeredNanosByGroupId.values().removeIf(costNanos -> costNanos < 1);
        boolean isRecovering = CHANGED_SHARE_DIVISOR * changeNanosByWorkerName.size() >= workers.size();
        boolean isBusy = !isRecovering && isLoadWidespread(workers, getCongestedLoad(), CONGESTED_SHARE_DIVISOR);
        busyViewCount = Math.clamp(busyViewCount + (isBusy ? 1L : -1L), 0, 2 * TOLERATED_BUSY_VIEW_COUNT);
        boolean isOverloaded = isLoadWidespread(workers, minLoad, OVERLOADED_SHARE_DIVISOR);
        boolean isWarmingUp = startCount < WARM_UP_SECONDS * startRate;
        boolean isExtreme = isLoadWidespread(workers, EXTREME_LOAD, OVERLOADED_SHARE_DIVISOR);
        updateThrottle(workers, isRecovering && !isExtreme);
        if (isShedding() ? admittedShare > MAX_ADMITTED_SHARE : ((isRecovering || isWarmingUp) && !isExtreme)) {
            congestedViewCount = 0;
        } else if (isOverloaded || isLoadWidespread(workers, minHotLoad, CONGESTED_SHARE_DIVISOR)) {
            congestedViewCount += isOverloaded ? OVERLOADED_VIEW_WEIGHT : 1;
            lastCongestedNanos = clock.getNanos();
        } else if (clock.getNanos() - lastCongestedNanos > CONGESTION_RESET_NANOS) {
            congestedViewCount = 0;
        } else if (!isShedding()) {
            // Short bursts do not add up.
            congestedViewCount = Math.max(0, congestedViewCount - 1);
        }
        isCongested = congestedViewCount > 0 || throttle.hasThrottledOwner();
    }

    /** Whether checkRead needs to see the reads. */
    public boolean isCongested() {
        return isCongested;
    }

    public boolean isThrottled(ShareOwner owner) {
        if (!isCongested) {
            return false;
        }
        synchronized (this) {
            return throttle.isThrottled(owner);
        }
    }

    synchronized boolean isShedding() {
        return congestedViewCount > TOLERATED_VIEW_COUNT;
    }

    /**
     * Refuses some of the reads that cannot avoid a congested worker: the more, the higher their cost and its load. Waiting
     * would hold a session that other queries could use. See journal/shedding-by-cost.md.
     *
     * @param workers the coordinator, and then the other participants
     * @param costNanos the estimated processor time of the query, summed over its workers
     */
    public synchronized void checkRead(
            ShareOwner owner, List<WorkerInfo> workers, double costNanos, RandomGenerator random) {
        double meanCostNanos = costNanos / availableWorkerNames.size();
        if (workers.size() > 1
                && random.nextDouble() >= throttle.getAdmissionProbability(owner, meanCostNanos / EXEMPT_COST_NANOS)) {
            throw AdmissionController.createOverloadError("the role or its resource group exceeds its share");
        }
        double earlierNanos = offeredNanosByGroupId.getOrDefault(owner.groupId(), 0.0);
        boolean isLightOwner = backlogViewCount <= TOLERATED_BACKLOG_VIEW_COUNT
                && offeredNanosByGroupId.values().stream()
                        .anyMatch(nanos -> nanos > DOMINANT_COST_RATIO * earlierNanos);
        offeredNanosByGroupId.put(owner.groupId(), earlierNanos + costNanos / owner.weight());
        if (isLightOwner || isProtected(owner) || !isShedding()) {
            return;
        }
        WorkerInfo busiest = workers.stream()
                .skip(1)
                .max(Comparator.comparingInt(WorkerInfo::load))
                .orElse(null);
        boolean isNarrow = workers.size() <= NARROW_READ_SHARE * availableWorkerNames.size();
        int doublingCount = (isNarrow ? 1 : 0) + Math.min(0, TOLERATED_BACKLOG_VIEW_COUNT - backlogViewCount);
        if (busiest == null
                || busiest.load() < getCongestedLoad()
                || meanCostNanos < Math.scalb(EXEMPT_COST_NANOS, doublingCount)) {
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

    /** Refuses a read that has waited waitNanos for its first permit, if that exceeds PERMIT_TIMEOUT during a lasting congestion. */
    public synchronized void checkPermitWait(ShareOwner owner, long waitNanos) {
        if (busyViewCount > TOLERATED_BUSY_VIEW_COUNT && waitNanos > PERMIT_TIMEOUT.toNanos() && !isProtected(owner)) {
            throw AdmissionController.createOverloadError(
                    "the query has waited %d s for a memory permit".formatted(PERMIT_TIMEOUT.toSeconds()));
        }
    }

    /** Whether the throttling of other owners is expected to end the congestion. */
    @GuardedBy("this")
    private boolean isProtected(ShareOwner owner) {
        return throttle.hasThrottledOwner()
                && !throttle.isThrottled(owner)
                && overloadViewCount <= TOLERATED_OVERLOAD_VIEW_COUNT;
    }

    @GuardedBy("this")
    private void updateThrottle(List<WorkerInfo> workers, boolean isBacklogExpected) {
        for (ShareOwner owner : List.copyOf(pendingDemands.keySet())) {
            long demandNanos = Objects.requireNonNull(pendingDemands.remove(owner));
            throttle.recordLoad(owner, LoadMeter.LOAD_PER_QUERY * (double) demandNanos / 1e9 / processorCount);
        }
        boolean isOverloaded = !isBacklogExpected
                && isLoadWidespread(workers, TRIGGER_FACTOR * getCongestedLoad(), OVERLOADED_SHARE_DIVISOR);
        throttle.recordView(
                isOverloaded,
                LoadMeter.computeLoadQuantile(workers, THROTTLED_LOAD_QUANTILE)
                        / (THROTTLED_LOAD_FACTOR * getCongestedLoad()));
        overloadViewCount = Math.clamp(
                overloadViewCount + (isOverloaded && throttle.isDemandMostlyUnthrottled() ? 1L : -1L),
                0,
                2 * TOLERATED_OVERLOAD_VIEW_COUNT);
    }

    private static boolean isLoadWidespread(List<WorkerInfo> workers, double minLoad, int shareDivisor) {
        return workers.size() >= MIN_WORKER_COUNT
                && shareDivisor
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
        return Math.max(LoadLevels.CONGESTED, getArrivalLoad(CONGESTED_DELAY_SECONDS));
    }

    /** Returns the load of a worker whose queue holds the arrivals of delaySeconds. */
    @GuardedBy("this")
    private double getArrivalLoad(double delaySeconds) {
        return LoadMeter.LOAD_PER_QUERY * startRate * delaySeconds;
    }
}
