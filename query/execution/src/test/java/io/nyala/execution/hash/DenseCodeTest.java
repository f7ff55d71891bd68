package io.nyala.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.execution.hash.DenseCode.RangeDigit;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DenseCodeTest {
    @Test
    void splitsCodesAtEveryMultipleOfADigitsSize() {
        Random random = new Random(1);
        for (int trial = 0; trial < 20_000; trial++) {
            int size = Math.max(1, (random.nextBoolean() ? random.nextInt() >>> 1 : 1 << 30) >>> random.nextInt(31));
            int lastMultiple = Integer.MAX_VALUE / size * size;
            int[] codes = {0, size - 1, size, lastMultiple - 1, lastMultiple, Integer.MAX_VALUE, random.nextInt() >>> 1
            };
            DenseCode code = new DenseCode(
                    List.of(new RangeDigit(0, Integer.MAX_VALUE / size, 0, false), new RangeDigit(1, size, 0, false)));

            Vector[] columns = code.decodeColumns(codes, 0, codes.length);

            assertThat(((LongVector) columns[0]).values())
                    .isEqualTo(Arrays.stream(codes)
                            .mapToLong(value -> value / size)
                            .toArray());
            assertThat(((LongVector) columns[1]).values())
                    .isEqualTo(Arrays.stream(codes)
                            .mapToLong(value -> value % size)
                            .toArray());
        }
    }
}
