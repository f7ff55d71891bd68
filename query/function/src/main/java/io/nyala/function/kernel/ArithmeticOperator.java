package io.nyala.function.kernel;

import java.math.BigDecimal;

/**
 * The loops of +, - and * on 64-bit values. A loop has no overflow check, so that the JIT compiles it to SIMD
 * instructions; it returns a bound on the size of its results, and the caller checks row by row only if that is too big.
 */
public enum ArithmeticOperator {
    ADD,
    SUBTRACT,
    MULTIPLY;

    /** Stores the wrapped results. Returns a b for which each exact result is at least -2^b and less than 2^b. */
    int applyWrapping(long[] left, long[] right, long[] result, int rowCount) {
        return switch (this) {
            case ADD -> addLongs(left, right, result, rowCount);
            case SUBTRACT -> subtractLongs(left, right, result, rowCount);
            case MULTIPLY -> multiplyLongs(left, right, result, rowCount);
        };
    }

    /** Throws ArithmeticException on overflow. */
    long applyExact(long left, long right) {
        return switch (this) {
            case ADD -> Math.addExact(left, right);
            case SUBTRACT -> Math.subtractExact(left, right);
            case MULTIPLY -> Math.multiplyExact(left, right);
        };
    }

    BigDecimal applyBoxed(BigDecimal left, BigDecimal right) {
        return switch (this) {
            case ADD -> left.add(right);
            case SUBTRACT -> left.subtract(right);
            case MULTIPLY -> left.multiply(right);
        };
    }

    private static int addLongs(long[] left, long[] right, long[] result, int rowCount) {
        long magnitudes = 0;
        for (int row = 0; row < rowCount; row++) {
            result[row] = left[row] + right[row];
            magnitudes |= getMagnitude(left[row]) | getMagnitude(right[row]);
        }
        return countBits(magnitudes) + 1;
    }

    private static int subtractLongs(long[] left, long[] right, long[] result, int rowCount) {
        long magnitudes = 0;
        for (int row = 0; row < rowCount; row++) {
            result[row] = left[row] - right[row];
            magnitudes |= getMagnitude(left[row]) | getMagnitude(right[row]);
        }
        return countBits(magnitudes) + 1;
    }

    private static int multiplyLongs(long[] left, long[] right, long[] result, int rowCount) {
        long leftMagnitudes = 0;
        long rightMagnitudes = 0;
        for (int row = 0; row < rowCount; row++) {
            result[row] = left[row] * right[row];
            leftMagnitudes |= getMagnitude(left[row]);
            rightMagnitudes |= getMagnitude(right[row]);
        }
        return countBits(leftMagnitudes) + countBits(rightMagnitudes) + 1;
    }

    private static long getMagnitude(long value) {
        return value ^ (value >> 63);
    }

    private static int countBits(long magnitude) {
        return Long.SIZE - Long.numberOfLeadingZeros(magnitude);
    }
}
