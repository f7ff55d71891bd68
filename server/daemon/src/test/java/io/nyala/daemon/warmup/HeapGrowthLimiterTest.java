package io.nyala.daemon.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.MemoryUsage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapGrowthLimiterTest {
    private static final MemoryUsage NEARLY_FULL = new MemoryUsage(600, 500, 600, 2000);

    @Test
    void collectsBeforeGarbageGrowsTheHeap() {
        assertThat(HeapGrowthLimiter.shouldCollect(NEARLY_FULL, 80, 20, 0)).isTrue();
        assertThat(HeapGrowthLimiter.shouldCollect(new MemoryUsage(600, 300, 600, 2000), 80, 20, 0))
                .isFalse();
    }

    @Test
    void letsLiveDataGrowTheHeap() {
        assertThat(HeapGrowthLimiter.shouldCollect(NEARLY_FULL, 80, 400, 0)).isFalse();
        assertThat(HeapGrowthLimiter.shouldCollect(NEARLY_FULL, 450, 0, 0)).isFalse();
    }

    @Test
    void leavesAHeapThatCannotGrowToTheCollector() {
        assertThat(HeapGrowthLimiter.shouldCollect(new MemoryUsage(600, 500, 600, 600), 80, 20, 0))
                .isFalse();
    }

    @Test
    void workersWithDifferentGrowthAndStartTimesCollectAtTheSamePolls() {
        assertThat(listCollectionIndexes(1001, 12)).containsExactly(1024L, 1040L, 1056L, 1072L, 1088L);
        assertThat(listCollectionIndexes(1013, 21)).containsExactly(1024L, 1040L, 1056L, 1072L, 1088L);
        assertThat(listCollectionIndexes(1007, 7)).containsExactly(1024L, 1056L, 1088L);
        assertThat(listCollectionIndexes(1000, 0)).isEmpty();
    }

    private static List<Long> listCollectionIndexes(long firstIndex, long bytesPerPoll) {
        List<Long> pollIndexes = new ArrayList<>();
        long usedBytes = 100;
        for (long pollIndex = firstIndex; pollIndex < 1100; pollIndex++) {
            usedBytes += bytesPerPoll;
            if (HeapGrowthLimiter.shouldCollect(
                    new MemoryUsage(600, usedBytes, 600, 2000),
                    100,
                    0,
                    HeapGrowthLimiter.predictGrowthBytes(pollIndex, (double) bytesPerPoll))) {
                pollIndexes.add(pollIndex);
                usedBytes = 100;
            }
        }
        return pollIndexes;
    }
}
