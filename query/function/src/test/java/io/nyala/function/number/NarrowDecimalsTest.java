package io.nyala.function.number;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.vector.LongVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.UnboxedDecimals;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class NarrowDecimalsTest {
    private static final int CASE_COUNT = 100_000;
    private static final List<RoundingMode> MODES =
            List.of(RoundingMode.HALF_UP, RoundingMode.DOWN, RoundingMode.FLOOR, RoundingMode.CEILING);

    private final SplittableRandom random = new SplittableRandom(580);

    @Test
    void resultsEqualThoseOfBoxedValues() {
        int resultCount = 0;
        for (int index = 0; index < CASE_COUNT; index++) {
            BigDecimal left = createNumber();
            BigDecimal right = createNumber();
            resultCount += checkResult(narrowValue(left).addValues(narrowValue(right), 1), left.add(right));
            resultCount += checkResult(narrowValue(left).addValues(narrowValue(right), -1), left.subtract(right));
            resultCount += checkResult(narrowValue(left).multiplyValues(narrowValue(right)), left.multiply(right));
            int scale = random.nextInt(6);
            RoundingMode mode = MODES.get(random.nextInt(MODES.size()));
            if (right.signum() != 0) {
                resultCount += checkResult(
                        narrowValue(left).roundQuotients(narrowValue(right), null, scale, mode),
                        DecimalDivision.divideBoxed(left, right).setScale(scale, mode));
            }
        }
        assertThat(resultCount).isGreaterThan(CASE_COUNT);
    }

    @Test
    void dividesByZeroOnlyInANullRow() {
        NarrowDecimals one = narrowValue(BigDecimal.ONE);
        NarrowDecimals zero = narrowValue(BigDecimal.ZERO);

        assertThat(one.roundQuotients(zero, null, 0, RoundingMode.FLOOR)).isNull();
        assertThat(one.roundQuotients(zero, new boolean[] {true}, 0, RoundingMode.FLOOR))
                .isNotNull();
    }

    @Test
    void findsOnlyValuesOfOneScaleThatFitALong() {
        assertThat(requireNonNull(findUnboxedValues("1.5", "-2.5"))
                        .toVector(null)
                        .values())
                .containsExactly(15, -25);
        assertThat(findUnboxedValues("1.5", "2.50")).isNull();
        assertThat(findUnboxedValues("1", "9223372036854775808")).isNull();
    }

    /** Returns 1 if there is a result, and otherwise 0. */
    private static int checkResult(@Nullable NarrowDecimals result, BigDecimal expected) {
        if (result == null) {
            return 0;
        }
        assertThat(BigDecimal.valueOf(result.toVector(null).values()[0], result.getScale()))
                .isEqualTo(expected);
        return 1;
    }

    private BigDecimal createNumber() {
        long word = random.nextInt(4) == 0 ? Long.MIN_VALUE - random.nextInt(2) : random.nextLong();
        return BigDecimal.valueOf(word >> random.nextInt(Long.SIZE), random.nextInt(random.nextBoolean() ? 4 : 19));
    }

    private static NarrowDecimals narrowValue(BigDecimal value) {
        LongVector vector = new LongVector(new long[] {value.unscaledValue().longValueExact()}, null, 1);
        return requireNonNull(NarrowDecimals.findValues(vector, value.scale(), 1));
    }

    private static @Nullable NarrowDecimals findUnboxedValues(String first, String second) {
        Object[] values = {new BigDecimal(first), new BigDecimal(second)};
        UnboxedDecimals decimals = requireNonNull(UnboxedDecimals.unboxValues(values, 2));
        return NarrowDecimals.findValues(new ObjectVector(decimals, null, 2), 0, 2);
    }
}
