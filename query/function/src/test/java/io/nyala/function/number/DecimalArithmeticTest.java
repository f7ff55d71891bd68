package io.nyala.function.number;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.vector.ObjectVector;
import io.nyala.vector.UnboxedDecimals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fast paths on longs and doubles return exactly what BigDecimal arithmetic does. */
class DecimalArithmeticTest {
    private static final int SAMPLE_COUNT = Integer.getInteger("nyala.sampleCount", 3000);

    private static final MathContext REFERENCE_PRECISION = new MathContext(150);

    private final Random random = new Random(1);

    @Test
    void divisionOfLongsIsExact() {
        for (int count = 0; count < 100 * SAMPLE_COUNT; count++) {
            long dividend = generateLong();
            long divisor = generateLong();
            int dividendScale = random.nextInt(count % 2 == 0 ? 5 : 39);
            int divisorScale = random.nextInt(count % 3 == 0 ? 39 : 5);
            if (divisor != 0) {
                BigDecimal expected = DecimalDivision.divideBoxed(
                        BigDecimal.valueOf(dividend, dividendScale), BigDecimal.valueOf(divisor, divisorScale));
                assertThat(DecimalDivision.divideUnscaled(dividend, dividendScale, divisor, divisorScale))
                        .isEqualTo(expected);
            }
        }
    }

    @Test
    void doubleIsRoundedToItsSignificantDigits() {
        for (int count = 0; count < 100 * SAMPLE_COUNT; count++) {
            double value =
                    BigDecimal.valueOf(generateLong(), random.nextInt(22)).doubleValue();
            value = count % 3 == 0 ? Math.nextDown(value) : value;
            int digitCount = count % 4 == 0 ? 6 : 15;
            assertThat(Decimals.convertDouble(value, digitCount))
                    .isEqualTo(Decimals.normalizeValue(
                            new BigDecimal(value, new MathContext(digitCount, RoundingMode.HALF_EVEN))
                                    .stripTrailingZeros()));
        }
    }

    @Test
    void unboxedArithmeticIsExact() {
        int count = 30 * SAMPLE_COUNT;
        Supplier<BigDecimal> values = this::generateValue;
        assertSameResults(count, values, values, Decimal128::tryAdd, BigDecimal::add);
        assertSameResults(count, values, values, Decimal128::trySubtract, BigDecimal::subtract);
        assertSameResults(count, values, values, Decimal128::tryMultiply, BigDecimal::multiply);
        assertSameResults(count, values, values, Decimal128::tryDivide, DecimalDivision::divideBoxed);
        assertSameResults(
                count,
                () -> generateValue().abs(),
                values,
                (value, _) -> value.trySquareRoot(),
                (value, _) -> roundSquareRoot(
                        value, DecimalMath.computeSquareRoot(value).scale()));
        assertSameResults(
                count,
                () -> generateValue().abs(),
                values,
                (value, _) -> value.trySquareRoot(value.scale),
                (value, _) -> roundSquareRoot(value, value.scale()));
        assertSameResults(
                count,
                values,
                values,
                (sum, value) -> {
                    UnboxedDecimals operands = new UnboxedDecimals(2);
                    sum.storeValue(operands, 0);
                    value.storeValue(operands, 1);
                    boolean isAdded = Decimal128.accumulateRows(operands, new int[2], operands, 1, 2) == 2;
                    sum.loadValue(operands, 0);
                    return isAdded || sum.tryAdd(value);
                },
                BigDecimal::add);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 18})
    void unboxedRoundingIsExact(int scale) {
        for (RoundingMode mode :
                List.of(RoundingMode.HALF_UP, RoundingMode.DOWN, RoundingMode.FLOOR, RoundingMode.CEILING)) {
            assertSameResults(
                    15 * SAMPLE_COUNT,
                    this::generateValue,
                    this::generateValue,
                    (dividend, divisor) -> DecimalDivision.tryRoundQuotient(dividend, divisor, scale, mode),
                    (dividend, divisor) ->
                            DecimalDivision.divideBoxed(dividend, divisor).setScale(scale, mode));
            assertSameResults(
                    SAMPLE_COUNT,
                    this::generateValue,
                    this::generateValue,
                    (value, _) -> value.tryRound(scale, mode),
                    (value, _) -> value.setScale(scale, mode));
        }
    }

    @Test
    void unboxedValueIsConvertedToTheNearestDouble() {
        for (int count = 0; count < 30 * SAMPLE_COUNT; count++) {
            BigDecimal value = generateValue();
            assertThat(ApproximateMath.convertToDouble(unboxValue(value), 0)).isEqualTo(value.doubleValue());
        }
    }

    /** DecimalMath is the reference of the next tests, so it is compared with series that share no code with it. */
    @Test
    void boxedFunctionsAreCorrectlyRounded() {
        BigDecimal logarithmOfTen = computeReferenceLogarithm(BigDecimal.TEN);
        for (int count = 0; count < SAMPLE_COUNT; count++) {
            BigDecimal value = BigDecimal.valueOf(generateLong(), random.nextInt(21))
                    .abs()
                    .add(BigDecimal.valueOf(1, random.nextInt(21)));
            BigDecimal exponent = BigDecimal.valueOf(random.nextLong(-40_000, 40_000) * 10 + 3, 4 + random.nextInt(3));
            BigDecimal smallExponent = exponent.movePointLeft(1);
            BigDecimal logarithm = computeReferenceLogarithm(value);

            assertRounded(DecimalMath.computeSquareRoot(value), value.sqrt(REFERENCE_PRECISION), value);
            assertRounded(DecimalMath.computeNaturalLogarithm(value), logarithm, value);
            assertRounded(
                    DecimalMath.computeLogarithm(BigDecimal.TEN, value),
                    logarithm.divide(logarithmOfTen, REFERENCE_PRECISION),
                    value);
            assertRounded(DecimalMath.computeExponential(exponent), computeReferenceExponential(exponent), exponent);
            assertRounded(
                    DecimalMath.computePower(value, smallExponent),
                    computeReferenceExponential(logarithm.multiply(smallExponent)),
                    value);
        }
    }

    private static void assertRounded(BigDecimal actual, BigDecimal exact, BigDecimal operand) {
        assertThat(actual).as("operand %s", operand).isEqualTo(exact.setScale(actual.scale(), RoundingMode.HALF_UP));
    }

    /** Sums the Taylor series of value / 1024, and raises the sum to that power. */
    private static BigDecimal computeReferenceExponential(BigDecimal value) {
        BigDecimal reduced = value.divide(BigDecimal.valueOf(1024), REFERENCE_PRECISION);
        BigDecimal sum = BigDecimal.ONE;
        for (int index = 80; index > 0; index--) {
            sum = sum.multiply(reduced)
                    .divide(BigDecimal.valueOf(index), REFERENCE_PRECISION)
                    .add(BigDecimal.ONE);
        }
        return sum.pow(1024, REFERENCE_PRECISION);
    }

    /** Sums the series of 2 atanh((x - 1) / (x + 1)) for the 256th root x of value. */
    private static BigDecimal computeReferenceLogarithm(BigDecimal value) {
        BigDecimal root = value;
        for (int count = 0; count < 8; count++) {
            root = root.sqrt(REFERENCE_PRECISION);
        }
        BigDecimal ratio = root.subtract(BigDecimal.ONE).divide(root.add(BigDecimal.ONE), REFERENCE_PRECISION);
        BigDecimal square = ratio.multiply(ratio, REFERENCE_PRECISION);
        BigDecimal sum = BigDecimal.ZERO;
        for (int index = 151; index > 0; index -= 2) {
            sum = sum.multiply(square)
                    .add(BigDecimal.ONE.divide(BigDecimal.valueOf(index), REFERENCE_PRECISION), REFERENCE_PRECISION);
        }
        return sum.multiply(ratio).multiply(BigDecimal.valueOf(512), REFERENCE_PRECISION);
    }

    @Test
    void approximateFunctionsAreCorrectlyRounded() {
        Supplier<BigDecimal> values = () -> BigDecimal.valueOf(generateLong(), random.nextInt(21))
                .abs()
                .add(BigDecimal.valueOf(1, random.nextInt(3) == 0 ? 0 : random.nextInt(18)));
        Supplier<BigDecimal> exponents =
                () -> BigDecimal.valueOf(random.nextLong(-400_000, 400_000), 4 + random.nextInt(3));
        Supplier<BigDecimal> smallNumbers =
                () -> BigDecimal.valueOf(random.nextLong(20, 30_000_000), 1 + random.nextInt(7));

        assertSameResults(
                SAMPLE_COUNT,
                values,
                values,
                (value, _) -> ApproximateMath.tryNaturalLogarithm(value),
                (value, _) -> DecimalMath.computeNaturalLogarithm(value));
        assertSameResults(
                SAMPLE_COUNT,
                values,
                values,
                (value, _) -> ApproximateMath.tryDecimalLogarithm(value),
                (value, _) -> DecimalMath.computeLogarithm(BigDecimal.TEN, value));
        assertSameResults(
                SAMPLE_COUNT, smallNumbers, values, ApproximateMath::tryLogarithm, DecimalMath::computeLogarithm);
        assertSameResults(
                SAMPLE_COUNT,
                exponents,
                values,
                (value, _) -> ApproximateMath.tryExponential(value),
                (value, _) -> DecimalMath.computeExponential(value));
        assertSameResults(
                SAMPLE_COUNT,
                values,
                () -> exponents.get().movePointLeft(1),
                ApproximateMath::tryPower,
                DecimalMath::computePower);
        assertSameResults(
                SAMPLE_COUNT,
                () -> smallNumbers.get().negate(),
                () -> BigDecimal.valueOf(random.nextInt(-1, 7)).setScale(random.nextInt(2)),
                ApproximateMath::tryPower,
                DecimalMath::computePower);
    }

    /** With 22 decimals, an error above the assumed bound changes the last digit of many results. */
    @Test
    void approximateFunctionsStayWithinTheirErrorBound() {
        Supplier<BigDecimal> values =
                () -> BigDecimal.valueOf(random.nextLong(1, 1_000_000_000_000L), random.nextInt(22))
                        .setScale(22);
        Supplier<BigDecimal> exponents = () -> BigDecimal.valueOf(random.nextLong(-700_000_000, 700_000_000), 9)
                .setScale(22);

        assertSameResults(
                SAMPLE_COUNT,
                values,
                values,
                (value, _) -> ApproximateMath.tryNaturalLogarithm(value),
                (value, _) -> DecimalMath.computeNaturalLogarithm(value));
        assertSameResults(
                SAMPLE_COUNT,
                exponents,
                values,
                (value, _) -> ApproximateMath.tryExponential(value),
                (value, _) -> DecimalMath.computeExponential(value));
    }

    /** operation may decline a pair of operands, but must accept more than 40% of them. */
    private static void assertSameResults(
            int pairCount,
            Supplier<BigDecimal> firstOperands,
            Supplier<BigDecimal> secondOperands,
            BiPredicate<Decimal128, Decimal128> operation,
            BinaryOperator<BigDecimal> reference) {
        int acceptedCount = 0;
        Decimal128 result = new Decimal128();
        Decimal128 operand = new Decimal128();
        for (int count = 0; count < pairCount; count++) {
            BigDecimal first = firstOperands.get();
            BigDecimal second = secondOperands.get();
            result.loadValue(unboxValue(first), 0);
            operand.loadValue(unboxValue(second), 0);
            if (operation.test(result, operand)) {
                acceptedCount++;
                assertThat(result.toBigDecimal())
                        .as("operands %s and %s", first, second)
                        .isEqualTo(reference.apply(first, second));
            }
        }
        assertThat(acceptedCount).isGreaterThan(pairCount * 2 / 5);
    }

    private static BigDecimal roundSquareRoot(BigDecimal value, int scale) {
        BigInteger root = value.movePointRight(2 * scale + 2).toBigInteger().sqrt();
        return new BigDecimal(root, scale + 1).setScale(scale, RoundingMode.HALF_UP);
    }

    private static UnboxedDecimals unboxValue(BigDecimal value) {
        return requireNonNull(new ObjectVector(new Object[] {value}, null, 1).unboxValues());
    }

    /** Returns values of every length that UnboxedDecimals holds, many of them next to a tie or to a round number. */
    private BigDecimal generateValue() {
        BigInteger magnitude = switch (random.nextInt(4)) {
            case 0 -> new BigInteger(random.nextInt(UnboxedDecimals.MAX_BIT_COUNT + 1), random);
            case 1 ->
                BigInteger.TEN
                        .pow(random.nextInt(random.nextInt(1, 37)))
                        .multiply(BigInteger.valueOf(random.nextInt(30)))
                        .add(BigInteger.valueOf(random.nextInt(-1, 2)));
            default -> BigInteger.valueOf(generateLong());
        };
        return new BigDecimal(
                random.nextBoolean() ? magnitude : magnitude.negate(),
                random.nextInt(random.nextInt(4) == 0 ? UnboxedDecimals.MAX_SCALE + 1 : 8));
    }

    /** Returns values of every length, a fifth of them next to a power of ten. */
    private long generateLong() {
        return random.nextInt(5) == 0
                ? Decimals.getPowerOfTen(random.nextInt(19)) + random.nextInt(-1, 2)
                : random.nextLong() >> random.nextInt(Long.SIZE);
    }
}
