package io.nyala.vector;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Appends values of one type to growing arrays. Confined to one thread. */
public abstract sealed class VectorBuilder
        permits LongVectorBuilder,
                DoubleVectorBuilder,
                Int128VectorBuilder,
                BytesVectorBuilder,
                ObjectVectorBuilder,
                ListVectorBuilder,
                StructVectorBuilder {
    final DataType type;
    int size;
    int capacity;
    boolean @Nullable [] nulls;

    VectorBuilder(DataType type, int capacity) {
        this.type = type;
        this.capacity = capacity;
    }

    public static VectorBuilder create(DataType type, int initialCapacity) {
        return switch (type.getPhysicalType()) {
            case LONG -> new LongVectorBuilder(type, initialCapacity);
            case DOUBLE -> new DoubleVectorBuilder(type, initialCapacity);
            case INT128 -> new Int128VectorBuilder(type, initialCapacity);
            case BYTES -> new BytesVectorBuilder(type, initialCapacity);
            case OBJECT -> new ObjectVectorBuilder(type, initialCapacity);
            case LIST -> new ListVectorBuilder(type, initialCapacity);
            case STRUCT -> new StructVectorBuilder(type, initialCapacity);
        };
    }

    public final int size() {
        return size;
    }

    /** Whether one value may take any number of bytes. */
    public final boolean hasVariableWidth() {
        return this instanceof BytesVectorBuilder || !type.children().isEmpty();
    }

    public void appendNull() {
        reserveRows(1);
        getOrCreateNulls()[size++] = true;
    }

    /** Appends a boxed value. A numeric must be exact at the type's scale. */
    public final void appendValue(@Nullable Object value) {
        if (value == null) {
            appendNull();
        } else {
            appendBoxed(value);
        }
    }

    public final void appendVector(Vector source) {
        switch (source) {
            case DictionaryVector vector -> appendFlatRows(vector.dictionary(), vector.ids(), vector.size());
            case ConstantVector vector -> appendFlatRows(vector.value(), new int[vector.size()], vector.size());
            case FlatVector vector -> appendFlatRows(vector, RowRanges.getSequence(vector.size()), vector.size());
        }
    }

    /** Appends the rows of source at rows[0..rowCount). */
    public final void appendRows(Vector source, int[] rows, int rowCount) {
        if (source instanceof FlatVector vector) {
            appendFlatRows(vector, rows, rowCount);
        } else {
            appendVector(source.gatherRows(rows, rowCount));
        }
    }

    /** Returns the rows so far without copying. Later appends do not change the returned vector. */
    public abstract FlatVector build();

    public abstract long getRetainedBytes();

    abstract void appendBoxed(Object value);

    /** Copies values to index size onward; capacity is already reserved. */
    abstract void copyValues(FlatVector source, int[] rows, int rowCount);

    abstract void resizeArrays(int newCapacity);

    final void reserveRows(int rowCount) {
        if (rowCount > capacity - size) {
            capacity = getGrownCapacity(capacity, (long) size + rowCount);
            resizeArrays(capacity);
            nulls = nulls == null ? null : Arrays.copyOf(nulls, capacity);
        }
    }

    public static int getGrownCapacity(int oldCapacity, long requiredCapacity) {
        int maxCapacity = Integer.MAX_VALUE - 16;
        if (requiredCapacity > maxCapacity) {
            throw new NyalaException(
                    SqlState.OUT_OF_MEMORY, "out of memory: one column of an intermediate result exceeds 2 GiB");
        }
        return Math.clamp(oldCapacity * 2L, (int) requiredCapacity, maxCapacity);
    }

    private void appendFlatRows(FlatVector source, int[] rows, int rowCount) {
        reserveRows(rowCount);
        copyValues(source, rows, rowCount);
        boolean[] sourceNulls = ArrayGather.gatherNulls(source.nulls(), rows, rowCount);
        if (sourceNulls != null) {
            System.arraycopy(sourceNulls, 0, getOrCreateNulls(), size, rowCount);
        }
        size += rowCount;
    }

    private boolean[] getOrCreateNulls() {
        if (nulls == null) {
            nulls = new boolean[capacity];
        }
        return nulls;
    }
}
