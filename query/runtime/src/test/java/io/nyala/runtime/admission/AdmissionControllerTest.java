package io.nyala.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.share.ShareOwner;
import io.nyala.runtime.admission.AdmissionController.Slot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
    private static final long UNLIMITED = Long.MAX_VALUE;

    private final AtomicLong nowNanos = new AtomicLong();
    private final AtomicBoolean isSaturated = new AtomicBoolean(true);
    private final AdmissionController controller = new AdmissionController(nowNanos::get, 1, isSaturated::get);

    @Test
    void concurrentSessionsKeepTheRoleLimitAndLoseNoGrant() {
        AdmissionController shared = new AdmissionController(System::nanoTime, 4, () -> false);
        AtomicInteger runningCount = new AtomicInteger();
        Runnable session = () -> {
            for (int queryIndex = 0; queryIndex < 5000; queryIndex++) {
                try (AdmissionController.Slot slot = shared.requestSlot(ShareOwner.ofRole(1), 3, true, false)) {
                    assertThat(slot.getGrantFuture()).succeedsWithin(Duration.ofSeconds(30));
                    assertThat(runningCount.incrementAndGet()).isLessThanOrEqualTo(3);
                    slot.recordDelay(0);
                    runningCount.decrementAndGet();
                }
            }
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
            IntStream.range(0, 8)
                    .mapToObj(_ -> CompletableFuture.runAsync(session, threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    @Test
    void shortWritesYieldWhileTheReadsOfAnotherRoleAreDelayed() {
        try (Slot read = requestSlots(1, 1, UNLIMITED, true).getFirst()) {
            read.recordDelay(WriteThrottle.MAX_READ_DELAY_NANOS + 1);
        }
        isSaturated.set(false);
        List<Slot> writes = IntStream.range(0, 10)
                .mapToObj(index -> controller.requestSlot(ShareOwner.ofRole(index < 3 ? 1 : 2), UNLIMITED, true, true))
                .toList();
        assertThat(writes.subList(0, 4)).allMatch(AdmissionControllerTest::isGranted);
        assertThat(writes.subList(4, 10)).noneMatch(AdmissionControllerTest::isGranted);
        assertThat(writes.get(4).getQueueReason()).contains("writes yield");

        writes.get(3).close();
        assertThat(writes).filteredOn(AdmissionControllerTest::isGranted).hasSize(5);
        nowNanos.addAndGet(2 * WriteThrottle.INTERVAL_NANOS);
        controller.admitWaiters();
        assertThat(writes).filteredOn(AdmissionControllerTest::isGranted).hasSize(9);
    }

    @Test
    void aBurstOfWritesStartsSlowlyBesideAReaderAndGrowsUntilItIsDelayed() {
        Slot read = requestSlots(1, 1, UNLIMITED, true).getFirst();
        read.recordDelay(0);
        List<Slot> writes = Stream.generate(() -> controller.requestSlot(ShareOwner.ofRole(2), UNLIMITED, false, true))
                .limit(20)
                .toList();
        assertThat(writes).filteredOn(AdmissionControllerTest::isGranted).hasSize(1);

        nowNanos.addAndGet(3 * WriteThrottle.INTERVAL_NANOS);
        controller.admitWaiters();
        assertThat(writes).filteredOn(AdmissionControllerTest::isGranted).hasSize(1 + 8);

        read.recordDelay(WriteThrottle.MAX_READ_DELAY_NANOS + 1);
        writes.subList(0, 9).forEach(Slot::close);
        assertThat(writes).filteredOn(AdmissionControllerTest::isGranted).hasSize(9 + 1);
    }

    @Test
    void parsingWaitsOnlyBesideAnotherRoleAndFollowsParsedWrites() {
        ShareOwner writer = ShareOwner.ofRole(2);
        requestSlots(1, 2, UNLIMITED, true).getFirst().recordDelay(Long.MAX_VALUE);
        List<Slot> firstSlots = List.of(controller.requestParsingSlot(writer), controller.requestParsingSlot(writer));
        assertThat(firstSlots).allMatch(AdmissionControllerTest::isGranted);

        requestSlots(1, 1, UNLIMITED, true).getFirst().recordDelay(0);
        Slot parsing = controller.requestParsingSlot(writer);
        Slot write = controller.requestSlot(writer, UNLIMITED, true, true);
        firstSlots.forEach(Slot::close);
        assertThat(List.of(parsing, write))
                .filteredOn(AdmissionControllerTest::isGranted)
                .containsExactly(write);
        write.close();
        assertThat(isGranted(parsing)).isTrue();
    }

    @Test
    void queuesInOrderWhileTheClusterIsSaturated() {
        List<Slot> slots = requestSlots(7, 1, UNLIMITED, true);
        assertThat(slots)
                .extracting(AdmissionControllerTest::isGranted)
                .containsExactly(true, true, true, true, false, false, false);

        slots.get(4).close();
        slots.get(0).close();
        assertThat(slots).extracting(AdmissionControllerTest::isGranted).endsWith(false, true, false);

        isSaturated.set(false);
        controller.admitWaiters();
        assertThat(isGranted(slots.getLast())).isTrue();
    }

    @Test
    void neitherLargeNorUnderestimatedQueriesOccupyTheShortLane() {
        assertThat(requestSlots(50, 1, UNLIMITED, false)).allMatch(AdmissionControllerTest::isGranted);
        Slot fifth = requestSlots(5, 1, UNLIMITED, true).getLast();
        assertThat(isGranted(fifth)).isFalse();

        nowNanos.addAndGet(AdmissionController.MAX_LANE_NANOS + 1);
        controller.admitWaiters();
        assertThat(isGranted(fifth)).isTrue();
    }

    @Test
    void theRoleWithFewerQueriesGoesFirst() {
        List<Slot> slots = requestSlots(50, 1, UNLIMITED, true);
        Slot other = controller.requestSlot(ShareOwner.ofRole(2), UNLIMITED, true, false);

        slots.getFirst().close();
        assertThat(isGranted(other)).isTrue();
        assertThat(isGranted(slots.get(4))).isFalse();
    }

    @Test
    void aRoleAtItsLimitWaitsWithoutATimeoutAndDelaysNobody() {
        List<Slot> slots = requestSlots(2 * AdmissionController.MAX_QUEUED_QUERY_COUNT, 1, 1, true);
        nowNanos.addAndGet(2 * AdmissionController.MAX_QUEUE_TIME.toNanos());

        assertThat(isGranted(controller.requestSlot(ShareOwner.ofRole(2), UNLIMITED, true, false)))
                .isTrue();
        assertThat(slots.get(1).getGrantFuture()).isNotDone();
        slots.getFirst().close();
        assertThat(slots).filteredOn(AdmissionControllerTest::isGranted).containsExactly(slots.get(0), slots.get(1));
    }

    @Test
    void refusesPastTheQueueBoundAndTheQueueTime() {
        List<Slot> slots = requestSlots(4 + AdmissionController.MAX_QUEUED_QUERY_COUNT, 1, UNLIMITED, true);
        assertThatThrownBy(() -> controller.requestSlot(ShareOwner.ofRole(1), UNLIMITED, true, false))
                .hasMessageContaining("the cluster is overloaded");

        nowNanos.addAndGet(AdmissionController.MAX_QUEUE_TIME.toNanos() + 1);
        controller.admitWaiters();
        assertThat(slots.getLast().getGrantFuture()).isCompletedExceptionally();
    }

    @Test
    void aFloodOfOneRoleNeitherDelaysNorRefusesAnother() {
        requestSlots(4 + AdmissionController.MAX_QUEUED_QUERY_COUNT, 1, UNLIMITED, true);

        assertThat(requestSlots(3, 2, UNLIMITED, true))
                .extracting(AdmissionControllerTest::isGranted)
                .containsExactly(true, false, false);
        assertThatThrownBy(() -> controller.requestSlot(ShareOwner.ofRole(1), UNLIMITED, true, false))
                .hasMessageContaining("the cluster is overloaded");
    }

    @Test
    void queriesThatHaveLeftTheShortLaneStillCountTowardTheBoundOfTheHeap() {
        AdmissionController bounded = new AdmissionController(nowNanos::get, 1, () -> false, 20);
        ShareOwner owner = ShareOwner.ofRole(1);
        List<Slot> slots = Stream.generate(() -> bounded.requestSlot(owner, UNLIMITED, true, false))
                .limit(40)
                .toList();
        for (int round = 0; round < 10; round++) {
            nowNanos.addAndGet(AdmissionController.MAX_QUEUE_TIME.toNanos() / 2);
            bounded.admitWaiters();
        }

        assertThat(slots).filteredOn(AdmissionControllerTest::isGranted).hasSize(20);
        assertThat(slots.get(20).getGrantFuture())
                .as("a waiter, which is not refused")
                .isNotDone();
        assertThat(List.of(
                        bounded.requestCatalogSlot(owner, UNLIMITED),
                        bounded.requestSlot(owner, UNLIMITED, false, false),
                        bounded.requestSlot(ShareOwner.ofRole(2), UNLIMITED, true, false)))
                .allMatch(AdmissionControllerTest::isGranted);
        slots.get(0).close();
        slots.get(1).markLarge();
        assertThat(slots).filteredOn(AdmissionControllerTest::isGranted).hasSize(21);
    }

    private List<Slot> requestSlots(int slotCount, int roleId, long roleLimit, boolean isShort) {
        return Stream.generate(() -> controller.requestSlot(ShareOwner.ofRole(roleId), roleLimit, isShort, false))
                .limit(slotCount)
                .toList();
    }

    private static boolean isGranted(Slot slot) {
        return slot.getGrantFuture().state() == Future.State.SUCCESS;
    }
}
