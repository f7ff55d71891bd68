package io.nyala.vector;

import com.google.protobuf.ByteString;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Text or binary values as ranges of data. Ranges may overlap and come in any order, so a gather copies no bytes. */
public record BytesVector(byte[] data, int[] starts, int[] lengths, boolean @Nullable [] nulls, int size)
        implements FlatVector {
    public String getString(int row) {
        return new String(data, starts[row], lengths[row], StandardCharsets.UTF_8);
    }

    @Override
    public BytesVector gatherRows(int[] rows, int rowCount) {
        return new BytesVector(
                data,
                ArrayGather.gatherInts(starts, rows, rowCount),
                ArrayGather.gatherInts(lengths, rows, rowCount),
                ArrayGather.gatherNulls(nulls, rows, rowCount),
                rowCount);
    }

    @Override
    public BytesVector withNulls(boolean @Nullable [] newNulls) {
        return new BytesVector(data, starts, lengths, newNulls, size);
    }

    @Override
    public @Nullable Object getValue(DataType type, int row) {
        if (isNull(row)) {
            return null;
        }
        return type.kind() == TypeKind.BYTEA ? ByteString.copyFrom(data, starts[row], lengths[row]) : getString(row);
    }

    @Override
    public long getRetainedBytes() {
        return 80 + data.length + starts.length * 9L;
    }
}
