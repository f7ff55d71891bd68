package io.nyala.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleWatchTest {
    private int watchCount;
    private final IdleWatch idleWatch = new IdleWatch(() -> {
        watchCount++;
        return () -> watchCount--;
    });

    @Test
    void watchesTheDiskOnlyWhileNoProcessorTimeIsUsed() {
        recordSamples(1, IdleWatch.IDLE_SAMPLE_COUNT);
        recordSamples(2, IdleWatch.IDLE_SAMPLE_COUNT);
        assertThat(watchCount).isZero();

        recordSamples(2, 100);
        assertThat(watchCount).isOne();

        recordSamples(3, 1);
        assertThat(watchCount).isZero();
    }

    private void recordSamples(long cpuNanos, int sampleCount) {
        for (int index = 0; index < sampleCount; index++) {
            idleWatch.recordSample(cpuNanos);
        }
    }
}
