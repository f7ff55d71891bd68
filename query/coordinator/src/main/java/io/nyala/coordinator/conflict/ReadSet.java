package io.nyala.coordinator.conflict;

import io.nyala.analyzer.context.ChangedRows;
import io.nyala.coordinator.change.ChangeTargets;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.ReadKey;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.state.AppendVerifier;
import io.nyala.metadata.state.ReadVerifier;
import io.nyala.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The keys from which a transaction has derived its changes, with the values that its commit expects. DefinitionChecks and
 * RemovalChecks choose the keys of each change. Confined to the session's thread. See journal/read-set.md.
 */
public final class ReadSet {
    private sealed interface Entry {}

    /** @param isAlwaysRequired false if only a result that the client has received before the commit depends on it */
    private record Expectation(Change.Verify verification, boolean isAlwaysRequired) implements Entry {}

    /** Its keys are chosen at the commit, since a later statement may copy the relation or column under its new name. */
    private record NameRemoval(int relationId) implements Entry {}

    /** A GRANT or REVOKE on all relations that the schema has in the committed snapshot base. */
    private record SchemaGrant(MetadataSnapshot base, int schemaId) implements Entry {}

    /** A change of the default privileges of the role ownerId, in the schemas that schemaFilter accepts. */
    private record DefaultsChange(int ownerId, IntPredicate schemaFilter) implements Entry {}

    private final SequencedSet<Entry> entries = new LinkedHashSet<>();
    private final FirstReads reads = new FirstReads();
    private final WriteBackChecks writeBackChecks = new WriteBackChecks();

    /** Includes the skipped changes. */
    private int changeCount;

    /** The sizes to which a rollback to a savepoint returns. */
    public record Mark(int entryCount, int changeCount) {
        public static final Mark START = new Mark(0, 0);
    }

    /** Returns the ids of the tables that the unoptimized plan root reads. */
    public static Set<Integer> findReadTableIds(PlanNode root) {
        return findScanIds(root).stream().map(Long::intValue).collect(Collectors.toSet());
    }

    /** Like findReadTableIds, with the versions that ScanTableIds encodes. */
    public static Set<Long> findScanIds(PlanNode root) {
        Set<Long> tableIds = new HashSet<>();
        Set<PlanNode> visitedNodes = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<PlanNode> pendingNodes = new ArrayDeque<>(List.of(root));
        while (!pendingNodes.isEmpty()) {
            PlanNode node = pendingNodes.pop();
            if (node instanceof PlanNode.TableScan scan) {
                tableIds.add(scan.tableId());
            } else if (visitedNodes.add(node)) {
                pendingNodes.addAll(node.getInputs());
            }
        }
        return tableIds;
    }

    /** See FirstReads.recordRead. */
    public void recordRead(Object statement, MetadataSnapshot committedSnapshot, int relationId, boolean readsRows) {
        reads.recordRead(statement, committedSnapshot, relationId, readsRows);
    }

    /** Whether the commit has a key to verify, or a further change would be checked against an earlier read of rows. */
    public boolean hasConditions() {
        return !entries.isEmpty() || reads.hasReadAnyRows();
    }

    /** See FirstReads.checkUsedColumns. */
    public void checkUsedColumns(
            MetadataSnapshot committedSnapshot, MetadataSnapshot changedSnapshot, ChangedRows rows) {
        reads.checkUsedColumns(committedSnapshot, changedSnapshot, rows);
    }

    /** Requires keys to keep the values that they have in the committed snapshot base. */
    public void addKeys(MetadataSnapshot base, List<? extends ReadKey> keys) {
        keys.forEach(key -> addVerification(ReadVerifier.createVerification(base, key), true));
    }

    /** Records a GRANT or REVOKE on all relations that the schema has in the committed snapshot base. */
    public void addSchemaGrant(MetadataSnapshot base, int schemaId) {
        SchemaGrant grant = new SchemaGrant(base, schemaId);
        listEntries(DefaultsChange.class).forEach(change -> addOwnedRelations(grant, change));
        entries.add(grant);
    }

    /** Records a change of the default privileges of the role ownerId on relations, in the schemas that schemaFilter accepts. */
    public void addDefaultsChange(int ownerId, IntPredicate schemaFilter) {
        DefaultsChange change = new DefaultsChange(ownerId, schemaFilter);
        listEntries(SchemaGrant.class).forEach(grant -> addOwnedRelations(grant, change));
        entries.add(change);
    }

    /** A relation that is created before the commit would miss both grant and change, which no serial order gives. */
    private void addOwnedRelations(SchemaGrant grant, DefaultsChange change) {
        if (change.schemaFilter().test(grant.schemaId())) {
            addKeys(
                    grant.base(),
                    List.of(new DefinitionKey(
                            DefinitionKey.Aspect.OWNED_RELATIONS, grant.schemaId(), change.ownerId(), "")));
        }
    }

    private <T extends Entry> List<T> listEntries(Class<T> entryClass) {
        return entries.stream()
                .filter(entryClass::isInstance)
                .map(entryClass::cast)
                .toList();
    }

    /** Adds the names, definitions and rights that the statement of change has resolved in base. */
    public void addDefinitionKeys(Change change, MetadataSnapshot base, ActingRoles roles, boolean isTemporary) {
        if (!isTemporary) {
            addKeys(base, DefinitionChecks.listKeys(change, base, roles));
        } else if (change instanceof Change.CreateView view) {
            addKeys(base, DefinitionChecks.listColumnKeys(view, base));
        }
    }

    /**
     * Adds the rows that the changes of one statement remove, and throws if committedSnapshot already conflicts with them.
     *
     * @param changedSnapshot committedSnapshot with the earlier changes of the transaction
     */
    public void addRowKeys(
            List<? extends Change> changes, MetadataSnapshot committedSnapshot, MetadataSnapshot changedSnapshot) {
        boolean isRewrite = changes.stream().anyMatch(Change.Deletion.class::isInstance);
        for (Change change : changes) {
            int changeIndex = changeCount++;
            reads.compareWithFirstRead(
                    committedSnapshot,
                    ChangeTargets.getObjectId(change),
                    (readTable, table) ->
                            writeBackChecks.checkColumns(changeIndex, change, isRewrite, readTable, table));
            writeBackChecks.checkRemoval(changeIndex, change);
            new RemovalChecks(this, reads, committedSnapshot).addChecks(change, changedSnapshot);
        }
    }

    /**
     * Returns the changes that must precede the transaction's own. Those of rows come last, because only a conflict of
     * definitions lets the server execute a statement again.
     *
     * @param isSingleRemoval whether the client learns nothing before the commit, so that a removal that depends on no row can
     *     take effect at the commit
     */
    public Stream<Change> streamVerifications(boolean isSingleRemoval) {
        return entries.stream()
                .<Change.Verify>flatMap(entry -> switch (entry) {
                    case Expectation expectation ->
                        expectation.isAlwaysRequired() || !isSingleRemoval
                                ? Stream.of(expectation.verification())
                                : Stream.empty();
                    case NameRemoval removal -> RemovalChecks.streamMigrationChecks(reads, removal.relationId());
                    case SchemaGrant _, DefaultsChange _ -> Stream.empty();
                })
                .sorted(Comparator.comparing(verification -> verification.key() instanceof ReadKey.Rows
                        || verification.key() instanceof ReadKey.OtherTables))
                .map(Change.class::cast);
    }

    /** Returns the changes that make an append fail if it began before one of the transaction's migrations. */
    public List<Change> listMigrationRecords() {
        return entries.stream()
                .flatMap(entry -> entry instanceof NameRemoval(int tableId)
                        ? reads.findRowBase(tableId).flatMap(base -> base.findTable(tableId)).stream()
                        : Stream.<TableMetadata>empty())
                .map(AppendVerifier::createMigrationRecord)
                .toList();
    }

    public Mark createMark() {
        return new Mark(entries.size(), changeCount);
    }

    /** The first reads stay, since the client has seen their results. */
    public void discardAfter(Mark mark) {
        writeBackChecks.discardChanges(mark.changeCount());
        while (entries.size() > mark.entryCount()) {
            entries.removeLast();
        }
    }

    void addVerification(Change.Verify verification, boolean isAlwaysRequired) {
        entries.add(new Expectation(verification, isAlwaysRequired));
    }

    /** Records that the transaction removes the name of the relation, or of one of its columns. */
    void addNameRemoval(int relationId) {
        entries.add(new NameRemoval(relationId));
    }
}
