package io.nyala.function.kernel;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.column.Vectors;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.number.Floats;
import io.nyala.function.text.Utf8;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.NestedVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.Values;
import org.jspecify.annotations.Nullable;

/** Compares two vectors of one type row by row. */
public final class ComparisonKernels {
    private ComparisonKernels() {}

    /** Whether operator is true for operands that are not NULL and whose comparison has the sign of order. */
    public static boolean acceptsOrder(ComparisonOperator operator, int order) {
        return switch (operator) {
            case EQUAL, NOT_DISTINCT -> order == 0;
            case NOT_EQUAL, DISTINCT -> order != 0;
            case LESS -> order < 0;
            case LESS_OR_EQUAL -> order <= 0;
            case GREATER -> order > 0;
            case GREATER_OR_EQUAL -> order >= 0;
        };
    }

    public static boolean isNullSafe(ComparisonOperator operator) {
        return operator == ComparisonOperator.DISTINCT || operator == ComparisonOperator.NOT_DISTINCT;
    }

    /** Writes to selectedRows, which may be rows, those of rows where the comparison is true. Returns their count. */
    public static int selectRows(
            ComparisonOperator operator,
            FlatVector left,
            FlatVector right,
            int[] rows,
            int rowCount,
            int[] selectedRows) {
        if (isNullSafe(operator) && (left.nulls() != null || right.nulls() != null)) {
            return selectNullSafe(operator, left, right, rows, rowCount, selectedRows);
        }
        long[] leftValues = findSortKeys(left, rows, rowCount);
        long[] rightValues = findSortKeys(right, rows, rowCount);
        if (left instanceof ObjectVector objects) {
            leftValues = UnboxedDecimalKernels.compareValues(objects, (ObjectVector) right, rows, rowCount);
            rightValues = leftValues == null ? null : new long[leftValues.length];
        }
        int selectedCount;
        if (leftValues != null && rightValues != null) {
            selectedCount = switch (operator) {
                case EQUAL, NOT_DISTINCT -> selectUnequal(leftValues, rightValues, 1, rows, rowCount, selectedRows);
                case NOT_EQUAL, DISTINCT -> selectUnequal(leftValues, rightValues, 0, rows, rowCount, selectedRows);
                case LESS -> selectLess(leftValues, rightValues, 0, rows, rowCount, selectedRows);
                case GREATER_OR_EQUAL -> selectLess(leftValues, rightValues, 1, rows, rowCount, selectedRows);
                case GREATER -> selectLess(rightValues, leftValues, 0, rows, rowCount, selectedRows);
                case LESS_OR_EQUAL -> selectLess(rightValues, leftValues, 1, rows, rowCount, selectedRows);
            };
        } else {
            selectedCount = selectByOrder(operator, left, right, rows, rowCount, selectedRows);
        }
        return Vectors.removeNulls(
                right.nulls(), selectedRows, Vectors.removeNulls(left.nulls(), selectedRows, selectedCount));
    }

    /** Orders the entries of two vectors of one class. */
    public static int compareRows(FlatVector left, int leftRow, FlatVector right, int rightRow) {
        if (left instanceof BytesVector bytes) {
            BytesVector other = (BytesVector) right;
            int length = bytes.lengths()[leftRow];
            int order = Long.signum(Utf8.readOrderedPrefix(bytes.data(), bytes.starts()[leftRow], length)
                    - Utf8.readOrderedPrefix(other.data(), other.starts()[rightRow], other.lengths()[rightRow]));
            if (order != 0 || length < Long.BYTES) {
                return order;
            }
            EvaluationBudget.checkCancellation(length);
        } else if (left instanceof NestedVector) {
            EvaluationBudget.checkCancellation();
        }
        return Values.compareRows(left, leftRow, right, rightRow);
    }

    /** Returns longs that are ordered like the entries of vector at rows, or null if its class has none. */
    public static long @Nullable [] findSortKeys(FlatVector vector, int[] rows, int rowCount) {
        if (!(vector instanceof DoubleVector doubles)) {
            return Vectors.findLongs(vector);
        }
        double[] values = doubles.values();
        long[] keys = new long[vector.size()];
        for (int index = 0; index < rowCount; index++) {
            keys[rows[index]] = Floats.getSortKey(values[rows[index]]);
        }
        return keys;
    }

    private static int selectUnequal(
            long[] left, long[] right, int flip, int[] rows, int rowCount, int[] selectedRows) {
        int selectedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            long difference = left[row] ^ right[row];
            selectedRows[selectedCount] = row;
            selectedCount += (int) ((difference | -difference) >>> 63) ^ flip;
        }
        return selectedCount;
    }

    private static int selectLess(long[] left, long[] right, int flip, int[] rows, int rowCount, int[] selectedRows) {
        int selectedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            long difference = left[row] - right[row];
            long overflow = (left[row] ^ right[row]) & (difference ^ left[row]);
            selectedRows[selectedCount] = row;
            selectedCount += (int) ((difference ^ overflow) >>> 63) ^ flip;
        }
        return selectedCount;
    }

    private static int selectByOrder(
            ComparisonOperator operator,
            FlatVector left,
            FlatVector right,
            int[] rows,
            int rowCount,
            int[] selectedRows) {
        int[] incrementsByOrder = new int[3];
        for (int order = -1; order <= 1; order++) {
            incrementsByOrder[order + 1] = acceptsOrder(operator, order) ? 1 : 0;
        }
        int selectedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            selectedRows[selectedCount] = row;
            selectedCount += incrementsByOrder[Integer.signum(compareRows(left, row, right, row)) + 1];
        }
        return selectedCount;
    }

    private static int selectNullSafe(
            ComparisonOperator operator,
            FlatVector left,
            FlatVector right,
            int[] rows,
            int rowCount,
            int[] selectedRows) {
        int selectedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            int order = left.isNull(row) || right.isNull(row)
                    ? Boolean.compare(left.isNull(row), right.isNull(row))
                    : compareRows(left, row, right, row);
            selectedRows[selectedCount] = row;
            selectedCount += acceptsOrder(operator, order) ? 1 : 0;
        }
        return selectedCount;
    }
}
