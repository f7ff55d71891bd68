package io.nyala.metadata.editing;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.TypeWidening;
import io.nyala.metadata.conflict.Conflicts;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.legacy.LegacyUndo;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.metadata.table.TableDefinition;
import io.nyala.metadata.table.TableState;
import io.nyala.metadata.undo.UndoLog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Validates and applies one change of a table's columns. No such change touches a manifest or a file. */
public final class ColumnEditor {

    private static final int MAX_COLUMN_COUNT = 1600;

    private final MutableState state;
    private final TableState table;
    private TableDefinition definition;

    public ColumnEditor(MutableState state, int tableId) {
        this.state = state;
        this.table = state.definitions.requireTable(tableId);
        this.definition = table.readDefinition();
    }

    static void checkColumns(List<Column> columns) {
        if (columns.size() > MAX_COLUMN_COUNT) {
            throw new NyalaException(
                    SqlState.TOO_MANY_COLUMNS, "tables can have at most " + MAX_COLUMN_COUNT + " columns");
        }
        Set<String> names = new HashSet<>();
        for (Column column : columns) {
            if (!names.add(column.name())) {
                throw new NyalaException(
                        SqlState.DUPLICATE_COLUMN, "column \"" + column.name() + "\" specified more than once");
            }
        }
    }

    static Column requireColumn(List<Column> columns, int columnId, Relation relation) {
        return columns.stream()
                .filter(column -> column.id() == columnId)
                .findFirst()
                .orElseThrow(() -> new NyalaException(
                        SqlState.UNDEFINED_COLUMN,
                        "column %d of relation \"%s\" does not exist: it was dropped concurrently"
                                .formatted(columnId, relation.getName())));
    }

    public void addColumn(Change.AddColumn change) {
        checkNameIsFree(change.name());
        if (change.columnId() != 0 && change.columnId() != definition.nextColumnId()) {
            throw new NyalaException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: a column was added to table \"" + table.getName() + "\" concurrently");
        }
        if (change.notNull() && table.manifestList.rowCount() > 0) {
            throw new NyalaException(
                    SqlState.NOT_NULL_VIOLATION,
                    "column \"%s\" of relation \"%s\" contains null values".formatted(change.name(), table.getName()));
        }
        Column column = new Column(definition.nextColumnId(), change.name(), change.type(), change.notNull());
        List<Column> columns = MutableState.concatenate(definition.columns(), List.of(column));
        checkColumns(columns);
        setColumns(columns);
    }

    public void dropColumn(Change.DropColumn change) {
        Column column = requireDataColumn(change.columnId(), "drop");
        if (definition.columns().size() == definition.partitionColumnIds().size() + 1) {
            throw new NyalaException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "cannot drop column \"%s\": table \"%s\" needs a column that is not a partition key"
                            .formatted(column.name(), table.getName()));
        }
        new ObjectEditor(state.definitions)
                .dropDependents(
                        table.getId(),
                        object -> object.columnIds().contains(column.id()),
                        change.cascade(),
                        describeColumn(column));
        new RelationEditor(state).dropDependentViews(table, column.id(), change.cascade(), describeColumn(column));
        if (isInPrimaryKey(column)) {
            putPrimaryKey(PrimaryKey.NONE);
        }
        setColumns(definition.columns().stream()
                .filter(other -> other.id() != column.id())
                .toList());
    }

    public void renameColumn(Change.RenameColumn change) {
        Column column = requireColumn(definition.columns(), change.columnId(), table);
        checkNameIsFree(change.newName());
        new RelationEditor(state).checkRenamable(table, column.id(), "rename " + describeColumn(column));
        replaceColumn(new Column(column.id(), change.newName(), column.type(), column.notNull()));
    }

    public void alterColumnType(Change.AlterColumnType change) {
        Column column = requireDataColumn(change.columnId(), "alter");
        if (!TypeWidening.isWidening(column.type(), change.newType())) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "cannot alter column \"%s\" from %s to %s: only widening is supported"
                                    .formatted(column.name(), column.type(), change.newType()))
                    .withHint("Use CREATE TABLE AS with a cast to rewrite the data.");
        }
        new RelationEditor(state)
                .checkNoDependentView(table, column.id(), "alter the type of " + describeColumn(column));
        replaceColumn(new Column(column.id(), column.name(), change.newType(), column.notNull()));
    }

    public void dropNotNull(Change.DropNotNull change) {
        Column column = requireColumn(definition.columns(), change.columnId(), table);
        if (isInPrimaryKey(column)) {
            throw new NyalaException(
                    SqlState.INVALID_TABLE_DEFINITION, "column \"" + column.name() + "\" is in a primary key");
        }
        replaceColumn(new Column(column.id(), column.name(), column.type(), false));
    }

    public void setPrimaryKey(PrimaryKey key) {
        if (key.isDefined() && PrimaryKey.decode(definition.extensions()).isDefined()) {
            throw new NyalaException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "multiple primary keys for table \"" + table.getName() + "\" are not allowed");
        } else if (!key.isDefined()
                && !PrimaryKey.decode(definition.extensions()).name().equals(key.name())) {
            throw Conflicts.createDefinitionConflict("the primary key of table \"" + table.getName() + "\"");
        }
        key.columnIds().forEach(columnId -> requireColumn(definition.columns(), columnId, table));
        putPrimaryKey(key);
        setColumns(definition.columns().stream()
                .map(column -> key.columnIds().contains(column.id())
                        ? new Column(column.id(), column.name(), column.type(), true)
                        : column)
                .toList());
    }

    public void setStatistics(Operation.SetStatistics operation) {
        state.definitions.putRelation(
                table.withDefinition(definition.withStatistics(operation.statisticsByColumnId())));
    }

    private Column requireDataColumn(int columnId, String verb) {
        Column column = requireColumn(definition.columns(), columnId, table);
        if (definition.partitionColumnIds().contains(columnId)) {
            throw new NyalaException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "cannot %s column \"%s\" because it is part of the partition key of relation \"%s\""
                            .formatted(verb, column.name(), table.getName()));
        }
        return column;
    }

    private boolean isInPrimaryKey(Column column) {
        return PrimaryKey.decode(definition.extensions()).columnIds().contains(column.id());
    }

    /** Takes effect with the next setColumns. */
    private void putPrimaryKey(PrimaryKey key) {
        definition = definition.withExtensions(
                definition.extensions().withValue(Extension.TABLE_PRIMARY_KEY, key.encode(state.version)));
    }

    private void checkNameIsFree(String name) {
        if (definition.columns().stream().anyMatch(column -> column.name().equals(name))) {
            throw new NyalaException(
                    SqlState.DUPLICATE_COLUMN,
                    "column \"%s\" of relation \"%s\" already exists".formatted(name, table.getName()));
        }
    }

    private void replaceColumn(Column newColumn) {
        setColumns(definition.columns().stream()
                .map(column -> column.id() == newColumn.id() ? newColumn : column)
                .toList());
    }

    private void setColumns(List<Column> columns) {
        recordPreviousDefinition();
        state.definitions.putRelation(table.withDefinition(definition.withColumns(columns)));
    }

    /** Keeps the definition for the reads of earlier versions. */
    void recordPreviousDefinition() {
        if (!state.hasFeature(Feature.COMPACT_UNDO_DEFINITIONS)) {
            state.undoLog = LegacyUndo.addWholeDefinition(state.undoLog, state.version, table);
        } else if (!state.undoLog.hasEntry(state.version, UndoLog.Kind.COLUMNS_CHANGED, table.getId())) {
            // A read of an earlier version needs neither the comments nor the definitions within one commit.
            state.undoLog = state.undoLog.addDefinition(
                    state.version, table.getId(), definition.withoutComments().encode());
        }
    }

    private String describeColumn(Column column) {
        return "column " + column.name() + " of table " + table.getName();
    }
}
