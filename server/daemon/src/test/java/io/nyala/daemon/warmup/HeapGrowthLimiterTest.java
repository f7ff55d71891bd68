package io.nyala.daemon.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.MemoryUsage;
import org.junit.jupiter.api.Test;

class HeapGrowthLimiterTest {
    private static final MemoryUsage NEARLY_FULL = new MemoryUsage(600, 500, 600, 2000);

    @Test
    void collectsBeforeGarbageGrowsTheHeap() {
        assertThat(HeapGrowthLimiter.shouldCollect(NEARLY_FULL, 80, 20)).isTrue();
        assertThat(HeapGrowthLimiter.shouldCollect(new MemoryUsage(600, 300, 600, 2000), 80, 20))
                .isFalse();
    }

    @Test
    void letsLiveDataGrowTheHeap() {
        assertThat(HeapGrowthLimiter.shouldCollect(NEARLY_FULL, 80, 400)).isFalse();
        assertThat(HeapGrowthLimiter.shouldCollect(NEARLY_FULL, 450, 0)).isFalse();
    }

    @Test
    void leavesAHeapThatCannotGrowToTheCollector() {
        assertThat(HeapGrowthLimiter.shouldCollect(new MemoryUsage(600, 500, 600, 600), 80, 20))
                .isFalse();
    }
}
