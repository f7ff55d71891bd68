package io.nyala.coordinator.label;

import io.nyala.analyzer.context.SqlFunction;
import io.nyala.analyzer.context.ViewBindings;
import io.nyala.analyzer.context.ViewBindings.BoundRelation;
import io.nyala.coordinator.derived.AutomaticRollups;
import io.nyala.coordinator.derived.RollupQuery;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.RowPolicy;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.dependency.FunctionCalls;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.materialized.MaterializedViews;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.metadata.table.PrimaryKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Describes objects by names instead of ids, so that two executions of a transaction create equal ones. */
final class ObjectDefinitions {
    private ObjectDefinitions() {}

    /** Returns all that a drop of the role, schema or relation removes, except for rows and passwords. */
    static List<?> describeObject(MetadataSnapshot snapshot, int objectId) {
        return Stream.of(
                        findOwnerName(snapshot, objectId),
                        findViewQuery(snapshot, objectId),
                        findObjectDefinition(snapshot, objectId),
                        Optional.of(snapshot.getObjects().listChildren(objectId).stream()
                                        .filter(child -> !AutomaticRollups.isAutomatic(child))
                                        .flatMap(child -> findObjectDefinition(snapshot, child.id()).stream())
                                        .toList())
                                .filter(children -> !children.isEmpty()),
                        Optional.of(snapshot.getGrants(objectId).stream()
                                .map(grant -> grant.privilege().name() + formatName(snapshot, grant.granteeId()))
                                .sorted()
                                .toList()),
                        Optional.of(snapshot.getClusterExtensions().getValue(~objectId)),
                        snapshot.findRelation(objectId)
                                .map(relation -> List.of(
                                        relation.getColumns(),
                                        relation.getExtensions().getValue(Extension.TABLE_SORT_KEY),
                                        new TreeMap<>(relation.getExtensions().valuesByTag()).headMap(0))),
                        snapshot.findTable(objectId).map(TableMetadata::getPartitionKey),
                        findPrimaryKey(snapshot, objectId),
                        snapshot.findSchema(objectId)
                                .map(_ -> snapshot.getRelations().stream()
                                        .filter(relation -> relation.getSchemaId() == objectId)
                                        .map(Relation::getName)
                                        .sorted()
                                        .toList()),
                        snapshot.findRole(objectId).map(role -> describeRole(snapshot, role)))
                .flatMap(Optional::stream)
                .toList();
    }

    static Optional<List<?>> findObjectDefinition(MetadataSnapshot snapshot, int objectId) {
        return snapshot.getObjects()
                .findObject(objectId)
                .map(object -> List.of(
                        object.formatName(),
                        findOwnerName(snapshot, objectId).orElseThrow(),
                        object.columnIds().stream()
                                .map(columnId -> formatColumnName(snapshot, object.parentId(), columnId))
                                .toList(),
                        describeDefinition(snapshot, object)));
    }

    /** Omits the values of literals, since each execution reads one such as 'now' again. */
    private static List<?> describeDefinition(MetadataSnapshot snapshot, CatalogObject object) {
        return switch (object.kind()) {
            case FUNCTION ->
                List.of(
                        SqlFunction.decodeFunction(object).encodeDeclaration(),
                        formatNames(snapshot, FunctionCalls.listCalledIds(object)));
            case POLICY -> {
                RowPolicy policy = RowPolicy.decodePolicy(object);
                yield List.of(
                        String.valueOf(policy.command()),
                        policy.isPermissive(),
                        formatNames(snapshot, policy.roleIds()),
                        policy.usingCondition() != null,
                        policy.streamConditions()
                                .map(condition ->
                                        describeQuery(snapshot, policy.toView(getTable(snapshot, object), condition)))
                                .toList());
            }
            case MATERIALIZED_QUERY ->
                describeQuery(
                        snapshot,
                        Objects.requireNonNull(
                                MaterializedViews.findQuery(snapshot.getObjects(), getTable(snapshot, object))));
            case ROLLUP ->
                AutomaticRollups.isAutomatic(object) ? List.of(object.definition()) : describeRollup(snapshot, object);
            case INDEX, AUDIT_RECORDS, RESOURCE_GROUP, EXTERNAL_NAMESPACE -> List.of(object.definition());
        };
    }

    private static List<?> describeRollup(MetadataSnapshot snapshot, CatalogObject rollup) {
        RollupQuery query = RollupQuery.decodeQuery(rollup.definition());
        return List.of(query.zone().getId(), describeQuery(snapshot, query.toView(getTable(snapshot, rollup))));
    }

    /** Returns the text, and the current name of what each of its names is bound to. */
    private static List<?> describeQuery(MetadataSnapshot snapshot, ViewMetadata query) {
        Set<String> bindings = new TreeSet<>();
        for (BoundRelation source : ViewBindings.readBindings(snapshot, query).relations()) {
            String binding = source.name() + "=" + formatName(snapshot, source.relationId());
            bindings.add(binding);
            source.columnNamesById()
                    .forEach((columnId, name) -> bindings.add(
                            binding + name + "=" + formatColumnName(snapshot, source.relationId(), columnId)));
        }
        return List.of(
                query.getDefinition().sqlText(),
                bindings,
                formatNames(snapshot, FunctionCalls.listCalledIds(query.getDefinition())));
    }

    private static TableMetadata getTable(MetadataSnapshot snapshot, CatalogObject child) {
        return snapshot.findTable(child.parentId()).orElseThrow();
    }

    /** Returns the name and the column names of the key, since each execution may give its columns other ids. */
    static Optional<List<?>> findPrimaryKey(MetadataSnapshot snapshot, int tableId) {
        return snapshot.findTable(tableId).map(table -> {
            PrimaryKey key = PrimaryKey.of(table);
            return List.of(
                    key.name(),
                    key.listColumns(table).stream().map(Column::name).toList());
        });
    }

    static Optional<String> findOwnerName(MetadataSnapshot snapshot, int objectId) {
        return snapshot.findOwnerId(objectId).map(ownerId -> formatName(snapshot, ownerId));
    }

    /** Returns the text and the columns of a view, and the current names of the relations and columns that it reads. */
    static Optional<List<?>> findViewQuery(MetadataSnapshot snapshot, int relationId) {
        if (!(snapshot.findRelation(relationId).orElse(null) instanceof ViewMetadata view)) {
            return Optional.empty();
        }
        List<String> sourceNames = new ArrayList<>();
        for (ViewDefinition.Dependency dependency : view.getDefinition().dependencies()) {
            String sourceName = formatName(snapshot, dependency.relationId());
            sourceNames.add(sourceName);
            snapshot.findRelation(dependency.relationId()).stream()
                    .flatMap(source -> source.getColumns().stream())
                    .filter(column -> dependency.columnIds().contains(column.id()))
                    .map(Column::name)
                    .forEach(columnName -> sourceNames.add(sourceName + columnName));
        }
        return Optional.of(List.of(view.getDefinition().sqlText(), view.getColumns(), new TreeSet<>(sourceNames)));
    }

    private static String formatColumnName(MetadataSnapshot snapshot, int relationId, int columnId) {
        return snapshot.findRelation(relationId)
                .flatMap(relation -> relation.findColumn(columnId))
                .map(Column::name)
                .orElse("");
    }

    private static List<String> formatNames(MetadataSnapshot snapshot, List<Integer> objectIds) {
        return objectIds.stream()
                .map(objectId -> formatName(snapshot, objectId))
                .distinct()
                .sorted()
                .toList();
    }

    private static List<?> describeRole(MetadataSnapshot snapshot, Role role) {
        return List.of(
                role.superuser(),
                role.canLogin(),
                role.extensions(),
                formatNames(snapshot, role.memberOfIds()),
                snapshot.getRoles().stream()
                        .filter(member -> member.memberOfIds().contains(role.id()))
                        .map(Role::name)
                        .sorted()
                        .toList());
    }

    private static String formatName(MetadataSnapshot snapshot, int objectId) {
        return ObjectName.findName(snapshot, objectId)
                .map(ObjectName::formatName)
                .orElse("");
    }
}
