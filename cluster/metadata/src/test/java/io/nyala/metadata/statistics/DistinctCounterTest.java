package io.nyala.metadata.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.apache.datasketches.hll.HllSketch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistinctCounterTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 7, 90, 100, 250, 300, 5000, 10_000_000})
    void buildsTheSameSketchAsAnUpdateForEveryValue(int distinctCount) {
        Random random = new Random(distinctCount);
        DistinctCounter counter = new DistinctCounter();
        HllSketch expected = new HllSketch(ColumnSketch.LOG_BUCKET_COUNT);
        for (int round = 0; round < 200; round++) {
            long[] values = random.longs(random.nextInt(1000), 0, distinctCount).toArray();
            boolean[] nulls = new boolean[values.length];
            for (int index = 0; index < values.length; index++) {
                nulls[index] = random.nextInt(10) == 0;
                if (!nulls[index]) {
                    expected.update(values[index]);
                }
            }
            counter.addValues(values, nulls, values.length);
        }

        assertThat(counter.encodeSketch().toByteArray()).isEqualTo(expected.toCompactByteArray());
    }
}
