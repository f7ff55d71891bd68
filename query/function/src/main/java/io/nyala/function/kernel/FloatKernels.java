package io.nyala.function.kernel;

import io.nyala.function.column.Vectors;
import io.nyala.function.number.Floats;
import io.nyala.function.number.Integers;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.type.TypeKind;

/**
 * Arithmetic on real and double precision. An unchecked SIMD loop runs first; the batch is repeated with PostgreSQL's
 * overflow and underflow checks only if some result is infinite or NaN, or is a zero that may be an underflow.
 */
public final class FloatKernels {
    private static final long EXPONENT_UNIT = 1L << 52;

    private FloatKernels() {}

    /** symbol is one of + - * and /. */
    public static ScalarKernel bindArithmetic(char symbol, TypeKind kind) {
        ScalarKernel checkedKernel =
                PrimitiveKernels.combineDoubles((left, right) -> applyChecked(symbol, left, right, kind));
        if (kind == TypeKind.REAL) {
            return checkedKernel;
        }
        return (arguments, rowCount) -> {
            double[] left = Vectors.getDoubles(arguments[0]);
            double[] right = Vectors.getDoubles(arguments[1]);
            double[] result = new double[rowCount];
            switch (symbol) {
                case '+' -> addDoubles(left, right, result, rowCount);
                case '-' -> subtractDoubles(left, right, result, rowCount);
                case '*' -> multiplyDoubles(left, right, result, rowCount);
                default -> divideDoubles(left, right, result, rowCount);
            }
            boolean canUnderflow = symbol == '*' || symbol == '/';
            return hasNonFinite(result, rowCount) || (canUnderflow && hasUnderflow(left, right, result, rowCount))
                    ? checkedKernel.evaluateRows(arguments, rowCount)
                    : new DoubleVector(result, Vectors.mergeNulls(arguments, rowCount), rowCount);
        };
    }

    private static double applyChecked(char symbol, double left, double right, TypeKind kind) {
        if (symbol == '/' && right == 0 && !Double.isNaN(left)) {
            throw Integers.createDivisionByZeroError();
        }
        double result = switch (symbol) {
            case '+' -> left + right;
            case '-' -> left - right;
            case '*' -> left * right;
            default -> left / right;
        };
        boolean hasInfinity = Double.isInfinite(left) || Double.isInfinite(right);
        boolean allowsZero = symbol == '+' || symbol == '-' || left == 0 || right == 0 || hasInfinity;
        return Floats.checkRange(kind == TypeKind.REAL ? (double) (float) result : result, hasInfinity, allowsZero);
    }

    private static void addDoubles(double[] left, double[] right, double[] result, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            result[row] = left[row] + right[row];
        }
    }

    private static void subtractDoubles(double[] left, double[] right, double[] result, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            result[row] = left[row] - right[row];
        }
    }

    private static void multiplyDoubles(double[] left, double[] right, double[] result, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            result[row] = left[row] * right[row];
        }
    }

    private static void divideDoubles(double[] left, double[] right, double[] result, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            result[row] = left[row] / right[row];
        }
    }

    /** An exponent of all ones carries into the sign bit when it is incremented. */
    private static boolean hasNonFinite(double[] values, int rowCount) {
        long carries = 0;
        for (int row = 0; row < rowCount; row++) {
            carries |= getMagnitudeBits(values[row]) + EXPONENT_UNIT;
        }
        return carries < 0;
    }

    /** Whether some result is zero although neither operand is. */
    private static boolean hasUnderflow(double[] left, double[] right, double[] result, int rowCount) {
        long signs = 0;
        for (int row = 0; row < rowCount; row++) {
            signs |= (getMagnitudeBits(result[row]) - 1) & -getMagnitudeBits(left[row]) & -getMagnitudeBits(right[row]);
        }
        return signs < 0;
    }

    private static long getMagnitudeBits(double value) {
        return Double.doubleToRawLongBits(value) & Long.MAX_VALUE;
    }
}
