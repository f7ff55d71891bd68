package io.nyala.parquet;

import com.google.protobuf.ByteString;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;

/** Seeded rows of every type that a table can hold. */
final class RandomValues {
    static final List<DataType> TYPES = List.of(
            DataType.BOOLEAN,
            DataType.SMALLINT,
            DataType.INTEGER,
            DataType.BIGINT,
            DataType.REAL,
            DataType.DOUBLE,
            DataType.ofNumeric(9, 2),
            DataType.ofNumeric(18, 4),
            DataType.ofNumeric(38, 10),
            DataType.NUMERIC,
            DataType.TEXT,
            DataType.BYTEA,
            DataType.DATE,
            DataType.TIME,
            DataType.TIMESTAMP,
            DataType.TIMESTAMPTZ,
            DataType.INTERVAL,
            DataType.of(TypeKind.UUID),
            DataType.ofArray(DataType.INTEGER),
            DataType.ofArray(DataType.TEXT));

    static final List<DataType> NESTED_TYPES = IntStream.range(0, 16)
            .mapToObj(seed -> createType(1 + seed % 4, new Random(seed * 0x9E3779B97F4A7C15L)))
            .toList();

    private RandomValues() {}

    static List<List<Object>> createRows(int rowCount, int distinctCount, double nullFraction) {
        return createRows(TYPES, rowCount, distinctCount, nullFraction);
    }

    static List<List<Object>> createRows(List<DataType> types, int rowCount, int distinctCount, double nullFraction) {
        Random random = new Random(rowCount);
        return IntStream.range(0, rowCount)
                .mapToObj(_ -> types.stream()
                        .map(type -> random.nextDouble() < nullFraction
                                ? null
                                : createValue(type, new Random(random.nextInt(distinctCount) * 0x9E3779B97F4A7C15L)))
                        .toList())
                .toList();
    }

    /** Intervals and unconstrained numerics are left out, since other readers do not know their encodings. */
    private static DataType createType(int depth, Random random) {
        if (depth == 0) {
            DataType type = TYPES.get(random.nextInt(TYPES.size()));
            return type.getPhysicalType() == PhysicalType.OBJECT ? DataType.TEXT : type;
        }
        return switch (random.nextInt(5)) {
            case 0, 1 -> DataType.ofArray(createType(depth - 1, random));
            case 2 ->
                DataType.ofMap(random.nextBoolean() ? DataType.TEXT : DataType.BIGINT, createType(depth - 1, random));
            default ->
                DataType.ofStruct(
                        List.of("first", "Second.name"),
                        List.of(createType(random.nextInt(depth), random), createType(depth - 1, random)));
        };
    }

    private static Object createNullableValue(DataType type, Random random) {
        return random.nextInt(5) == 0 ? null : createValue(type, random);
    }

    private static Object createValue(DataType type, Random random) {
        return switch (type.kind()) {
            case BOOLEAN -> random.nextBoolean();
            case SMALLINT, DATE -> (long) (short) random.nextInt();
            case INTEGER -> (long) random.nextInt();
            case BIGINT -> random.nextLong();
            case TIME -> random.nextLong(Interval.MICROS_PER_DAY);
            case TIMESTAMP, TIMESTAMPTZ -> random.nextLong() >> 12;
            case REAL -> (double) random.nextFloat();
            case DOUBLE -> random.nextGaussian();
            case NUMERIC -> {
                BigInteger unscaled = new BigInteger(type.isFixedNumeric() ? type.precision() * 3 : 200, random);
                yield new BigDecimal(
                        random.nextBoolean() ? unscaled : unscaled.negate(),
                        type.isFixedNumeric() ? type.scale() : random.nextInt(50));
            }
            case BYTEA -> ByteString.copyFrom(new BigInteger(random.nextInt(80), random).toByteArray());
            case INTERVAL -> new Interval(random.nextInt(), random.nextInt(), random.nextLong());
            case UUID -> new UUID(random.nextLong(), random.nextLong()).toString();
            case ARRAY ->
                IntStream.range(0, random.nextInt(4))
                        .mapToObj(_ -> createNullableValue(type.getElementType(), random))
                        .toList();
            case STRUCT ->
                type.children().stream()
                        .map(field -> createNullableValue(field, random))
                        .toList();
            case MAP ->
                IntStream.range(0, random.nextInt(4))
                        .mapToObj(_ -> Arrays.asList(
                                createValue(type.getKeyType(), random),
                                createNullableValue(type.getValueType(), random)))
                        .toList();
            default -> "é😀".repeat(random.nextInt(3)) + Long.toString(random.nextLong(), 36);
        };
    }
}
