package io.nyala.vector.codec;

import com.github.benmanes.caffeine.cache.Interner;
import com.google.protobuf.ByteString;
import com.google.protobuf.ByteString.Output;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The binary encoding of types and single boxed values. Stored metadata uses it, so existing tags never change. */
public final class ValueCodec {
    private static final int NULL_TAG = 0;
    private static final int FALSE_TAG = 1;
    private static final int TRUE_TAG = 2;
    private static final int LONG_TAG = 3;
    private static final int DOUBLE_TAG = 4;
    private static final int NUMERIC_TAG = 5;
    private static final int STRING_TAG = 6;
    private static final int BINARY_TAG = 7;
    private static final int INTERVAL_TAG = 8;
    private static final int LIST_TAG = 9;
    private static final int BUFFER_BYTES = 256;

    /** Every version of a table and every plan has its types, and the largest take 9 MB, so equal ones share one object. */
    private static final Interner<DataType> LARGE_TYPES = Interner.newWeakInterner();

    private static final int MIN_SHARED_TYPE_LENGTH = 1000;

    private ValueCodec() {}

    /** Encodes a boxed value; a list of values is itself a value. */
    public static ByteString encodeValue(@Nullable Object value) {
        Output bytes = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
        try {
            writeValue(output, value);
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteString();
    }

    public static @Nullable Object decodeValue(ByteString bytes) {
        try {
            return readValue(bytes.newCodedInput());
        } catch (IOException e) {
            throw new NyalaException(SqlState.DATA_CORRUPTED, "malformed encoded value: " + e.getMessage(), e);
        }
    }

    /**
     * Encodes type in prefix order as kind OID, precision, scale and child count, for a repeated int32 field. A record or
     * struct has the count of its field names in place of the scale. They follow its children, each as a length and characters.
     */
    public static List<Integer> encodeType(DataType type) {
        List<Integer> numbers = new ArrayList<>(List.of(
                type.kind().getOid(),
                type.precision(),
                type.getPhysicalType() == PhysicalType.STRUCT
                        ? type.fieldNames().size()
                        : type.scale(),
                type.children().size()));
        type.children().forEach(child -> numbers.addAll(encodeType(child)));
        for (String name : type.fieldNames()) {
            numbers.add(name.length());
            name.chars().forEach(numbers::add);
        }
        return numbers;
    }

    public static DataType decodeType(List<Integer> numbers) {
        DataType type = readType(numbers.iterator());
        return numbers.size() < MIN_SHARED_TYPE_LENGTH ? type : LARGE_TYPES.intern(type);
    }

    public static void writeValue(CodedOutputStream output, @Nullable Object value) throws IOException {
        switch (value) {
            case null -> output.writeUInt32NoTag(NULL_TAG);
            case Boolean flag -> output.writeUInt32NoTag(flag ? TRUE_TAG : FALSE_TAG);
            case Long number -> output.writeSInt64NoTag(writeTag(output, LONG_TAG, number));
            case Double number -> output.writeDoubleNoTag(writeTag(output, DOUBLE_TAG, number));
            case String text -> output.writeStringNoTag(writeTag(output, STRING_TAG, text));
            case ByteString bytes -> output.writeBytesNoTag(writeTag(output, BINARY_TAG, bytes));
            case BigDecimal number -> {
                output.writeUInt32NoTag(NUMERIC_TAG);
                output.writeByteArrayNoTag(number.unscaledValue().toByteArray());
                output.writeSInt32NoTag(number.scale());
            }
            case Interval interval -> {
                output.writeUInt32NoTag(INTERVAL_TAG);
                output.writeSInt32NoTag(interval.months());
                output.writeSInt32NoTag(interval.days());
                output.writeSInt64NoTag(interval.micros());
            }
            case List<?> list -> {
                output.writeUInt32NoTag(LIST_TAG);
                output.writeUInt32NoTag(list.size());
                for (Object element : list) {
                    writeValue(output, element);
                }
            }
            default -> throw new IllegalArgumentException("unexpected value class " + value.getClass());
        }
    }

    public static @Nullable Object readValue(CodedInputStream input) throws IOException {
        int tag = input.readUInt32();
        return switch (tag) {
            case NULL_TAG -> null;
            case FALSE_TAG, TRUE_TAG -> tag == TRUE_TAG;
            case LONG_TAG -> input.readSInt64();
            case DOUBLE_TAG -> input.readDouble();
            case NUMERIC_TAG -> createNumeric(new BigInteger(input.readByteArray()), input.readSInt32());
            case STRING_TAG -> input.readString();
            case BINARY_TAG -> input.readBytes();
            case INTERVAL_TAG -> new Interval(input.readSInt32(), input.readSInt32(), input.readSInt64());
            case LIST_TAG -> readList(input);
            default -> throw new IOException("unknown value tag " + tag);
        };
    }

    private static <T> T writeTag(CodedOutputStream output, int tag, T value) throws IOException {
        output.writeUInt32NoTag(tag);
        return value;
    }

    private static List<Object> readList(CodedInputStream input) throws IOException {
        List<Object> elements = new ArrayList<>();
        for (int remainingCount = input.readUInt32(); remainingCount > 0; remainingCount--) {
            elements.add(readValue(input));
        }
        return elements;
    }

    private static DataType readType(Iterator<Integer> numbers) {
        TypeKind kind = TypeKind.findByOid(numbers.next()).orElseThrow();
        int precision = numbers.next();
        int scale = numbers.next();
        DataType[] children = new DataType[numbers.next()];
        Arrays.setAll(children, _ -> readType(numbers));
        if (kind.physicalType != PhysicalType.STRUCT) {
            return new DataType(kind, precision, scale, List.of(children));
        }
        String[] fieldNames = new String[scale];
        Arrays.setAll(fieldNames, _ -> {
            int[] characters = new int[numbers.next()];
            Arrays.setAll(characters, _ -> numbers.next());
            return new String(characters, 0, characters.length);
        });
        return new DataType(kind, 0, 0, List.of(children), List.of(fieldNames));
    }

    /** A value of 64 bits does not retain its BigInteger. */
    private static BigDecimal createNumeric(BigInteger unscaled, int scale) {
        return unscaled.bitLength() < Long.SIZE
                ? BigDecimal.valueOf(unscaled.longValue(), scale)
                : new BigDecimal(unscaled, scale);
    }
}
