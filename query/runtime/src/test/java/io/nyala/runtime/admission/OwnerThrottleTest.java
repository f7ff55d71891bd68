package io.nyala.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.common.share.ShareOwner;
import io.nyala.health.MembershipView;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tests the throttle through the CongestionMonitor of one worker with one processor. */
class OwnerThrottleTest {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final int READ_COUNT = 1000;
    private static final double LOOKUP_NANOS = 2e6;
    private static final double DASHBOARD_NANOS = 100e6;
    private static final double SWEEP_NANOS = 3e9;
    private static final ShareOwner LIGHT = ShareOwner.ofRole(1);
    private static final ShareOwner GREEDY = ShareOwner.ofRole(2);

    private final AtomicLong nowNanos = new AtomicLong();
    private final CongestionMonitor monitor = new CongestionMonitor(nowNanos::get, 1);
    private final SplittableRandom random = new SplittableRandom(1);
    private MembershipView view = LoadMeterTest.createView(0, 0);
    private int startCount;

    @Test
    void theDominantOwnerIsShedFromTheFirstOverloadedViewEvenDuringTheWarmUp() {
        recordViews(10, 50, 0.5, 0);
        recordViews(1, 5000, 2, 48);

        assertThat(countAdmittedReads(GREEDY, SWEEP_NANOS)).isLessThan(10);
        assertThat(countAdmittedReads(GREEDY, DASHBOARD_NANOS)).isLessThan(50);
        assertThat(countAdmittedReads(GREEDY, LOOKUP_NANOS)).isGreaterThan(500);
        assertThatThrownBy(() -> monitor.checkRead(GREEDY, view.getWorkers(), Double.MAX_VALUE, random))
                .hasMessage("the cluster is overloaded: the role or its resource group exceeds its share");
    }

    @Test
    void aLightOwnerIsNotRefusedWhileTheBacklogOfAnotherDrains() {
        recordViews(3, 30_000, 10, 290);
        // This worker has drained its queue, and slower ones have not.
        recordViews(17, 30_000, 10, 0.1);

        assertThat(monitor.isShedding()).isTrue();
        assertThat(countAdmittedReads(LIGHT, SWEEP_NANOS)).isEqualTo(READ_COUNT);
        monitor.checkPermitWait(LIGHT, Long.MAX_VALUE);
        assertThatThrownBy(() -> monitor.checkPermitWait(GREEDY, Long.MAX_VALUE))
                .hasMessageContaining("memory permit");
    }

    @Test
    void theOtherOwnersAreShedIfTheOverloadOutlastsTheThrottling() {
        recordViews(3, 30_000, 10, 290);
        recordViews(40, 30_000, 10, 0.1);

        assertThat(countAdmittedReads(LIGHT, SWEEP_NANOS)).isLessThan(100);
    }

    @Test
    void anOwnerIsNotThrottledWithoutOverloadOrWithoutALighterOwner() {
        recordViews(60, 1000, 0.1, 10);
        assertThat(monitor.isThrottled(GREEDY)).isFalse();

        recordViews(OwnerThrottle.ACTIVE_VIEW_COUNT, 1000, 0, 10);
        recordViews(10, 5000, 0, 50);
        assertThat(monitor.isThrottled(GREEDY)).isFalse();
    }

    @Test
    void demandIsComparedPerWeight() {
        ShareOwner weighted = new ShareOwner(3, 4, 10);
        monitor.recordDemand(weighted, 80 * SECOND_NANOS);
        recordViews(1, 12_000, 0, 40);

        assertThat(monitor.isThrottled(GREEDY)).isTrue();
        assertThat(monitor.isThrottled(weighted)).isFalse();
    }

    @Test
    void throttlingEndsWithTheOverloadOrWithTheOtherOwners() {
        recordViews(1, 5000, 2, 48);
        recordViews(20, 50, 0.4, 0.1);
        assertThat(monitor.isThrottled(GREEDY)).isFalse();

        recordViews(1, 5000, 2, 48);
        recordViews(OwnerThrottle.ACTIVE_VIEW_COUNT - 1, 300, 0, 3);
        assertThat(monitor.isThrottled(GREEDY)).isTrue();
        recordViews(1, 300, 0, 3);
        assertThat(monitor.isThrottled(GREEDY)).isFalse();
    }

    @Test
    void aThrottledOwnerRegainsAShareOfAClusterThatAnotherKeepsBusy() {
        recordViews(1, 5000, 2, 48);
        recordViews(10, 600, 6, 0.1);
        long earlierCount = countAdmittedReads(GREEDY, DASHBOARD_NANOS);
        recordViews(60, 600, 6, 0.1);

        assertThat(countAdmittedReads(GREEDY, DASHBOARD_NANOS)).isGreaterThan(3 * earlierCount);
    }

    /** Models workers whose queue integrates the excess work, and whose loads are smoothed and a second old. */
    @Test
    void feedbackGivesTheIdleCapacityToAnOwnerThatOffersTenTimesTheCapacity() {
        double lightUtilization = 0.4;
        double backlogSeconds = 0;
        double reportedLoad = 0;
        double greedyUtilizationSum = 0;
        for (int second = 0; second < 180; second++) {
            double greedyUtilization = 10.0 * countAdmittedReads(GREEDY, DASHBOARD_NANOS) / READ_COUNT;
            double utilization = lightUtilization + greedyUtilization;
            backlogSeconds = Math.max(0, backlogSeconds + utilization - 1);
            double boundedUtilization = Math.min(0.9, utilization);
            double queryCount = boundedUtilization / (1 - boundedUtilization) + 50 * backlogSeconds;
            recordViews(1, (int) reportedLoad, 1, Math.max(0.1, queryCount - 1));
            reportedLoad += 0.3 * (100 * queryCount - reportedLoad);
            assertThat(countAdmittedReads(LIGHT, SWEEP_NANOS))
                    .as("second %d", second)
                    .isEqualTo(READ_COUNT);
            if (second >= 120) {
                assertThat(backlogSeconds).isLessThan(0.5);
                greedyUtilizationSum += greedyUtilization;
            }
        }
        assertThat(greedyUtilizationSum / 60).isBetween(0.2, 0.6);
    }

    /** The feedback's target is a load of 300, and throttling begins at 1,500. */
    @Test
    void throttlingEndsAtARateThatTheClusterSustains() {
        recordViews(1, 5000, 2, 48);
        recordViews(2 * OwnerThrottle.PROBE_INTERVAL_VIEW_COUNT, admittedShare -> (int) (900 * admittedShare));

        assertThat(monitor.isThrottled(GREEDY)).isFalse();
    }

    @Test
    void aProbeThatOverloadsTheClusterEndsAtOnce() {
        recordViews(1, 5000, 2, 48);
        List<Double> admittedShares = new ArrayList<>();
        recordViews(OwnerThrottle.PROBE_INTERVAL_VIEW_COUNT + 60, admittedShare -> {
            admittedShares.add(admittedShare);
            return admittedShare > 0.6 ? 5000 : (int) (1000 * admittedShare);
        });

        assertThat(admittedShares).filteredOn(share -> share > 0.6).hasSize(1);
        assertThat(admittedShares.getLast()).isBetween(0.2, 0.4);
    }

    /** @param loadModel returns the workers' load for the share of GREEDY's reads that is admitted */
    private void recordViews(int viewCount, DoubleToIntFunction loadModel) {
        for (int viewIndex = 0; viewIndex < viewCount; viewIndex++) {
            int load = loadModel.applyAsInt((double) countAdmittedReads(GREEDY, DASHBOARD_NANOS) / READ_COUNT);
            recordViews(1, load, 0.1, load / 100.0);
        }
    }

    /** The last two parameters are the mean numbers of runnable queries on this worker. */
    private void recordViews(int viewCount, int load, double lightQueryCount, double greedyQueryCount) {
        view = LoadMeterTest.createView(LoadMeterTest.WORKER_COUNT, load);
        for (int viewIndex = 0; viewIndex < viewCount; viewIndex++) {
            nowNanos.addAndGet(SECOND_NANOS);
            if (lightQueryCount > 0) {
                monitor.recordDemand(LIGHT, (long) (lightQueryCount * SECOND_NANOS));
            }
            if (greedyQueryCount > 0) {
                monitor.recordDemand(GREEDY, (long) (greedyQueryCount * SECOND_NANOS));
            }
            startCount += 20;
            monitor.recordView(view, startCount);
        }
    }

    private long countAdmittedReads(ShareOwner owner, double costNanos) {
        return IntStream.range(0, READ_COUNT)
                .filter(_ -> !monitor.isCongested()
                        || catchThrowable(() -> monitor.checkRead(owner, view.getWorkers(), costNanos, random)) == null)
                .count();
    }
}
