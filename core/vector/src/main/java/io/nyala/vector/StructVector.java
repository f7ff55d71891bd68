package io.nyala.vector;

import io.nyala.vector.type.DataType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Structs or records as one vector of size rows per field. The fields of a NULL row are unspecified. */
public record StructVector(FlatVector[] fields, boolean @Nullable [] nulls, int size) implements NestedVector {
    /** Returns the field at fieldIndex, which is NULL wherever the struct is. */
    public FlatVector getField(int fieldIndex) {
        FlatVector field = fields[fieldIndex];
        if (nulls == null) {
            return field;
        }
        boolean[] fieldNulls = field.nulls();
        return field.withNulls(fieldNulls == null ? nulls : ArrayGather.combineMasks(nulls, fieldNulls, size));
    }

    @Override
    public StructVector gatherRows(int[] rows, int rowCount) {
        FlatVector[] result = new FlatVector[fields.length];
        Arrays.setAll(result, index -> fields[index].gatherRows(rows, rowCount));
        return new StructVector(result, ArrayGather.gatherNulls(nulls, rows, rowCount), rowCount);
    }

    @Override
    public StructVector withNulls(boolean @Nullable [] newNulls) {
        return new StructVector(fields, newNulls, size);
    }

    @Override
    public @Nullable Object getValue(DataType type, int row) {
        if (isNull(row)) {
            return null;
        }
        Object[] values = new Object[fields.length];
        Arrays.setAll(values, index -> fields[index].getValue(type.children().get(index), row));
        return Arrays.asList(values);
    }

    @Override
    public long getRetainedBytes() {
        long byteCount = 48L + size;
        for (FlatVector field : fields) {
            byteCount += field.getRetainedBytes();
        }
        return byteCount;
    }

    @Override
    public long estimateCopyBytes(int firstRow, int rowCount) {
        long byteCount = rowCount;
        for (FlatVector field : fields) {
            byteCount += NestedValues.estimateCopyBytes(field, firstRow, rowCount);
        }
        return byteCount;
    }
}
