package io.nyala.parquet.write;

import io.nyala.vector.BytesVector;
import io.nyala.vector.DataType;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.Interval;
import io.nyala.vector.LongVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.TypeKind;
import io.nyala.vector.VectorBuilder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.UUID;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** Passes the values of one column to parquet-java, in the representation that FileSchemas declares. */
final class VectorWriter {
    private static final int EMPTY_LIST_LEVEL = 1;

    private final DataType type;
    private final DataType leafType;
    private final PrimitiveTypeName physicalType;
    private final int valueLevel;
    private final ColumnWriter writer;

    VectorWriter(DataType type, ColumnDescriptor descriptor, ColumnWriter writer) {
        this.type = type;
        this.leafType = type.kind() == TypeKind.ARRAY ? type.getElementType() : type;
        this.physicalType = descriptor.getPrimitiveType().getPrimitiveTypeName();
        this.valueLevel = descriptor.getMaxDefinitionLevel();
        this.writer = writer;
    }

    void writeRows(FlatVector vector, int firstRow, int endRow) {
        boolean isList = type.kind() == TypeKind.ARRAY;
        boolean[] nulls = vector.nulls();
        for (int row = firstRow; row < endRow; row++) {
            if (nulls != null && nulls[row]) {
                writer.writeNull(0, 0);
            } else if (isList) {
                writeList((List<?>) ((ObjectVector) vector).values()[row]);
            } else {
                writeValue(vector, row, 0);
            }
        }
    }

    private void writeList(List<?> list) {
        if (list.isEmpty()) {
            writer.writeNull(0, EMPTY_LIST_LEVEL);
            return;
        }
        VectorBuilder builder = VectorBuilder.create(leafType, list.size());
        list.forEach(builder::appendValue);
        FlatVector elements = builder.build();
        for (int index = 0; index < elements.size(); index++) {
            int repetitionLevel = Math.min(index, 1);
            if (elements.isNull(index)) {
                writer.writeNull(repetitionLevel, valueLevel - 1);
            } else {
                writeValue(elements, index, repetitionLevel);
            }
        }
    }

    private void writeValue(FlatVector vector, int row, int repetitionLevel) {
        switch (physicalType) {
            case BOOLEAN -> writer.write(((LongVector) vector).values()[row] != 0, repetitionLevel, valueLevel);
            case INT32 -> writer.write((int) ((LongVector) vector).values()[row], repetitionLevel, valueLevel);
            case INT64 -> writer.write(((LongVector) vector).values()[row], repetitionLevel, valueLevel);
            case FLOAT -> writer.write((float) ((DoubleVector) vector).values()[row], repetitionLevel, valueLevel);
            case DOUBLE -> writer.write(((DoubleVector) vector).values()[row], repetitionLevel, valueLevel);
            default -> writer.write(encodeBinary(vector, row), repetitionLevel, valueLevel);
        }
    }

    private Binary encodeBinary(FlatVector vector, int row) {
        if (vector instanceof BytesVector bytes) {
            if (leafType.kind() != TypeKind.UUID) {
                return Binary.fromConstantByteArray(bytes.data(), bytes.starts()[row], bytes.lengths()[row]);
            }
            UUID uuid = UUID.fromString(bytes.getString(row));
            return encodeBigEndian(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
        }
        if (vector instanceof Int128Vector numbers) {
            return encodeBigEndian(numbers.getHigh(row), numbers.low()[row]);
        }
        Object value = ((ObjectVector) vector).values()[row];
        if (value instanceof Interval interval) {
            return Binary.fromConstantByteArray(ByteBuffer.allocate(16)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(interval.months())
                    .putInt(interval.days())
                    .putLong(interval.micros())
                    .array());
        }
        return Binary.fromString(value.toString());
    }

    private static Binary encodeBigEndian(long high, long low) {
        return Binary.fromConstantByteArray(
                ByteBuffer.allocate(16).putLong(high).putLong(low).array());
    }
}
