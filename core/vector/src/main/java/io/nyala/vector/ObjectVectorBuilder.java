package io.nyala.vector;

import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Keeps numerics unboxed for as long as all appended vectors are. */
public final class ObjectVectorBuilder extends VectorBuilder {
    private Object[] values;
    private long valueBytes;
    /** If not null, it holds all rows, and values is unused. */
    private @Nullable UnboxedDecimals decimals;
    /** A caller that alternates between appending and building would otherwise box all rows each time. */
    private boolean hasBuilt;

    public ObjectVectorBuilder(DataType type, int capacity) {
        super(type, capacity);
        values = new Object[capacity];
    }

    @Override
    public ObjectVector build() {
        if (hasBuilt) {
            boxValues();
        }
        hasBuilt = true;
        return decimals != null ? new ObjectVector(decimals, nulls, size) : new ObjectVector(values, nulls, size);
    }

    @Override
    public long getRetainedBytes() {
        return decimals != null ? (long) capacity * ObjectVector.UNBOXED_VALUE_BYTES : capacity * 5L + valueBytes;
    }

    @Override
    void appendBoxed(Object value) {
        boxValues();
        reserveRows(1);
        values[size++] = value;
        valueBytes += ObjectVector.estimateValueBytes(value);
    }

    @Override
    void copyValues(FlatVector source, int[] rows, int rowCount) {
        ObjectVector objects = (ObjectVector) source;
        // A constant, such as that of an ELSE, is always boxed.
        UnboxedDecimals sourceDecimals = valueBytes > 0 || hasBuilt || type.kind() != TypeKind.NUMERIC
                ? null
                : objects.size() == 1 ? objects.unboxValues() : objects.findDecimals();
        if (sourceDecimals == null) {
            boxValues();
            copyBoxedValues(objects.values(), rows, rowCount);
            return;
        }
        UnboxedDecimals target = decimals != null ? decimals : new UnboxedDecimals(capacity);
        for (int index = 0; index < rowCount; index++) {
            target.low()[size + index] = sourceDecimals.low()[rows[index]];
            target.high()[size + index] = sourceDecimals.high()[rows[index]];
            target.scales()[size + index] = sourceDecimals.scales()[rows[index]];
        }
        decimals = target;
    }

    @Override
    void resizeArrays(int newCapacity) {
        values = Arrays.copyOf(values, newCapacity);
        decimals = decimals == null ? null : decimals.copyRange(0, newCapacity);
    }

    private void boxValues() {
        if (decimals != null) {
            for (int row = 0; row < size; row++) {
                values[row] = decimals.getValue(row);
                valueBytes += ObjectVector.estimateValueBytes(values[row]);
            }
            decimals = null;
        }
    }

    private void copyBoxedValues(Object[] source, int[] rows, int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            values[size + index] = source[rows[index]];
            valueBytes += ObjectVector.estimateValueBytes(source[rows[index]]);
        }
    }
}
