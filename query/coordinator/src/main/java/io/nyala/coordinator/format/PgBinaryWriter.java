package io.nyala.coordinator.format;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.nyala.coordinator.format.ValueFormat.ValueWriter;
import io.nyala.function.EvaluationContext;
import io.nyala.function.text.TextFormat;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.InternalChars;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's binary output functions. */
final class PgBinaryWriter {
    /** Binary dates and timestamps count from 2000-01-01. */
    static final int EPOCH_DAY = 10_957;

    static final long EPOCH_MICROS = EPOCH_DAY * Interval.MICROS_PER_DAY;

    static final int JSONB_VERSION = 1;

    private final EvaluationContext context;

    PgBinaryWriter(EvaluationContext context) {
        this.context = context;
    }

    ValueWriter createWriter(DataType type, FlatVector vector) {
        if (vector instanceof LongVector longs && type.kind() != TypeKind.NUMERIC) {
            return (row, output) -> writeInteger(type.kind(), longs.values()[row], output);
        }
        if (vector instanceof BytesVector bytes
                && type.kind() != TypeKind.UUID
                && type.kind() != TypeKind.CHAR
                && type.kind() != TypeKind.INTERNAL_CHAR
                && type.kind() != TypeKind.JSONB) {
            return createBytesWriter(bytes);
        }
        return (row, output) -> writeValue(type, requireNonNull(vector.getValue(type, row)), output);
    }

    static ValueWriter createBytesWriter(BytesVector vector) {
        return new ValueFormat.BytesWriter(vector);
    }

    private void writeValue(DataType type, Object value, OutputBuffer output) {
        switch (value) {
            case Boolean flag -> output.writeByte(flag ? 1 : 0);
            case Long number -> writeInteger(type.kind(), number, output);
            case Double number
            when type.kind() == TypeKind.REAL -> output.writeInt(Float.floatToIntBits(number.floatValue()));
            case Double number -> output.writeLong(Double.doubleToLongBits(number));
            case BigDecimal number -> BinaryNumeric.writeNumeric(number, output);
            case String text -> writeString(type, text, output);
            case ByteString bytes -> output.writeBytes(bytes.toByteArray());
            case Interval interval -> {
                output.writeLong(interval.micros());
                output.writeInt(interval.days());
                output.writeInt(interval.months());
            }
            case List<?> _ when type.isNested() -> output.writeText(TextFormat.formatValue(type, value, context));
            case List<?> elements when type.kind() == TypeKind.ARRAY -> writeArray(type, elements, output);
            case List<?> fields -> writeRecord(type.children(), fields, output);
            default -> throw new IllegalArgumentException("unexpected value class " + value.getClass());
        }
    }

    private static void writeInteger(TypeKind kind, long value, OutputBuffer output) {
        switch (kind) {
            case BOOLEAN -> output.writeByte((int) value);
            case SMALLINT -> output.writeShort((int) value);
            case BIGINT, TIME -> output.writeLong(value);
            case DATE -> output.writeInt((int) (value - EPOCH_DAY));
            case TIMESTAMP, TIMESTAMPTZ -> output.writeLong(value - EPOCH_MICROS);
            default -> output.writeInt((int) value);
        }
    }

    private static void writeString(DataType type, String text, OutputBuffer output) {
        switch (type.kind()) {
            case UUID -> output.writeBytes(HexFormat.of().parseHex(text.replace("-", "")));
            case CHAR ->
                output.writeText(text
                        + " ".repeat(Math.max(0, type.precision() - text.codePointCount(0, text.length()))));
            case INTERNAL_CHAR -> output.writeByte(InternalChars.toByte(text));
            case JSONB -> {
                output.writeByte(JSONB_VERSION);
                output.writeText(text);
            }
            default -> output.writeText(text);
        }
    }

    private void writeArray(DataType type, List<?> elements, OutputBuffer output) {
        DataType elementType = type.getElementType();
        boolean hasDimension = !elements.isEmpty() || type.isCatalogVector();
        output.writeInt(hasDimension ? 1 : 0);
        output.writeInt(elements.stream().anyMatch(Objects::isNull) ? 1 : 0);
        output.writeInt(elementType.getOid());
        if (hasDimension) {
            output.writeInt(elements.size());
            output.writeInt(type.isCatalogVector() ? 0 : 1);
        }
        elements.forEach(element -> writeSizedValue(elementType, element, output));
    }

    private void writeRecord(List<DataType> fieldTypes, List<?> fields, OutputBuffer output) {
        output.writeInt(fields.size());
        for (int index = 0; index < fields.size(); index++) {
            output.writeInt(fieldTypes.get(index).getOid());
            writeSizedValue(fieldTypes.get(index), fields.get(index), output);
        }
    }

    private void writeSizedValue(DataType type, @Nullable Object value, OutputBuffer output) {
        if (value == null) {
            output.writeInt(-1);
            return;
        }
        int lengthOffset = output.reserveInt();
        writeValue(type, value, output);
        output.setInt(lengthOffset, output.getLength() - lengthOffset - 4);
    }
}
