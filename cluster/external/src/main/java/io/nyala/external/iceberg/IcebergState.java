package io.nyala.external.iceberg;

import com.google.protobuf.ByteString;
import io.nyala.external.table.RefreshState;
import io.nyala.external.table.TableSource;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.relation.TableMetadata;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the last refresh of an Iceberg table has seen, as RefreshState.sourceState.
 *
 * @param inputDigest identifies the metadata and the options from which the table's entries were derived
 * @param columnIdsByFieldId has OMITTED_COLUMN_ID for an excluded column
 * @param formerUuids those of the Iceberg tables that the table has read before, oldest first
 */
record IcebergState(
        String tableUuid,
        long inputDigest,
        int lastFieldId,
        Map<Integer, Integer> columnIdsByFieldId,
        int derivationVersion,
        List<String> formerUuids) {
    static final int OMITTED_COLUMN_ID = 0;

    private static final int MAX_FORMER_UUID_COUNT = 100;

    static IcebergState readState(@Nullable TableMetadata table) {
        BinaryReader reader = new BinaryReader(
                table == null ? ByteString.EMPTY : RefreshState.readState(table).sourceState());
        return reader.isAtEnd()
                ? new IcebergState("", 0, 0, Map.of(), TableSource.DERIVATION_VERSION, List.of())
                : new IcebergState(
                        reader.readString(),
                        reader.readLong(),
                        reader.readInt(),
                        reader.readMap(reader::readInt, reader::readInt),
                        reader.isAtEnd() ? 0 : reader.readInt(),
                        reader.isAtEnd() ? List.of() : reader.readList(reader::readString));
    }

    boolean hasColumn(int fieldId) {
        return columnIdsByFieldId.getOrDefault(fieldId, OMITTED_COLUMN_ID) != OMITTED_COLUMN_ID;
    }

    boolean hasOmitted(int fieldId) {
        return columnIdsByFieldId.containsKey(fieldId) && !hasColumn(fieldId);
    }

    ByteString encodeState() {
        return new BinaryWriter()
                .writeFields(tableUuid, inputDigest, lastFieldId, columnIdsByFieldId, derivationVersion, formerUuids)
                .toBytes();
    }

    /** Returns formerUuids for a refresh that reads the table with newUuid. */
    List<String> listFormerUuids(String newUuid) {
        List<String> uuids = Stream.concat(formerUuids.stream(), Stream.of(tableUuid))
                .filter(uuid -> !uuid.isEmpty() && !uuid.equals(newUuid))
                .toList();
        return uuids.subList(Math.max(0, uuids.size() - MAX_FORMER_UUID_COUNT), uuids.size());
    }
}
