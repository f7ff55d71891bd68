package io.nyala.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.common.share.ShareOwner;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.rpc.NodeAddress;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadMeterTest {
    private static final long SECOND_NANOS = 1_000_000_000;
    static final int WORKER_COUNT = 100;

    private final AtomicLong nowNanos = new AtomicLong();
    private int startsPerSecond;
    private int startCount;

    @Test
    void longQueriesSaturateTheClusterButDoNotCongestIt() {
        MembershipView view = createView(WORKER_COUNT, measureLoad(20, 5 * SECOND_NANOS));

        assertThat(LoadMeter.isClusterSaturated(view)).isTrue();
        assertThat(createMonitor(view, 60).isShedding()).isFalse();
    }

    @Test
    void shortQueriesCongestTheClusterOnMoreThanATwentiethOfItsWorkers() {
        int load = measureLoad(20, SECOND_NANOS / 100);

        assertThat(createMonitor(createView(5, load), 60).isShedding()).isFalse();
        assertThat(createMonitor(createView(6, load), 60).isShedding()).isTrue();
        assertThat(LoadMeter.isClusterSaturated(createView(6, load))).isFalse();
    }

    /** Each has used 100 ms. A pool of 1.5 GiB per processor admits 18 per processor with permits of 64 MiB. */
    @Test
    void admittedLargeQueriesThatWaitForProcessorsCauseShedding() {
        assertThat(createMonitor(createView(WORKER_COUNT, measureLoad(5, SECOND_NANOS / 10)), 60)
                        .isShedding())
                .isFalse();
        assertThat(createMonitor(createView(WORKER_COUNT, measureLoad(18, SECOND_NANOS / 10)), 60)
                        .isShedding())
                .isTrue();
    }

    @Test
    void aBacklogOfTheDisksCongestsTheClusterWithoutProcessorDemand() {
        LoadMeter meter = new LoadMeter(nowNanos::get, 1);
        meter.setDiskBacklog(() -> 60);

        assertThat(createMonitor(createView(WORKER_COUNT, meter.readLoad()), 60).isShedding())
                .isTrue();
    }

    @Test
    void theTailFactorFollowsTheLoadOfTheBusiestTenth() {
        assertThat(LoadMeter.estimateTailFactor(createView(10, 1000))).isEqualTo(1);
        assertThat(LoadMeter.estimateTailFactor(createView(11, 60))).isEqualTo(4);
        assertThat(LoadMeter.estimateTailFactor(createView(WORKER_COUNT, 10_000)))
                .isEqualTo(6);
    }

    @Test
    void sheddingToleratesABurstAndEndsAfterTheCongestion() {
        MembershipView congested = createView(WORKER_COUNT, 2000);
        CongestionMonitor monitor = createMonitor(congested, 5);
        assertThat(monitor.isShedding()).isFalse();

        recordViews(monitor, congested, 1);
        recordViews(monitor, createView(0, 0), 3);
        assertThat(monitor.isShedding()).isTrue();

        recordViews(monitor, createView(0, 0), 13);
        recordViews(monitor, congested, 1);
        assertThat(monitor.isShedding()).isFalse();
    }

    @Test
    void aRackThatLeavesOrReturnsStartsNoSheddingUnlessTheCongestionLasts() {
        MembershipView congested = createView(WORKER_COUNT, 2000);
        MembershipView withoutRack = new MembershipView(congested.getWorkers().subList(10, WORKER_COUNT));
        // The backlog builds up for some seconds before the rack is found silent.
        CongestionMonitor monitor = createMonitor(congested, 4);

        recordViews(monitor, withoutRack, 35);
        assertThat(monitor.isShedding()).isFalse();
        recordViews(monitor, congested, 35);
        assertThat(monitor.isShedding()).isFalse();
        recordViews(monitor, congested, 5);
        assertThat(monitor.isShedding()).isTrue();
        recordViews(monitor, withoutRack, 1);
        assertThat(monitor.isShedding()).isTrue();
    }

    @Test
    void aQueueThatHoldsTheArrivalsOfAFifthOfASecondIsNoCongestion() {
        startsPerSecond = 100;
        CongestionMonitor monitor = createMonitor(createView(0, 0), 30);
        recordViews(monitor, createView(WORKER_COUNT, 2000), 60);
        assertThat(monitor.isShedding()).isFalse();
        recordViews(monitor, createView(WORKER_COUNT, 6000), 6);
        assertThat(monitor.isShedding()).isTrue();
    }

    @Test
    void aBacklogOnATenthOfTheWorkersGetsTimeToDrain() {
        MembershipView view = createView(WORKER_COUNT / 10, 20_000);

        assertThat(createMonitor(view, 25).isShedding()).isFalse();
        assertThat(createMonitor(view, 26).isShedding()).isTrue();
    }

    @Test
    void aTenthOfTheWorkersStartSheddingOnlyWithTheArrivalsOfTwoSeconds() {
        startsPerSecond = 100;
        CongestionMonitor monitor = createMonitor(createView(0, 0), 100);

        recordViews(monitor, createView(WORKER_COUNT / 10, 19_000), 60);
        assertThat(monitor.isShedding()).isFalse();
        recordViews(monitor, createView(WORKER_COUNT / 10, 21_000), 26);
        assertThat(monitor.isShedding()).isTrue();
    }

    @Test
    void aPermitWaitTimesOutOnlyDuringALastingCongestion() {
        long timeoutNanos = CongestionMonitor.PERMIT_TIMEOUT.toNanos();
        MembershipView congested = createView(WORKER_COUNT / 10, 700);
        CongestionMonitor monitor = createMonitor(createView(WORKER_COUNT, measureLoad(20, 5 * SECOND_NANOS)), 60);
        recordViews(monitor, congested, 10);
        monitor.checkPermitWait(ShareOwner.ofRole(1), 100 * timeoutNanos);

        recordViews(monitor, congested, 60);
        monitor.checkPermitWait(ShareOwner.ofRole(1), timeoutNanos);
        assertThatThrownBy(() -> monitor.checkPermitWait(ShareOwner.ofRole(1), timeoutNanos + 1))
                .hasMessage("the cluster is overloaded: the query has waited 15 s for a memory permit");

        recordViews(monitor, createView(0, 0), 10);
        monitor.checkPermitWait(ShareOwner.ofRole(1), 100 * timeoutNanos);
    }

    @Test
    void aNarrowReadIsExemptUpToTwiceTheCost() {
        MembershipView view = createView(WORKER_COUNT, 1500);
        MembershipView half = new MembershipView(view.getWorkers().subList(0, WORKER_COUNT / 2));
        CongestionMonitor monitor = createMonitor(view, 60);

        assertThat(countAdmittedReads(monitor, half, 1.5e9)).isEqualTo(1000);
        assertThat(countAdmittedReads(monitor, half, 1.7e9)).isLessThan(300);
    }

    @Test
    void aStepFromALowRateStartsNoSheddingDuringTheWarmUp() {
        startsPerSecond = 5;
        CongestionMonitor monitor = createMonitor(createView(0, 0), 120);
        startsPerSecond = 100;

        recordViews(monitor, createView(WORKER_COUNT, 20_000), 80);
        assertThat(monitor.isShedding()).isFalse();
        recordViews(monitor, createView(WORKER_COUNT, 20_000), 10);
        assertThat(monitor.isShedding()).isTrue();
    }

    @Test
    void anExtremeLoadStartsSheddingDuringTheWarmUp() {
        startsPerSecond = 100;

        assertThat(createMonitor(createView(WORKER_COUNT, 30_000), 6).isShedding())
                .isTrue();
    }

    @Test
    void repeatedBurstsStartNoShedding() {
        CongestionMonitor monitor = createMonitor(createView(0, 0), 1);
        for (int burstIndex = 0; burstIndex < 30; burstIndex++) {
            recordViews(monitor, createView(0, 0), 7);
            recordViews(monitor, createView(WORKER_COUNT / 10, 2000), 3);
        }
        assertThat(monitor.isShedding()).isFalse();
    }

    @Test
    void sheddingEndsOnceItAdmitsMostWideReads() {
        CongestionMonitor monitor = createMonitor(createView(WORKER_COUNT, 2000), 6);
        recordViews(monitor, createView(WORKER_COUNT / 10, 1200), 60);
        assertThat(monitor.isShedding()).isTrue();
        recordViews(monitor, createView(WORKER_COUNT / 10, 650), 15);
        assertThat(monitor.isShedding()).isFalse();
    }

    @Test
    void aSmallClusterQueuesInsteadOfShedding() {
        MembershipView view =
                new MembershipView(createView(WORKER_COUNT, 2000).getWorkers().subList(0, 8));

        assertThat(createMonitor(view, 60).isShedding()).isFalse();
    }

    @Test
    void onlyAReadThatNeedsACongestedPeerIsRefused() {
        WorkerInfo congested = createView(1, 2000).findWorker("worker-0");
        WorkerInfo idle = createView(1, 2000).findWorker("worker-1");

        CongestionMonitor monitor = createMonitor(createView(WORKER_COUNT, 2000), 60);
        monitor.checkRead(ShareOwner.ofRole(1), List.of(congested, idle), Double.MAX_VALUE, new SplittableRandom(1));
        assertThatThrownBy(() -> monitor.checkRead(
                        ShareOwner.ofRole(1), List.of(idle, congested), Double.MAX_VALUE, new SplittableRandom(1)))
                .hasMessage(
                        "the cluster is overloaded: the query needs worker-0, where 20 queries per processor are waiting");
    }

    @Test
    void costlyReadsAreShedFirstButNotAllOfThem() {
        MembershipView view = createView(WORKER_COUNT, 1500);
        CongestionMonitor monitor = createMonitor(view, 60);
        assertThat(countAdmittedReads(monitor, view, 100e6)).isEqualTo(1000);
        assertThat(countAdmittedReads(monitor, view, 1e9)).isBetween(200L, 270L);
        assertThat(countAdmittedReads(monitor, view, 40e9)).isBetween(100L, 170L);
    }

    @Test
    void aLightRoleIsNotShedForTheFloodOfAnother() {
        MembershipView view = createView(WORKER_COUNT, 2000);
        CongestionMonitor monitor = createMonitor(view, 60);
        SplittableRandom random = new SplittableRandom(1);

        assertThat(countAdmittedReads(monitor, view, 10e9)).isLessThan(200);
        for (int readIndex = 0; readIndex < 100; readIndex++) {
            assertThat(catchThrowable(() -> monitor.checkRead(ShareOwner.ofRole(2), view.getWorkers(), 10e9, random)))
                    .isNull();
        }
    }

    @Test
    void cheapReadsAreShedOnlyWhileABacklogLasts() {
        MembershipView view = createView(WORKER_COUNT, 20_000);
        CongestionMonitor monitor = createMonitor(view, 15);
        assertThat(countAdmittedReads(monitor, view, 30e6)).isEqualTo(1000);
        recordViews(monitor, view, 60);
        assertThat(countAdmittedReads(monitor, view, 30e6)).isLessThan(100);
        recordViews(monitor, createView(WORKER_COUNT, 1500), 15);
        assertThat(countAdmittedReads(monitor, view, 30e6)).isEqualTo(1000);
    }

    private static long countAdmittedReads(CongestionMonitor monitor, MembershipView view, double costNanos) {
        SplittableRandom random = new SplittableRandom(1);
        return IntStream.range(0, 1000)
                .filter(_ -> catchThrowable(
                                () -> monitor.checkRead(ShareOwner.ofRole(1), view.getWorkers(), costNanos, random))
                        == null)
                .count();
    }

    private CongestionMonitor createMonitor(MembershipView view, int seconds) {
        CongestionMonitor monitor = new CongestionMonitor(nowNanos::get, 1);
        recordViews(monitor, view, seconds);
        return monitor;
    }

    private void recordViews(CongestionMonitor monitor, MembershipView view, int seconds) {
        for (int second = 0; second < seconds; second++) {
            nowNanos.addAndGet(SECOND_NANOS);
            startCount += startsPerSecond;
            monitor.recordView(view, startCount);
        }
    }

    private int measureLoad(int queryCount, long cpuNanosPerQuery) {
        LoadMeter meter = new LoadMeter(nowNanos::get, 1);
        int load = 0;
        for (int second = 0; second < 20; second++) {
            nowNanos.addAndGet(SECOND_NANOS);
            meter.recordDemand(queryCount * SECOND_NANOS, cpuNanosPerQuery);
            load = meter.readLoad();
        }
        return load;
    }

    static MembershipView createView(int loadedWorkerCount, int load) {
        return new MembershipView(IntStream.range(0, WORKER_COUNT)
                .mapToObj(index -> new WorkerInfo(
                        "worker-" + index,
                        1,
                        new NodeAddress("127.0.0.1", 1 + index),
                        "rack",
                        WorkerState.ALIVE,
                        index < loadedWorkerCount ? load : 0,
                        false,
                        false))
                .toList());
    }
}
