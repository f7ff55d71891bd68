package io.nyala.parquet.footer;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Names;
import io.nyala.vector.type.TypeKind;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** A column of a file, or a part of a nested one. */
public sealed interface FileColumn {
    String name();

    /** @param description such as "a malformed map" */
    record Unsupported(String name, String description) implements FileColumn {}

    /** A column that can be read. */
    sealed interface Supported extends FileColumn {
        /** Returns the SQL type that holds every value of the column. A part that is always NULL gets type text. */
        default DataType getType() {
            return getType(DataType.TEXT);
        }

        /** @param nullType the type of the parts that are always NULL */
        default DataType getType(DataType nullType) {
            return switch (this) {
                case Leaf leaf when leaf.scalar.isUnconstrainedNumeric -> DataType.NUMERIC;
                case Leaf leaf ->
                    isAlwaysNull() ? nullType : leaf.scalar.durationUnit != null ? DataType.INTERVAL : leaf.scalar.type;
                case Absent _ -> nullType;
                case Struct struct ->
                    DataType.ofStruct(
                            struct.fieldNames,
                            struct.fields.stream()
                                    .map(field -> field.getType(nullType))
                                    .toList());
                case Repeated list -> {
                    DataType elementType = list.element.getType(nullType);
                    yield list.isMap
                            ? DataType.ofMap(elementType.getChildType(0), elementType.getChildType(1))
                            : DataType.ofArray(elementType);
                }
            };
        }

        default boolean isAlwaysNull() {
            return (this instanceof Absent absent && absent.value == null)
                    || (this instanceof Leaf leaf && leaf.scalar.format == PhysicalFormat.ALWAYS_NULL);
        }

        /** Returns at least one leaf. */
        default List<Leaf> listLeaves() {
            return switch (this) {
                case Leaf leaf -> List.of(leaf);
                case Absent absent -> List.of(absent.sibling);
                case Repeated list -> list.element.listLeaves();
                case Struct struct ->
                    struct.fields.stream()
                            .flatMap(field -> field.listLeaves().stream())
                            .toList();
            };
        }

        /** Returns this column with the result of replacement as the type of each leaf. */
        default Supported replaceScalars(Function<Leaf, ScalarType> replacement) {
            return switch (this) {
                case Leaf leaf ->
                    new Leaf(
                            leaf.name, leaf.chunkIndex, replacement.apply(leaf), leaf.valueLevel, leaf.repetitionLevel);
                case Absent _ -> this;
                case Repeated list ->
                    new Repeated(list.name, list.presentLevel, list.isMap, list.element.replaceScalars(replacement));
                case Struct struct ->
                    new Struct(
                            struct.name,
                            struct.presentLevel,
                            struct.fieldNames,
                            struct.fields.stream()
                                    .map(field -> field.replaceScalars(replacement))
                                    .toList());
            };
        }

        /** Returns this column, with 200 in place of -56 in an unsigned 8-bit integer, and likewise for 16 bits. */
        default Supported maskSignExtension() {
            return replaceScalars(leaf ->
                    leaf.scalar.format == PhysicalFormat.UNSIGNED_8 || leaf.scalar.format == PhysicalFormat.UNSIGNED_16
                            ? leaf.scalar.withFormat(PhysicalFormat.MASKED_UNSIGNED, leaf.scalar.type)
                            : leaf.scalar);
        }

        /** Returns a field of this struct, or this list or map with that field in place of each struct. */
        default Supported selectField(String fieldName) {
            return switch (this) {
                case Struct struct -> {
                    int index = Names.findFieldIndex(struct.fieldNames, fieldName);
                    yield index < 0 ? new Absent(fieldName, listLeaves().getFirst()) : struct.fields.get(index);
                }
                case Repeated list
                when list.isMap && list.element instanceof Struct entry -> {
                    List<Supported> sides = List.of(
                            entry.fields.getFirst(), entry.fields.getLast().selectField(fieldName));
                    yield new Repeated(
                            list.name,
                            list.presentLevel,
                            true,
                            new Struct(entry.name, entry.presentLevel, entry.fieldNames, sides));
                }
                case Repeated list ->
                    new Repeated(list.name, list.presentLevel, false, list.element.selectField(fieldName));
                case Leaf _, Absent _ -> {
                    checkFormat(isAlwaysNull(), "a column is not a struct");
                    yield this;
                }
            };
        }
    }

    /**
     * A scalar.
     *
     * @param chunkIndex the index among the column chunks of a row group
     * @param valueLevel the definition level of a value that is not NULL
     * @param repetitionLevel the number of lists and maps around the scalar
     */
    record Leaf(String name, int chunkIndex, ScalarType scalar, int valueLevel, int repetitionLevel)
            implements Supported {}

    /** @param presentLevel the definition level from which the struct is not NULL */
    record Struct(String name, int presentLevel, List<String> fieldNames, List<Supported> fields)
            implements Supported {}

    /**
     * A list, or a map, whose element is a Struct of a key and a value.
     *
     * @param presentLevel the definition level of an empty list. Elements have higher levels
     */
    record Repeated(String name, int presentLevel, boolean isMap, Supported element) implements Supported {}

    /**
     * A field that a struct in the file lacks. The levels of sibling give the shape of the lists around it.
     *
     * @param value the boxed scalar that the field has wherever its struct is not NULL
     * @param presentLevel that of the struct. Unused if value is null
     */
    record Absent(String name, Leaf sibling, @Nullable Object value, int presentLevel) implements Supported {
        Absent(String name, Leaf sibling) {
            this(name, sibling, null, 0);
        }
    }

    /**
     * @param valueBytes the size of a physical value; 0 for BOOLEAN and BYTE_ARRAY
     * @param decimalScale the scale of a DECIMAL, which type lacks beyond 38 digits
     * @param hybridCalendarZone the writer's zone if it counted days in the hybrid Julian calendar, and otherwise null
     * @param durationUnit the unit of a duration, and otherwise null. Its type is bigint, as which earlier releases imported it
     * @param isMonthCount whether the integer is a year-month interval of Spark
     * @param writerZone the zone in which a timestamp is read as a local time, or null for UTC
     * @param isUnconstrainedNumeric whether the DECIMAL is an export of a numeric without a precision
     */
    record ScalarType(
            Type physicalType,
            int valueBytes,
            PhysicalFormat format,
            DataType type,
            int decimalScale,
            @Nullable ZoneId hybridCalendarZone,
            @Nullable TimeUnit durationUnit,
            boolean isPandasPeriod,
            boolean isMonthCount,
            @Nullable WriterZone writerZone,
            boolean isUnconstrainedNumeric) {
        ScalarType(Type physicalType, int valueBytes, PhysicalFormat format, DataType type, int decimalScale) {
            this(physicalType, valueBytes, format, type, decimalScale, null, null, false, false, null, false);
        }

        /** Whether a value would lose its unit as targetType, which a scan of an external file refuses. */
        public boolean losesUnit(DataType targetType) {
            return (durationUnit != null && targetType.kind() != TypeKind.INTERVAL) || isPandasPeriod || isMonthCount;
        }

        ScalarType withHybridCalendar(ZoneId zone) {
            return new ScalarType(
                    physicalType,
                    valueBytes,
                    format,
                    type,
                    decimalScale,
                    zone,
                    durationUnit,
                    isPandasPeriod,
                    isMonthCount,
                    writerZone,
                    isUnconstrainedNumeric);
        }

        ScalarType withArrowMeaning(@Nullable TimeUnit unit, boolean isPeriod) {
            return new ScalarType(
                    physicalType,
                    valueBytes,
                    format,
                    type,
                    decimalScale,
                    hybridCalendarZone,
                    unit,
                    isPeriod,
                    isMonthCount,
                    writerZone,
                    isUnconstrainedNumeric);
        }

        public ScalarType withFormat(PhysicalFormat newFormat, DataType newType) {
            return new ScalarType(physicalType, valueBytes, newFormat, newType, decimalScale);
        }

        ScalarType markAsMonthCount() {
            return new ScalarType(
                    physicalType, valueBytes, format, type, decimalScale, null, null, false, true, null, false);
        }

        ScalarType markAsUnconstrainedNumeric() {
            return new ScalarType(
                    physicalType, valueBytes, format, type, decimalScale, null, null, false, false, null, true);
        }

        public ScalarType withWriterZone(@Nullable WriterZone zone) {
            return new ScalarType(
                    physicalType,
                    valueBytes,
                    format,
                    type,
                    decimalScale,
                    hybridCalendarZone,
                    durationUnit,
                    isPandasPeriod,
                    isMonthCount,
                    zone,
                    isUnconstrainedNumeric);
        }
    }
}
