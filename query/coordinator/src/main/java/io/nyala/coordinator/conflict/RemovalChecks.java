package io.nyala.coordinator.conflict;

import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.ReadKey;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.state.ReadVerifier;
import java.util.List;
import java.util.stream.Stream;

/**
 * The conditions under which a transaction may remove rows: they must be the rows that it saw when it first read their
 * table, or, if it never did, when the removing statement ran. A migration, which reads a table and removes its name or
 * that of a column, has the same condition, since it may replace them with a copy.
 *
 * @param committedSnapshot the snapshot on which the removing statement was analyzed
 */
record RemovalChecks(ReadSet readSet, FirstReads reads, MetadataSnapshot committedSnapshot) {
    /** Returns the verifications of a relation from which the transaction has removed a name. */
    static Stream<Change.Verify> streamMigrationChecks(FirstReads reads, int relationId) {
        return Stream.concat(
                streamDefinitionChecks(reads, relationId),
                reads.findRowBase(relationId).stream()
                        .map(base -> ReadVerifier.createVerification(
                                base, ReadKey.Rows.of(base, relationId, PartitionSelection.ALL))));
    }

    /**
     * Adds the conditions of change to readSet, and throws if committedSnapshot already fails them.
     *
     * @param changedSnapshot committedSnapshot with the earlier changes of the transaction
     */
    void addChecks(Change change, MetadataSnapshot changedSnapshot) {
        switch (change) {
            case Change.Deletion delete -> reads.checkNotReplaced(committedSnapshot, delete.tableId());
            case Change.OverwritePartitions overwrite ->
                committedSnapshot
                        .findTable(overwrite.tableId())
                        .ifPresent(table -> addRowCheck(table.getId(), overwrite.getSelection(table), true));
            case Change.DropPartitions drop ->
                addRowCheck(drop.tableId(), new PartitionSelection.Matching(drop.conditions()), false);
            case Change.SetPrimaryKey set
            when !set.columnIds().isEmpty() -> addRowCheck(set.tableId(), PartitionSelection.ALL, true);
            case Change.DropRelation drop -> addDropChecks(drop.relationId());
            case Change.RenameRelation rename -> addNameRemoval(rename.relationId());
            case Change.RenameColumn rename -> addNameRemoval(rename.tableId());
            case Change.DropColumn drop when reads.hasReadRows(drop.tableId()) -> addNameRemoval(drop.tableId());
            case Change.DropColumn drop -> reads.checkNotReplaced(committedSnapshot, drop.tableId());
            case Change.RenameSchema rename ->
                listRelationIds(changedSnapshot, rename.schemaId()).forEach(this::addNameRemoval);
            case Change.DropSchema drop
            when drop.cascade() -> {
                readSet.addVerification(
                        ReadVerifier.createVerification(
                                committedSnapshot, ReadKey.OtherTables.of(committedSnapshot, drop.schemaId())),
                        false);
                listRelationIds(changedSnapshot, drop.schemaId()).forEach(this::addDropChecks);
            }
            case Change.Verify _,
                    Change.CreateSchema _,
                    Change.DropSchema _,
                    Change.CreateTable _,
                    Change.CreateView _,
                    Change.UndropTable _,
                    Change.RecordTime _,
                    Change.SetOwner _,
                    Change.AddColumn _,
                    Change.AlterColumnType _,
                    Change.DropNotNull _,
                    Change.SetPrimaryKey _,
                    Change.AddFiles _,
                    Change.VerifyReplicas _,
                    Change.SplitReplicaSet _,
                    Change.SetFileAttributes _,
                    Change.LockFiles _,
                    Change.QueueLock _,
                    Change.AwaitLock _,
                    Change.ReplaceFiles _,
                    Change.RecordLabel _,
                    Change.RecordSequence _,
                    Change.UpdateReplicaSet _,
                    Change.RecordImport _,
                    Change.SetWorkerLifecycle _,
                    Change.SetExtension _,
                    Change.CreateObject _,
                    Change.ReplaceObject _,
                    Change.DropObject _,
                    Change.CreateRole _,
                    Change.AlterRole _,
                    Change.DropRole _,
                    Change.SetMembership _,
                    Change.SetPrivileges _,
                    Change.FingerprintedRequest _,
                    Operation _ -> {}
        }
    }

    private void addDropChecks(int relationId) {
        addRowCheck(relationId, PartitionSelection.ALL, false);
        streamDefinitionChecks(reads, relationId).forEach(verification -> readSet.addVerification(verification, true));
    }

    private void addNameRemoval(int relationId) {
        reads.checkNotReplaced(committedSnapshot, relationId);
        readSet.addNameRemoval(relationId);
    }

    /** Adds nothing for a view, or for a table that the transaction has created. */
    private void addRowCheck(int tableId, PartitionSelection selection, boolean replacesRows) {
        reads.checkNotReplaced(committedSnapshot, tableId);
        committedSnapshot.findTable(tableId).ifPresent(reads::checkNotReread);
        boolean hasReadRows = reads.hasReadRows(tableId);
        MetadataSnapshot base = hasReadRows ? reads.findRowBase(tableId).orElse(null) : committedSnapshot;
        if (base != null && base.findTable(tableId).isPresent()) {
            Change.Verify verification =
                    ReadVerifier.createVerification(base, ReadKey.Rows.of(base, tableId, selection));
            if (base != committedSnapshot) {
                committedSnapshot.withUncommitted(List.of(verification));
            }
            readSet.addVerification(verification, replacesRows || hasReadRows);
        }
    }

    /** Returns the verifications of the name, definition and comments that the relation had when the transaction first read it. */
    private static Stream<Change.Verify> streamDefinitionChecks(FirstReads reads, int relationId) {
        return reads.findDefinitionBase(relationId).stream().flatMap(base -> {
            Relation relation = base.findRelation(relationId).orElseThrow();
            return Stream.of(
                            DefinitionKey.ofRelationName(relation.getSchemaId(), relation.getName()),
                            DefinitionKey.ofObject(DefinitionKey.Aspect.RELATION_DEFINITION, relationId),
                            DefinitionKey.ofObject(DefinitionKey.Aspect.COMMENTS, relationId))
                    .map(key -> ReadVerifier.createVerification(base, key));
        });
    }

    private static List<Integer> listRelationIds(MetadataSnapshot snapshot, int schemaId) {
        return snapshot.getRelations().stream()
                .filter(relation -> relation.getSchemaId() == schemaId)
                .map(Relation::getId)
                .toList();
    }
}
