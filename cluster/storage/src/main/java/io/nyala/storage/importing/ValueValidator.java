package io.nyala.storage.importing;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.column.Column;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.ListVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.StructVector;
import io.nyala.vector.ValueRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.InternalChars;
import io.nyala.vector.type.Names;
import io.nyala.vector.type.TypeKind;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Checks what the rest of the engine assumes about stored values, and a file from elsewhere does not guarantee. */
public final class ValueValidator {

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final JsonFactory JSON_FACTORY = new JsonFactory();

    private ValueValidator() {}

    public static void validateValues(Column column, FlatVector vector) {
        boolean[] nulls = vector.nulls();
        for (int row = 0; nulls != null && column.notNull() && row < vector.size(); row++) {
            if (nulls[row]) {
                throw createNullError(column);
            }
        }
        validateVector(column.name(), column.type(), vector);
    }

    /** Throws unless all text in values, at any depth, is UTF-8 without zero bytes. */
    public static void validateEncoding(String name, DataType type, Vector values) {
        if (!type.containsKind(kind -> kind.isCharacter() || kind.isJson())) {
            return;
        }
        FlatVector vector = values.toFlat();
        if (vector instanceof BytesVector) {
            validateVector(name, DataType.TEXT, vector);
        } else if (vector instanceof ListVector lists) {
            validateEncoding(
                    name,
                    type.getElementType(),
                    lists.compactElements(lists.size()).elements());
        } else if (vector instanceof StructVector structs) {
            for (int index = 0; index < structs.fields().length; index++) {
                validateEncoding(
                        name + "." + type.getFieldName(index), type.getChildType(index), structs.getField(index));
            }
        }
    }

    public static NyalaException createNullError(Column column) {
        return new NyalaException(
                SqlState.NOT_NULL_VIOLATION,
                "null value in column \"" + column.name() + "\" violates not-null constraint");
    }

    private static void validateVector(String name, DataType type, FlatVector vector) {
        if (vector instanceof LongVector longs) {
            validateLongs(name, type, longs);
        } else if (vector instanceof Int128Vector numbers) {
            validateWideNumbers(name, type, numbers);
        } else if (vector instanceof BytesVector bytes && type.kind() != TypeKind.BYTEA) {
            for (int row = countPlainTextRows(type, bytes); row < bytes.size(); row++) {
                if (!bytes.isNull(row)) {
                    validateText(name, type, bytes, row);
                    if (type.kind().isJson()) {
                        validateJson(name, bytes.getString(row));
                    }
                }
            }
        } else if (vector instanceof ListVector lists) {
            FlatVector elements = lists.compactElements(lists.size()).elements();
            for (int row = 0; type.kind() == TypeKind.MAP && row < elements.size(); row++) {
                if (((StructVector) elements).fields()[0].isNull(row)) {
                    throw new NyalaException(
                            SqlState.NULL_VALUE_NOT_ALLOWED, "a map in column \"" + name + "\" has a NULL key");
                }
            }
            validateVector(name, type.getElementType(), elements);
        } else if (vector instanceof StructVector structs) {
            for (int index = 0; index < structs.fields().length; index++) {
                validateVector(
                        name + "." + type.getFieldName(index), type.getChildType(index), structs.getField(index));
            }
        }
    }

    private static void validateLongs(String name, DataType type, LongVector vector) {
        long maximum = ValueRanges.getMaximum(type);
        long minimum = ValueRanges.getMinimum(type);
        long[] values = vector.values();
        for (int row = 0; maximum < Long.MAX_VALUE && row < vector.size(); row++) {
            if ((values[row] < minimum || values[row] > maximum) && !vector.isNull(row)) {
                throw createRangeError(name, type);
            }
        }
    }

    private static void validateWideNumbers(String name, DataType type, Int128Vector vector) {
        BigInteger limit = BigInteger.TEN.pow(type.precision());
        for (int row = 0; vector.high() != null && row < vector.size(); row++) {
            BigInteger value = Int128Vector.toBigInteger(vector.getHigh(row), vector.low()[row]);
            if (!vector.isNull(row) && value.abs().compareTo(limit) >= 0) {
                throw createRangeError(name, type);
            }
        }
    }

    /** Returns the number of leading rows that are valid because they are NULL, or ASCII of a type without further rules. */
    private static int countPlainTextRows(DataType type, BytesVector vector) {
        if (!type.equals(DataType.TEXT)) {
            return 0;
        }
        byte[] data = vector.data();
        int[] starts = vector.starts();
        int[] lengths = vector.lengths();
        boolean[] nulls = vector.nulls();
        for (int row = 0; row < vector.size(); row++) {
            if ((nulls == null || !nulls[row]) && !isAsciiText(data, starts[row], lengths[row])) {
                return row;
            }
        }
        return vector.size();
    }

    private static void validateText(String name, DataType type, BytesVector vector, int row) {
        byte[] data = vector.data();
        int start = vector.starts()[row];
        int length = vector.lengths()[row];

        int characterCount = length;
        if (!isAsciiText(data, start, length)) {
            ByteString bytes = UnsafeByteOperations.unsafeWrap(data, start, length);
            String text = bytes.toStringUtf8();
            if (!bytes.isValidUtf8() || text.indexOf(0) >= 0) {
                throw new NyalaException(
                                SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                                "a value of column \"" + name + "\" is not valid UTF-8 text, or contains a zero byte")
                        .withHint("For binary data, create the table with a column of type bytea.");
            }
            characterCount = text.codePointCount(0, text.length());
        }
        boolean isTooLong = switch (type.kind()) {
            case NAME -> length > Names.MAX_NAME_BYTES;
            case INTERNAL_CHAR -> !InternalChars.isValid(vector.getString(row));
            default -> type.precision() > 0 && characterCount > type.precision();
        };
        if (isTooLong) {
            throw new NyalaException(
                    SqlState.STRING_DATA_RIGHT_TRUNCATION,
                    "a value of column \"" + name + "\" is too long for type " + type);
        }
    }

    /** Whether every byte of the range is between 1 and 127. */
    private static boolean isAsciiText(byte[] data, int start, int length) {
        long signBits = 0;
        if (length < Long.BYTES) {
            for (int index = start; index < start + length; index++) {
                signBits |= data[index] - 1;
            }
            return signBits >= 0;
        }
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            long word = (long) WORDS.get(data, start + Math.min(offset, length - Long.BYTES));
            signBits |= word | (word - 0x0101010101010101L);
        }
        return (signBits & 0x8080808080808080L) == 0;
    }

    private static void validateJson(String name, String text) {
        String problem = "it is not a single value";
        try (JsonParser parser = JSON_FACTORY.createParser(ObjectReadContext.empty(), text)) {
            if (parser.nextToken() != null && parser.skipChildren().nextToken() == null) {
                return;
            }
        } catch (JacksonException e) {
            problem = e.getOriginalMessage();
        }
        throw new NyalaException(
                SqlState.INVALID_TEXT_REPRESENTATION,
                "a value of column \"" + name + "\" is not valid JSON: " + problem);
    }

    private static NyalaException createRangeError(String name, DataType type) {
        boolean isNumber = switch (type.kind()) {
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> false;
            default -> true;
        };
        return new NyalaException(
                isNumber ? SqlState.NUMERIC_VALUE_OUT_OF_RANGE : SqlState.DATETIME_FIELD_OVERFLOW,
                "a value of column \"" + name + "\" is out of range for type " + type);
    }
}
