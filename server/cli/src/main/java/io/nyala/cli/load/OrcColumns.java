package io.nyala.cli.load;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.read.HybridCalendar;
import io.nyala.parquet.read.InexactValueException;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.trino.orc.OrcColumn;
import io.trino.orc.metadata.OrcType;
import io.trino.spi.block.Block;
import io.trino.spi.block.SqlMap;
import io.trino.spi.block.SqlRow;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import io.trino.spi.type.VarbinaryType;
import io.trino.spi.type.VarcharType;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the types and values of Trino's ORC reader.
 *
 * @param hasHybridCalendar whether the writer counted days and zone offsets as java.util does
 */
record OrcColumns(boolean hasHybridCalendar, boolean allowsRounding) {
    private static final int PICOS_PER_MICRO = 1_000_000;

    @FunctionalInterface
    private interface ValueReader {
        Object readValue(Block block, int position);
    }

    /** @param readType the type in which the library is asked for the column */
    record Conversion(Type readType, DataType type, ValueReader reader) {
        @Nullable
        Object readValue(Block block, int position) {
            return block.isNull(position) ? null : reader.readValue(block, position);
        }
    }

    Conversion createConversion(OrcColumn column) {
        OrcType orcType = column.getColumnType();
        String sparkType = column.getAttributes().getOrDefault("spark.sql.catalyst.type", "");
        if (sparkType.startsWith("interval") && !allowsRounding) {
            throw new InexactValueException("\"" + column.getPath() + "\" holds Spark's " + sparkType
                    + " as a number, which would lose its unit");
        }
        List<Conversion> children =
                column.getNestedColumns().stream().map(this::createConversion).toList();
        return switch (orcType.getOrcTypeKind()) {
            case BOOLEAN -> new Conversion(BooleanType.BOOLEAN, DataType.BOOLEAN, BooleanType.BOOLEAN::getBoolean);
            case BYTE -> new Conversion(TinyintType.TINYINT, DataType.SMALLINT, TinyintType.TINYINT::getLong);
            case SHORT -> new Conversion(BigintType.BIGINT, DataType.SMALLINT, BigintType.BIGINT::getLong);
            case INT -> new Conversion(BigintType.BIGINT, DataType.INTEGER, BigintType.BIGINT::getLong);
            case LONG ->
                new Conversion(
                        BigintType.BIGINT,
                        sparkType.equals("timestamp_ntz") ? DataType.TIMESTAMP : DataType.BIGINT,
                        BigintType.BIGINT::getLong);
            case FLOAT ->
                new Conversion(RealType.REAL, DataType.REAL, (block, position) ->
                        (double) RealType.REAL.getFloat(block, position));
            case DOUBLE -> new Conversion(DoubleType.DOUBLE, DataType.DOUBLE, DoubleType.DOUBLE::getDouble);
            case STRING, VARCHAR, CHAR -> new Conversion(VarcharType.VARCHAR, DataType.TEXT, OrcColumns::readText);
            case BINARY -> new Conversion(VarbinaryType.VARBINARY, DataType.BYTEA, OrcColumns::readBytes);
            case DATE ->
                new Conversion(DateType.DATE, DataType.DATE, (block, position) -> {
                    long day = DateType.DATE.getLong(block, position);
                    return hasHybridCalendar ? HybridCalendar.rebaseDate(day, !allowsRounding) : day;
                });
            case DECIMAL -> {
                // Hive 0.11 stored no precision.
                DecimalType type = DecimalType.createDecimalType(
                        orcType.getPrecision().orElse(38), orcType.getScale().orElse(18));
                yield new Conversion(
                        type,
                        DataType.ofNumeric(type.getPrecision(), type.getScale()),
                        (block, position) -> Decimals.readBigDecimal(type, block, position));
            }
            case TIMESTAMP ->
                new Conversion(TimestampType.TIMESTAMP_NANOS, DataType.TIMESTAMP, (block, position) -> {
                    LongTimestamp value = (LongTimestamp) TimestampType.TIMESTAMP_NANOS.getObject(block, position);
                    return convertTimestamp(value.getEpochMicros(), value.getPicosOfMicro());
                });
            case TIMESTAMP_INSTANT ->
                new Conversion(
                        TimestampWithTimeZoneType.TIMESTAMP_TZ_NANOS, DataType.TIMESTAMPTZ, (block, position) -> {
                            var value = (LongTimestampWithTimeZone)
                                    TimestampWithTimeZoneType.TIMESTAMP_TZ_NANOS.getObject(block, position);
                            return convertTimestamp(
                                    Math.multiplyExact(value.getEpochMillis(), 1000), value.getPicosOfMilli());
                        });
            case LIST -> convertList(children.getFirst());
            case MAP -> convertMap(children.getFirst(), children.getLast());
            case STRUCT -> convertStruct(orcType.getFieldNames(), children);
            default ->
                throw new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "ORC type " + orcType.getOrcTypeKind() + ", of \"" + column.getPath() + "\", is not supported");
        };
    }

    private long convertTimestamp(long micros, int picos) {
        if (picos % PICOS_PER_MICRO != 0 && !allowsRounding) {
            throw new InexactValueException("a value has nanoseconds, and SQL types hold only microseconds");
        }
        if (!hasHybridCalendar || micros >= HybridCalendar.FIRST_COMMON_MICROS) {
            return micros + picos / PICOS_PER_MICRO;
        } else if (!allowsRounding) {
            throw new InexactValueException(
                    "a timestamp before 1900-01-02 may be off by the local mean time of its writer's zone");
        }
        long day = HybridCalendar.rebaseDate(Math.floorDiv(micros, Interval.MICROS_PER_DAY), false);
        return day * Interval.MICROS_PER_DAY + Math.floorMod(micros, Interval.MICROS_PER_DAY) + picos / PICOS_PER_MICRO;
    }

    private static Conversion convertList(Conversion element) {
        ArrayType type = new ArrayType(element.readType);
        return new Conversion(type, DataType.ofArray(element.type), (block, position) -> {
            Block elements = type.getObject(block, position);
            return createList(elements.getPositionCount(), index -> element.readValue(elements, index));
        });
    }

    private static Conversion convertMap(Conversion key, Conversion value) {
        MapType type = new MapType(key.readType, value.readType, new TypeOperators());
        return new Conversion(type, DataType.ofMap(key.type, value.type), (block, position) -> {
            SqlMap map = type.getObject(block, position);
            return createList(
                    map.getSize(),
                    index -> Arrays.asList(
                            key.readValue(map.getRawKeyBlock(), map.getRawOffset() + index),
                            value.readValue(map.getRawValueBlock(), map.getRawOffset() + index)));
        });
    }

    private static Conversion convertStruct(List<String> names, List<Conversion> fields) {
        RowType type = RowType.from(IntStream.range(0, names.size())
                .mapToObj(index -> RowType.field(names.get(index), fields.get(index).readType))
                .toList());
        return new Conversion(
                type,
                DataType.ofStruct(names, fields.stream().map(Conversion::type).toList()),
                (block, position) -> {
                    SqlRow row = type.getObject(block, position);
                    return createList(
                            fields.size(),
                            index -> fields.get(index).readValue(row.getRawFieldBlock(index), row.getRawIndex()));
                });
    }

    private static List<Object> createList(int size, IntFunction<@Nullable Object> generator) {
        return Arrays.asList(IntStream.range(0, size).mapToObj(generator).toArray());
    }

    private static String readText(Block block, int position) {
        ByteString bytes = readBytes(block, position);
        if (!bytes.isValidUtf8()) {
            throw new NyalaException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "a string is not valid UTF-8");
        }
        return bytes.toStringUtf8();
    }

    private static ByteString readBytes(Block block, int position) {
        return ByteString.copyFrom(
                VarbinaryType.VARBINARY.getSlice(block, position).toByteBuffer());
    }
}
