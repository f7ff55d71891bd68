package io.nyala.coordinator.conflict;

import io.nyala.coordinator.change.ChangeTargets;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.DefinitionKey.Aspect;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.ReadKey;
import io.nyala.metadata.authorization.RowPolicy;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.dependency.FunctionCalls;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.statistics.ColumnSketch;
import io.nyala.metadata.statistics.WriteStatistics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Derives, from one change, the keys of the names, definitions and rights that its statement resolved. An object
 * that base lacks is the transaction's own, and needs none. See journal/bugs/commit-1-verified-definitions.md.
 */
final class DefinitionChecks {
    private final MetadataSnapshot base;
    private final ActingRoles roles;
    private final List<ReadKey> keys = new ArrayList<>();

    private DefinitionChecks(MetadataSnapshot base, ActingRoles roles) {
        this.base = base;
        this.roles = roles;
    }

    /** @param base the committed snapshot on which the statement of change was analyzed */
    static List<ReadKey> listKeys(Change change, MetadataSnapshot base, ActingRoles roles) {
        DefinitionChecks checks = new DefinitionChecks(base, roles);
        checks.addChange(change);
        return checks.keys;
    }

    /** Returns the keys of the permanent columns that a temporary view uses, whose types it stores. */
    static List<ReadKey> listColumnKeys(Change.CreateView view, MetadataSnapshot base) {
        DefinitionChecks checks = new DefinitionChecks(base, ActingRoles.NONE);
        checks.addUsedColumns(view.definition());
        return checks.keys;
    }

    /** A kind of change without a case verifies the name and the whole definition of its target, and the rights to it. */
    private void addChange(Change change) {
        int targetId = ChangeTargets.getObjectId(change);
        if (change instanceof Change.AddFiles add) {
            addAppend(targetId, add.files(), add.statistics());
            return;
        } else if (change instanceof Change.RecordImport) {
            return;
        }
        addObject(targetId);
        addRole(roles.sessionRoleId());
        addRole(roles.currentRoleId());
        switch (change) {
            case Change.AddColumn _, Change.Deletion _, Change.SetOwner _, Change.SetPrivileges _ -> {}
            case Change.DropObject _ -> {
                if (base.getObjects()
                        .findObject(targetId)
                        .filter(object -> object.kind() == ObjectKind.FUNCTION)
                        .isPresent()) {
                    addDependents(Aspect.CALLERS, targetId);
                }
            }
            case Change.DropRelation _, Change.DropSchema _, Change.DropRole _ ->
                addDependents(Aspect.READING_POLICIES, targetId);
            case Change.OverwritePartitions overwrite -> addAppend(targetId, overwrite.files(), overwrite.statistics());
            case Change.DropPartitions drop ->
                drop.conditions().forEach(condition -> addColumn(targetId, condition.columnId()));
            case Change.DropColumn drop -> {
                addColumn(targetId, drop.columnId());
                addDependents(Aspect.READING_POLICIES, targetId);
            }
            case Change.RenameColumn rename -> addColumn(targetId, rename.columnId());
            case Change.AlterColumnType alter -> {
                addColumn(targetId, alter.columnId());
                addDependents(Aspect.READING_POLICIES, targetId);
                keys.add(DefinitionKey.ofChildObjects(ObjectKind.POLICY, targetId));
            }
            case Change.DropNotNull drop -> addColumn(targetId, drop.columnId());
            case Change.RenameRelation rename -> addObject(rename.newSchemaId());
            case Change.CreateObject create -> addParent(create.object());
            case Change.ReplaceObject replace -> addParent(replace.object());
            case Change.CreateSchema create -> addDefaultPrivileges(create.ownerId());
            case Change.CreateTable create -> {
                addObject(create.schemaId());
                addDefaultPrivileges(create.ownerId());
            }
            case Change.CreateView create -> {
                addObject(create.schemaId());
                addDefaultPrivileges(create.ownerId());
                addDefinition(targetId);
                addSources(create.definition());
                addFunctions(FunctionCalls.listCalledIds(create.definition()));
            }
            case Change.UndropTable undrop -> {
                addObject(undrop.schemaId());
                base.getHistory()
                        .findDroppedTable(targetId)
                        .ifPresent(table -> keys.add(new DefinitionKey(
                                Aspect.LAST_DROP,
                                targetId,
                                undrop.schemaId(),
                                table.header().name())));
            }
            default -> addDefinition(targetId);
        }
    }

    /** Verifies the name of an object and the rights to it, and those of the table or schema that contains it. */
    private void addObject(int objectId) {
        base.getObjects().findObject(objectId).ifPresent(object -> {
            addObject(object.parentId());
            keys.add(DefinitionKey.ofObject(Aspect.OBJECT, objectId));
            keys.add(DefinitionKey.ofRights(objectId, roles.currentRoleId()));
        });
        base.findRelation(objectId).ifPresent(relation -> {
            addObject(relation.getSchemaId());
            keys.add(DefinitionKey.ofRelationName(relation.getSchemaId(), relation.getName()));
            keys.add(DefinitionKey.ofRights(objectId, roles.currentRoleId()));
        });
        base.findSchema(objectId).ifPresent(schema -> {
            keys.add(DefinitionKey.ofSchemaName(schema.name()));
            keys.add(DefinitionKey.ofRights(objectId, roles.currentRoleId()));
        });
    }

    /** Verifies that the role stays a superuser, or keeps each of its memberships. */
    private void addRole(int roleId) {
        if (base.findRole(roleId).filter(role -> !role.superuser()).isPresent()) {
            base.collectInheritedRoleIds(roleId)
                    .forEach(groupId -> keys.add(DefinitionKey.ofMembership(roleId, groupId)));
        } else {
            keys.add(DefinitionKey.ofObject(Aspect.ROLE, roleId));
        }
    }

    private void addParent(CatalogObject object) {
        addObject(object.parentId());
        object.columnIds().forEach(columnId -> addColumn(object.parentId(), columnId));
        addFunctions(FunctionCalls.listCalledIds(object));
        if (object.kind() == ObjectKind.POLICY) {
            RowPolicy policy = RowPolicy.decodePolicy(object);
            policy.streamConditions().forEach(this::addSources);
            policy.roleIds().stream()
                    .flatMap(roleId -> base.findRole(roleId).stream())
                    .forEach(role -> keys.add(DefinitionKey.ofRoleName(role.name())));
        }
    }

    private void addSources(ViewDefinition definition) {
        definition.dependencies().forEach(dependency -> addObject(dependency.relationId()));
        addUsedColumns(definition);
    }

    /** Verifies only that the functions exist, since their callers follow a replacement. */
    private void addFunctions(List<Integer> functionIds) {
        functionIds.stream()
                .flatMap(id -> base.getObjects().findObject(id).stream())
                .forEach(function -> keys.add(
                        DefinitionKey.ofObjectName(ObjectKind.FUNCTION, function.parentId(), function.name())));
    }

    private void addDependents(Aspect aspect, int objectId) {
        if (base.findOwnerId(objectId).isPresent() || base.findRole(objectId).isPresent()) {
            keys.add(DefinitionKey.ofObject(aspect, objectId));
        }
    }

    private void addDefinition(int relationId) {
        if (base.findRelation(relationId).isPresent()) {
            keys.add(DefinitionKey.ofObject(Aspect.RELATION_DEFINITION, relationId));
        }
    }

    private void addColumn(int relationId, int columnId) {
        if (base.findRelation(relationId)
                .flatMap(relation -> relation.findColumn(columnId))
                .isPresent()) {
            keys.add(DefinitionKey.ofColumn(relationId, columnId));
        }
    }

    private void addUsedColumns(ViewDefinition definition) {
        definition
                .dependencies()
                .forEach(dependency ->
                        dependency.columnIds().forEach(columnId -> addColumn(dependency.relationId(), columnId)));
    }

    private void addDefaultPrivileges(int ownerId) {
        keys.add(DefinitionKey.ofObject(Aspect.DEFAULT_PRIVILEGES, ownerId));
    }

    private void addAppend(int tableId, List<NewFile> files, WriteStatistics statistics) {
        base.findTable(tableId)
                .filter(_ -> !files.isEmpty())
                .ifPresent(table -> keys.add(new ReadKey.AppendTarget(
                        tableId,
                        base.getSchemaName(table),
                        table.getName(),
                        findWrittenColumns(table, files, statistics))));
    }

    /** Omits the columns that are NULL in every row. The statistics of an import, which has no digest, are a sample. */
    private static Map<Integer, String> findWrittenColumns(
            TableMetadata table, List<NewFile> files, WriteStatistics statistics) {
        Set<ColumnMapping> mappings = Collections.newSetFromMap(new IdentityHashMap<>());
        files.forEach(file -> mappings.add(file.columnMapping()));
        return table.getColumns().stream()
                .filter(column -> {
                    ColumnSketch sketch = statistics.sketchesByColumnId().get(column.id());
                    return (sketch != null && statistics.contentDigest() != 0)
                            ? sketch.nullCount() < sketch.rowCount()
                            : table.getPartitionKey().contains(column)
                                    || mappings.stream().anyMatch(mapping -> mapping.findName(column.id()) != null);
                })
                .collect(Collectors.toMap(Column::id, Column::name));
    }
}
