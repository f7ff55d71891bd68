package io.nyala.metadata.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ColumnSketchTest {
    private final Random random = new Random(1);

    /** The statistics are part of a delta, so a replica of an earlier release, which uses mergeSketch, must agree. */
    @Test
    void accumulationGivesTheStatisticsOfMerging() {
        for (int run = 0; run < 300; run++) {
            int maxBitCount = 1 + run % 15;
            ColumnSketch merged = createSketch(maxBitCount);
            ColumnSketch accumulated = merged;
            for (int step = 0; step < 30; step++) {
                ColumnSketch added = step % 3 == 0
                        ? createSketch(maxBitCount).mergeSketch(createSketch(maxBitCount))
                        : createSketch(maxBitCount);
                merged = merged.mergeSketch(added);
                accumulated = accumulated.accumulateSketch(added);

                assertThat(accumulated.toStatistics()).isEqualTo(merged.toStatistics());
            }
        }
    }

    private ColumnSketch createSketch(int maxBitCount) {
        long[] values = random.longs(random.nextInt(2 << random.nextInt(maxBitCount)), 0, 1_000_000)
                .toArray();
        DistinctCounter counter = new DistinctCounter();
        counter.addValues(values, null, values.length);
        return new ColumnSketch(values.length, 0, null, null, counter.encodeSketch());
    }
}
