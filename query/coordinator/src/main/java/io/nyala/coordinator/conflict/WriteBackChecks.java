package io.nyala.coordinator.conflict;

import io.nyala.coordinator.change.ChangeTargets;
import io.nyala.metadata.Change;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.conflict.Conflicts;
import io.nyala.metadata.relation.TableMetadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Keeps a transaction from writing values that it has read into other columns, after a concurrent ALTER has moved names or
 * positions. See journal/bugs/commit-37-write-after-swapped-names.md. Confined to the session's thread.
 */
final class WriteBackChecks {
    private record Insertion(int changeIndex, String tableName) {}

    /** The first insertion into each table whose columns have moved since the transaction read it. */
    private final Map<Integer, Insertion> shiftedInsertionsByTableId = new HashMap<>();

    /** The index of the first change that removes rows from each table. */
    private final Map<Integer, Integer> removalIndexesByTableId = new HashMap<>();

    /**
     * Throws if change depends on columns, and one of them has the name that another had in readTable.
     *
     * @param isRewrite whether change replaces files with their own rows, which keep their columns
     * @param readTable the committed table when the transaction first read it
     */
    void checkColumns(int changeIndex, Change change, boolean isRewrite, TableMetadata readTable, TableMetadata table) {
        boolean addsRows = change instanceof Change.AddFiles || change instanceof Change.OverwritePartitions;
        boolean selectsRows = change instanceof Change.Deletion
                || (change instanceof Change.DropPartitions drop
                        && !drop.conditions().isEmpty());
        List<Column> columns = table.getColumns();
        List<Column> readColumns = readTable.getColumns();
        if (!(addsRows || selectsRows) || columns.equals(readColumns)) {
            return;
        }
        Map<String, Integer> readIdsByName = indexIdsByName(readTable);
        boolean isShifted = IntStream.range(0, Math.min(columns.size(), readColumns.size()))
                .anyMatch(index ->
                        columns.get(index).id() != readColumns.get(index).id());
        for (Column column : columns) {
            boolean hasTakenName = readIdsByName.getOrDefault(column.name(), column.id()) != column.id();
            if (hasTakenName && readIdsByName.containsValue(column.id())) {
                throw Conflicts.createConflict("the concurrent renaming of another column of table \"%s\" to \"%s\""
                        .formatted(table.getName(), column.name()));
            }
            isShifted |= hasTakenName;
        }
        if (isShifted && addsRows && !isRewrite) {
            shiftedInsertionsByTableId.putIfAbsent(table.getId(), new Insertion(changeIndex, table.getName()));
        }
    }

    /** Returns the columns of table that have the name that another column had in readTable. */
    static List<Column> findReplacedColumns(TableMetadata readTable, TableMetadata table) {
        if (table.getColumns().equals(readTable.getColumns())) {
            return List.of();
        }
        Map<String, Integer> readIdsByName = indexIdsByName(readTable);
        return table.getColumns().stream()
                .filter(column -> readIdsByName.getOrDefault(column.name(), column.id()) != column.id())
                .toList();
    }

    /** Follows checkColumns. Throws if the transaction now both removes rows of a table and has a shifted insertion into it. */
    void checkRemoval(int changeIndex, Change change) {
        int tableId = ChangeTargets.getObjectId(change);
        if (change instanceof Change.Deletion
                || change instanceof Change.DropPartitions
                || change instanceof Change.OverwritePartitions) {
            removalIndexesByTableId.putIfAbsent(tableId, changeIndex);
        }
        Insertion insertion = shiftedInsertionsByTableId.get(tableId);
        if (insertion != null && removalIndexesByTableId.containsKey(tableId)) {
            throw Conflicts.createConflict(
                    "the concurrent change of the columns of table \"" + insertion.tableName() + "\"");
        }
    }

    /** Forgets the changes from changeIndex on. */
    void discardChanges(int changeIndex) {
        shiftedInsertionsByTableId.values().removeIf(insertion -> insertion.changeIndex() >= changeIndex);
        removalIndexesByTableId.values().removeIf(index -> index >= changeIndex);
    }

    private static Map<String, Integer> indexIdsByName(TableMetadata table) {
        return table.getColumns().stream().collect(Collectors.toMap(Column::name, Column::id));
    }
}
