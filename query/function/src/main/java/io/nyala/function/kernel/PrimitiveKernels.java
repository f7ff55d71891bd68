package io.nyala.function.kernel;

import io.nyala.function.column.Vectors;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleToLongFunction;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** Kernels that call a strict function of primitives once per row that is not NULL. */
public final class PrimitiveKernels {
    private PrimitiveKernels() {}

    /** Applies function to the last argument; the caller has bound any others. */
    public static ScalarKernel mapLongs(LongUnaryOperator function) {
        return (arguments, rowCount) -> mapLongs(arguments[arguments.length - 1], rowCount, function);
    }

    public static LongVector mapLongs(FlatVector input, int rowCount, LongUnaryOperator function) {
        long[] values = Vectors.getLongs(input);
        boolean[] nulls = input.nulls();
        long[] result = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            if (nulls == null || !nulls[row]) {
                result[row] = function.applyAsLong(values[row]);
            }
        }
        return new LongVector(result, nulls, rowCount);
    }

    public static ScalarKernel combineLongs(LongBinaryOperator function) {
        return (arguments, rowCount) -> {
            long[] left = Vectors.getLongs(arguments[0]);
            long[] right = Vectors.getLongs(arguments[1]);
            boolean[] nulls = Vectors.mergeNulls(arguments, rowCount);
            long[] result = new long[rowCount];
            for (int row = 0; row < rowCount; row++) {
                if (nulls == null || !nulls[row]) {
                    result[row] = function.applyAsLong(left[row], right[row]);
                }
            }
            return new LongVector(result, nulls, rowCount);
        };
    }

    public static ScalarKernel mapDoubles(DoubleUnaryOperator function) {
        return (arguments, rowCount) -> {
            double[] values = Vectors.getDoubles(arguments[0]);
            boolean[] nulls = arguments[0].nulls();
            double[] result = new double[rowCount];
            for (int row = 0; row < rowCount; row++) {
                if (nulls == null || !nulls[row]) {
                    result[row] = function.applyAsDouble(values[row]);
                }
            }
            return new DoubleVector(result, nulls, rowCount);
        };
    }

    public static ScalarKernel mapDoublesToLongs(DoubleToLongFunction function) {
        return (arguments, rowCount) -> {
            double[] values = Vectors.getDoubles(arguments[0]);
            boolean[] nulls = arguments[0].nulls();
            long[] result = new long[rowCount];
            for (int row = 0; row < rowCount; row++) {
                if (nulls == null || !nulls[row]) {
                    result[row] = function.applyAsLong(values[row]);
                }
            }
            return new LongVector(result, nulls, rowCount);
        };
    }

    public static ScalarKernel combineDoubles(DoubleBinaryOperator function) {
        return (arguments, rowCount) -> {
            double[] left = Vectors.getDoubles(arguments[0]);
            double[] right = Vectors.getDoubles(arguments[1]);
            boolean[] nulls = Vectors.mergeNulls(arguments, rowCount);
            double[] result = new double[rowCount];
            for (int row = 0; row < rowCount; row++) {
                if (nulls == null || !nulls[row]) {
                    result[row] = function.applyAsDouble(left[row], right[row]);
                }
            }
            return new DoubleVector(result, nulls, rowCount);
        };
    }
}
