package io.nyala.external.export;

import com.google.protobuf.ByteString;
import io.nyala.external.table.SourceStatistics;
import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.read.BatchFileReader;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.storage.importing.ColumnMatcher;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Turns a file that COPY TO has written into a data file of an Iceberg table. */
public final class ExportedParquet {
    /** The footer's length and the magic number. */
    private static final int TRAILER_BYTES = 8;

    private ExportedParquet() {}

    /** Returns the types of the file's columns. An unconstrained numeric that is stored as a decimal has that decimal's type. */
    public static List<DataType> readTypes(Path path) throws IOException {
        try (ChannelInput input = new ChannelInput(path)) {
            return FooterParser.readFooter(input).schema().columns().stream()
                    .map(ColumnMatcher::requireSupported)
                    .map(column -> replaceLeafTypes(
                            column.getType(), column.listLeaves().iterator()))
                    .toList();
        }
    }

    /** Replaces the footer by one with the field ids of schema, and without Nyala's own marks. */
    static void writeFieldIds(Path path, Schema schema) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            InputStream input = Channels.newInputStream(channel.position(channel.size() - TRAILER_BYTES));
            ByteBuffer trailer =
                    ByteBuffer.wrap(input.readNBytes(TRAILER_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
            long footerPosition = channel.size() - TRAILER_BYTES - trailer.getInt(0);
            channel.position(footerPosition);
            FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(input.readAllBytes()));
            Iterator<SchemaElement> elements = footer.getSchema().listIterator(1);
            schema.columns().forEach(column -> setFieldIds(elements, column));
            footer.unsetKey_value_metadata();
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            Util.writeFileMetaData(footer, bytes);
            bytes.write(trailer.putInt(0, bytes.size()).array());
            bytes.writeTo(Channels.newOutputStream(channel.truncate(footerPosition)));
            channel.force(true);
        }
    }

    /** Returns the manifest entry of a file of one partition, which has at least one row. */
    static DataFile describeFile(Path path, Schema schema, PartitionSpec spec) throws IOException {
        try (ChannelInput input = new ChannelInput(path)) {
            ParquetFooter footer = FooterParser.readFooter(input);
            PartitionData partition = new PartitionData(spec.partitionType());
            for (int index = 0; index < partition.size(); index++) {
                Types.NestedField field =
                        schema.findField(spec.fields().get(index).sourceId());
                FileColumn.Supported column = Objects.requireNonNull(findColumn(footer, field));
                Batch batch = new BatchFileReader(
                                input, footer.rowGroups(), List.of(new ColumnReader(column, column.getType())))
                        .readBatch();
                Object value = Objects.requireNonNull(batch).getColumn(0).getValue(column.getType(), 0);
                partition.set(index, value == null ? null : convertValue(field.type(), value));
            }
            return DataFiles.builder(spec)
                    .withPath("file://" + path)
                    .withFormat(FileFormat.PARQUET)
                    .withFileSizeInBytes(input.getSizeBytes())
                    .withPartition(spec.isPartitioned() ? partition : null)
                    .withMetrics(readMetrics(footer, schema))
                    .withSplitOffsets(footer.rowGroups().stream()
                            .map(rowGroup -> rowGroup.chunks().getFirst().position())
                            .toList())
                    .build();
        }
    }

    private static Metrics readMetrics(ParquetFooter footer, Schema schema) {
        Map<Integer, Long> valueCounts = new HashMap<>();
        Map<Integer, Long> nullCounts = new HashMap<>();
        Map<Integer, ByteBuffer> lowerBounds = new HashMap<>();
        Map<Integer, ByteBuffer> upperBounds = new HashMap<>();
        for (Types.NestedField field : schema.columns()) {
            FileColumn.Supported column =
                    ExportSchemas.ORDERED_TYPES.contains(field.type().typeId()) ? findColumn(footer, field) : null;
            if (column != null) {
                SourceStatistics.ColumnSummary summary =
                        SourceStatistics.ColumnSummary.ofFooter(footer, column, column.getType());
                valueCounts.put(field.fieldId(), footer.getRowCount());
                nullCounts.put(field.fieldId(), summary.nullCount());
                ByteBuffer lower = encodeBound(field.type(), summary.bounds().minimum());
                ByteBuffer upper = encodeBound(field.type(), summary.bounds().maximum());
                if (lower != null && upper != null) {
                    lowerBounds.put(field.fieldId(), lower);
                    upperBounds.put(field.fieldId(), upper);
                }
            }
        }
        return new Metrics(footer.getRowCount(), null, valueCounts, nullCounts, null, lowerBounds, upperBounds);
    }

    private static @Nullable ByteBuffer encodeBound(Type type, @Nullable Object bound) {
        return switch (bound) {
            case null -> null;
            case ByteString text -> text.isValidUtf8() ? ByteBuffer.wrap(text.toByteArray()) : null;
            default -> Conversions.toByteBuffer(type, convertValue(type, bound));
        };
    }

    /** Converts a boxed value to Iceberg's internal representation. */
    private static Object convertValue(Type type, Object value) {
        return type.typeId().javaClass() == Integer.class ? (Object) Math.toIntExact((Long) value) : value;
    }

    /** Returns null if the file predates field, which is primitive. */
    private static FileColumn.@Nullable Supported findColumn(ParquetFooter footer, Types.NestedField field) {
        return footer.schema().columns().stream()
                .filter(column ->
                        Objects.equals(footer.schema().fieldIdsByPath().get(List.of(column.name())), field.fieldId()))
                .map(ColumnMatcher::requireSupported)
                .findFirst()
                .orElse(null);
    }

    private static void setFieldIds(Iterator<SchemaElement> elements, Types.NestedField field) {
        SchemaElement element = elements.next().setField_id(field.fieldId());
        if (field.type().typeId() == Type.TypeID.STRING) {
            element.setLogicalType(LogicalType.STRING(new StringType())).setConverted_type(ConvertedType.UTF8);
        } else if (field.type().typeId() == Type.TypeID.INTEGER) {
            element.setLogicalType(null).unsetConverted_type();
        } else if (field.type().isNestedType()) {
            if (!field.type().isStructType()) {
                elements.next();
            }
            field.type().asNestedType().fields().forEach(child -> setFieldIds(elements, child));
        }
    }

    private static DataType replaceLeafTypes(DataType type, Iterator<FileColumn.Leaf> leaves) {
        return type.children().isEmpty()
                ? leaves.next().scalar().type()
                : type.withChildren(type.children().stream()
                        .map(child -> replaceLeafTypes(child, leaves))
                        .toList());
    }
}
