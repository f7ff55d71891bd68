package io.nyala.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.vector.Batch;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NewKeyRatesTest {
    private final Random random = new Random(1);

    @Test
    void recognizesZipfKeys() {
        assertThat(sampleKeys(_ -> (long) Math.pow(1e7, random.nextDouble())).hasLongTail())
                .isTrue();
    }

    @Test
    void estimatesAUniformDomainAlsoBesideOneFrequentKey() {
        for (double frequentShare : new double[] {0, 0.5}) {
            NewKeyRates rates = sampleKeys(_ -> random.nextDouble() < frequentShare ? -1 : random.nextInt(100_000));
            assertThat(rates.hasLongTail()).isFalse();
            assertThat(rates.estimateDomainSize()).isBetween(75_000.0, 125_000.0);
        }
    }

    @Test
    void findsNoDomainForUniqueOrClusteredKeys() {
        for (NewKeyRates rates : List.of(sampleKeys(row -> row), sampleKeys(row -> row / 3))) {
            assertThat(rates.hasLongTail()).isFalse();
            assertThat(rates.estimateDomainSize()).isGreaterThan(1e7);
        }
    }

    /** Returns the rates at their first usable sample. */
    private static NewKeyRates sampleKeys(LongUnaryOperator keyOfRow) {
        NewKeyRates rates = new NewKeyRates();
        Set<Long> keys = new HashSet<>();
        for (long rowCount = 0; !rates.trySample(keys.size(), rowCount); rowCount += Batch.TARGET_ROW_COUNT) {
            LongStream.range(rowCount, rowCount + Batch.TARGET_ROW_COUNT)
                    .map(keyOfRow)
                    .forEach(keys::add);
        }
        return rates;
    }
}
