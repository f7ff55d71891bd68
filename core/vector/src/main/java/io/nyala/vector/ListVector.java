package io.nyala.vector;

import io.nyala.vector.type.DataType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Arrays or maps as ranges of elements. Ranges may overlap and come in any order, so a gather copies no element. The
 * elements of a map are a StructVector of keys and values, without NULL rows.
 */
public record ListVector(FlatVector elements, int[] starts, int[] lengths, boolean @Nullable [] nulls, int size)
        implements NestedVector {
    /** Creates size lists whose ranges follow each other from element 0. */
    public static ListVector ofLengths(FlatVector elements, int[] lengths, boolean @Nullable [] nulls, int size) {
        int[] starts = new int[size];
        for (int row = 1; row < size; row++) {
            starts[row] = starts[row - 1] + lengths[row - 1];
        }
        return new ListVector(elements, starts, lengths, nulls, size);
    }

    /** Returns 0 for a NULL row. */
    public int getLength(int row) {
        return nulls != null && nulls[row] ? 0 : lengths[row];
    }

    /** Returns lists of the same shape. newElements has one row per row of elements. */
    public ListVector withElements(FlatVector newElements) {
        return new ListVector(newElements, starts, lengths, nulls, size);
    }

    /** Whether the ranges follow each other and cover the elements, and NULL has length 0. */
    public boolean isCompact() {
        long elementCount = 0;
        int differences = 0;
        for (int row = 0; row < size; row++) {
            differences |=
                    (getLength(row) ^ lengths[row]) | ((starts[row] ^ (int) elementCount) & (-lengths[row] >> 31));
            elementCount += lengths[row];
        }
        return differences == 0 && elementCount == elements.size();
    }

    /** Returns the first rowCount lists in a vector that isCompact. */
    public ListVector compactElements(int rowCount) {
        if (rowCount == size && isCompact()) {
            return this;
        }
        int[] newLengths = new int[rowCount];
        Arrays.setAll(newLengths, this::getLength);
        int[] indexes = listElementIndexes(RowRanges.getSequence(rowCount), rowCount);
        return ofLengths(elements.gatherRows(indexes, indexes.length), newLengths, nulls, rowCount);
    }

    /** Returns the index of each element of the lists at rows[0..rowCount), in order. */
    int[] listElementIndexes(int[] rows, int rowCount) {
        long elementCount = 0;
        for (int index = 0; index < rowCount; index++) {
            elementCount += getLength(rows[index]);
        }
        int[] indexes = new int[VectorBuilder.getGrownCapacity(0, elementCount)];
        for (int index = 0, position = 0; index < rowCount; index++) {
            int start = starts[rows[index]];
            int length = getLength(rows[index]);
            for (int offset = 0; offset < length; offset++) {
                indexes[position++] = start + offset;
            }
        }
        return indexes;
    }

    /** Returns the elements at indexes[0..count), with NULL for a negative index. Overwrites the negative indexes. */
    public FlatVector gatherElements(DataType elementType, int[] indexes, int count) {
        if (elements.size() == 0) {
            return ConstantVector.of(elementType, null, count).toFlat();
        }
        int signs = 0;
        for (int index = 0; index < count; index++) {
            signs |= indexes[index];
        }
        if (signs >= 0) {
            return elements.gatherRows(indexes, count);
        }
        boolean[] isAbsent = new boolean[count];
        for (int index = 0; index < count; index++) {
            isAbsent[index] = indexes[index] < 0;
            indexes[index] = Math.max(indexes[index], 0);
        }
        FlatVector values = elements.gatherRows(indexes, count);
        boolean[] valueNulls = values.nulls();
        return values.withNulls(valueNulls == null ? isAbsent : ArrayGather.combineMasks(isAbsent, valueNulls, count));
    }

    @Override
    public ListVector gatherRows(int[] rows, int rowCount) {
        return new ListVector(
                elements,
                ArrayGather.gatherInts(starts, rows, rowCount),
                ArrayGather.gatherInts(lengths, rows, rowCount),
                ArrayGather.gatherNulls(nulls, rows, rowCount),
                rowCount);
    }

    @Override
    public ListVector withNulls(boolean @Nullable [] newNulls) {
        return new ListVector(elements, starts, lengths, newNulls, size);
    }

    @Override
    public @Nullable Object getValue(DataType type, int row) {
        if (isNull(row)) {
            return null;
        }
        DataType elementType = type.getElementType();
        Object[] values = new Object[lengths[row]];
        Arrays.setAll(values, offset -> elements.getValue(elementType, starts[row] + offset));
        return Arrays.asList(values);
    }

    @Override
    public long getRetainedBytes() {
        return 80 + starts.length * 9L + elements.getRetainedBytes();
    }

    @Override
    public long estimateCopyBytes(int firstRow, int rowCount) {
        long byteCount = 9L * rowCount;
        for (int row = firstRow, endRow = firstRow + rowCount; row < endRow; ) {
            int start = starts[row];
            int end = start + getLength(row++);
            while (row < endRow && starts[row] == end) {
                end += getLength(row++);
            }
            byteCount += NestedValues.estimateCopyBytes(elements, start, end - start);
        }
        return byteCount;
    }
}
