package io.nyala.coordinator.conflict;

import static java.util.Objects.requireNonNull;

import io.nyala.analyzer.context.ChangedRows;
import io.nyala.common.NyalaException;
import io.nyala.coordinator.change.ChangeTargets;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.state.DefinitionVerifier;
import io.nyala.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The conditions under which a transaction may remove rows: they must be the rows that it saw when it first read their
 * table, or, if it never did, when the removing statement ran. A migration, which reads a table and removes its name or
 * that of a column, has the same condition, since it may replace them with a copy.
 */
public final class RemovalChecks {
    private record TableRead(Object statement, MetadataSnapshot snapshot) {}

    /**
     * @param changeIndex the index of the removal among the transaction's changes, skipped ones included
     * @param dependsOnRows whether the transaction has read the table, or replaces its rows
     */
    private record Check(int changeIndex, Change verification, boolean dependsOnRows) {}

    private final Map<Integer, TableRead> firstReadsByTableId = new HashMap<>();
    private final Map<Integer, TableRead> firstDefinitionReadsById = new HashMap<>();
    private final List<Check> checks = new ArrayList<>();

    /** The index of the first change that removes the name of each table, or that of one of its columns. */
    private final Map<Integer, Integer> nameRemovalIndexesByTableId = new TreeMap<>();

    /** The first statement that has read each table after one of its columns was replaced. */
    private final Map<Integer, Object> rereadersByTableId = new HashMap<>();

    private final WriteBackChecks writeBackChecks = new WriteBackChecks();
    private int changeCount;
    private @Nullable TableRead lastRead;

    /** Returns the ids of the tables that the unoptimized plan root reads. */
    public static Set<Integer> findReadTableIds(PlanNode root) {
        Set<Integer> tableIds = new HashSet<>();
        Set<PlanNode> visitedNodes = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<PlanNode> pendingNodes = new ArrayDeque<>(List.of(root));
        while (!pendingNodes.isEmpty()) {
            PlanNode node = pendingNodes.pop();
            if (node instanceof PlanNode.TableScan scan) {
                tableIds.add((int) scan.tableId());
            } else if (visitedNodes.add(node)) {
                pendingNodes.addAll(node.getInputs());
            }
        }
        return tableIds;
    }

    /**
     * A statement that is planned again on another snapshot replaces its own reads.
     *
     * @param readsRows false if statement reads only the definition of the table or view
     */
    public void recordRead(Object statement, MetadataSnapshot committedSnapshot, int relationId, boolean readsRows) {
        TableRead read = new TableRead(statement, committedSnapshot);
        if (lastRead != null && lastRead.statement() == statement && lastRead.snapshot() != committedSnapshot) {
            firstReadsByTableId.values().removeIf(earlier -> earlier.statement() == statement);
            firstDefinitionReadsById.values().removeIf(earlier -> earlier.statement() == statement);
        }
        lastRead = read;
        firstDefinitionReadsById.putIfAbsent(relationId, read);
        if (readsRows) {
            firstReadsByTableId.putIfAbsent(relationId, read);
            compareWithFirstRead(committedSnapshot, relationId, (readTable, table) -> {
                if (!WriteBackChecks.findReplacedColumns(readTable, table).isEmpty()) {
                    rereadersByTableId.putIfAbsent(relationId, statement);
                }
            });
        }
    }

    /**
     * Adds the checks for the changes of one statement, and throws if committedSnapshot already fails them.
     *
     * @param changedSnapshot committedSnapshot with the earlier changes of the transaction
     */
    public void addChecks(
            List<? extends Change> changes, MetadataSnapshot committedSnapshot, MetadataSnapshot changedSnapshot) {
        boolean isRewrite = changes.stream().anyMatch(Change.DeleteFiles.class::isInstance);
        for (Change change : changes) {
            int changeIndex = changeCount++;
            int tableId = ChangeTargets.getObjectId(change);
            compareWithFirstRead(
                    committedSnapshot,
                    tableId,
                    (readTable, table) ->
                            writeBackChecks.checkColumns(changeIndex, change, isRewrite, readTable, table));
            writeBackChecks.checkRemoval(changeIndex, change);
            addChecks(changeIndex, change, committedSnapshot, changedSnapshot);
        }
    }

    /**
     * Throws if rows may depend on a column that has taken the name of another since the first read of its table. Which columns
     * a view or an earlier statement has used is unknown.
     */
    public void checkUsedColumns(
            MetadataSnapshot committedSnapshot, MetadataSnapshot changedSnapshot, ChangedRows rows) {
        int tableId = rows.table().getId();
        Set<Integer> columnIds = new HashSet<>(rows.valuesByColumnId().keySet());
        rows.dependencies().stream()
                .filter(dependency -> dependency.relationId() == tableId)
                .forEach(dependency -> columnIds.addAll(dependency.columnIds()));
        Object rereader = rereadersByTableId.get(tableId);
        if (rereader != null && rereader != requireNonNull(lastRead).statement()) {
            throw createRereadConflict(rows.table());
        }
        boolean mayUseAny = rows.dependencies().stream()
                .anyMatch(dependency ->
                        changedSnapshot.findTable(dependency.relationId()).isEmpty());
        compareWithFirstRead(committedSnapshot, tableId, (readTable, table) -> {
            for (Column column : WriteBackChecks.findReplacedColumns(readTable, table)) {
                if (mayUseAny || columnIds.contains(column.id())) {
                    throw WriteBackChecks.createConflict(
                            "replacement of column \"%s\" of table \"%s\"".formatted(column.name(), table.getName()));
                }
            }
        });
    }

    /** Passes comparison the table as of the transaction's first read and as of committedSnapshot, if both exist. */
    private void compareWithFirstRead(
            MetadataSnapshot committedSnapshot, int tableId, BiConsumer<TableMetadata, TableMetadata> comparison) {
        findBase(firstReadsByTableId, tableId)
                .flatMap(base -> base.findTable(tableId))
                .ifPresent(readTable ->
                        committedSnapshot.findTable(tableId).ifPresent(table -> comparison.accept(readTable, table)));
    }

    private void addChecks(
            int changeIndex, Change change, MetadataSnapshot committedSnapshot, MetadataSnapshot changedSnapshot) {
        switch (change) {
            case Change.DeleteFiles delete -> checkNotReplaced(committedSnapshot, delete.tableId());
            case Change.OverwritePartitions overwrite ->
                committedSnapshot
                        .findTable(overwrite.tableId())
                        .ifPresent(table -> addRowCheck(
                                changeIndex, committedSnapshot, table.getId(), overwrite.getSelection(table), true));
            case Change.DropPartitions drop ->
                addRowCheck(
                        changeIndex,
                        committedSnapshot,
                        drop.tableId(),
                        new PartitionSelection.Matching(drop.conditions()),
                        false);
            case Change.DropRelation drop -> addDropChecks(changeIndex, committedSnapshot, drop.relationId());
            case Change.RenameRelation rename -> addNameRemoval(changeIndex, committedSnapshot, rename.relationId());
            case Change.RenameColumn rename -> addNameRemoval(changeIndex, committedSnapshot, rename.tableId());
            case Change.DropColumn drop
            when firstReadsByTableId.containsKey(drop.tableId()) ->
                addNameRemoval(changeIndex, committedSnapshot, drop.tableId());
            case Change.DropColumn drop -> checkNotReplaced(committedSnapshot, drop.tableId());
            case Change.RenameSchema rename ->
                listRelationIds(changedSnapshot, rename.schemaId())
                        .forEach(tableId -> addNameRemoval(changeIndex, committedSnapshot, tableId));
            case Change.DropSchema drop
            when drop.cascade() -> {
                checks.add(new Check(
                        changeIndex,
                        new Change.VerifyTables(drop.schemaId(), listTableIds(committedSnapshot, drop.schemaId())),
                        false));
                listRelationIds(changedSnapshot, drop.schemaId())
                        .forEach(tableId -> addDropChecks(changeIndex, committedSnapshot, tableId));
            }
            default -> {}
        }
    }

    public int getChangeCount() {
        return changeCount;
    }

    /** Discards the checks of the changes from changeIndex on. Reads stay, since the client has seen their results. */
    public void discardChecks(int changeIndex) {
        checks.removeIf(check -> check.changeIndex() >= changeIndex);
        nameRemovalIndexesByTableId.values().removeIf(index -> index >= changeIndex);
        writeBackChecks.discardChanges(changeIndex);
    }

    /**
     * Returns the changes that must precede the transaction's own.
     *
     * @param isSingleStatement whether the client learns nothing before the commit, so that a removal that depends on no
     *     row can take effect at the commit
     */
    public List<Change> listVerifications(boolean isSingleStatement) {
        List<Change> verifications = new ArrayList<>();
        checks.stream()
                .filter(check -> check.dependsOnRows() || !isSingleStatement)
                .forEach(check -> verifications.add(check.verification()));
        for (int tableId : nameRemovalIndexesByTableId.keySet()) {
            verifications.addAll(listDefinitionChecks(tableId));
            findBase(firstReadsByTableId, tableId)
                    .ifPresent(base -> verifications.add(Change.VerifyRows.of(base, tableId, PartitionSelection.ALL)));
        }
        return verifications;
    }

    /** Returns the changes that make an append fail if it began before one of the transaction's migrations. */
    public List<Change> listMigrationRecords() {
        return nameRemovalIndexesByTableId.keySet().stream()
                .flatMap(tableId ->
                        findBase(firstReadsByTableId, tableId).flatMap(base -> base.findTable(tableId)).stream())
                .map(DefinitionVerifier::createMigrationRecord)
                .toList();
    }

    private void addDropChecks(int changeIndex, MetadataSnapshot committedSnapshot, int tableId) {
        addRowCheck(changeIndex, committedSnapshot, tableId, PartitionSelection.ALL, false);
        listDefinitionChecks(tableId).forEach(verification -> checks.add(new Check(changeIndex, verification, true)));
    }

    /** The checks follow in listVerifications, since a later statement may copy the table or column under its new name. */
    private void addNameRemoval(int changeIndex, MetadataSnapshot committedSnapshot, int tableId) {
        checkNotReplaced(committedSnapshot, tableId);
        nameRemovalIndexesByTableId.putIfAbsent(tableId, changeIndex);
    }

    /** Returns the verifications of the name, definition and comments that the table or view had when the transaction first read it. */
    private List<Change> listDefinitionChecks(int tableId) {
        MetadataSnapshot base = findBase(firstDefinitionReadsById, tableId).orElse(null);
        if (base == null) {
            return List.of();
        }
        Relation table = base.findRelation(tableId).orElseThrow();
        return Stream.of(
                        DefinitionKey.ofRelationName(table.getSchemaId(), table.getName()),
                        DefinitionKey.ofObject(DefinitionKey.Aspect.RELATION_DEFINITION, tableId),
                        DefinitionKey.ofObject(DefinitionKey.Aspect.COMMENTS, tableId))
                .<Change>map(key -> DefinitionVerifier.createVerification(base, key))
                .toList();
    }

    /** Returns the snapshot of the first read of a committed relation. */
    private static Optional<MetadataSnapshot> findBase(Map<Integer, TableRead> readsByTableId, int tableId) {
        return Optional.ofNullable(readsByTableId.get(tableId))
                .map(TableRead::snapshot)
                .filter(snapshot -> snapshot.findRelation(tableId).isPresent());
    }

    /** Adds nothing for a view, or for a table that the transaction has created. */
    private void addRowCheck(
            int changeIndex,
            MetadataSnapshot committedSnapshot,
            int tableId,
            PartitionSelection selection,
            boolean replacesRows) {
        checkNotReplaced(committedSnapshot, tableId);
        committedSnapshot
                .findTable(tableId)
                .filter(_ -> rereadersByTableId.containsKey(tableId))
                .ifPresent(table -> {
                    throw createRereadConflict(table);
                });
        TableRead read = firstReadsByTableId.get(tableId);
        MetadataSnapshot base = read == null ? committedSnapshot : read.snapshot();
        if (base.findTable(tableId).isPresent()) {
            Change verification = Change.VerifyRows.of(base, tableId, selection);
            if (base != committedSnapshot) {
                committedSnapshot.withUncommitted(List.of(verification));
            }
            checks.add(new Check(changeIndex, verification, replacesRows || read != null));
        }
    }

    /** Throws if the transaction has read another relation under the name that a concurrent commit has since given to relationId. */
    private void checkNotReplaced(MetadataSnapshot committedSnapshot, int relationId) {
        Relation table = committedSnapshot.findRelation(relationId).orElse(null);
        if (table == null) {
            return;
        }
        String schemaName =
                committedSnapshot.findSchema(table.getSchemaId()).orElseThrow().name();
        firstDefinitionReadsById.forEach((readTableId, read) -> {
            boolean hadSameName = read.snapshot()
                    .findSchema(schemaName)
                    .flatMap(schema -> read.snapshot().findRelation(schema.id(), table.getName()))
                    .filter(relation -> relation.getId() == readTableId)
                    .isPresent();
            if (hadSameName && readTableId != table.getId()) {
                throw WriteBackChecks.createConflict("replacement of table \"" + table.getName() + "\"");
            }
        });
    }

    private static NyalaException createRereadConflict(TableMetadata table) {
        return WriteBackChecks.createConflict("replacement of a column of table \"" + table.getName() + "\"");
    }

    private static List<Integer> listRelationIds(MetadataSnapshot snapshot, int schemaId) {
        return snapshot.getRelations().stream()
                .filter(relation -> relation.getSchemaId() == schemaId)
                .map(Relation::getId)
                .toList();
    }

    private static List<Integer> listTableIds(MetadataSnapshot snapshot, int schemaId) {
        return snapshot.getTables()
                .filter(table -> table.getSchemaId() == schemaId)
                .map(Relation::getId)
                .toList();
    }
}
