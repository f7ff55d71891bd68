package io.nyala.function.kernel;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.EvaluationBudget;
import io.nyala.function.ValueLimits;
import io.nyala.function.column.Vectors;
import io.nyala.function.text.Utf8;
import io.nyala.function.type.Padding;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Values;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.Arrays;

/** Slices, searches and concatenates arrays without boxing their elements. */
public final class ArrayKernels {
    /** An element's index, and its start and length in the result. */
    private static final long BYTES_PER_ELEMENT = 24;

    private ArrayKernels() {}

    /** Evaluates array[lower:upper]. */
    public static ListVector sliceArrays(FlatVector[] arguments, int rowCount) {
        ListVector arrays = (ListVector) arguments[0];
        boolean[] nulls = Vectors.mergeNulls(arguments, rowCount);
        int[] starts = new int[rowCount];
        int[] lengths = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            if (nulls == null || !nulls[row]) {
                int end = Math.clamp(Vectors.getLongs(arguments[2])[row], 0, arrays.lengths()[row]);
                int start = Math.clamp(Vectors.getLongs(arguments[1])[row] - 1, 0, end);
                starts[row] = arrays.starts()[row] + start;
                lengths[row] = end - start;
            }
        }
        return new ListVector(arrays.elements(), starts, lengths, nulls, rowCount);
    }

    /** Evaluates array_position(array, value [, firstPosition]). */
    public static LongVector findPositions(DataType elementType, FlatVector[] arguments, int rowCount) {
        ListVector arrays = (ListVector) arguments[0];
        FlatVector elements = removePadding(arrays.elements(), elementType);
        FlatVector values = removePadding(arguments[1], elementType);
        long[] positions = new long[rowCount];
        boolean[] nulls = new boolean[rowCount];
        for (int row = 0; row < rowCount; row++) {
            if (arguments.length > 2 && arguments[2].isNull(row) && !arrays.isNull(row)) {
                throw new NyalaException(SqlState.NULL_VALUE_NOT_ALLOWED, "initial position must not be null");
            }
            int length = arrays.getLength(row);
            EvaluationBudget.checkCancellation(length);
            int offset = arguments.length > 2 ? Math.clamp(Vectors.getLongs(arguments[2])[row] - 1, 0, length) : 0;
            while (offset < length && isDistinct(elements, arrays.starts()[row] + offset, values, row)) {
                offset++;
            }
            positions[row] = offset + 1L;
            nulls[row] = offset == length;
        }
        return new LongVector(positions, nulls, rowCount);
    }

    /** Evaluates array_remove(array, value). */
    public static ListVector removeElements(DataType elementType, FlatVector[] arguments, int rowCount) {
        ListVector arrays = (ListVector) arguments[0];
        FlatVector elements = removePadding(arrays.elements(), elementType);
        FlatVector values = removePadding(arguments[1], elementType);
        int[] indexes = allocateIndexes(countElements(arrays, rowCount));
        int[] lengths = new int[rowCount];
        int keptCount = 0;
        for (int row = 0; row < rowCount; row++) {
            EvaluationBudget.checkCancellation(arrays.getLength(row));
            int firstKept = keptCount;
            for (int index = arrays.starts()[row], end = index + arrays.getLength(row); index < end; index++) {
                indexes[keptCount] = index;
                keptCount += isDistinct(elements, index, values, row) ? 1 : 0;
            }
            lengths[row] = keptCount - firstKept;
        }
        return ListVector.ofLengths(
                arrays.elements().gatherRows(indexes, keptCount), lengths, arrays.nulls(), rowCount);
    }

    /** Returns an array of one element for each of values. */
    public static ListVector wrapElements(FlatVector values, int rowCount) {
        int[] lengths = new int[rowCount];
        Arrays.fill(lengths, 1);
        return ListVector.ofLengths(values, lengths, null, rowCount);
    }

    /** Evaluates array_cat(left, right). */
    public static ListVector concatenateArrays(DataType elementType, FlatVector left, FlatVector right, int rowCount) {
        ListVector[] operands = {(ListVector) left, (ListVector) right};
        int[] lengths = new int[rowCount];
        boolean[] nulls = new boolean[rowCount];
        for (int row = 0; row < rowCount; row++) {
            lengths[row] =
                    ValueLimits.checkElementCount((long) operands[0].getLength(row) + operands[1].getLength(row));
            nulls[row] = left.isNull(row) && right.isNull(row);
        }
        int[] indexes = allocateIndexes(countElements(operands[0], rowCount) + countElements(operands[1], rowCount));
        VectorBuilder elements = VectorBuilder.create(elementType, indexes.length);
        int[] nextIndexes = new int[operands.length];
        for (int side = 0; side < operands.length; side++) {
            EvaluationBudget.addCopiedRows(operands[side], RowRanges.getSequence(rowCount), rowCount);
            nextIndexes[side] = elements.size();
            elements.appendVector(operands[side].compactElements(rowCount).elements());
        }
        for (int row = 0, position = 0; row < rowCount; row++) {
            for (int side = 0; side < operands.length; side++) {
                for (int end = position + operands[side].getLength(row); position < end; position++) {
                    indexes[position] = nextIndexes[side]++;
                }
            }
        }
        return ListVector.ofLengths(elements.build().gatherRows(indexes, indexes.length), lengths, nulls, rowCount);
    }

    private static long countElements(ListVector arrays, int rowCount) {
        long elementCount = 0;
        for (int row = 0; row < rowCount; row++) {
            elementCount += arrays.getLength(row);
        }
        return elementCount;
    }

    private static int[] allocateIndexes(long elementCount) {
        EvaluationBudget.addResultBytes(BYTES_PER_ELEMENT * elementCount);
        return new int[VectorBuilder.getGrownCapacity(0, elementCount)];
    }

    private static FlatVector removePadding(FlatVector values, DataType type) {
        return Padding.holdsPadding(type) ? Padding.removeVectorPadding(values, type) : values;
    }

    private static boolean isDistinct(FlatVector elements, int index, FlatVector values, int row) {
        // One type test replaces several virtual calls per element.
        if (elements instanceof BytesVector texts
                && values instanceof BytesVector other
                && texts.nulls() == null
                && other.nulls() == null) {
            int length = texts.lengths()[index];
            return length != other.lengths()[row]
                    || !Utf8.areEqual(texts.data(), texts.starts()[index], other.data(), other.starts()[row], length);
        }
        boolean isNull = elements.isNull(index);
        return isNull != values.isNull(row) || (!isNull && Values.compareRows(elements, index, values, row) != 0);
    }
}
