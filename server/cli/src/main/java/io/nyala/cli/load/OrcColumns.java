package io.nyala.cli.load;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.read.HybridCalendar;
import io.nyala.parquet.read.InexactValueException;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.trino.orc.OrcColumn;
import io.trino.orc.metadata.OrcColumnId;
import io.trino.orc.metadata.OrcType;
import io.trino.spi.block.Block;
import io.trino.spi.block.SqlRow;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarbinaryType;
import io.trino.spi.type.VarcharType;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the types and values of Trino's ORC reader.
 *
 * @param hasHybridCalendar whether the writer counted days and zone offsets as java.util does
 */
record OrcColumns(OrcSecondaryStreams streams, int writerId, boolean hasHybridCalendar, boolean allowsRounding) {
    static final int JAVA_WRITER_ID = 0;

    private static final Pattern PADDING = Pattern.compile("(?<! ) +\\z");

    /** Presto and Trino. */
    private static final Set<Integer> TRINO_WRITER_IDS = Set.of(2, 4);

    private static final LocalDateTime ORC_EPOCH = LocalDateTime.of(2015, 1, 1, 0, 0);
    private static final int NANOS_PER_MICRO = 1000;
    private static final int NANOS_PER_MILLI = 1_000_000;
    private static final int MICROS_PER_SECOND = 1_000_000;

    /** The scale of a decimal from Hive 0.11 or 0.12, which declared none. */
    private static final int DEFAULT_SCALE = 18;

    /** No stream has this column id. */
    private static final OrcColumnId MAP_ENTRY_ID = new OrcColumnId(Integer.MAX_VALUE);

    @FunctionalInterface
    private interface ValueReader {
        Object readValue(Block block, int position);
    }

    /** The library is asked for readColumn as readType. Each value that is not NULL must be read once, in order. */
    record Conversion(OrcColumn readColumn, Type readType, DataType type, ValueReader reader) {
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
            case BOOLEAN ->
                new Conversion(column, BooleanType.BOOLEAN, DataType.BOOLEAN, BooleanType.BOOLEAN::getBoolean);
            case BYTE -> new Conversion(column, TinyintType.TINYINT, DataType.SMALLINT, TinyintType.TINYINT::getLong);
            case SHORT -> new Conversion(column, BigintType.BIGINT, DataType.SMALLINT, BigintType.BIGINT::getLong);
            case INT -> new Conversion(column, BigintType.BIGINT, DataType.INTEGER, BigintType.BIGINT::getLong);
            case LONG ->
                new Conversion(
                        column,
                        BigintType.BIGINT,
                        sparkType.equals("timestamp_ntz") ? DataType.TIMESTAMP : DataType.BIGINT,
                        BigintType.BIGINT::getLong);
            case FLOAT ->
                new Conversion(column, RealType.REAL, DataType.REAL, (block, position) ->
                        (double) RealType.REAL.getFloat(block, position));
            case DOUBLE -> new Conversion(column, DoubleType.DOUBLE, DataType.DOUBLE, DoubleType.DOUBLE::getDouble);
            case STRING, VARCHAR -> new Conversion(column, VarcharType.VARCHAR, DataType.TEXT, OrcColumns::readText);
            case CHAR ->
                new Conversion(
                        column,
                        VarcharType.VARCHAR,
                        DataType.TEXT,
                        (block, position) ->
                                PADDING.matcher(readText(block, position)).replaceFirst(""));
            case BINARY -> new Conversion(column, VarbinaryType.VARBINARY, DataType.BYTEA, OrcColumns::readBytes);
            case DATE ->
                new Conversion(column, DateType.DATE, DataType.DATE, (block, position) -> {
                    long day = DateType.DATE.getLong(block, position);
                    return hasHybridCalendar ? HybridCalendar.rebaseDate(day, !allowsRounding) : day;
                });
            case DECIMAL -> convertDecimal(column);
            case TIMESTAMP -> convertTimestamp(column, DataType.TIMESTAMP);
            case TIMESTAMP_INSTANT -> convertTimestamp(column, DataType.TIMESTAMPTZ);
            case LIST -> convertList(column, children.getFirst());
            case MAP -> convertMap(column, children);
            case STRUCT -> convertStruct(column, column.getColumnId(), orcType.getFieldNames(), children);
            default ->
                throw new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "ORC type " + orcType.getOrcTypeKind() + ", of \"" + column.getPath() + "\", is not supported");
        };
    }

    private Conversion convertDecimal(OrcColumn column) {
        int precision = column.getColumnType().getPrecision().orElseThrow();
        DecimalType type = precision == 0
                ? DecimalType.createDecimalType(DataType.MAX_PRECISION, DEFAULT_SCALE)
                : DecimalType.createDecimalType(
                        precision, column.getColumnType().getScale().orElseThrow());
        boolean checksScale = precision == 0 && !allowsRounding;
        if (checksScale) {
            streams.addColumn(column);
        }
        return new Conversion(
                column, type, DataType.ofNumeric(type.getPrecision(), type.getScale()), (block, position) -> {
                    if (checksScale && streams.readNextEntry(column) > DEFAULT_SCALE) {
                        throw new InexactValueException("a decimal without a declared scale has more than "
                                + DEFAULT_SCALE + " fractional digits");
                    }
                    return Decimals.readBigDecimal(type, block, position);
                });
    }

    /** The library reads only the seconds, since it has its own zone rules, and decodes the fractions of only its own writer. */
    private Conversion convertTimestamp(OrcColumn column, DataType type) {
        streams.addColumn(column);
        return new Conversion(
                replaceKind(column, column.getColumnId(), OrcType.OrcTypeKind.LONG, List.of()),
                BigintType.BIGINT,
                type,
                (block, position) -> decodeTimestamp(
                        BigintType.BIGINT.getLong(block, position),
                        streams.readNextEntry(column),
                        type.equals(DataType.TIMESTAMP)));
    }

    /** @param encodedNanos its lowest 3 bits count the omitted trailing zeros, less one. pyarrow writes a negative fraction before 1970 */
    private long decodeTimestamp(long storedSeconds, long encodedNanos, boolean isLocalTime) {
        int zeroCount = (int) (encodedNanos & 7);
        long nanos = Math.multiplyExact(encodedNanos >> 3, Math.powExact(10L, zeroCount == 0 ? 0 : zeroCount + 1));
        if (nanos <= -1_000_000_000 || nanos >= 1_000_000_000) {
            throw new NyalaException(
                    SqlState.DATETIME_FIELD_OVERFLOW, "a timestamp has a fraction of " + nanos + " nanoseconds");
        } else if (nanos % NANOS_PER_MICRO != 0 && !allowsRounding) {
            throw new InexactValueException("a value has nanoseconds, and SQL types hold only microseconds");
        }
        long seconds = Math.addExact(
                storedSeconds,
                ORC_EPOCH
                        .atZone(isLocalTime ? streams.getWriterZone() : ZoneOffset.UTC)
                        .toEpochSecond());
        // A writer divides its milliseconds, or Trino its microseconds, with rounding toward zero.
        if (seconds < 0 && nanos >= (TRINO_WRITER_IDS.contains(writerId) ? NANOS_PER_MICRO : NANOS_PER_MILLI)) {
            seconds--;
        }
        long micros =
                Math.addExact(Math.multiplyExact(seconds, MICROS_PER_SECOND), Math.floorDiv(nanos, NANOS_PER_MICRO));
        long offsetSeconds = isLocalTime
                ? streams.getOffsetSeconds(Math.floorDiv(micros, MICROS_PER_SECOND), writerId == JAVA_WRITER_ID)
                : 0;
        return rebaseTimestamp(Math.addExact(micros, offsetSeconds * MICROS_PER_SECOND));
    }

    private long rebaseTimestamp(long micros) {
        if (!hasHybridCalendar || micros >= HybridCalendar.FIRST_COMMON_MICROS) {
            return micros;
        } else if (!allowsRounding) {
            throw new InexactValueException(
                    "a timestamp before 1900-01-02 may be off by the local mean time of its writer's zone");
        }
        long day = HybridCalendar.rebaseDate(Math.floorDiv(micros, Interval.MICROS_PER_DAY), false);
        return day * Interval.MICROS_PER_DAY + Math.floorMod(micros, Interval.MICROS_PER_DAY);
    }

    private static Conversion convertList(OrcColumn column, Conversion element) {
        ArrayType type = new ArrayType(element.readType);
        return new Conversion(
                replaceKind(column, column.getColumnId(), OrcType.OrcTypeKind.LIST, List.of(element)),
                type,
                DataType.ofArray(element.type),
                (block, position) -> {
                    Block elements = type.getObject(block, position);
                    return createList(elements.getPositionCount(), index -> element.readValue(elements, index));
                });
    }

    /** A map has the streams of a list of entries, and is read as one, since the library drops the entries with a NULL key. */
    private static Conversion convertMap(OrcColumn column, List<Conversion> sides) {
        Conversion entries = convertList(column, convertStruct(column, MAP_ENTRY_ID, List.of("key", "value"), sides));
        if (!sides.getFirst().type.canBeMapKey()) {
            return entries;
        }
        return new Conversion(
                entries.readColumn,
                entries.readType,
                DataType.ofMap(sides.getFirst().type, sides.getLast().type),
                (block, position) -> {
                    List<?> values = (List<?>) entries.reader.readValue(block, position);
                    if (values.stream().anyMatch(entry -> ((List<?>) entry).getFirst() == null)) {
                        throw new NyalaException(SqlState.NULL_VALUE_NOT_ALLOWED, "a map has a NULL key");
                    }
                    return values;
                });
    }

    private static Conversion convertStruct(
            OrcColumn column, OrcColumnId id, List<String> names, List<Conversion> fields) {
        RowType type = RowType.from(IntStream.range(0, names.size())
                .mapToObj(index -> RowType.field(names.get(index), fields.get(index).readType))
                .toList());
        return new Conversion(
                replaceKind(column, id, OrcType.OrcTypeKind.STRUCT, fields),
                type,
                DataType.ofStruct(names, fields.stream().map(Conversion::type).toList()),
                (block, position) -> {
                    SqlRow row = type.getObject(block, position);
                    return createList(
                            fields.size(),
                            index -> fields.get(index).readValue(row.getRawFieldBlock(index), row.getRawIndex()));
                });
    }

    /** Returns a column that makes the library read the streams of id as those of kind. */
    private static OrcColumn replaceKind(
            OrcColumn column, OrcColumnId id, OrcType.OrcTypeKind kind, List<Conversion> children) {
        List<OrcColumn> nestedColumns =
                children.stream().map(Conversion::readColumn).toList();
        OrcType type = new OrcType(
                kind,
                nestedColumns.stream().map(OrcColumn::getColumnId).toList(),
                nestedColumns.stream().map(OrcColumn::getColumnName).toList(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Map.of());
        return new OrcColumn(
                column.getPath(),
                id,
                column.getColumnName(),
                type,
                column.getOrcDataSourceId(),
                nestedColumns,
                Map.of());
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
