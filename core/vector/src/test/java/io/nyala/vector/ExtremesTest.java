package io.nyala.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExtremesTest {
    @Test
    void agreesWithCompareRowsInRandomRanges() {
        checkValues(DataType.BIGINT, Long.MIN_VALUE, -1L, 5L, 6L, Long.MAX_VALUE);
        checkValues(DataType.DOUBLE, Double.NaN, Double.NEGATIVE_INFINITY, -0.0, 0.0, 1.5, Double.POSITIVE_INFINITY);
        checkValues(DataType.TEXT, "", "a", "a\0", "abcdefgh", "abcdefgha", "abcdefghb", "abcdefg", "é", "éééééé");
        checkValues(DataType.NUMERIC, BigDecimal.ONE, BigDecimal.TEN, new BigDecimal("-1e40"));
    }

    private static void checkValues(DataType type, Object... values) {
        Random random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            int size = random.nextInt(1, 8);
            VectorBuilder builder = VectorBuilder.create(type, size);
            for (int row = 0; row < size; row++) {
                builder.appendValue(random.nextInt(4) == 0 ? null : values[random.nextInt(values.length)]);
            }
            FlatVector vector = builder.build();
            int firstRow = random.nextInt(size);
            int endRow = random.nextInt(firstRow, size + 1);
            List<Integer> rows = IntStream.range(firstRow, endRow)
                    .filter(row -> !vector.isNull(row))
                    .boxed()
                    .toList();
            Comparator<Integer> order = (left, right) -> Values.compareRows(vector, left, vector, right);

            assertThat(Extremes.findExtremes(vector, firstRow, endRow))
                    .isEqualTo(new Extremes(
                            rows.stream().min(order).orElse(-1),
                            rows.stream().max(order).orElse(-1),
                            rows.size() < endRow - firstRow));
        }
    }
}
