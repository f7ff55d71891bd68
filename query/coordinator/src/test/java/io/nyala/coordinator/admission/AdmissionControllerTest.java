package io.nyala.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
    private final AtomicBoolean isSaturated = new AtomicBoolean(true);
    private final AdmissionController controller = new AdmissionController(1, isSaturated::get);

    @Test
    void queuesInOrderWhileTheClusterIsSaturated() {
        List<CompletableFuture<Void>> slots =
                Stream.generate(controller::requestSlot).limit(5).toList();
        assertThat(slots).extracting(CompletableFuture::isDone).containsExactly(true, true, false, false, false);

        controller.releaseSlot(slots.get(2));
        controller.releaseSlot(slots.get(0));
        assertThat(slots).extracting(CompletableFuture::isDone).containsExactly(true, true, false, true, false);

        isSaturated.set(false);
        controller.admitWaiters();
        assertThat(slots.get(4)).isDone();
    }

    @Test
    void refusesPastTheQueueBound() {
        while (controller.getQueuedCount() < AdmissionController.MAX_QUEUED_QUERY_COUNT) {
            controller.requestSlot();
        }

        assertThatThrownBy(controller::requestSlot).hasMessageContaining("the cluster is overloaded");
    }
}
