package io.nyala.function.kernel;

import static java.util.Objects.requireNonNull;

import io.nyala.function.column.Vectors;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.number.Floats;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowBitmaps;
import io.nyala.vector.RowRanges;
import io.nyala.vector.kernel.Kernels;
import io.nyala.vector.type.PhysicalType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tests 64-bit values against an inclusive range with one subtraction and no branch. Every comparison of an integer,
 * date, timestamp, short numeric or float with a constant is such a range or its complement.
 */
public record RangeTest(long min, long max, boolean isNegated) implements ValueTest {
    /** Returns the test for "value operator constant", or null if the values of type have no 64-bit sort key. */
    public static @Nullable RangeTest findTest(ComparisonOperator operator, Literal constant) {
        PhysicalType physicalType = constant.type().getPhysicalType();
        if (constant.value() == null
                || ComparisonKernels.isNullSafe(operator)
                || (physicalType != PhysicalType.LONG && physicalType != PhysicalType.DOUBLE)) {
            return null;
        }
        FlatVector vector =
                ConstantVector.of(constant.type(), constant.value(), 1).value();
        long key = requireNonNull(ComparisonKernels.findSortKeys(vector, RowRanges.getSequence(1), 1))[0];
        return switch (operator) {
            case LESS ->
                key == Long.MIN_VALUE ? new RangeTest(1, 0, false) : new RangeTest(Long.MIN_VALUE, key - 1, false);
            case LESS_OR_EQUAL -> new RangeTest(Long.MIN_VALUE, key, false);
            case GREATER ->
                key == Long.MAX_VALUE ? new RangeTest(1, 0, false) : new RangeTest(key + 1, Long.MAX_VALUE, false);
            case GREATER_OR_EQUAL -> new RangeTest(key, Long.MAX_VALUE, false);
            default -> new RangeTest(key, key, operator == ComparisonOperator.NOT_EQUAL);
        };
    }

    /** Neither test may be negated. */
    public RangeTest intersectRange(RangeTest other) {
        return new RangeTest(/* min= */ Math.max(min, other.min), /* max= */ Math.min(max, other.max), false);
    }

    @Override
    public int selectRows(FlatVector values, int[] rows, int rowCount, int[] selectedRows) {
        if (values instanceof LongVector longs && rowCount == values.size() && rowCount >= Long.SIZE) {
            long[] bits = new long[RowBitmaps.getWordCount(rowCount)];
            matchRows(longs.values(), rowCount, bits);
            return Kernels.getActive().selectRows(bits, rowCount, selectedRows);
        } else if (min > max || isFull()) {
            System.arraycopy(rows, 0, selectedRows, 0, rowCount);
            return isFull() != isNegated ? rowCount : 0;
        }
        // The loops need a width below 2^63. If the range is wider, its complement modulo 2^64 is not.
        boolean usesComplement = max - min < 0;
        long start = usesComplement ? max + 1 : min;
        long width = usesComplement ? min - 1 - start : max - min;
        int flip = usesComplement == isNegated ? 1 : 0;
        if (values instanceof DoubleVector doubles) {
            return selectDoubles(doubles.values(), start, width, flip, rows, rowCount, selectedRows);
        }
        return selectLongs(Vectors.getLongs(values), start, width, flip, rows, rowCount, selectedRows);
    }

    /** Fills a bitmap of RowBitmaps with the result for each of the first rowCount values. */
    public void matchRows(long[] values, int rowCount, long[] bits) {
        if (min > max || isFull()) {
            Arrays.fill(bits, 0, RowBitmaps.getWordCount(rowCount), 0);
        } else {
            Kernels.getActive().matchRange(values, rowCount, min, max - min, bits);
        }
        if (isFull() != isNegated) {
            RowBitmaps.invertBits(bits, rowCount);
        }
    }

    private boolean isFull() {
        return min == Long.MIN_VALUE && max == Long.MAX_VALUE;
    }

    /** Returns 0 if value - start is between 0 and width, and 1 otherwise. */
    private static int testOutside(long value, long start, long width) {
        long offset = value - start;
        return (int) ((offset | (width - offset)) >>> 63);
    }

    private static int selectLongs(
            long[] values, long start, long width, int flip, int[] rows, int rowCount, int[] selectedRows) {
        int selectedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            selectedRows[selectedCount] = row;
            selectedCount += testOutside(values[row], start, width) ^ flip;
        }
        return selectedCount;
    }

    private static int selectDoubles(
            double[] values, long start, long width, int flip, int[] rows, int rowCount, int[] selectedRows) {
        int selectedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            selectedRows[selectedCount] = row;
            selectedCount += testOutside(Floats.getSortKey(values[row]), start, width) ^ flip;
        }
        return selectedCount;
    }
}
