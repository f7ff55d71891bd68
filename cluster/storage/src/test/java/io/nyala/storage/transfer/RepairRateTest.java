package io.nyala.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairRateTest {
    @ParameterizedTest
    @CsvSource({
        "50, 1, 0, 50",
        "50, 1, 25, 12",
        "50, 1, 5000, 6",
        "1, 1, 5000, 1",
        "600, 64, 50, 600",
        "600, 32, 50, 600",
        "600, 32, 200, 360"
    })
    void yieldsToQueriesButNeverStops(long maxMebibytes, int processorCount, int load, long expectedMebibytes) {
        assertThat(RepairRate.computeBytesPerSecond(maxMebibytes << 20, processorCount, load))
                .isEqualTo(expectedMebibytes << 20);
    }
}
