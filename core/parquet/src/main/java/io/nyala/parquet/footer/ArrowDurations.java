package io.nyala.parquet.footer;

import io.nyala.parquet.footer.FileColumn.Leaf;
import io.nyala.parquet.footer.FileColumn.Repeated;
import io.nyala.parquet.footer.FileColumn.Struct;
import io.nyala.parquet.footer.FileColumn.Supported;
import io.nyala.vector.type.DataType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/**
 * Parquet has no duration type. pyarrow, pandas and Polars write a duration as a plain INT64, and state its unit only in
 * the Arrow schema that they add to the footer. The same holds for a period of pandas, which is a count of periods since 1970.
 */
final class ArrowDurations {
    private static final String SCHEMA_KEY = "ARROW:schema";

    private static final ByteBuffer PERIOD_EXTENSION_NAME = StandardCharsets.UTF_8.encode("pandas.period");

    /** Bounds the work on a damaged schema. A period has two entries. */
    private static final int MAX_METADATA_COUNT = 64;

    /** Precedes the length of an IPC message, from Arrow 0.15 on. */
    private static final int CONTINUATION_MARKER = -1;

    /** By the values of Arrow's TimeUnit. */
    private static final List<TimeUnit> UNITS =
            List.of(TimeUnit.SECONDS, TimeUnit.MILLISECONDS, TimeUnit.MICROSECONDS, TimeUnit.NANOSECONDS);

    private ArrowDurations() {}

    /** Returns columns with durationUnit or isPandasPeriod set where they apply. A malformed Arrow schema marks nothing. */
    static List<FileColumn> markDurations(List<FileColumn> columns, Map<String, String> metadata) {
        String encodedSchema = metadata.get(SCHEMA_KEY);
        try {
            Schema schema = encodedSchema == null ? null : decodeSchema(encodedSchema);
            if (schema == null || schema.fieldsLength() != columns.size()) {
                return columns;
            }
            return IntStream.range(0, columns.size())
                    .mapToObj(index -> columns.get(index) instanceof Supported column
                            ? markNamedField(column, schema.fields(index))
                            : columns.get(index))
                    .toList();
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            return columns;
        }
    }

    private static @Nullable Schema decodeSchema(String encodedSchema) {
        ByteBuffer buffer =
                ByteBuffer.wrap(Base64.getDecoder().decode(encodedSchema)).order(ByteOrder.LITTLE_ENDIAN);
        buffer.position(buffer.getInt(0) == CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
        Message message = Message.getRootAsMessage(buffer);
        return message.headerType() == MessageHeader.Schema ? (Schema) message.header(new Schema()) : null;
    }

    private static Supported markNamedField(Supported column, Field field) {
        return StandardCharsets.UTF_8.encode(column.name()).equals(field.nameAsByteBuffer())
                ? markField(column, field)
                : column;
    }

    private static @Nullable TimeUnit findDurationUnit(Field field) {
        return field.typeType() == Type.Duration && field.type(new Duration()) instanceof Duration duration
                ? UNITS.get(duration.unit())
                : null;
    }

    private static boolean isPandasPeriod(Field field) {
        return IntStream.range(0, Math.min(field.customMetadataLength(), MAX_METADATA_COUNT))
                .anyMatch(index ->
                        PERIOD_EXTENSION_NAME.equals(field.customMetadata(index).valueAsByteBuffer()));
    }

    /** The recursion follows column, whose size is bounded, since the offsets of field could form a cycle. */
    private static Supported markField(Supported column, Field field) {
        return switch (column) {
            case Leaf leaf
            when leaf.scalar().type().equals(DataType.BIGINT) ->
                new Leaf(
                        leaf.name(),
                        leaf.chunkIndex(),
                        leaf.scalar().withArrowMeaning(findDurationUnit(field), isPandasPeriod(field)),
                        leaf.valueLevel(),
                        leaf.repetitionLevel());
            case Repeated list
            when field.childrenLength() == 1 ->
                new Repeated(
                        list.name(), list.presentLevel(), list.isMap(), markField(list.element(), field.children(0)));
            case Struct struct
            when field.childrenLength() == struct.fields().size() ->
                new Struct(
                        struct.name(),
                        struct.presentLevel(),
                        struct.fieldNames(),
                        IntStream.range(0, struct.fields().size())
                                .mapToObj(index -> markField(struct.fields().get(index), field.children(index)))
                                .toList());
            default -> column;
        };
    }
}
