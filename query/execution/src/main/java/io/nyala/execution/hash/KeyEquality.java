package io.nyala.execution.hash;

import io.nyala.execution.batch.Batches;
import io.nyala.function.column.Vectors;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.LongVector;
import io.nyala.vector.NestedVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.Values;
import io.nyala.vector.Vector;

/** Compares keys as GROUP BY does: NULL equals NULL, NaN equals NaN, and -0 equals 0. */
public final class KeyEquality {
    private KeyEquality() {}

    /**
     * Compares left at leftRows[i] with right at rightRows[i], for i below pairCount, and sets isDifferent[i] where a
     * column differs. Returns whether it set any.
     */
    public static boolean markDifferences(
            Vector[] left, int[] leftRows, Vector[] right, int[] rightRows, int pairCount, boolean[] isDifferent) {
        boolean hasDifference = false;
        for (int column = 0; column < left.length; column++) {
            FlatVector leftValues = Batches.getValues(left[column]);
            FlatVector rightValues = Batches.getValues(right[column]);
            int[] leftIndexes = Batches.getValueIndexes(left[column], leftRows, pairCount);
            int[] rightIndexes = Batches.getValueIndexes(right[column], rightRows, pairCount);
            boolean hasNulls = leftValues.nulls() != null || rightValues.nulls() != null;
            hasDifference |= switch (leftValues) {
                case LongVector longs
                when !hasNulls ->
                    markLongs(longs, leftIndexes, (LongVector) rightValues, rightIndexes, pairCount, isDifferent);
                case LongVector longs ->
                    markNullableLongs(
                            longs, leftIndexes, (LongVector) rightValues, rightIndexes, pairCount, isDifferent);
                case DoubleVector doubles
                when !hasNulls ->
                    markDoubles(
                            doubles.values(),
                            leftIndexes,
                            ((DoubleVector) rightValues).values(),
                            rightIndexes,
                            pairCount,
                            isDifferent);
                case BytesVector strings ->
                    markStrings(strings, leftIndexes, (BytesVector) rightValues, rightIndexes, pairCount, isDifferent);
                default -> markValues(leftValues, leftIndexes, rightValues, rightIndexes, pairCount, isDifferent);
            };
        }
        return hasDifference;
    }

    public static boolean equalRows(Vector[] left, int leftRow, Vector[] right, int rightRow) {
        for (int column = 0; column < left.length; column++) {
            int leftIndex = Batches.getValueIndex(left[column], leftRow);
            int rightIndex = Batches.getValueIndex(right[column], rightRow);
            if (!equalValues(
                    Batches.getValues(left[column]), leftIndex, Batches.getValues(right[column]), rightIndex)) {
                return false;
            }
        }
        return true;
    }

    private static boolean markLongs(
            LongVector left, int[] leftRows, LongVector right, int[] rightRows, int pairCount, boolean[] isDifferent) {
        long[] leftValues = left.values();
        long[] rightValues = right.values();
        boolean hasDifference = false;
        for (int pair = 0; pair < pairCount; pair++) {
            if (leftValues[leftRows[pair]] != rightValues[rightRows[pair]]) {
                isDifferent[pair] = true;
                hasDifference = true;
            }
        }
        return hasDifference;
    }

    private static boolean markDoubles(
            double[] left, int[] leftRows, double[] right, int[] rightRows, int pairCount, boolean[] isDifferent) {
        boolean hasDifference = false;
        for (int pair = 0; pair < pairCount; pair++) {
            double leftValue = left[leftRows[pair]];
            double rightValue = right[rightRows[pair]];
            if (leftValue != rightValue && Values.compareDoubles(leftValue, rightValue) != 0) {
                isDifferent[pair] = true;
                hasDifference = true;
            }
        }
        return hasDifference;
    }

    private static boolean markNullableLongs(
            LongVector left, int[] leftRows, LongVector right, int[] rightRows, int pairCount, boolean[] isDifferent) {
        boolean hasDifference = false;
        for (int pair = 0; pair < pairCount; pair++) {
            int leftNull = left.isNull(leftRows[pair]) ? 1 : 0;
            int rightNull = right.isNull(rightRows[pair]) ? 1 : 0;
            long difference = left.values()[leftRows[pair]] ^ right.values()[rightRows[pair]];
            if (((difference & (leftNull - 1L)) | (leftNull ^ rightNull)) != 0) {
                isDifferent[pair] = true;
                hasDifference = true;
            }
        }
        return hasDifference;
    }

    private static boolean markStrings(
            BytesVector left,
            int[] leftRows,
            BytesVector right,
            int[] rightRows,
            int pairCount,
            boolean[] isDifferent) {
        Vectors.prefetchStrings(right, rightRows, pairCount);
        boolean hasDifference = false;
        for (int pair = 0; pair < pairCount; pair++) {
            boolean isNull = left.isNull(leftRows[pair]);
            if (isNull != right.isNull(rightRows[pair])
                    || (!isNull && !equalStrings(left, leftRows[pair], right, rightRows[pair]))) {
                isDifferent[pair] = true;
                hasDifference = true;
            }
        }
        return hasDifference;
    }

    private static boolean markValues(
            FlatVector left, int[] leftRows, FlatVector right, int[] rightRows, int pairCount, boolean[] isDifferent) {
        boolean hasDifference = false;
        for (int pair = 0; pair < pairCount; pair++) {
            if (!equalValues(left, leftRows[pair], right, rightRows[pair])) {
                isDifferent[pair] = true;
                hasDifference = true;
            }
        }
        return hasDifference;
    }

    private static boolean equalValues(FlatVector left, int leftRow, FlatVector right, int rightRow) {
        if (left instanceof LongVector leftLongs && right instanceof LongVector rightLongs) {
            boolean isNull = leftLongs.isNull(leftRow);
            return isNull == rightLongs.isNull(rightRow)
                    && (isNull || leftLongs.values()[leftRow] == rightLongs.values()[rightRow]);
        }
        if (left.isNull(leftRow) || right.isNull(rightRow)) {
            return left.isNull(leftRow) == right.isNull(rightRow);
        }
        return switch (left) {
            case BytesVector vector -> equalStrings(vector, leftRow, (BytesVector) right, rightRow);
            case DoubleVector vector ->
                Values.compareDoubles(vector.values()[leftRow], ((DoubleVector) right).values()[rightRow]) == 0;
            case Int128Vector vector ->
                vector.low()[leftRow] == ((Int128Vector) right).low()[rightRow]
                        && vector.getHigh(leftRow) == ((Int128Vector) right).getHigh(rightRow);
            case ObjectVector vector -> vector.compareRows(leftRow, (ObjectVector) right, rightRow) == 0;
            case NestedVector _ -> Values.compareRows(left, leftRow, right, rightRow) == 0;
            case LongVector _ ->
                throw new IllegalArgumentException("a LongVector is compared with " + right.getClass());
        };
    }

    private static boolean equalStrings(BytesVector left, int leftRow, BytesVector right, int rightRow) {
        int length = left.lengths()[leftRow];
        return length == right.lengths()[rightRow]
                && KeyHasher.equalBytes(
                        left.data(), left.starts()[leftRow], right.data(), right.starts()[rightRow], length);
    }
}
