package io.nyala.parquet.footer;

import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/**
 * What a footer tells about the program that wrote the file. Only loads use it, so it never changes how a stored file is read.
 *
 * @param isTableFormatFile whether the footer alone shows a file of an Apache Iceberg or Paimon table
 * @param hasFieldIds whether the columns have ids, by which table formats track them across renames
 * @param hasRustWriter whether the writer is one that delta-rs uses
 * @param mayOmitStringAnnotations whether a BYTE_ARRAY without an annotation may be a string
 * @param hiveZoneName the value of the key writer.time.zone, or null
 * @param usesLegacyZoneRules as in WriterZone
 */
public record FileOrigin(
        boolean isTableFormatFile,
        boolean hasFieldIds,
        boolean hasRustWriter,
        boolean mayOmitStringAnnotations,
        @Nullable String hiveZoneName,
        boolean usesLegacyZoneRules) {
    static FileOrigin parseOrigin(FileMetaData metadata, Map<String, String> keyValues) {
        List<SchemaElement> elements = metadata.getSchema();
        // The writers of Protocol Buffers and Thrift store the field numbers of their messages.
        boolean hasFieldIds = elements.size() > 1
                && elements.get(1).isSetField_id()
                && elements.get(1).getField_id() >= 0
                && !keyValues.containsKey("parquet.proto.descriptor")
                && !keyValues.containsKey("parquet.proto.class")
                && !keyValues.containsKey("thrift.class");
        String writerName = String.valueOf(metadata.getCreated_by());
        boolean isImpala = writerName.startsWith("impala ");
        // Impala annotates CHAR and VARCHAR, but by default not STRING. Writers that add footer keys annotate every
        // string.
        boolean mayOmitStringAnnotations = isImpala
                || (keyValues.isEmpty()
                        && !writerName.startsWith("DuckDB")
                        && elements.stream().noneMatch(FileOrigin::isAnnotatedString));
        boolean hasPaimonChangeColumns = elements.stream()
                        .filter(element -> element.getName().equals("_VALUE_KIND")
                                || element.getName().equals("_SEQUENCE_NUMBER"))
                        .count()
                == 2;
        return new FileOrigin(
                keyValues.containsKey("iceberg.schema") || hasPaimonChangeColumns || (hasFieldIds && isImpala),
                hasFieldIds,
                writerName.matches("(?s)(parquet-rs|datafusion|delta-rs) .*"),
                mayOmitStringAnnotations,
                keyValues.get("writer.time.zone"),
                Boolean.parseBoolean(keyValues.get("writer.zone.conversion.legacy")));
    }

    /** Returns the zone that a load of column into targetType has to apply, or null if it would change no value. */
    public @Nullable WriterZone findWriterZone(FileColumn.Supported column, DataType targetType) {
        if (hiveZoneName == null || targetType.kind() == TypeKind.TIMESTAMPTZ) {
            return null;
        }
        for (FileColumn.Leaf leaf : column.listLeaves()) {
            if (leaf.scalar().format() == PhysicalFormat.INT96_TIMESTAMP) {
                ZoneId zoneId = CalendarMarkers.parseZone(hiveZoneName);
                return zoneId.normalized().equals(ZoneOffset.UTC) ? null : new WriterZone(zoneId, usesLegacyZoneRules);
            }
        }
        return null;
    }

    private static boolean isAnnotatedString(SchemaElement element) {
        return element.getConverted_type() == ConvertedType.UTF8
                || (element.isSetLogicalType() && element.getLogicalType().isSetSTRING());
    }
}
