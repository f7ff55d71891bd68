package io.nyala.function.kernel;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.column.Vectors;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.StructVector;
import io.nyala.vector.Values;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.Arrays;

/** Builds and takes apart arrays, structs and maps without boxing. */
public final class NestedKernels {
    private NestedKernels() {}

    /** Returns, for each row, the array of all arguments. */
    public static ListVector buildArrays(DataType elementType, FlatVector[] arguments, int rowCount) {
        EvaluationBudget.addResultBytes(24L * rowCount * arguments.length);
        int elementCount = Math.multiplyExact(rowCount, arguments.length);
        VectorBuilder concatenation = VectorBuilder.create(elementType, elementCount);
        int[] indexes = new int[elementCount];
        for (int offset = 0; offset < arguments.length; offset++) {
            EvaluationBudget.addCopiedRows(arguments[offset], RowRanges.getSequence(rowCount), rowCount);
            concatenation.appendRows(arguments[offset], RowRanges.getSequence(rowCount), rowCount);
            for (int row = 0; row < rowCount; row++) {
                indexes[row * arguments.length + offset] = offset * rowCount + row;
            }
        }
        int[] lengths = new int[rowCount];
        Arrays.fill(lengths, arguments.length);
        return ListVector.ofLengths(concatenation.build().gatherRows(indexes, elementCount), lengths, null, rowCount);
    }

    public static StructVector buildStructs(FlatVector[] arguments, int rowCount) {
        FlatVector[] fields = new FlatVector[arguments.length];
        Arrays.setAll(fields, index -> Vectors.truncateVector(arguments[index], rowCount));
        return new StructVector(fields, null, rowCount);
    }

    /** Returns a field of the structs in vector, which has type. Arrays and maps around those structs keep their shape. */
    public static FlatVector selectField(FlatVector vector, DataType type, int fieldIndex) {
        if (!(vector instanceof ListVector lists)) {
            return ((StructVector) vector).getField(fieldIndex);
        } else if (type.kind() == TypeKind.ARRAY) {
            return lists.withElements(selectField(lists.elements(), type.getElementType(), fieldIndex));
        }
        FlatVector[] entries = ((StructVector) lists.elements()).fields().clone();
        entries[1] = selectField(entries[1], type.getValueType(), fieldIndex);
        return lists.withElements(
                new StructVector(entries, null, lists.elements().size()));
    }

    /** Evaluates array[index]. */
    public static FlatVector selectElements(DataType elementType, FlatVector[] arguments, int rowCount) {
        ListVector arrays = (ListVector) arguments[0];
        long[] subscripts = Vectors.getLongs(arguments[1]);
        boolean[] nulls = Vectors.mergeNulls(arguments, rowCount);
        int[] indexes = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            long offset = subscripts[row] - 1;
            int outOfRangeMask = (int) ((offset | (arrays.lengths()[row] - 1 - offset)) >> 63);
            indexes[row] = nulls != null && nulls[row] ? -1 : (arrays.starts()[row] + (int) offset) | outOfRangeMask;
        }
        return arrays.gatherElements(elementType, indexes, rowCount);
    }

    /** Evaluates map[key]. Of several entries with that key the last one counts, as in the Parquet format. */
    public static FlatVector lookUpKeys(DataType valueType, FlatVector[] arguments, int rowCount) {
        ListVector maps = (ListVector) arguments[0];
        FlatVector[] entries = ((StructVector) maps.elements()).fields();
        boolean[] nulls = Vectors.mergeNulls(arguments, rowCount);
        int[] indexes = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            int start = maps.starts()[row];
            int index = start + (nulls != null && nulls[row] ? 0 : maps.lengths()[row]) - 1;
            EvaluationBudget.checkCancellation(index - start);
            while (index >= start && !isEqualKey(entries[0], index, arguments[1], row)) {
                index--;
            }
            indexes[row] = index < start ? -1 : index;
        }
        return maps.withElements(entries[1]).gatherElements(valueType, indexes, rowCount);
    }

    /** Evaluates cardinality. */
    public static LongVector countElements(FlatVector[] arguments, int rowCount) {
        ListVector lists = (ListVector) arguments[0];
        long[] counts = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            counts[row] = lists.lengths()[row];
        }
        return new LongVector(counts, lists.nulls(), rowCount);
    }

    private static boolean isEqualKey(FlatVector keys, int index, FlatVector searchedKeys, int row) {
        return !(keys instanceof BytesVector texts
                        && texts.lengths()[index] != ((BytesVector) searchedKeys).lengths()[row])
                && Values.compareRows(keys, index, searchedKeys, row) == 0;
    }
}
