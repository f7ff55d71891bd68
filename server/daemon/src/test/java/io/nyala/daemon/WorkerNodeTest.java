package io.nyala.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The wait of a stopping worker. Each of its intervals reads the count of start messages before and after. */
@Timeout(120)
class WorkerNodeTest {
    private final long distantDeadlineNanos =
            System.nanoTime() + Duration.ofHours(1).toNanos();

    @Test
    void drainContinuesWhileShortFragmentsArrive() throws InterruptedException {
        Iterator<Long> startCounts = List.of(0L, 1L, 1L, 5L, 5L, 5L).iterator();

        WorkerNode.waitForFragments(startCounts::next, () -> 0, distantDeadlineNanos);

        assertThat(startCounts).isExhausted();
    }

    @Test
    void drainContinuesWhileAnAttemptIsHosted() throws InterruptedException {
        Iterator<Long> hostedCounts = List.of(2L, 1L, 0L).iterator();

        WorkerNode.waitForFragments(() -> 7, hostedCounts::next, distantDeadlineNanos);

        assertThat(hostedCounts).isExhausted();
    }

    @Test
    void drainEndsAfterItsDeadlineAlthoughFragmentsArrive() throws InterruptedException {
        AtomicLong startCount = new AtomicLong();

        WorkerNode.waitForFragments(startCount::incrementAndGet, () -> 1, System.nanoTime());

        assertThat(startCount).hasValue(2);
    }
}
