package io.nyala.coordinator.session;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.Relation;
import io.nyala.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The conditions under which a transaction may remove rows: they must be the rows that it saw when it first read their
 * table, or, if it never did, when the removing statement ran.
 */
final class RemovalChecks {
    private record TableRead(StatementContext statement, MetadataSnapshot snapshot) {}

    /**
     * @param changeIndex the index of the removal among the transaction's changes
     * @param dependsOnRows whether the transaction has read the table, or replaces its rows
     */
    private record Check(int changeIndex, Change verification, boolean dependsOnRows) {}

    private final Map<Integer, TableRead> firstReadsByTableId = new HashMap<>();
    private final List<Check> checks = new ArrayList<>();

    /** A statement that the fence makes plan again replaces the snapshot of its own reads. */
    void recordReads(StatementContext statement, MetadataSnapshot committedSnapshot, PlanNode root) {
        Set<PlanNode> visitedNodes = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<PlanNode> pendingNodes = new ArrayDeque<>(List.of(root));
        while (!pendingNodes.isEmpty()) {
            PlanNode node = pendingNodes.pop();
            if (node instanceof PlanNode.TableScan scan) {
                firstReadsByTableId.merge(
                        (int) scan.tableId(),
                        new TableRead(statement, committedSnapshot),
                        (first, next) -> first.statement() == statement ? next : first);
            } else if (visitedNodes.add(node)) {
                pendingNodes.addAll(node.getInputs());
            }
        }
    }

    /**
     * Adds the checks for change, and throws if committedSnapshot already fails them.
     *
     * @param changedSnapshot committedSnapshot with the earlier changes of the transaction
     */
    void addChecks(
            int changeIndex, Change change, MetadataSnapshot committedSnapshot, MetadataSnapshot changedSnapshot) {
        switch (change) {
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
            case Change.DropRelation drop ->
                addRowCheck(changeIndex, committedSnapshot, drop.relationId(), PartitionSelection.ALL, false);
            case Change.DropSchema drop
            when drop.cascade() -> {
                checks.add(new Check(
                        changeIndex,
                        new Change.VerifyTables(drop.schemaId(), listTableIds(committedSnapshot, drop.schemaId())),
                        false));
                listTableIds(changedSnapshot, drop.schemaId())
                        .forEach(tableId ->
                                addRowCheck(changeIndex, committedSnapshot, tableId, PartitionSelection.ALL, false));
            }
            default -> {}
        }
    }

    /** Discards the checks of the changes from changeIndex on. Reads stay, since the client has seen their results. */
    void discardChecks(int changeIndex) {
        checks.removeIf(check -> check.changeIndex() >= changeIndex);
    }

    /**
     * Returns the changes that must precede the transaction's own.
     *
     * @param isSingleStatement whether the client learns nothing before the commit, so that a removal that depends on no
     *     row can take effect at the commit
     */
    List<Change> listVerifications(boolean isSingleStatement) {
        return checks.stream()
                .filter(check -> check.dependsOnRows() || !isSingleStatement)
                .map(Check::verification)
                .toList();
    }

    /** Adds nothing for a view, or for a table that the transaction has created. */
    private void addRowCheck(
            int changeIndex,
            MetadataSnapshot committedSnapshot,
            int tableId,
            PartitionSelection selection,
            boolean replacesRows) {
        committedSnapshot.findTable(tableId).ifPresent(table -> checkNotReplaced(committedSnapshot, table));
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

    /** Throws if the transaction has read another table under the name that a concurrent commit has since given to table. */
    private void checkNotReplaced(MetadataSnapshot committedSnapshot, Relation table) {
        String schemaName =
                committedSnapshot.findSchema(table.getSchemaId()).orElseThrow().name();
        firstReadsByTableId.forEach((readTableId, read) -> {
            boolean hadSameName = read.snapshot()
                    .findSchema(schemaName)
                    .flatMap(schema -> read.snapshot().findRelation(schema.id(), table.getName()))
                    .filter(relation -> relation.getId() == readTableId)
                    .isPresent();
            if (hadSameName && readTableId != table.getId()) {
                throw new NyalaException(
                                SqlState.SERIALIZATION_FAILURE,
                                "could not serialize access due to the concurrent replacement of table \""
                                        + table.getName() + "\"")
                        .withHint("The transaction might succeed if retried.");
            }
        });
    }

    private static List<Integer> listTableIds(MetadataSnapshot snapshot, int schemaId) {
        return snapshot.getTables()
                .filter(table -> table.getSchemaId() == schemaId)
                .map(Relation::getId)
                .toList();
    }
}
