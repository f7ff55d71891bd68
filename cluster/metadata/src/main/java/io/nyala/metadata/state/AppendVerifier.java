package io.nyala.metadata.state;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.ReadKey;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.conflict.Conflicts;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Decides whether the names that an append has resolved still lead to its table and columns. */
public final class AppendVerifier {
    private AppendVerifier() {}

    static int getMigrationCount(TableMetadata table) {
        ByteString value = table.getExtensions().getValue(Extension.TABLE_MIGRATION_COUNT);
        return value.isEmpty() ? 0 : new BinaryReader(value).readInt();
    }

    /** Returns the value of ReadKey.AppendTarget: the migration count, and in the upper half a hash of the primary key, or 0. */
    static long computeValue(TableMetadata table) {
        ByteString key = table.getExtensions().getValue(Extension.TABLE_PRIMARY_KEY);
        long keyHash =
                key.isEmpty() ? 0 : BlobId.computeId(key.asReadOnlyByteBuffer()).high() | 1;
        return keyHash << Integer.SIZE | getMigrationCount(table);
    }

    /** Returns the change that increments the migration count of table. */
    public static Change createMigrationRecord(TableMetadata table) {
        return new Change.SetExtension(
                table.getId(),
                Extension.TABLE_MIGRATION_COUNT.getTag(),
                new BinaryWriter().writeFields(getMigrationCount(table) + 1).toBytes(),
                table.getExtensions().getValue(Extension.TABLE_MIGRATION_COUNT));
    }

    static void verifyAppend(MetadataState state, ReadKey.AppendTarget key, long expectedValue) {
        Optional<Relation> namedRelation = state.findRelation(key.schemaName(), key.tableName());
        String tableDescription = "table \"" + key.tableName() + "\"";
        if (namedRelation.filter(named -> named.getId() != key.tableId()).isPresent()) {
            throw Conflicts.createDefinitionConflict("the name of " + tableDescription);
        }
        TableMetadata table = state.content.definitions.requireTable(key.tableId());
        if (computeValue(table) >>> Integer.SIZE != expectedValue >>> Integer.SIZE) {
            throw Conflicts.createDefinitionConflict("the primary key of " + tableDescription);
        }
        boolean isMigrated = getMigrationCount(table) != (int) expectedValue;
        if (isMigrated && namedRelation.isEmpty()) {
            throw Conflicts.createDefinitionConflict("the name of " + tableDescription);
        }
        Map<String, Integer> columnIdsByName =
                table.getColumns().stream().collect(Collectors.toMap(Column::name, Column::id));
        key.columnNamesById().forEach((columnId, name) -> {
            Integer namedId = columnIdsByName.get(name);
            if (namedId == null ? isMigrated : !namedId.equals(columnId)) {
                throw Conflicts.createDefinitionConflict("column \"" + name + "\" of " + tableDescription);
            }
        });
    }
}
