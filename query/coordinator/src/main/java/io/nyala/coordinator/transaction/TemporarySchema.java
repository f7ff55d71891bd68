package io.nyala.coordinator.transaction;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.change.ChangeTargets;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.state.TemporaryRelations;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.parser.ast.Statement.CommitAction;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A session's temporary relations as of its last commit. Their files belong to writes that stay open, so the catalog has
 * them deleted when the session aborts those writes, or when its worker restarts.
 */
public final class TemporarySchema {
    private final MetadataService metadata;
    private final Map<Integer, CommitAction> commitActionsByTableId = new HashMap<>();

    /** Null until the session first creates a temporary relation. */
    private @Nullable TemporaryRelations relations;

    public TemporarySchema(MetadataService metadata) {
        this.metadata = metadata;
    }

    public void setCommitAction(int tableId, CommitAction action) {
        if (action != CommitAction.PRESERVE_ROWS) {
            commitActionsByTableId.put(tableId, action);
        }
    }

    /** Returns 0 unless table is temporary, and the current transaction has not changed it. */
    public int getWriteCount(TableMetadata table) {
        return relations != null && table.equals(relations.findRelation(table.getId()))
                ? relations.getWriteIds(table.getId()).size()
                : 0;
    }

    public boolean isCreated() {
        return relations != null;
    }

    void createSchema() {
        relations = requireNonNullElse(relations, TemporaryRelations.EMPTY);
    }

    MetadataSnapshot addTo(MetadataSnapshot committedSnapshot) {
        return relations == null ? committedSnapshot : relations.addTo(committedSnapshot, metadata::findHolders);
    }

    public long getRetainedBytes() {
        return relations == null ? 0 : relations.getRetainedBytes();
    }

    /** Throws if the unoptimized plan root reads a table whose files the catalog has had deleted. */
    public void checkReads(PlanNode root) {
        MetadataSnapshot snapshot = metadata.getSnapshot();
        TemporaryRelations current = relations;
        if (current == null || current.getWriteIds().stream().noneMatch(snapshot::isWriteClosed)) {
            return;
        }
        for (PlanNode node : PlanTraversal.listNodes(root)) {
            if (node instanceof PlanNode.TableScan scan
                    && current.getWriteIds((int) scan.tableId()).stream().anyMatch(snapshot::isWriteClosed)) {
                throw new NyalaException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "temporary table \"%s\" has expired: the catalog has aborted the write of its rows"
                                        .formatted(scan.tableName()))
                        .withHint(
                                "This happens if the session's worker is unreachable for write-timeout. Truncate or drop the table, and fill it again.");
            }
        }
    }

    /** Returns the changes of ON COMMIT. snapshot is what the committing transaction sees. */
    List<Change> listCommitChanges(MetadataSnapshot snapshot) {
        List<Change> changes = new ArrayList<>();
        commitActionsByTableId.forEach((tableId, action) -> snapshot.findTable(tableId)
                .ifPresent(table -> {
                    if (action == CommitAction.DROP) {
                        changes.add(new Change.DropRelation(tableId, true));
                    } else if (table.hasFiles(PartitionSelection.ALL)) {
                        changes.add(new Change.DropPartitions(tableId, List.of()));
                    }
                }));
        return changes;
    }

    TemporaryRelations extractRelations(MetadataSnapshot changedSnapshot) {
        TemporaryRelations committed = requireNonNull(relations);
        TemporaryRelations changed = committed.extractFrom(changedSnapshot);
        changed.checkNewHolders(metadata.getSnapshot(), committed.getWriteIds());
        return changed;
    }

    /** Makes newRelations current, and aborts the writes that have no file in them. */
    public void replaceRelations(TemporaryRelations newRelations) {
        if (relations != null) {
            Set<Long> retainedIds = newRelations.getWriteIds();
            relations.getWriteIds().stream()
                    .filter(writeId -> !retainedIds.contains(writeId))
                    .forEach(metadata::abortWrite);
            retainedIds.forEach(metadata::retainWrite);
            relations = newRelations;
            commitActionsByTableId.keySet().removeIf(tableId -> newRelations.findRelation(tableId) == null);
        }
    }

    /** The catalog merges the statistics of other tables. A temporary one has those of the last write that doubled it. */
    public static Change createStatistics(TableMetadata table, WriteStatistics written) {
        Map<Integer, ColumnStatistics> statisticsByColumnId = new HashMap<>();
        written.sketchesByColumnId().forEach((columnId, sketch) -> {
            ColumnStatistics statistics = sketch.toStatistics();
            statisticsByColumnId.put(
                    columnId,
                    sketch.minimum() instanceof Number
                            ? statistics
                            : new ColumnStatistics(statistics.distinctCount(), statistics.nullFraction(), null, null));
        });
        return new Operation.SetStatistics(table.getId(), statisticsByColumnId);
    }

    /** Whether change, which leads from previousSnapshot to nextSnapshot, must not be sent to the catalog. */
    static boolean isTemporaryChange(Change change, MetadataSnapshot previousSnapshot, MetadataSnapshot nextSnapshot) {
        int objectId = ChangeTargets.getObjectId(change);
        return previousSnapshot
                .findRelation(objectId)
                .or(() -> nextSnapshot.findRelation(objectId))
                .filter(Relation::isTemporary)
                .isPresent();
    }
}
