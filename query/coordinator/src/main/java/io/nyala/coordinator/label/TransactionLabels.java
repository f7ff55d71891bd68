package io.nyala.coordinator.label;

import io.nyala.coordinator.change.ChangeSizes;
import io.nyala.coordinator.change.ChangeTargets;
import io.nyala.coordinator.label.WriteStatement.Kind;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.state.LoadLabels;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statements of one transaction that write, and the load labels that follow from them. Confined to the session's
 * thread. See journal/bugs/commit-10-labels-of-all-writes.md.
 */
public final class TransactionLabels {
    /** Each retains a plan and a snapshot. Beyond this count they are hashed, whether or not the labels need that. */
    private static final int MAX_PENDING_SOURCE_COUNT = 100;

    /** The ids under which sessions have stored UTC in a label, and an empty one for that of the session. */
    private static final List<String> UTC_IDS = List.of("Z", "UTC", "Etc/UTC", "GMT", "");

    private record TableName(String schemaName, String name, boolean isTemporary) {}

    private record TableLabel(int tableId, String label) {}

    private final List<WriteStatement> statements = new ArrayList<>();

    /** The name that each relation had when the transaction first wrote it. */
    private final Map<Integer, TableName> namesByTableId = new HashMap<>();

    /** The sources of labelled statements that have no digests yet. */
    private final IdentityHashMap<WriteStatement, SourceQuery> pendingSources = new IdentityHashMap<>();

    private @Nullable WriteStatement currentStatement;

    /** The sum of skippedBytes over statements. */
    private long skippedBytes;

    private String utcId = "";

    public void beginStatement(WriteStatement statement) {
        finishStatement();
        currentStatement = statement;
    }

    /** Keeps one of a series of buffered INSERT statements, whose length is unbounded. */
    public void finishStatement() {
        WriteStatement statement = currentStatement;
        currentStatement = null;
        if (statement == null) {
            return;
        }
        statement.finish();
        boolean isRedundant = isBufferedLoad(statement)
                && statements.reversed().stream()
                        .takeWhile(TransactionLabels::isBufferedLoad)
                        .anyMatch(earlier ->
                                earlier.rowTableId == statement.rowTableId && earlier.label.equals(statement.label));
        if (!isRedundant) {
            statement.skippedBytes += statement.changes.isEmpty() ? ChangeSizes.BYTES_PER_CHANGE : 0;
            skippedBytes += statement.skippedBytes;
            statements.add(statement);
        }
    }

    public long getSkippedBytes() {
        return skippedBytes;
    }

    /** Returns the argument with which truncate discards all later statements. */
    public int getSize() {
        finishStatement();
        return statements.size();
    }

    public void truncate(int size) {
        currentStatement = null;
        while (statements.size() > size) {
            skippedBytes -= statements.removeLast().skippedBytes;
        }
        pendingSources.keySet().removeIf(statement -> !statements.contains(statement));
    }

    /** Records that the current statement skips an object because of the values of keys in snapshot. */
    public void recordSkip(List<DefinitionKey> keys, MetadataSnapshot snapshot, boolean isTemporary) {
        recordTarget(isTemporary);
        List<Schema> schemas = keys.stream()
                .filter(key -> key.aspect() == DefinitionKey.Aspect.RELATION_NAME)
                .map(key -> snapshot.findSchema(key.objectId()).orElse(Schema.TEMPORARY))
                .toList();
        if (currentStatement != null) {
            currentStatement.addSearchedSchemas(schemas);
            currentStatement.skippedBytes += ChangeSizes.BYTES_PER_CHANGE;
        }
    }

    /** Records a change that the current statement omits, because it would have no effect on snapshot. */
    public void recordSkippedChange(Change change, MetadataSnapshot snapshot, boolean isTemporary) {
        recordChange(change, snapshot, snapshot, isTemporary);
        if (currentStatement != null) {
            currentStatement.skippedBytes += ChangeSizes.estimateBytes(change);
        }
    }

    /** Records a change of the current statement, which turns previousSnapshot into snapshot. */
    public void recordChange(
            Change change, MetadataSnapshot previousSnapshot, MetadataSnapshot snapshot, boolean isTemporary) {
        int targetId = ChangeTargets.getObjectId(change);
        snapshot.findRelation(targetId).ifPresent(table -> recordName(table, snapshot));
        previousSnapshot
                .findRelation(targetId)
                .or(() -> snapshot.findRelation(targetId))
                .flatMap(relation -> previousSnapshot.findSchema(relation.getSchemaId()))
                .filter(_ -> currentStatement != null)
                .ifPresent(schema -> Objects.requireNonNull(currentStatement).addChangedSchema(schema));
        recordTarget(isTemporary);
        if (currentStatement != null) {
            currentStatement.changes.add(change);
        }
    }

    /** Records that the current statement adds or changes rows of table, even if there are none. */
    public void recordRowWrite(TableMetadata table, MetadataSnapshot snapshot) {
        recordName(table, snapshot);
        recordTarget(table.isTemporary());
        WriteStatement statement = Objects.requireNonNull(currentStatement);
        statement.rowTableId = table.getId();
        statement.targetHadRows = table.getStatistics().rowCount() > 0;
    }

    public void recordSource(SourceQuery source) {
        WriteStatement statement = Objects.requireNonNull(currentStatement);
        if (!statement.label.isEmpty()
                && source.dependencies().stream()
                        .anyMatch(dependency -> dependency.relationId() != statement.rowTableId)) {
            pendingSources.put(statement, source);
        }
    }

    /**
     * An earlier release identified a MERGE that only inserted by its new rows, which its repetition matches instead. See
     * journal/bugs/commit-11-label-hides-other-transaction.md.
     *
     * @param insertionWriter writes the rows that the current MERGE would add to an empty table
     */
    public void recordMerge(MetadataSnapshot snapshot, Supplier<Optional<Change>> insertionWriter) {
        WriteStatement statement = Objects.requireNonNull(currentStatement);
        if (isLabelled(statement) && LoadLabels.hasEarlierLabel(snapshot, statement.rowTableId, statement.label)) {
            statement.emptyTableInsertion = insertionWriter.get().orElse(null);
        }
    }

    /** Computes the digests that the labels need so far. At the commit, the files of the sources could have expired. */
    public void hashSources(SourceQuery.Runner runner) {
        if (pendingSources.isEmpty()) {
            return;
        }
        Set<Integer> rewrittenIds = findRewrittenIds();
        boolean isOverLimit = pendingSources.size() > MAX_PENDING_SOURCE_COUNT;
        for (WriteStatement statement : List.copyOf(pendingSources.keySet())) {
            if (isOverLimit || needsSourceDigests(statement, rewrittenIds)) {
                statement.sourceDigests = Objects.requireNonNull(pendingSources.get(statement))
                        .computeDigests(runner, statement.rowTableId);
                pendingSources.remove(statement);
            }
        }
    }

    /** Whether the commit must wait for the witnesses, also if no statement found anything to change. */
    public boolean hasPermanentWrite() {
        return streamStatements().anyMatch(statement -> !statement.isTemporary());
    }

    public boolean hasLabel() {
        return streamStatements().anyMatch(statement -> !statement.label.isEmpty());
    }

    /** Whether a statement is one that adds or changes rows, even if it has found none. */
    public boolean hasRowWrite() {
        return streamStatements().anyMatch(statement -> statement.rowTableId != 0);
    }

    /** Whether snapshot has the label of a table whose rows the transaction writes, so that it will commit nothing. */
    public boolean isRepeated(MetadataSnapshot snapshot) {
        return streamRowLabels(statement -> !statement.isEmptyImport())
                .anyMatch(entry -> snapshot.hasLabel(entry.tableId(), entry.label()));
    }

    /** @param result base with changes, which are those of createLabels */
    public CommitLabels prepareCommit(
            List<Change> changes, MetadataSnapshot base, MetadataSnapshot result, MetadataSnapshot latest) {
        List<Change.RecordLabel> labels = createLabels(changes, latest);
        for (int index = 0; index < UTC_IDS.size() && LoadLabels.hasOtherDigest(latest, labels); index++) {
            utcId = UTC_IDS.get(index);
            labels = createLabels(changes, latest);
        }
        return new CommitLabels(labels, statements, base, result);
    }

    /**
     * Returns the labels to commit. The first one that exists decides whether the transaction is a repetition.
     *
     * @param changes all of the transaction, those of temporary tables included
     * @param snapshot the latest committed one
     */
    List<Change.RecordLabel> createLabels(List<Change> changes, MetadataSnapshot snapshot) {
        finishStatement();
        if (statements.stream().allMatch(statement -> statement.label.isEmpty())) {
            return List.of();
        }
        statements.forEach(WriteStatement::stretchDigests);
        Set<Integer> rewrittenIds = findRewrittenIds();
        if (statements.stream().allMatch(TransactionLabels::isLoadOrCreation)) {
            // A run that finds no new file must not use up the label. Beside other writes it may be their repetition.
            statements.stream().filter(WriteStatement::isEmptyImport).forEach(statement -> statement.rowTableId = 0);
        }
        long statementDigest = computeStatementDigest(rewrittenIds, statement -> hashStatement(statement, true));
        List<Change> comparedChanges = listComparedChanges(changes, rewrittenIds);
        long digest = ContentDigest.computeDigest(
                statementDigest,
                comparedChanges,
                tableId -> isTemporary(tableId) ? formatName(tableId) : Integer.toString(tableId));
        Set<Change.RecordLabel> labels = new LinkedHashSet<>();
        SchemaKeys schemaKeys = addClusterLabels(labels, rewrittenIds, comparedChanges);
        List<Change> permanentChanges = changes.stream()
                .filter(change -> !isTemporary(ChangeTargets.getObjectId(change)))
                .toList();
        long rowDigest = ContentDigest.computeRowDigest(permanentChanges);
        long insertionDigest = computeInsertionDigest(permanentChanges);
        boolean isEmptyLoad = permanentChanges.isEmpty()
                && statements.stream().allMatch(statement -> statement.kind == Kind.LOAD || statement.isTemporary());
        streamRowLabels(_ -> true).forEach(entry -> {
            // A load of the rows that the table lacks finds none when it is repeated. So does such a MERGE, whose text
            // an earlier release did not store.
            boolean matchesAny = isEmptyLoad
                    ? snapshot.hasLabel(entry.tableId(), entry.label())
                    : permanentChanges.isEmpty()
                            && LoadLabels.hasEarlierLabel(snapshot, entry.tableId(), entry.label());
            labels.add(Stream.of(rowDigest, insertionDigest)
                    .map(earlierDigest -> new Change.RecordLabel(entry.tableId(), entry.label(), earlierDigest))
                    .filter(earlierForm -> LoadLabels.hasDigest(snapshot, earlierForm))
                    .findFirst()
                    .orElse(new Change.RecordLabel(entry.tableId(), entry.label(), matchesAny ? 0 : digest)));
        });
        List<Change.RecordLabel> sourceChecks = SourceChecks.createChecks(
                statements, statement -> needsSourceDigests(statement, rewrittenIds), labels, snapshot);
        schemaKeys.addMarkers(labels, snapshot);
        RemovalMarkers.addMarkers(statements, labels, snapshot);
        addMarkers(labels, snapshot);
        return Stream.concat(sourceChecks.stream(), labels.stream()).toList();
    }

    /**
     * A label of a table does not recognize a repetition that finds another table under the name, or that writes no rows.
     * Other transactions get no cluster label, so that a table can be dropped, created and loaded again under its label.
     * Another key means another transaction, so a key has only what every repetition shares. It has two forms, because a
     * removal may be repeated with the same partitions and another text, or with the same text and other partitions. Further
     * ones have the schemas of the targets instead of the search path, which another session may spell differently.
     */
    private SchemaKeys addClusterLabels(
            Set<Change.RecordLabel> labels, Set<Integer> rewrittenIds, List<Change> comparedChanges) {
        // A repetition skips CREATE TABLE IF NOT EXISTS with its import.
        List<WriteStatement> rowWrites = statements.stream()
                .filter(write -> isLabelled(write) && write.rowTableId != 0 && write.kind != Kind.TABLE_CREATION)
                .toList();
        Set<String> tableNames = rowWrites.stream()
                .map(write -> formatName(write.rowTableId))
                .collect(Collectors.toCollection(TreeSet::new));
        Set<String> rowLabels = rowWrites.stream().map(write -> write.label).collect(Collectors.toSet());
        List<String> clusterLabels = statements.stream()
                .filter(statement -> isLabelled(statement)
                        && (statement.kind == Kind.NAME_CHANGE
                                || (statement.kind == Kind.OTHER && !rowLabels.contains(statement.label))))
                .map(statement -> statement.label)
                .toList();
        for (boolean resolvesRemovals : List.of(true, false)) {
            long key = ContentDigest.hashFields(
                    tableNames,
                    streamComparedStatements()
                            .filter(WriteStatement::isIdentifiedByText)
                            .map(statement -> resolvesRemovals && isRemoval(statement)
                                    ? hashRemoval(statement)
                                    : statement.textDigest)
                            .toList());
            long digest = ContentDigest.computeDigest(
                    computeStatementDigest(rewrittenIds, statement -> hashStatement(statement, resolvesRemovals)),
                    comparedChanges,
                    this::formatName);
            clusterLabels.forEach(label -> labels.add(LoadLabels.createClusterLabel(label, key, digest)));
        }
        List<Long> tokenDigests = streamComparedStatements()
                .filter(WriteStatement::isIdentifiedByText)
                .map(statement -> statement.tokenDigest)
                .toList();
        SchemaKeys schemaKeys =
                new SchemaKeys(statements, clusterLabels, ContentDigest.hashFields(tableNames, tokenDigests));
        schemaKeys.findSchemaGetters().forEach((schemaNames, schemaGetter) -> {
            long key = ContentDigest.hashFields(tableNames, tokenDigests, schemaNames);
            long digest = ContentDigest.computeDigest(
                    computeStatementDigest(
                            rewrittenIds,
                            statement -> ContentDigest.hashFields(
                                    statement.hasSourceNames ? statement.textDigest : statement.tokenDigest,
                                    schemaGetter.apply(statement),
                                    statement.contextHasher.applyAsLong(utcId))),
                    comparedChanges,
                    this::formatName);
            clusterLabels.forEach(label -> labels.add(LoadLabels.createClusterLabel(label, key, digest)));
        });
        return schemaKeys;
    }

    /** Lets has_load_label see a removal of rows, a rename or CREATE TABLE AS, without reserving the table's label. */
    private void addMarkers(Set<Change.RecordLabel> labels, MetadataSnapshot snapshot) {
        for (WriteStatement statement : statements) {
            for (Change change : statement.changes) {
                int tableId = ChangeTargets.getObjectId(change);
                if (isLabelled(statement)
                        && statement.rowTableId == 0
                        && !isTemporary(tableId)
                        && (change instanceof Change.DropPartitions
                                || change instanceof Change.AddFiles
                                || change instanceof Change.RenameRelation
                                || change instanceof Change.UndropTable)
                        && !LoadLabels.hasLabelOrMarker(snapshot, tableId, statement.label)) {
                    labels.add(LoadLabels.createMarker(tableId, statement.label));
                }
            }
        }
    }

    /** Returns the row digest of changes, with each emptyTableInsertion in place of the changes of its statement. */
    private long computeInsertionDigest(List<Change> changes) {
        Set<Change> replacedChanges = Collections.newSetFromMap(new IdentityHashMap<>());
        List<Change> insertions = new ArrayList<>();
        for (WriteStatement statement : statements) {
            if (statement.emptyTableInsertion != null) {
                replacedChanges.addAll(statement.changes);
                insertions.add(statement.emptyTableInsertion);
            }
        }
        changes.stream().filter(change -> !replacedChanges.contains(change)).forEach(insertions::add);
        return ContentDigest.computeRowDigest(insertions);
    }

    /** The statements on temporary relations count as the input of a row change. */
    private long computeStatementDigest(Set<Integer> rewrittenIds, Function<WriteStatement, Long> statementHasher) {
        boolean hasRowChange = hasPermanentTable(rewrittenIds);
        return ContentDigest.hashFields(streamComparedStatements()
                .filter(statement -> statement.isIdentifiedByText()
                        || (hasRowChange && statement.kind != Kind.LOAD)
                        || readsRewrittenRows(statement, rewrittenIds))
                .map(statementHasher)
                .toList());
    }

    private long hashStatement(WriteStatement statement, boolean resolvesRemovals) {
        return resolvesRemovals && isRemoval(statement)
                ? hashRemoval(statement)
                : ContentDigest.hashFields(statement.textDigest, statement.contextHasher.applyAsLong(utcId));
    }

    /** Omits the creation of a table that the transaction loads, since a repetition finds that table. */
    private Stream<WriteStatement> streamComparedStatements() {
        Set<String> loadedNames = statements.stream()
                .flatMap(statement -> Stream.ofNullable(namesByTableId.get(statement.rowTableId)))
                .map(TableName::name)
                .collect(Collectors.toSet());
        return statements.stream().filter(statement -> !loadedNames.contains(statement.createdTableName));
    }

    /** Identifies a TRUNCATE or DROP PARTITION by its tables and partitions, however they are spelled. */
    private long hashRemoval(WriteStatement statement) {
        return ContentDigest.computeDigest(0, statement.changes, this::formatName);
    }

    /** Returns the targets of the statements that change rows, also if those have found none. */
    public Set<Integer> findRewrittenIds() {
        return streamStatements()
                .filter(statement -> statement.kind == Kind.ROW_CHANGE)
                .map(statement -> statement.rowTableId)
                .collect(Collectors.toSet());
    }

    /** Whether the labels compare what statement reads, since they cannot compare the rows that it writes. */
    private boolean needsSourceDigests(WriteStatement statement, Set<Integer> rewrittenIds) {
        return (statement.kind == Kind.ROW_CHANGE && hasPermanentTable(rewrittenIds))
                || readsRewrittenRows(statement, rewrittenIds);
    }

    private boolean hasPermanentTable(Set<Integer> tableIds) {
        return tableIds.stream().anyMatch(tableId -> !isTemporary(tableId));
    }

    /** Temporary rows count only as the input of a row change, whose own rows cannot be compared. */
    private List<Change> listComparedChanges(List<Change> changes, Set<Integer> rewrittenIds) {
        Set<Change> excludedChanges = Collections.newSetFromMap(new IdentityHashMap<>());
        for (WriteStatement statement : statements) {
            if (statement.kind == Kind.ROW_CHANGE || readsRewrittenRows(statement, rewrittenIds)) {
                excludedChanges.addAll(statement.changes);
            } else if (statement.kind != Kind.LOAD) {
                statement.changes.stream()
                        .filter(Change.DropPartitions.class::isInstance)
                        .forEach(excludedChanges::add);
            }
            // The paths of an import count only if it adds no files, as with RECORD_ONLY.
            if (statement.changes.stream()
                    .anyMatch(change -> change instanceof Change.AddFiles add
                            && !add.files().isEmpty())) {
                statement.changes.stream()
                        .filter(Change.RecordImport.class::isInstance)
                        .forEach(excludedChanges::add);
            }
        }
        boolean hasRowChange = hasPermanentTable(rewrittenIds);
        return changes.stream()
                .filter(change -> !excludedChanges.contains(change)
                        && (hasRowChange || !isTemporary(ChangeTargets.getObjectId(change))))
                .toList();
    }

    /** Whether the rows that statement adds may derive from rows that the transaction deletes or updates. */
    private boolean readsRewrittenRows(WriteStatement statement, Set<Integer> rewrittenIds) {
        return hasPermanentTable(rewrittenIds)
                && statement.readTableIds.stream()
                        .anyMatch(tableId -> rewrittenIds.contains(tableId) || namesByTableId.containsKey(tableId));
    }

    private void recordTarget(boolean isTemporary) {
        if (currentStatement != null) {
            currentStatement.addTarget(isTemporary);
        }
    }

    private void recordName(Relation table, MetadataSnapshot snapshot) {
        namesByTableId.computeIfAbsent(
                table.getId(), _ -> new TableName(snapshot.getSchemaName(table), table.getName(), table.isTemporary()));
    }

    private String formatName(int tableId) {
        TableName name = namesByTableId.get(tableId);
        return name == null ? Integer.toString(tableId) : name.schemaName() + '\0' + name.name();
    }

    private boolean isTemporary(int tableId) {
        TableName name = namesByTableId.get(tableId);
        return name != null && name.isTemporary();
    }

    private Stream<TableLabel> streamRowLabels(Predicate<WriteStatement> filter) {
        return streamStatements()
                .filter(statement -> isLabelled(statement) && statement.rowTableId != 0 && filter.test(statement))
                .map(statement -> new TableLabel(statement.rowTableId, statement.label))
                .distinct();
    }

    Stream<WriteStatement> streamStatements() {
        return Stream.concat(statements.stream(), Stream.ofNullable(currentStatement));
    }

    private static boolean isRemoval(WriteStatement statement) {
        return !statement.changes.isEmpty()
                && statement.changes.stream().allMatch(Change.DropPartitions.class::isInstance);
    }

    private static boolean isLoadOrCreation(WriteStatement statement) {
        return statement.kind == Kind.LOAD || statement.kind == Kind.TABLE_CREATION || statement.isTemporary();
    }

    private static boolean isLabelled(WriteStatement statement) {
        return !statement.label.isEmpty() && !statement.isTemporary();
    }

    private static boolean isBufferedLoad(WriteStatement statement) {
        return statement.kind == Kind.LOAD && statement.textDigest == 0 && statement.changes.isEmpty();
    }
}
