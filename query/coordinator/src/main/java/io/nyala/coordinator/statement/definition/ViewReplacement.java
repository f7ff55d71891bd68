package io.nyala.coordinator.statement.definition;

import io.nyala.analyzer.Analyzer.ViewColumnType;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.materialized.MaterializedViews;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewDefinition.Dependency;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Replaces the definition of a view. A view stores the precision and scale that it derives, and rounds to them, so those of
 * the dependent views are derived again. See journal/bugs/answer-25-view-replacement-scale.md.
 */
final class ViewReplacement {
    private ViewReplacement() {}

    /**
     * The catalog refuses to retype a column that a view uses. The dependents of this snapshot therefore release their
     * columns during the change, and one that is created concurrently makes the commit fail.
     */
    static void replaceView(
            StatementContext context, ViewMetadata view, ViewDefinition replacement, List<ViewColumnType> types) {
        ViewDefinition definition = withColumns(replacement, keepRowTypes(context, view, replacement.columns(), types));
        Set<Integer> changedIds = view.getColumns().stream()
                .filter(column -> !column.type()
                        .equals(definition.columns().get(column.id() - 1).type()))
                .map(Column::id)
                .collect(Collectors.toSet());
        replaceColumns(context, view, definition, changedIds);
    }

    /** @param changedIds the columns whose values may have another type under definition */
    private static void replaceColumns(
            StatementContext context, ViewMetadata view, ViewDefinition definition, Set<Integer> changedIds) {
        checkNoMaterializedView(context, view, definition);
        List<ViewMetadata> dependents = changedIds.isEmpty() ? List.of() : findDependents(context, view, changedIds);
        dependents.forEach(dependent -> addDefinition(context, dependent, releaseColumns(dependent.getDefinition())));
        addDefinition(context, view, definition);
        dependents.forEach(dependent -> addDefinition(context, dependent, dependent.getDefinition()));
        dependents.forEach(dependent -> deriveTypes(context, dependent.getId()));
    }

    /** The stored columns of a materialized view cannot follow the type of a column that it uses. */
    private static void checkNoMaterializedView(
            StatementContext context, ViewMetadata view, ViewDefinition definition) {
        MetadataSnapshot snapshot = context.getScope().getSnapshot();
        for (Column column : view.getColumns()) {
            if (column.type().equals(definition.columns().get(column.id() - 1).type())) {
                continue;
            }
            MaterializedViews.streamQueries(
                            snapshot.getObjects(),
                            id -> snapshot.findRelation(id).orElseThrow())
                    .filter(query -> query.getDefinition().dependencies().stream()
                            .anyMatch(dependency -> dependency.relationId() == view.getId()
                                    && dependency.columnIds().contains(column.id())))
                    .findFirst()
                    .ifPresent(query -> {
                        throw new NyalaException(
                                        SqlState.FEATURE_NOT_SUPPORTED,
                                        "cannot change the type of column \"%s\" of view \"%s\" because materialized view \"%s\" depends on it"
                                                .formatted(column.name(), view.getName(), query.getName()))
                                .withHint(
                                        "Drop the materialized view, make the change and create it again, in one transaction.");
                    });
        }
    }

    /** A whole row of view also has the columns that were appended after its dependencies had been recorded. */
    private static List<ViewMetadata> findDependents(
            StatementContext context, ViewMetadata view, Set<Integer> columnIds) {
        return context.getScope().getSnapshot().getRelations().stream()
                .filter(ViewMetadata.class::isInstance)
                .map(ViewMetadata.class::cast)
                .filter(candidate -> candidate.getDefinition().dependencies().stream()
                        .anyMatch(dependency -> dependency.relationId() == view.getId()
                                && (dependency.columnIds().stream().anyMatch(columnIds::contains)
                                        || candidate.getColumns().stream().anyMatch(ViewReplacement::holdsRecord))))
                .toList();
    }

    private static void deriveTypes(StatementContext context, int viewId) {
        ViewMetadata view = (ViewMetadata)
                context.getScope().getSnapshot().findRelation(viewId).orElseThrow();
        ViewDefinition definition = view.getDefinition();
        List<ViewColumnType> types = context.getScope().analyzer().deriveViewTypes(view);
        List<Column> columns = IntStream.range(0, view.getColumns().size())
                .mapToObj(index -> retypeColumn(
                        view.getColumns().get(index), types.get(index).type()))
                .toList();
        Set<Integer> changedIds = columns.stream()
                .filter(column -> holdsRecord(column) || !view.getColumns().contains(column))
                .map(Column::id)
                .collect(Collectors.toSet());
        if (!changedIds.isEmpty()) {
            replaceColumns(context, view, withColumns(definition, columns), changedIds);
        }
    }

    private static ViewDefinition withColumns(ViewDefinition definition, List<Column> columns) {
        return new ViewDefinition(
                definition.sqlText(),
                columns,
                definition.searchPath(),
                definition.dependencies(),
                definition.extensions());
    }

    /**
     * The stored type of a whole row is outdated once its relation changes, and names no relation. So the derived types are
     * compared, and an equal one keeps the stored type, which the catalog compares.
     */
    private static List<Column> keepRowTypes(
            StatementContext context, ViewMetadata view, List<Column> newColumns, List<ViewColumnType> newTypes) {
        if (view.getColumns().stream().noneMatch(ViewReplacement::holdsRecord)) {
            return newColumns;
        }
        List<ViewColumnType> oldTypes;
        try {
            oldTypes = context.getScope().analyzer().deriveViewTypes(view);
        } catch (NyalaException _) {
            // A replacement is the remedy for a view that can no longer be analyzed.
            return newColumns;
        }
        List<Column> columns = new ArrayList<>(newColumns);
        for (Column column : view.getColumns()) {
            int index = column.id() - 1;
            if (!oldTypes.get(index).rowRelationIds().equals(newTypes.get(index).rowRelationIds())) {
                throw new NyalaException(
                                SqlState.INVALID_TABLE_DEFINITION,
                                "cannot change the table or view whose whole row is in view column \"" + column.name()
                                        + "\"")
                        .withHint("Drop the view and create it again.");
            } else if (holdsRecord(column) && oldTypes.get(index).equals(newTypes.get(index))) {
                columns.set(index, column);
            }
        }
        return columns;
    }

    private static Column retypeColumn(Column column, DataType derivedType) {
        return !holdsRecord(column) && column.type().containsKind(kind -> kind == TypeKind.NUMERIC)
                ? new Column(column.id(), column.name(), derivedType, column.notNull())
                : column;
    }

    /** Such a column has the type that its query derives at each use, whatever is stored. */
    private static boolean holdsRecord(Column column) {
        return column.type().containsKind(kind -> kind == TypeKind.RECORD);
    }

    private static ViewDefinition releaseColumns(ViewDefinition definition) {
        List<Dependency> dependencies = definition.dependencies().stream()
                .map(dependency -> new Dependency(dependency.relationId(), List.of()))
                .toList();
        return new ViewDefinition(
                definition.sqlText(),
                definition.columns(),
                definition.searchPath(),
                dependencies,
                definition.extensions());
    }

    private static void addDefinition(StatementContext context, ViewMetadata view, ViewDefinition definition) {
        context.addChange(
                new Change.CreateView(view.getId(), view.getSchemaId(), view.getName(), view.getOwnerId(), definition));
    }
}
