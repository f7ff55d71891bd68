package io.nyala.coordinator.label;

import io.nyala.coordinator.change.ChangeTargets;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.state.LoadLabels;
import java.util.List;
import java.util.Set;

/**
 * Keeps a labelled script from erasing rows of one table twice. Under another search path it may have other targets beside
 * that table, and then is no repetition. See journal/bugs/commit-716-label-repeats-removal.md.
 */
final class RemovalMarkers {
    private RemovalMarkers() {}

    /**
     * Unless the transaction is a repetition, adds to labels a marker for each table that it creates or removes rows from. Throws
     * 42710 if it would erase rows of a table that has its marker.
     *
     * @param snapshot the latest committed one
     */
    static void addMarkers(List<WriteStatement> statements, Set<Change.RecordLabel> labels, MetadataSnapshot snapshot) {
        List<Change.RecordLabel> skippingLabels =
                labels.stream().filter(LoadLabels::canSkipCommit).toList();
        if (skippingLabels.isEmpty() || skippingLabels.stream().anyMatch(label -> isRecorded(snapshot, label))) {
            return;
        }
        long scriptDigest = ContentDigest.hashFields(statements.stream()
                .filter(statement ->
                        statement.isIdentifiedByText() && statement.kind != WriteStatement.Kind.TABLE_CREATION)
                .map(statement -> statement.tokenDigest)
                .toList());
        for (WriteStatement statement : statements) {
            for (Change change :
                    statement.label.isEmpty() || statement.isTemporary() ? List.<Change>of() : statement.changes) {
                for (int tableId : listTableIds(change, snapshot)) {
                    Change.RecordLabel marker = LoadLabels.createClusterMarker(
                            statement.label, ContentDigest.hashFields(scriptDigest, tableId));
                    TableMetadata table = snapshot.findTable(tableId).orElse(null);
                    if (table != null && table.hasFiles(findSelection(change)) && isRecorded(snapshot, marker)) {
                        throw LoadLabels.createConflict(
                                statement.label,
                                " with these statements, which would now erase later rows of table \"" + table.getName()
                                        + "\"");
                    }
                    labels.add(marker);
                }
            }
        }
    }

    /** A table that the first execution has created is one that the second may drop. */
    private static List<Integer> listTableIds(Change change, MetadataSnapshot snapshot) {
        if (change instanceof Change.DropSchema drop) {
            return snapshot.getTables()
                    .filter(table -> table.getSchemaId() == drop.schemaId())
                    .map(TableMetadata::getId)
                    .toList();
        }
        return change instanceof Change.DropPartitions
                        || change instanceof Change.DropRelation
                        || change instanceof Change.DropColumn
                        || change instanceof Change.CreateTable
                ? List.of(ChangeTargets.getObjectId(change))
                : List.of();
    }

    private static PartitionSelection findSelection(Change change) {
        return change instanceof Change.DropPartitions drop
                ? new PartitionSelection.Matching(drop.conditions())
                : PartitionSelection.ALL;
    }

    private static boolean isRecorded(MetadataSnapshot snapshot, Change.RecordLabel label) {
        return snapshot.hasLabel(label.tableId(), label.label());
    }
}
