package io.nyala.function;

import static io.nyala.function.TestExpressions.CONTEXT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.function.column.Vectors;
import io.nyala.function.text.ColumnText;
import io.nyala.function.text.TextFormat;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the text of whole vectors with that of their boxed values. */
class ColumnTextTest {
    private final Random random = new Random(1);

    @Test
    void printsDoublesLikeBoxedValues() {
        checkVectors(DataType.DOUBLE, () -> switch (random.nextInt(5)) {
            case 2 -> (random.nextLong() >> random.nextInt(10, 60)) / Math.pow(10, random.nextInt(11));
            case 0 -> Double.longBitsToDouble(random.nextLong());
            case 1 ->
                List.of(0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, Math.nextDown(1e7), Math.nextDown(1e-3))
                        .get(random.nextInt(6));
            default ->
                (random.nextBoolean() ? random.nextInt(-11, 11) : random.nextGaussian())
                        * Math.pow(10, random.nextInt(-6, 17));
        });
    }

    @Test
    void printsNumericsLikeBoxedValues() {
        checkVectors(
                DataType.NUMERIC,
                () -> BigDecimal.valueOf(random.nextLong() >> random.nextInt(2, 64), random.nextInt(40)));
    }

    @Test
    void printsRepeatedTimestampsLikeBoxedValues() {
        checkVectors(DataType.TIMESTAMP, () -> random.nextLong(2) * 1_234_567_890_123L);
    }

    private void checkVectors(DataType type, Supplier<Object> generator) {
        for (int trial = 0; trial < 2000; trial++) {
            List<Object> values = Stream.generate(() -> random.nextInt(5) == 0 ? null : generator.get())
                    .limit(random.nextInt(1, 20))
                    .toList();
            assertThat(Vectors.listValues(
                            ColumnText.formatVector(type, TestExpressions.buildVector(type, values), CONTEXT),
                            DataType.TEXT))
                    .isEqualTo(values.stream()
                            .map(value -> value == null ? null : TextFormat.formatValue(type, value, CONTEXT))
                            .toList());
        }
    }
}
