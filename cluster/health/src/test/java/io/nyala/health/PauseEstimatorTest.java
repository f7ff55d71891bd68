package io.nyala.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.WorkerCapacity;
import io.nyala.health.PauseEstimator.CollectorSample;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PauseEstimatorTest {
    private long pauseMillis = 5000;

    @ParameterizedTest
    @CsvSource({"1, 1, 0, 12000", "2, 1, 4, 12000", "16, 4, 8, 6000", "64, 8, 40, 3000", "64, 75, 8, 5156"})
    void theEstimateFollowsTheStatePerCollectorThread(
            int processorCount, long stateGib, long youngGib, int expectedMillis) {
        PauseEstimator estimator = createEstimator(processorCount, stateGib << 30, youngGib << 30);
        estimator.getAsInt();

        assertThat(estimator.getAsInt()).isEqualTo(expectedMillis);
    }

    @Test
    void aMeasuredPauseRaisesTheEstimateForAWhile() {
        PauseEstimator estimator = createEstimator(64, 1L << 30, 0);
        assertThat(estimator.getAsInt()).isEqualTo(375);

        pauseMillis += 3000;

        assertThat(estimator.getAsInt()).isEqualTo(6000);
        assertThat(estimator.getAsInt()).isBetween(5900, 6000);
        IntStream.range(0, 2000).forEach(_ -> estimator.getAsInt());
        assertThat(estimator.getAsInt()).isEqualTo(375);
        pauseMillis += 60_000;
        assertThat(estimator.getAsInt()).isEqualTo(12_000);
    }

    @Test
    void thisProcessReportsItsYoungGeneration() {
        assertThat(CollectorSample.measureProcess().youngBytes()).isPositive();
    }

    private PauseEstimator createEstimator(int processorCount, long stateBytes, long youngBytes) {
        return new PauseEstimator(
                new WorkerCapacity(processorCount, 1L << 40, 1),
                () -> stateBytes,
                () -> stateBytes,
                () -> new CollectorSample(youngBytes, pauseMillis));
    }
}
