package io.nyala.execution.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MemoryQuotaTest {
    private static final long MIB = 1 << 20;

    private final MemoryPool pool = new MemoryPool(100 * MIB);
    private final MemoryQuota quota = new MemoryQuota(pool, "test", 40 * MIB);

    @Test
    void grantsInArrivalOrderAndSkipsACancelledWaiter() {
        assertThat(quota.tryAcquire(30 * MIB)).isTrue();
        CompletableFuture<Void> cancelled = quota.acquireWhenAvailable(20 * MIB);
        CompletableFuture<Void> small = quota.acquireWhenAvailable(MIB);
        CompletableFuture<Void> aboveLimit = quota.acquireWhenAvailable(50 * MIB);
        assertThat(small).isNotDone();

        cancelled.cancel(false);
        assertThat(small).isDone();
        assertThat(aboveLimit).isNotDone();
        quota.addBytes(-30 * MIB);
        assertThat(aboveLimit).isDone();
        assertThat(pool.getReservedBytes()).isEqualTo(51 * MIB);
        assertThat(pool.getQueryBytes()).isZero();
    }

    @Test
    void aQueryGivesWayToALargerQuota() {
        MemoryReservation operator = pool.registerQuery(90 * MIB, _ -> {}).createReservation("Join");
        operator.setBytes(30 * MIB);
        quota.addBytes(75 * MIB);

        assertThatThrownBy(() -> operator.addBytes(MIB))
                .isInstanceOf(MemoryContentionException.class)
                .hasMessageContaining("Join");
    }
}
