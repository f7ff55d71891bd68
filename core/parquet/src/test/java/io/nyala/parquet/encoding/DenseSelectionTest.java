package io.nyala.parquet.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DenseSelectionTest {
    @Test
    void runsEqualAGatherDespiteOmittedAndRepeatedIndexes() {
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            int sourceStart = random.nextInt(2000);
            long[] source = random.longs(random.nextInt(300)).toArray();
            int[] indexes = IntStream.range(sourceStart, sourceStart + source.length)
                    .flatMap(index ->
                            IntStream.generate(() -> index).limit(random.nextInt(20) == 0 ? random.nextInt(3) : 1))
                    .toArray();
            int firstIndex = random.nextInt(indexes.length + 1);
            int endIndex = random.nextInt(firstIndex, indexes.length + 1);
            long[] expected = new long[indexes.length];
            Arrays.setAll(
                    expected,
                    index -> index >= firstIndex && index < endIndex ? source[indexes[index] - sourceStart] : 0);

            long[] target = new long[indexes.length];
            DenseSelection.copyRuns(source, sourceStart, indexes, firstIndex, endIndex, target);

            assertThat(target).isEqualTo(expected);
        }
    }
}
