package io.nyala.parquet.write;

import io.nyala.vector.BytesVector;
import io.nyala.vector.BytesVectorBuilder;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.LongVector;
import io.nyala.vector.NestedVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one page as levels and physical values.
 *
 * @param entryCount the number of levels of each kind
 * @param repetitionLevels null unless the column is nested
 * @param definitionLevels null if every entry has a value
 * @param values those that are not NULL: a BytesVector, or a LongVector, which holds floats as their bits
 */
record PageContent(
        int rowCount,
        int entryCount,
        long @Nullable [] repetitionLevels,
        long @Nullable [] definitionLevels,
        FlatVector values) {

    static PageContent fromRows(StoredColumn column, FlatVector rows) {
        int rowCount = rows.size();
        boolean[] nulls = rows.nulls();
        if (rows instanceof NestedVector) {
            return new LevelShredder(rows).createPage(column);
        } else if (nulls == null) {
            return new PageContent(rowCount, rowCount, null, null, toPhysical(column.leafType(), rows));
        }
        long[] levels = new long[rowCount];
        int[] valueRows = new int[rowCount];
        int valueCount = 0;
        for (int row = 0; row < rowCount; row++) {
            int level = nulls[row] ? 0 : 1;
            levels[row] = level;
            valueRows[valueCount] = row;
            valueCount += level;
        }
        FlatVector values = toPhysical(column.leafType(), rows.gatherRows(valueRows, valueCount));
        return new PageContent(rowCount, rowCount, null, levels, values);
    }

    /** Returns about the size in memory, which is at least the encoded size. */
    long estimateSizeBytes() {
        long byteCount = 9L * entryCount;
        if (values instanceof BytesVector bytes) {
            for (int index = 0; index < bytes.size(); index++) {
                byteCount += bytes.lengths()[index];
            }
        }
        return byteCount;
    }

    /** Includes the unused capacity of the arrays. */
    long getRetainedBytes() {
        long levelCount = (repetitionLevels == null ? 0L : repetitionLevels.length)
                + (definitionLevels == null ? 0L : definitionLevels.length);
        return Long.BYTES * levelCount + values.getRetainedBytes();
    }

    static FlatVector toPhysical(DataType type, FlatVector values) {
        if (values instanceof LongVector || (values instanceof BytesVector && type.kind() != TypeKind.UUID)) {
            return values;
        } else if (values instanceof DoubleVector doubles) {
            long[] bits = new long[values.size()];
            for (int row = 0; row < bits.length; row++) {
                bits[row] = type.kind() == TypeKind.REAL
                        ? Float.floatToRawIntBits((float) doubles.values()[row])
                        : Double.doubleToRawLongBits(doubles.values()[row]);
            }
            return new LongVector(bits, null, bits.length);
        }
        BytesVectorBuilder builder = new BytesVectorBuilder(DataType.BYTEA, values.size());
        for (int row = 0; row < values.size(); row++) {
            byte[] bytes = encodeValue(values, row);
            builder.appendBytes(bytes, 0, bytes.length);
        }
        return builder.build();
    }

    private static byte[] encodeValue(FlatVector values, int row) {
        ByteBuffer bytes = ByteBuffer.allocate(16);
        if (values instanceof Int128Vector numbers) {
            return bytes.putLong(numbers.getHigh(row))
                    .putLong(numbers.low()[row])
                    .array();
        } else if (values instanceof BytesVector text) {
            UUID uuid = UUID.fromString(text.getString(row));
            return bytes.putLong(uuid.getMostSignificantBits())
                    .putLong(uuid.getLeastSignificantBits())
                    .array();
        }
        Object value = ((ObjectVector) values).values()[row];
        if (value instanceof Interval(int months, int days, long micros)) {
            return bytes.order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(months)
                    .putInt(days)
                    .putLong(micros)
                    .array();
        }
        return value.toString().getBytes(StandardCharsets.US_ASCII);
    }
}
