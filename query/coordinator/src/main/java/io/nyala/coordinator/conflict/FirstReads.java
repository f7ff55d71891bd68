package io.nyala.coordinator.conflict;

import static java.util.Objects.requireNonNull;

import io.nyala.analyzer.context.ChangedRows;
import io.nyala.common.NyalaException;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.conflict.Conflicts;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The snapshot in which a transaction first read each relation, and the checks that its names still mean what they meant then. */
final class FirstReads {
    private record TableRead(Object statement, MetadataSnapshot snapshot) {}

    private final Map<Integer, TableRead> firstReadsByTableId = new HashMap<>();

    private final Map<Integer, TableRead> firstDefinitionReadsById = new HashMap<>();

    /** The first statement that has read each table after one of its columns was replaced. */
    private final Map<Integer, Object> rereadersByTableId = new HashMap<>();

    private @Nullable TableRead lastRead;

    /**
     * A statement that is planned again on another snapshot replaces its own reads.
     *
     * @param readsRows false if statement reads only the definition of the table or view
     */
    void recordRead(Object statement, MetadataSnapshot committedSnapshot, int relationId, boolean readsRows) {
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

    /** Returns the snapshot in which the transaction first read the rows of a committed table. */
    Optional<MetadataSnapshot> findRowBase(int tableId) {
        return findBase(firstReadsByTableId, tableId);
    }

    /** Returns the snapshot in which the transaction first read the definition of a committed table or view. */
    Optional<MetadataSnapshot> findDefinitionBase(int relationId) {
        return findBase(firstDefinitionReadsById, relationId);
    }

    /** Also for a table that the transaction has created or restored. */
    boolean hasReadRows(int tableId) {
        return firstReadsByTableId.containsKey(tableId);
    }

    boolean hasReadAnyRows() {
        return !firstReadsByTableId.isEmpty();
    }

    /** Throws if the transaction has read table both before and after the replacement of one of its columns. */
    void checkNotReread(TableMetadata table) {
        if (rereadersByTableId.containsKey(table.getId())) {
            throw createRereadConflict(table);
        }
    }

    /**
     * Throws if rows may depend on a column that has taken the name of another since the first read of its table. Which columns
     * a view or an earlier statement has used is unknown.
     */
    void checkUsedColumns(MetadataSnapshot committedSnapshot, MetadataSnapshot changedSnapshot, ChangedRows rows) {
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
                    throw createColumnConflict(table, column);
                }
            }
        });
    }

    /** Passes comparison the table as of the transaction's first read and as of committedSnapshot, if both exist. */
    void compareWithFirstRead(
            MetadataSnapshot committedSnapshot, int tableId, BiConsumer<TableMetadata, TableMetadata> comparison) {
        findBase(firstReadsByTableId, tableId)
                .flatMap(base -> base.findTable(tableId))
                .ifPresent(readTable ->
                        committedSnapshot.findTable(tableId).ifPresent(table -> comparison.accept(readTable, table)));
    }

    /** Throws if the transaction has read another relation under the name that a concurrent commit has since given to relationId. */
    void checkNotReplaced(MetadataSnapshot committedSnapshot, int relationId) {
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
                throw createTableConflict(table);
            }
        });
    }

    private static Optional<MetadataSnapshot> findBase(Map<Integer, TableRead> readsByTableId, int tableId) {
        return Optional.ofNullable(readsByTableId.get(tableId))
                .map(TableRead::snapshot)
                .filter(snapshot -> snapshot.findRelation(tableId).isPresent());
    }

    private static NyalaException createRereadConflict(TableMetadata table) {
        return Conflicts.createConflict("the concurrent replacement of a column of table \"" + table.getName() + "\"");
    }

    static NyalaException createColumnConflict(TableMetadata table, Column column) {
        return Conflicts.createConflict("the concurrent replacement of column \"%s\" of table \"%s\""
                .formatted(column.name(), table.getName()));
    }

    static NyalaException createTableConflict(Relation table) {
        return Conflicts.createConflict("the concurrent replacement of table \"" + table.getName() + "\"");
    }
}
