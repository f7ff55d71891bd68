package io.nyala.function.kernel;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.column.Vectors;
import io.nyala.function.number.ApproximateMath;
import io.nyala.function.number.Decimal128;
import io.nyala.function.number.NarrowDecimals;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.LongVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.UnboxedDecimals;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Kernels of unconstrained numerics that box nothing while the values fit a Decimal128. See journal/unboxed-numerics.md. */
public final class UnboxedDecimalKernels {
    @FunctionalInterface
    public interface Operation {
        /** Replaces first by the result, or returns false. For a function of one argument, second is a copy of first. */
        boolean tryApply(Decimal128 first, Decimal128 second);
    }

    @FunctionalInterface
    interface NarrowOperation {
        /** Returns null if a result cannot be computed in a long. nulls marks the rows in which an operand is NULL. */
        @Nullable
        NarrowDecimals tryApply(NarrowDecimals first, NarrowDecimals second, boolean @Nullable [] nulls);
    }

    private UnboxedDecimalKernels() {}

    /** Returns a kernel of two numerics that applies operation to the batches that allow it, and generalKernel to the others. */
    static ScalarKernel addNarrowPath(CallSite site, NarrowOperation operation, ScalarKernel generalKernel) {
        return (arguments, rowCount) -> {
            NarrowDecimals first =
                    NarrowDecimals.findValues(arguments[0], site.getType(0).scale(), rowCount);
            NarrowDecimals second = first == null
                    ? null
                    : NarrowDecimals.findValues(arguments[1], site.getType(1).scale(), rowCount);
            if (first == null || second == null) {
                return generalKernel.evaluateRows(arguments, rowCount);
            }
            boolean[] nulls = Vectors.mergeNulls(arguments, rowCount);
            NarrowDecimals results = operation.tryApply(first, second, nulls);
            FlatVector vector = results == null
                    ? null
                    : convertToUnconstrained(results.toVector(nulls), results.getScale(), rowCount);
            return vector != null ? vector : generalKernel.evaluateRows(arguments, rowCount);
        };
    }

    /**
     * Binds a strict function of one or two numerics or integers that returns an unconstrained numeric.
     *
     * @param boxedFunction defines the results and the errors, and is called for the rows on which operation fails
     */
    public static ScalarKernel bindOperation(CallSite site, Operation operation, RowFunction boxedFunction) {
        ScalarKernel boxedKernel = new RowKernel(site, true, boxedFunction);
        boolean isUnary = site.arguments().size() == 1;
        return (arguments, rowCount) -> {
            UnboxedDecimals firstValues =
                    unboxValues(arguments[0], site.getType(0).scale(), rowCount);
            UnboxedDecimals secondValues = isUnary
                    ? firstValues
                    : unboxValues(arguments[1], site.getType(1).scale(), rowCount);
            if (firstValues == null || secondValues == null) {
                return boxedKernel.evaluateRows(arguments, rowCount);
            }
            boolean[] nulls = Vectors.mergeNulls(arguments, rowCount);
            UnboxedDecimals results = allocateValues(rowCount);
            int[] failedRows = new int[rowCount];
            int failedCount = applyOperation(operation, firstValues, secondValues, nulls, results, failedRows);
            if (failedCount == 0) {
                return new ObjectVector(results, nulls, rowCount);
            }
            FlatVector[] failedArguments = new FlatVector[arguments.length];
            Arrays.setAll(failedArguments, index -> arguments[index].gatherRows(failedRows, failedCount));
            return mergeResults(
                    results, nulls, failedRows, (ObjectVector) boxedKernel.evaluateRows(failedArguments, failedCount));
        };
    }

    /**
     * Returns the first rowCount numbers of vector, or null if one does not fit a Decimal128.
     *
     * @param fixedScale the scale of the vector's type. It is ignored for an ObjectVector
     */
    public static @Nullable UnboxedDecimals unboxValues(FlatVector vector, int fixedScale, int rowCount) {
        if (vector instanceof ObjectVector objects) {
            return objects.unboxValues();
        }
        long[] narrowValues = Vectors.findLongs(vector);
        if (narrowValues != null) {
            EvaluationBudget.addResultBytes((long) UnboxedDecimals.BYTES_PER_VALUE * rowCount);
            long[] signs = new long[rowCount];
            for (int row = 0; row < rowCount; row++) {
                signs[row] = narrowValues[row] >> 63;
            }
            byte[] scales = new byte[rowCount];
            Arrays.fill(scales, (byte) fixedScale);
            return new UnboxedDecimals(narrowValues, signs, scales);
        }
        Int128Vector wide = (Int128Vector) vector;
        UnboxedDecimals results = allocateValues(rowCount);
        Decimal128 value = new Decimal128();
        for (int row = 0; row < rowCount; row++) {
            if (!value.tryAssign(wide.getHigh(row), wide.low()[row], fixedScale)) {
                return null;
            }
            value.storeValue(results, row);
        }
        return results;
    }

    /** Casts to unconstrained numeric. Has the parameters and the failure of unboxValues. */
    public static @Nullable FlatVector convertToUnconstrained(FlatVector input, int fixedScale, int rowCount) {
        UnboxedDecimals decimals = unboxValues(input, fixedScale, rowCount);
        return decimals == null ? null : new ObjectVector(decimals, input.nulls(), rowCount);
    }

    /** Returns the unscaled values of input when rounded to scale, or null if one may exceed 64 bits. */
    public static @Nullable LongVector roundToLongs(FlatVector input, int scale, int rowCount) {
        NarrowDecimals narrowValues = NarrowDecimals.findValues(input, 0, rowCount);
        if (narrowValues != null && narrowValues.getScale() == scale) {
            return narrowValues.toVector(input.nulls());
        }
        UnboxedDecimals decimals = unboxValues(input, 0, rowCount);
        if (decimals == null) {
            return null;
        }
        long[] results = new long[rowCount];
        Decimal128 value = new Decimal128();
        for (int row = 0; row < rowCount; row++) {
            value.loadValue(decimals, row);
            if (!value.tryRound(scale) || !value.isNarrow()) {
                return null;
            }
            results[row] = value.getLow();
        }
        return new LongVector(results, input.nulls(), rowCount);
    }

    /** Casts to double precision. Has the parameters and the failure of unboxValues. */
    public static @Nullable FlatVector convertToDoubles(FlatVector input, int fixedScale, int rowCount) {
        UnboxedDecimals decimals = unboxValues(input, fixedScale, rowCount);
        if (decimals == null) {
            return null;
        }
        double[] results = new double[rowCount];
        for (int row = 0; row < rowCount; row++) {
            results[row] = ApproximateMath.convertToDouble(decimals, row);
        }
        return new DoubleVector(results, input.nulls(), rowCount);
    }

    /** Returns, at each of rows, a number with the sign of left minus right. Returns null if the boxed values must be compared. */
    static long @Nullable [] compareValues(ObjectVector left, ObjectVector right, int[] rows, int rowCount) {
        if (left.findDecimals() == null && right.findDecimals() == null) {
            return null;
        }
        UnboxedDecimals leftValues = left.unboxValues();
        UnboxedDecimals rightValues = right.unboxValues();
        if (leftValues == null || rightValues == null) {
            return null;
        }
        long[] orders = new long[left.size()];
        Decimal128 leftValue = new Decimal128();
        Decimal128 rightValue = new Decimal128();
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            double leftEstimate = Decimal128.approximateValue(leftValues, row);
            double difference = leftEstimate - Decimal128.approximateValue(rightValues, row);
            if (Math.abs(difference) > Math.abs(leftEstimate) * 0x1p-48) {
                orders[row] = Double.doubleToRawLongBits(difference);
                continue;
            }
            leftValue.loadValue(leftValues, row);
            rightValue.loadValue(rightValues, row);
            orders[row] = leftValue.trySubtract(rightValue)
                    ? leftValue.getSign()
                    : leftValues.getValue(row).compareTo(rightValues.getValue(row));
        }
        return orders;
    }

    /** Writes the rows on which operation fails to failedRows, which has one entry per row, and returns their count. */
    private static int applyOperation(
            Operation operation,
            UnboxedDecimals firstValues,
            UnboxedDecimals secondValues,
            boolean @Nullable [] nulls,
            UnboxedDecimals results,
            int[] failedRows) {
        Decimal128 first = new Decimal128();
        Decimal128 second = new Decimal128();
        int failedCount = 0;
        for (int row = 0; row < failedRows.length; row++) {
            if (nulls != null && nulls[row]) {
                continue;
            }
            first.loadValue(firstValues, row);
            second.loadValue(secondValues, row);
            if (operation.tryApply(first, second)) {
                first.storeValue(results, row);
            } else {
                failedRows[failedCount++] = row;
            }
        }
        return failedCount;
    }

    private static ObjectVector mergeResults(
            UnboxedDecimals results, boolean @Nullable [] nulls, int[] boxedRows, ObjectVector boxedResults) {
        int rowCount = results.scales().length;
        UnboxedDecimals unboxedResults = boxedResults.unboxValues();
        if (unboxedResults == null) {
            Object[] values = new ObjectVector(results, nulls, rowCount).values();
            for (int index = 0; index < boxedResults.size(); index++) {
                values[boxedRows[index]] = boxedResults.values()[index];
            }
            return new ObjectVector(values, nulls, rowCount);
        }
        Decimal128 value = new Decimal128();
        for (int index = 0; index < boxedResults.size(); index++) {
            value.loadValue(unboxedResults, index);
            value.storeValue(results, boxedRows[index]);
        }
        return new ObjectVector(results, nulls, rowCount);
    }

    private static UnboxedDecimals allocateValues(int rowCount) {
        EvaluationBudget.addResultBytes((long) UnboxedDecimals.BYTES_PER_VALUE * rowCount);
        return new UnboxedDecimals(rowCount);
    }
}
