package io.nyala.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.share.ShareOwner;
import io.nyala.runtime.admission.AdmissionController.Slot;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
    private static final long UNLIMITED = Long.MAX_VALUE;

    private final AtomicLong nowNanos = new AtomicLong();
    private final AtomicBoolean isSaturated = new AtomicBoolean(true);
    private final AdmissionController controller = new AdmissionController(nowNanos::get, 1, isSaturated::get);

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
        Slot other = controller.requestSlot(ShareOwner.ofRole(2), UNLIMITED, true);

        slots.getFirst().close();
        assertThat(isGranted(other)).isTrue();
        assertThat(isGranted(slots.get(4))).isFalse();
    }

    @Test
    void aRoleAtItsLimitWaitsWithoutATimeoutAndDelaysNobody() {
        List<Slot> slots = requestSlots(2 * AdmissionController.MAX_QUEUED_QUERY_COUNT, 1, 1, true);
        nowNanos.addAndGet(2 * AdmissionController.MAX_QUEUE_TIME.toNanos());

        assertThat(isGranted(controller.requestSlot(ShareOwner.ofRole(2), UNLIMITED, true)))
                .isTrue();
        assertThat(slots.get(1).getGrantFuture()).isNotDone();
        slots.getFirst().close();
        assertThat(slots).filteredOn(AdmissionControllerTest::isGranted).containsExactly(slots.get(0), slots.get(1));
    }

    @Test
    void refusesPastTheQueueBoundAndTheQueueTime() {
        List<Slot> slots = requestSlots(4 + AdmissionController.MAX_QUEUED_QUERY_COUNT, 1, UNLIMITED, true);
        assertThatThrownBy(() -> controller.requestSlot(ShareOwner.ofRole(1), UNLIMITED, true))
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
        assertThatThrownBy(() -> controller.requestSlot(ShareOwner.ofRole(1), UNLIMITED, true))
                .hasMessageContaining("the cluster is overloaded");
    }

    private List<Slot> requestSlots(int slotCount, int roleId, long roleLimit, boolean isShort) {
        return Stream.generate(() -> controller.requestSlot(ShareOwner.ofRole(roleId), roleLimit, isShort))
                .limit(slotCount)
                .toList();
    }

    private static boolean isGranted(Slot slot) {
        return slot.getGrantFuture().state() == Future.State.SUCCESS;
    }
}
