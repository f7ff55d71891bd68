package io.nyala.metadata;

import io.nyala.metadata.file.WriteHorizon;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.TableMetadata;
import java.util.List;
import java.util.Map;

/**
 * Names one fact about a snapshot from which a transaction has derived its changes. Change.Verify compares its value at the
 * commit. Log entries store keys and values, so never change how ReadVerifier computes or compares one.
 */
public sealed interface ReadKey permits DefinitionKey, ReadKey.Rows, ReadKey.OtherTables, ReadKey.AppendTarget {
    /**
     * The number of rows in selection. A row that was added after baseVersion is a conflict whatever that number. Compaction adds
     * none.
     */
    record Rows(int tableId, PartitionSelection selection, long baseVersion, WriteHorizon baseHorizon)
            implements ReadKey {
        /** @param base a committed snapshot that has the table */
        public static Rows of(MetadataSnapshot base, int tableId, PartitionSelection selection) {
            return new Rows(tableId, selection, base.getVersion(), base.getWriteHorizon());
        }
    }

    /** The number of tables in the schema other than tableIds. The expected value is always 0. */
    record OtherTables(int schemaId, List<Integer> tableIds) implements ReadKey {
        public static OtherTables of(MetadataSnapshot base, int schemaId) {
            return new OtherTables(
                    schemaId,
                    base.getTables()
                            .filter(table -> table.getSchemaId() == schemaId)
                            .map(TableMetadata::getId)
                            .toList());
        }
    }

    /**
     * The table's Extension.TABLE_MIGRATION_COUNT, which is compared only if the name of the table, or of a column of
     * columnNamesById, denotes nothing. A name that denotes another table or column is always a conflict, and so is another primary key.
     */
    record AppendTarget(int tableId, String schemaName, String tableName, Map<Integer, String> columnNamesById)
            implements ReadKey {}
}
