package io.nyala.coordinator.write;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.coordinator.transaction.InsertBuffer;
import io.nyala.coordinator.transaction.KeyAddition;
import io.nyala.coordinator.transaction.KeySource;
import io.nyala.coordinator.transaction.PendingChanges;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.conflict.Conflicts;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.file.WriteHorizon;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.optimizer.tree.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Enforces primary keys. Each statement checks its new keys on its own snapshot. The commit locks their partitions, and checks
 * again if others have added files to them. See journal/primary-keys.md.
 */
public record KeyChecker(StatementContext context) {
    /** Throws unless key can become the primary key of table. */
    public void checkExistingRows(TableMetadata table, PrimaryKey key) {
        KeyQueries queries = new KeyQueries(context, context.getScope(), table, key);
        List<DataFile> files = table.streamFiles().toList();
        queries.findIncomplete(files).ifPresent(values -> {
            throw new NyalaException(
                    SqlState.NOT_NULL_VIOLATION,
                    "column \"%s\" of relation \"%s\" contains null values"
                            .formatted(
                                    key.listColumns(table)
                                            .get(values.indexOf(null))
                                            .name(),
                                    table.getName()));
        });
        queries.findDuplicate(files, files).ifPresent(values -> {
            throw new NyalaException(
                    SqlState.UNIQUE_VIOLATION,
                    "could not create primary key \"" + key.name() + "\""
                            + queries.describeKey(values, "is duplicated"));
        });
    }

    /** Reports a duplicate at its own statement, although rows will be written later. After a concurrent ALTER only that write checks them. */
    void checkBufferedRows(SnapshotScope scope, InsertBuffer buffer, List<List<Object>> rows) {
        TableMetadata table =
                scope.getSnapshot().findTable(buffer.getTable().getId()).orElse(null);
        if (table == null || !table.getColumns().equals(buffer.getTable().getColumns())) {
            return;
        }
        PrimaryKey key = PrimaryKey.of(table);
        if (!key.isDefined() || context.getTransaction().isRepeated(scope.getSnapshot())) {
            return;
        }
        KeyQueries queries = new KeyQueries(context, scope, table, key);
        List<List<Object>> partitions = new ArrayList<>();
        for (List<Object> row : rows) {
            partitions.add(Plans.mapList(
                    table.getPartitionKey(),
                    column -> row.get(table.getColumns().indexOf(column))));
            if (!buffer.addKey(key.selectValues(table, row))) {
                throw createDuplicateError(queries, key.selectValues(table, row));
            }
        }
        queries.findExisting(table.findPartitionFiles(new PartitionSelection.Listed(partitions)), rows)
                .ifPresent(values -> {
                    throw createDuplicateError(queries, values);
                });
    }

    /** Checks the files of changes, which the statement has just added to its transaction. */
    void checkChanges(MetadataSnapshot committedSnapshot, List<? extends Change> changes, KeySource source) {
        for (Change change : source == KeySource.MOVED ? List.<Change>of() : changes) {
            if (change instanceof Change.AddFiles add) {
                checkFiles(committedSnapshot, add.tableId(), add.files(), source);
            } else if (change instanceof Change.OverwritePartitions overwrite) {
                checkFiles(committedSnapshot, overwrite.tableId(), overwrite.files(), source);
            }
        }
    }

    /** @param rebaser as in Committer.commitTransaction */
    void checkCommit(Consumer<List<Change>> rebaser) {
        context.getTransaction().getPendingChanges().getKeyAdditions().stream()
                .collect(Collectors.groupingBy(KeyAddition::tableId, TreeMap::new, Collectors.toList()))
                .forEach((tableId, additions) -> checkAdditions(tableId, additions, rebaser));
    }

    public static NyalaException createRepeatedRowError() {
        return new NyalaException(
                        SqlState.CARDINALITY_VIOLATION, "ON CONFLICT DO UPDATE command cannot affect row a second time")
                .withHint(
                        "Ensure that no rows proposed for insertion within the same command have duplicate constrained values.");
    }

    private void checkFiles(
            MetadataSnapshot committedSnapshot, int tableId, List<NewFile> addedFiles, KeySource source) {
        PendingChanges pending = context.getTransaction().getPendingChanges();
        TableMetadata table =
                pending.applyChanges(committedSnapshot).findTable(tableId).orElseThrow();
        PrimaryKey key = PrimaryKey.of(table);
        if (!key.isDefined() || addedFiles.isEmpty()) {
            return;
        }
        List<List<Object>> partitions =
                addedFiles.stream().map(NewFile::partitionValues).distinct().toList();
        // A repeated load finds its own keys, and commits nothing.
        boolean isRepeated = !table.isTemporary() && context.getTransaction().isRepeated(committedSnapshot);
        boolean isUpsert = source == KeySource.UPSERTED;
        WriteHorizon checkedHorizon = null;
        if (isRepeated) {
            pending.recordSkippedKeyCheck();
        } else {
            KeyQueries queries =
                    new KeyQueries(context, context.getScopes().createScope(committedSnapshot), table, key);
            List<DataFile> newFiles = table.findFilesById(Plans.mapList(addedFiles, NewFile::fileId));
            queries.findDuplicate(
                            isUpsert ? newFiles : table.findPartitionFiles(new PartitionSelection.Listed(partitions)),
                            newFiles)
                    .ifPresent(values -> {
                        throw isUpsert ? createRepeatedRowError() : createDuplicateError(queries, values);
                    });
            checkedHorizon = committedSnapshot.getWriteHorizon();
        }
        if (committedSnapshot.findTable(tableId).isPresent()) {
            pending.getKeyAdditions()
                    .add(new KeyAddition(
                            tableId,
                            partitions,
                            checkedHorizon,
                            isUpsert,
                            pending.getChanges().size()));
        }
    }

    private void checkAdditions(int tableId, List<KeyAddition> additions, Consumer<List<Change>> rebaser) {
        List<List<Object>> partitions = additions.stream()
                .flatMap(addition -> addition.partitions().stream())
                .distinct()
                .toList();
        PartitionSelection selection = new PartitionSelection.Listed(partitions);
        MetadataSnapshot latest = new FileLocker(context).lockKeys(tableId, partitions);
        List<DataFile> committedFiles = latest.findTable(tableId)
                .map(table -> table.findPartitionFiles(selection))
                .orElse(List.of());
        boolean isChecked = additions.stream()
                .map(KeyAddition::checkedHorizon)
                .distinct()
                .allMatch(horizon -> horizon != null
                        && committedFiles.stream().allMatch(file -> horizon.includesFile(file.getContentId())));
        if (isChecked) {
            return;
        } else if (context.getTransaction().isRepeated(latest)) {
            context.getTransaction().getPendingChanges().recordSkippedKeyCheck();
            return;
        }
        MetadataSnapshot result = context.getTransaction().getPendingChanges().previewCommit(latest, rebaser);
        result.findTable(tableId)
                .filter(table -> PrimaryKey.of(table).isDefined())
                .ifPresent(table -> {
                    KeyQueries queries = new KeyQueries(
                            context, context.getScopes().createCommittedScope(result), table, PrimaryKey.of(table));
                    List<DataFile> files = table.findPartitionFiles(selection);
                    WriteHorizon horizon = latest.getWriteHorizon();
                    queries.findDuplicate(
                                    files, Plans.filterList(files, file -> !horizon.includesFile(file.getContentId())))
                            .ifPresent(values -> {
                                throw additions.stream().anyMatch(KeyAddition::isUpsert)
                                        ? Conflicts.createConflict(
                                                "the concurrent insertion of the same key into table \""
                                                        + table.getName() + "\"")
                                        : createDuplicateError(queries, values);
                            });
                });
    }

    private static NyalaException createDuplicateError(KeyQueries queries, List<Object> values) {
        return new NyalaException(
                SqlState.UNIQUE_VIOLATION,
                "duplicate key value violates unique constraint \""
                        + queries.key().name() + "\"" + queries.describeKey(values, "already exists"));
    }
}
