package io.nyala.coordinator.format;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.EvaluationContext;
import io.nyala.function.datetime.Timestamps;
import io.nyala.function.text.TextFormat;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.InternalChars;
import io.nyala.vector.type.Interval;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** PostgreSQL's binary input functions. */
final class PgBinaryReader {

    private final EvaluationContext context;

    PgBinaryReader(EvaluationContext context) {
        this.context = context;
    }

    /** Returns the boxed value, checked against the modifiers of type. The value must fill all of input. */
    Object readValue(DataType type, ByteBuffer input) {
        try {
            Object value = readUnchecked(type, input);
            if (input.hasRemaining()) {
                throw createFormatError(type);
            }
            return value;
        } catch (BufferUnderflowException e) {
            throw createFormatError(type);
        }
    }

    static String readText(ByteBuffer input) {
        String text =
                Utf8Validator.decodeText(input.array(), input.arrayOffset() + input.position(), input.remaining());
        input.position(input.limit());
        return text;
    }

    private Object readUnchecked(DataType type, ByteBuffer input) {
        return switch (type.kind()) {
            case BOOLEAN -> input.get() != 0;
            case SMALLINT -> Long.valueOf(input.getShort());
            case INTEGER -> Long.valueOf(input.getInt());
            case BIGINT -> input.getLong();
            case OID, REGCLASS, REGTYPE, REGNAMESPACE, REGPROC -> Integer.toUnsignedLong(input.getInt());
            case REAL -> Double.valueOf(input.getFloat());
            case DOUBLE -> input.getDouble();
            case NUMERIC -> parseText(type, BinaryNumeric.readNumeric(input).toPlainString());
            case BYTEA -> ByteString.copyFrom(input);
            case DATE -> Timestamps.checkDate((long) input.getInt() + PgBinaryWriter.EPOCH_DAY);
            case TIMESTAMP, TIMESTAMPTZ -> Timestamps.addMicros(input.getLong(), Timestamps.YEAR_2000_MICROS);
            case TIME -> checkRange(type, input.getLong(), 0, Interval.MICROS_PER_DAY);
            case INTERVAL -> {
                long micros = input.getLong();
                int days = input.getInt();
                yield new Interval(input.getInt(), days, micros);
            }
            case UUID -> new UUID(input.getLong(), input.getLong()).toString();
            case ARRAY, STRUCT, MAP -> type.isNested() ? parseText(type, readText(input)) : readArray(type, input);
            case TEXT, VARCHAR, CHAR, JSON, UNKNOWN, NAME -> parseText(type, readText(input));
            case INTERNAL_CHAR -> InternalChars.fromByte(input.get());
            case JSONB -> {
                if (input.get() != PgBinaryWriter.JSONB_VERSION) {
                    throw createFormatError(type);
                }
                yield parseText(type, readText(input));
            }
            case RECORD ->
                throw new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED, "input of anonymous composite types is not implemented");
        };
    }

    private Object parseText(DataType type, String text) {
        return TextFormat.parseValue(type, text, context);
    }

    private List<Object> readArray(DataType type, ByteBuffer input) {
        int dimensionCount = input.getInt();
        input.getInt(); // The flag that tells whether there are NULL elements is redundant.
        if (input.getInt() != type.getElementType().getOid()) {
            throw new NyalaException(SqlState.DATATYPE_MISMATCH, "binary data has the wrong element type for " + type);
        }
        List<Object> elements = new ArrayList<>();
        if (dimensionCount == 0) {
            return elements;
        }
        int elementCount = input.getInt();
        if (dimensionCount != 1 || input.getInt() != (type.isCatalogVector() ? 0 : 1)) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED, "arrays must have one dimension with lower bound 1");
        }
        for (int index = 0; index < elementCount; index++) {
            int length = input.getInt();
            if (length < -1 || length > input.remaining()) {
                throw createFormatError(type);
            }
            elements.add(length == -1 ? null : readValue(type.getElementType(), input.slice(input.position(), length)));
            input.position(input.position() + Math.max(length, 0));
        }
        return elements;
    }

    private static long checkRange(DataType type, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new NyalaException(SqlState.DATETIME_FIELD_OVERFLOW, type + " out of range");
        }
        return value;
    }

    private static NyalaException createFormatError(DataType type) {
        return new NyalaException(
                SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format for type " + type);
    }
}
