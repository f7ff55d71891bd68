package io.nyala.vector;

import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;

/** Copies the elements of each list, so the result does not keep its sources reachable. */
final class ListVectorBuilder extends VectorBuilder {
    private final VectorBuilder elements;
    private int[] starts;
    private int[] lengths;

    ListVectorBuilder(DataType type, int capacity) {
        super(type, capacity);
        elements = create(type.getElementType(), 0);
        starts = new int[capacity];
        lengths = new int[capacity];
    }

    @Override
    public ListVector build() {
        return new ListVector(elements.build(), starts, lengths, nulls, size);
    }

    @Override
    public long getRetainedBytes() {
        return capacity * 9L + elements.getRetainedBytes();
    }

    @Override
    void appendBoxed(Object value) {
        List<?> list = (List<?>) value;
        reserveRows(1);
        starts[size] = elements.size();
        lengths[size++] = list.size();
        elements.reserveRows(list.size());
        list.forEach(elements::appendValue);
    }

    @Override
    void copyValues(FlatVector source, int[] rows, int rowCount) {
        ListVector lists = (ListVector) source;
        int[] elementIndexes = lists.listElementIndexes(rows, rowCount);
        int start = elements.size();
        elements.appendRows(lists.elements(), elementIndexes, elementIndexes.length);
        for (int index = 0; index < rowCount; index++) {
            starts[size + index] = start;
            lengths[size + index] = lists.getLength(rows[index]);
            start += lengths[size + index];
        }
    }

    @Override
    void resizeArrays(int newCapacity) {
        starts = Arrays.copyOf(starts, newCapacity);
        lengths = Arrays.copyOf(lengths, newCapacity);
    }
}
