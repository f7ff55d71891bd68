package io.nyala.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Random;
import org.junit.jupiter.api.Test;

class BlurredValueTest {
    @Test
    void followsTheValueAndKeepsNoBoundaryAfterItIsCrossed() {
        BlurredValue blurred = new BlurredValue(new Random(1));
        for (long freeBytes = 1L << 30; freeBytes > 1L << 28; freeBytes -= 65536) {
            double result = blurred.blurValue((double) freeBytes);
            assertThat(result).isCloseTo((double) freeBytes, withinPercentage(10));
            assertThat(blurred.blurValue((double) (freeBytes + 65536))).isEqualTo(result);
        }
        assertThat(blurred.blurValue(0)).isZero();
    }
}
