package io.nyala.metadata.editing;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.conflict.Conflicts;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.manifest.ManifestList;
import io.nyala.metadata.materialized.MaterializedViews;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.RelationHeader;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.metadata.table.TableDefinition;
import io.nyala.metadata.table.TableState;
import io.nyala.metadata.undo.DropIndex;
import io.nyala.metadata.undo.RetiredTable;
import io.nyala.metadata.undo.UndoLog;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Validates and applies the changes of schemas, of views, and of tables as a whole. */
public record RelationEditor(MutableState state) {
    public void createSchema(Change.CreateSchema change) {
        checkSchemaNameIsFree(change.name());
        state.definitions.requireRole(change.ownerId());
        state.definitions.claimObjectId(change.schemaId());
        state.definitions.putSchema(new Schema(change.schemaId(), change.name(), change.ownerId()));
    }

    public void renameSchema(Change.RenameSchema change) {
        Schema schema = state.definitions.requireSchema(change.schemaId());
        checkSchemaNameIsFree(change.newName());
        findRelations(schema).forEach(relation -> checkRenamable(relation, 0, "rename schema " + schema.name()));
        state.definitions.schemaIdsByName = state.definitions.schemaIdsByName.minus(schema.name());
        state.definitions.putSchema(new Schema(schema.id(), change.newName(), schema.ownerId()));
    }

    public void dropSchema(Change.DropSchema change) {
        Schema schema = state.definitions.requireSchema(change.schemaId());
        List<Relation> members = findRelations(schema);
        if (!members.isEmpty() && !change.cascade()) {
            throw createDropError("schema " + schema.name(), describeRelation(members.getFirst()));
        }
        new ObjectEditor(state.definitions)
                .dropDependents(schema.id(), _ -> true, change.cascade(), "schema " + schema.name());
        dropWithDependents(members);
        state.definitions.schemas = state.definitions.schemas.minus(schema.id());
        state.definitions.schemaIdsByName = state.definitions.schemaIdsByName.minus(schema.name());
        state.definitions.grants = state.definitions.grants.minus(schema.id());
    }

    public void createTable(Change.CreateTable change) {
        checkNewRelation(change.tableId(), change.schemaId(), change.name(), change.ownerId());
        ColumnEditor.checkColumns(change.columns());
        int nextColumnId = change.columns().stream().mapToInt(Column::id).max().orElse(0) + 1;
        TableDefinition definition = new TableDefinition(
                change.columns(), change.partitionColumnIds(), nextColumnId, Map.of(), Extensions.EMPTY);
        if (Set.copyOf(definition.getPartitionKey()).size()
                != change.partitionColumnIds().size()) {
            throw new NyalaException(
                    SqlState.INVALID_TABLE_DEFINITION, "the partition key must name distinct columns of the table");
        }
        if (change.partitionColumnIds().size() == change.columns().size()) {
            throw new NyalaException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "table \"" + change.name() + "\" needs a column that is not a partition key");
        }
        state.definitions.putRelation(new TableState(
                new RelationHeader(change.tableId(), change.schemaId(), change.name(), change.ownerId()),
                definition.encode(),
                List.of(),
                ManifestList.EMPTY));
        recordCreation(change.tableId());
    }

    public void undropTable(Change.UndropTable change) {
        DropIndex.Drop drop = state.undoLog.drops().dropsByTableId().get(change.tableId());
        if (drop == null || state.definitions.relations.containsKey(change.tableId())) {
            throw new NyalaException(
                    SqlState.UNDEFINED_TABLE,
                    "the dropped table with OID " + change.tableId() + " has expired, or was restored concurrently");
        }
        RetiredTable retired = RetiredTable.decode(drop.entry());
        TableState table = retired.table();
        checkNewRelation(table.getId(), change.schemaId(), table.getName(), change.ownerId());
        state.definitions.putRelation(copyRelation(table, change.schemaId(), table.getName(), change.ownerId()));
        List<Grant> grants = retired.grants().stream()
                .filter(grant ->
                        grant.granteeId() == Role.PUBLIC_ID || state.definitions.roles.containsKey(grant.granteeId()))
                .toList();
        if (!grants.isEmpty()) {
            state.definitions.grants = state.definitions.grants.plus(table.getId(), grants);
        }
        state.importedFiles = state.importedFiles.plus(table.getId(), retired.importedFiles());
        retired.objects().forEach(new ObjectEditor(state.definitions)::createObject);
        new FileEditor(state).restoreManifests(drop.getVersion(), table.manifestList.blobs());
        recordCreation(table.getId());
    }

    public void createView(Change.CreateView change) {
        ViewDefinition definition = change.definition();
        ColumnEditor.checkColumns(definition.columns());
        for (ViewDefinition.Dependency dependency : definition.dependencies()) {
            Relation relation = state.definitions.requireRelation(dependency.relationId());
            dependency
                    .columnIds()
                    .forEach(columnId -> ColumnEditor.requireColumn(relation.getColumns(), columnId, relation));
            if (dependsOn(relation, change.viewId())) {
                throw new NyalaException(
                        SqlState.INVALID_RECURSION, "view \"" + change.name() + "\" would depend on itself");
            }
        }
        ViewMetadata existing = state.definitions.views.get(change.viewId());
        if (existing == null) {
            checkNewRelation(change.viewId(), change.schemaId(), change.name(), change.ownerId());
            state.definitions.putRelation(new ViewMetadata(
                    new RelationHeader(change.viewId(), change.schemaId(), change.name(), change.ownerId()),
                    definition));
        } else {
            checkViewColumnsAreKept(existing, definition.columns());
            state.definitions.putRelation(new ViewMetadata(existing.getHeader(), definition));
        }
    }

    public void dropRelation(Change.DropRelation change) {
        Relation relation = state.definitions.requireRelation(change.relationId());
        dropDependentViews(relation, 0, change.cascade(), describeRelation(relation));
        removeRelation(relation);
    }

    public void renameRelation(Change.RenameRelation change) {
        Relation relation = state.definitions.requireRelation(change.relationId());
        checkRelationNameIsFree(change.newSchemaId(), change.newName());
        checkRenamable(relation, 0, "rename " + describeRelation(relation));
        state.definitions.removeRelation(relation);
        state.definitions.putRelation(
                copyRelation(relation, change.newSchemaId(), change.newName(), relation.getOwnerId()));
        if (change.newSchemaId() != relation.getSchemaId()) {
            TransferCounts.recordMove(state, relation.getSchemaId(), change.newSchemaId());
        }
    }

    public void setOwner(Change.SetOwner change) {
        state.definitions.requireRole(change.ownerId());
        Schema schema = state.definitions.schemas.get(change.objectId());
        if (schema != null) {
            state.definitions.putSchema(new Schema(schema.id(), schema.name(), change.ownerId()));
        } else {
            Relation relation = state.definitions.requireRelation(change.objectId());
            state.definitions.putRelation(
                    copyRelation(relation, relation.getSchemaId(), relation.getName(), change.ownerId()));
            if (change.ownerId() != relation.getOwnerId()) {
                TransferCounts.recordTransfer(state, relation.getSchemaId(), relation.getOwnerId());
            }
        }
    }

    /** Refuses action if a view names the column columnId of relation, or for columnId 0 the relation at all. */
    void checkNoDependentView(Relation relation, int columnId, String action) {
        refuseDependents(findDependentViews(relation, columnId), action);
    }

    /** Like checkNoDependentView, for only the views without bindings, which find relations and columns by name. */
    void checkRenamable(Relation relation, int columnId, String action) {
        refuseDependents(
                findDependentViews(relation, columnId).stream()
                        .filter(view -> !view.hasBindings())
                        .toList(),
                action);
    }

    public void renameViewColumn(Change.RenameColumn change) {
        ViewMetadata view = (ViewMetadata) state.definitions.requireRelation(change.tableId());
        ViewDefinition definition = view.getDefinition();
        Column renamed = ColumnEditor.requireColumn(definition.columns(), change.columnId(), view);
        checkRenamable(view, renamed.id(), "rename column " + renamed.name() + " of view " + view.getName());
        List<Column> columns = definition.columns().stream()
                .map(column -> column.id() == renamed.id()
                        ? new Column(column.id(), change.newName(), column.type(), column.notNull())
                        : column)
                .toList();
        ColumnEditor.checkColumns(columns);
        state.definitions.putRelation(new ViewMetadata(
                view.getHeader(),
                new ViewDefinition(
                        definition.sqlText(),
                        columns,
                        definition.searchPath(),
                        definition.dependencies(),
                        definition.extensions())));
    }

    private static void refuseDependents(List<ViewMetadata> dependents, String action) {
        if (!dependents.isEmpty()) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "cannot " + action + " because view "
                                    + dependents.getFirst().getName() + " depends on it")
                    .withHint("Drop the view, make the change and create the view again, in one transaction.");
        }
    }

    void dropDependentViews(Relation relation, int columnId, boolean cascade, String objectDescription) {
        List<ViewMetadata> dependents = findDependentViews(relation, columnId);
        if (!dependents.isEmpty() && !cascade) {
            throw createDropError(objectDescription, describeRelation(dependents.getFirst()));
        }
        dropWithDependents(dependents);
    }

    private void recordCreation(int tableId) {
        state.undoLog =
                state.undoLog.addEntry(state.version, new UndoLog.Entry(UndoLog.Kind.CREATED, tableId, List.of()));
    }

    /** Does not recurse, since a chain of views can have any length. */
    private void dropWithDependents(List<? extends Relation> relations) {
        if (relations.isEmpty()) {
            return;
        }
        Map<Integer, List<ViewMetadata>> dependentsById = new HashMap<>();
        for (ViewMetadata view : streamQueries().toList()) {
            for (ViewDefinition.Dependency dependency : view.getDefinition().dependencies()) {
                dependentsById
                        .computeIfAbsent(dependency.relationId(), _ -> new ArrayList<>())
                        .add(view);
            }
        }
        Deque<Relation> pendingRelations = new ArrayDeque<>(relations);
        while (!pendingRelations.isEmpty()) {
            Relation relation = pendingRelations.remove();
            if (state.definitions.relations.containsKey(relation.getId())) {
                removeRelation(state.definitions.requireRelation(relation.getId()));
                pendingRelations.addAll(dependentsById.getOrDefault(relation.getId(), List.of()));
            }
        }
    }

    private void removeRelation(Relation relation) {
        if (relation instanceof TableState table && !table.isTemporary()) {
            state.undoLog = state.undoLog.addEntry(
                    state.version,
                    new RetiredTable(
                                    table,
                                    state.definitions
                                            .requireSchema(table.getSchemaId())
                                            .name(),
                                    state.definitions.getGrants(table.getId()),
                                    state.getImportedFiles(table.getId()),
                                    state.definitions.objects.listChildren(table.getId()))
                            .encode());
        }
        state.definitions.removeRelation(relation);
        state.definitions.grants = state.definitions.grants.minus(relation.getId());
        if (relation instanceof TableState table) {
            new ObjectEditor(state.definitions).dropDependents(table.getId(), _ -> true, true, describeRelation(table));
            state.retireManifests(table.manifestList.blobs(), List.of());
            state.importedFiles = state.importedFiles.minus(table.getId());
        }
    }

    private List<ViewMetadata> findDependentViews(Relation relation, int columnId) {
        return streamQueries()
                .filter(view -> view.getDefinition().dependencies().stream()
                        .anyMatch(dependency -> dependency.relationId() == relation.getId()
                                && (columnId == 0 || dependency.columnIds().contains(columnId))))
                .toList();
    }

    /** Returns the views, and the queries of the materialized views. */
    private Stream<ViewMetadata> streamQueries() {
        return Stream.concat(
                state.definitions.views.values().stream(),
                MaterializedViews.streamQueries(state.definitions.objects, state.definitions::requireRelation));
    }

    private boolean dependsOn(Relation relation, int viewId) {
        Set<Integer> visitedIds = new HashSet<>();
        Deque<Integer> pendingIds = new ArrayDeque<>(List.of(relation.getId()));
        while (!pendingIds.isEmpty()) {
            int relationId = pendingIds.pop();
            ViewMetadata view = state.definitions.views.get(relationId);
            if (visitedIds.add(relationId) && view != null) {
                view.getDefinition().dependencies().forEach(dependency -> pendingIds.add(dependency.relationId()));
            }
        }
        return visitedIds.contains(viewId);
    }

    private List<Relation> findRelations(Schema schema) {
        return state.definitions.relations.values().stream()
                .filter(relation -> relation.getSchemaId() == schema.id())
                .toList();
    }

    private void checkNewRelation(int relationId, int schemaId, String name, int ownerId) {
        checkRelationNameIsFree(schemaId, name);
        state.definitions.requireRole(ownerId);
        state.definitions.claimObjectId(relationId);
    }

    private void checkRelationNameIsFree(int schemaId, String name) {
        state.definitions.requireSchema(schemaId);
        if (state.definitions.findRelation(schemaId, name).isPresent()) {
            throw new NyalaException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
        }
    }

    private void checkSchemaNameIsFree(String name) {
        if (state.definitions.findSchema(name).isPresent()) {
            throw new NyalaException(SqlState.DUPLICATE_SCHEMA, "schema \"" + name + "\" already exists");
        }
    }

    private void checkViewColumnsAreKept(ViewMetadata view, List<Column> newColumns) {
        List<Column> oldColumns = view.getColumns();
        if (newColumns.size() < oldColumns.size()) {
            throw new NyalaException(SqlState.INVALID_TABLE_DEFINITION, "cannot drop columns from view");
        }
        for (int index = 0; index < oldColumns.size(); index++) {
            Column oldColumn = oldColumns.get(index);
            Column newColumn = newColumns.get(index);
            if (!oldColumn.name().equals(newColumn.name())) {
                throw new NyalaException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "cannot change name of view column \"%s\" to \"%s\""
                                .formatted(oldColumn.name(), newColumn.name()));
            }
            if (oldColumn.type().equals(newColumn.type())) {
                continue;
            }
            // The scale of a computed numeric follows from its expression. A dependent view would round to the old one.
            Feature requiredFeature = oldColumn.type().kind() == TypeKind.NUMERIC
                    ? Feature.VIEW_SCALE_CHANGES
                    : Feature.NESTED_VIEW_SCALE_CHANGES;
            if (!state.hasFeature(requiredFeature)
                    || !removeScales(oldColumn.type()).equals(removeScales(newColumn.type()))) {
                throw new NyalaException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "cannot change data type of view column \"%s\" from %s to %s"
                                .formatted(oldColumn.name(), oldColumn.type(), newColumn.type()));
            }
            // The statement has released the column from each dependent view that it knew.
            if (!findDependentViews(view, oldColumn.id()).isEmpty()) {
                throw Conflicts.createDefinitionConflict("the views that use view \"" + view.getName() + "\"");
            }
        }
    }

    private static DataType removeScales(DataType type) {
        if (type.children().isEmpty()) {
            return type.kind() == TypeKind.NUMERIC ? DataType.NUMERIC : type;
        }
        return type.withChildren(
                type.children().stream().map(RelationEditor::removeScales).toList());
    }

    private static Relation copyRelation(Relation relation, int schemaId, String name, int ownerId) {
        RelationHeader header = new RelationHeader(relation.getId(), schemaId, name, ownerId);
        return relation instanceof ViewMetadata view
                ? new ViewMetadata(header, view.getDefinition())
                : ((TableState) relation).withHeader(header);
    }

    static NyalaException createDropError(String objectDescription, String dependentDescription) {
        return new NyalaException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop " + objectDescription + " because other objects depend on it, such as "
                                + dependentDescription)
                .withHint("Use DROP ... CASCADE to drop the dependent objects too.");
    }

    private static String describeRelation(Relation relation) {
        return (relation instanceof ViewMetadata ? "view " : "table ") + relation.getName();
    }
}
