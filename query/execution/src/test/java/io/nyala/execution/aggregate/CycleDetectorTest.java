package io.nyala.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CycleDetectorTest {
    @ParameterizedTest
    @ValueSource(ints = {30_000, 34_816, 100_001, 240_000})
    void detectsACycleWhenItsFirstKeysRecur(int cycleLength) {
        long[] keys = new Random(1).longs(cycleLength).toArray();
        CycleDetector detector = new CycleDetector(1);
        int firstRow = 0;
        while (firstRow < 2 * cycleLength && !detector.addBatch(createBatch(keys, firstRow))) {
            firstRow += Batch.TARGET_ROW_COUNT;
        }
        assertThat(firstRow).isBetween(cycleLength - Batch.TARGET_ROW_COUNT, cycleLength + Batch.TARGET_ROW_COUNT);
    }

    private static Batch createBatch(long[] keys, int firstRow) {
        long[] values = new long[Batch.TARGET_ROW_COUNT];
        Arrays.setAll(values, index -> keys[(firstRow + index) % keys.length]);
        return new Batch(new Vector[] {new LongVector(values, null, values.length)}, values.length);
    }
}
