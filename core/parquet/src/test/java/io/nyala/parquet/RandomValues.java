package io.nyala.parquet;

import com.google.protobuf.ByteString;
import io.nyala.vector.DataType;
import io.nyala.vector.Interval;
import io.nyala.vector.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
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

    private RandomValues() {}

    static List<List<Object>> createRows(int rowCount, int distinctCount, double nullFraction) {
        Random random = new Random(rowCount);
        return IntStream.range(0, rowCount)
                .mapToObj(_ -> TYPES.stream()
                        .map(type -> random.nextDouble() < nullFraction
                                ? null
                                : createValue(type, new Random(random.nextInt(distinctCount) * 0x9E3779B97F4A7C15L)))
                        .toList())
                .toList();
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
                        .mapToObj(_ -> random.nextInt(5) == 0 ? null : createValue(type.getElementType(), random))
                        .toList();
            default -> "é😀".repeat(random.nextInt(3)) + Long.toString(random.nextLong(), 36);
        };
    }
}
