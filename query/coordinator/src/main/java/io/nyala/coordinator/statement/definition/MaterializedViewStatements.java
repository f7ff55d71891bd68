package io.nyala.coordinator.statement.definition;

import io.nyala.analyzer.Analyzer;
import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.analyzer.context.Parameters;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.label.SourceQuery;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.coordinator.write.TableWriteRunner;
import io.nyala.execution.write.WriteResult;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.dependency.FunctionCalls;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.materialized.MaterializedViews;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.parser.ast.Statement;
import java.util.List;
import java.util.Objects;

/** CREATE and REFRESH MATERIALIZED VIEW. Each is one commit, so a reader sees either the old or the new rows. */
public final class MaterializedViewStatements {
    private static final String CREATE_TAG = "CREATE MATERIALIZED VIEW";
    private static final String REFRESH_TAG = "REFRESH MATERIALIZED VIEW";

    private MaterializedViewStatements() {}

    public static CommandResult createView(Statement.CreateMaterializedView statement, StatementContext context) {
        Statement.CreateTableAs create = statement.table();
        context.checkWritable(CREATE_TAG);
        if (context.getParameters() instanceof Parameters.Bound bound
                && !bound.values().isEmpty()) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED, "the query of a materialized view cannot have parameters");
        }
        if (Definitions.skipExisting(context, create.name(), create.ifNotExists())) {
            return CommandResult.ofTag(CREATE_TAG);
        }
        CatalogView catalog = context.getScope().catalog();
        Analyzer.AnalyzedView view = context.getScope().analyzer().analyzeView(create.query());
        if (catalog.isTemporaryTarget(create.name())
                || view.query().dependencies().stream()
                        .anyMatch(dependency -> catalog.getSnapshot()
                                .findRelation(dependency.relationId())
                                .orElseThrow()
                                .isTemporary())) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a materialized view cannot be temporary, or use temporary tables or views");
        }
        List<Column> columns = Definitions.deriveColumns(view.query(), create.columnNames());
        columns.forEach(column -> Definitions.checkStorable(column.name(), column.type()));
        ViewDefinition query = new ViewDefinition(
                statement.queryText(),
                columns,
                catalog.getSearchPath(),
                view.query().dependencies(),
                Extensions.EMPTY.withValue(
                        Extension.VIEW_RESOLVED_QUERY, view.bindings().toBytes()));
        TableMetadata table = Definitions.createTable(
                context, create.name(), columns, create.partitionColumns(), create.sortColumns());
        verifySources(context, table, query);
        context.addChanges(List.of(
                new Change.CreateObject(
                        MaterializedViews.createQueryObject(context.allocateObjectId(), table.getId(), query)),
                createStateChange(table, create.hasData())));
        return CommandResult.ofTag(
                create.hasData() ? "SELECT " + addRows(context, table.getId(), List.of()) : CREATE_TAG);
    }

    public static CommandResult refreshView(Statement.RefreshMaterializedView refresh, StatementContext context) {
        context.checkWritable(REFRESH_TAG);
        CatalogView catalog = context.getScope().catalog();
        Relation view = catalog.getRelation(refresh.name());
        CatalogView.checkKind(view, Statement.ObjectKind.MATERIALIZED_VIEW);
        catalog.checkOwner(view);
        context.recordRead(view, true);
        List<Change> changes = List.of(
                new Change.DropPartitions(view.getId(), List.of()),
                createStateChange(view, refresh.hasData()),
                MaterializedViews.createRefreshRecord(view));
        if (refresh.hasData()) {
            // Release 0.5 restored such views.
            checkTypes(
                    context,
                    Objects.requireNonNull(
                            MaterializedViews.findQuery(catalog.getSnapshot().getObjects(), view)));
            addRows(context, view.getId(), changes);
        } else {
            context.addChanges(changes);
        }
        return CommandResult.ofTag(REFRESH_TAG);
    }

    /** Throws if the restored table is a materialized view whose query uses something that has been dropped or retyped. */
    static void checkRestoredTable(StatementContext context, int tableId) {
        MetadataSnapshot snapshot = context.getScope().getSnapshot();
        TableMetadata table = snapshot.findTable(tableId).orElseThrow();
        ViewMetadata query = MaterializedViews.findQuery(snapshot.getObjects(), table);
        if (query == null) {
            return;
        } else if (!query.getDefinition().dependencies().stream()
                        .allMatch(dependency -> snapshot.findRelation(dependency.relationId())
                                .filter(relation -> dependency.columnIds().stream()
                                        .allMatch(id -> relation.findColumn(id).isPresent()))
                                .isPresent())
                || FunctionCalls.listCalledIds(query.getDefinition()).stream()
                        .anyMatch(id -> snapshot.getObjects().findObject(id).isEmpty())) {
            throw new NyalaException(
                    SqlState.UNDEFINED_TABLE,
                    "cannot restore materialized view \"" + query.getName()
                            + "\": a relation, column or function of its query has been dropped");
        }
        checkTypes(context, query);
        verifySources(context, table, query.getDefinition());
    }

    /** Throws if a refresh would convert the results of query, which may round them. */
    private static void checkTypes(StatementContext context, ViewMetadata query) {
        List<Analyzer.ViewColumnType> types = context.getScope().analyzer().deriveViewTypes(query);
        for (int index = 0; index < query.getColumns().size(); index++) {
            Column column = query.getColumns().get(index);
            if (!column.type().equals(types.get(index).type())) {
                throw new NyalaException(
                                SqlState.FEATURE_NOT_SUPPORTED,
                                "column \"%s\" of materialized view \"%s\" has type %s, but its query would give %s"
                                        .formatted(
                                                column.name(),
                                                query.getName(),
                                                column.type().formatDeclaration(),
                                                types.get(index).type().formatDeclaration()))
                        .withHint("Create the materialized view again, after dropping it if it exists.");
            }
        }
    }

    /** Makes the commit verify the relations, columns and functions of query, as it does for a view. */
    private static void verifySources(StatementContext context, TableMetadata table, ViewDefinition query) {
        context.skipChange(
                new Change.CreateView(table.getId(), table.getSchemaId(), table.getName(), table.getOwnerId(), query));
    }

    private static Change createStateChange(Relation view, boolean isPopulated) {
        return new Change.SetExtension(
                view.getId(), Extension.TABLE_MATERIALIZED_STATE, MaterializedViews.encodeState(isPopulated));
    }

    /** Runs the query as the owner, whoever refreshes the view. It does not see precedingChanges. Returns the number of rows. */
    private static long addRows(StatementContext context, int tableId, List<Change> precedingChanges) {
        TableMetadata table =
                context.getScope().getSnapshot().findTable(tableId).orElseThrow();
        SnapshotScope scope = context.getScopes().createScopeAs(context.getScope(), table.getOwnerId());
        AnalyzedQuery source = scope.analyzer()
                .analyzeStoredQuery(Objects.requireNonNull(
                        MaterializedViews.findQuery(scope.getSnapshot().getObjects(), table)));
        TableWriteRunner writer = new TableWriteRunner(context, table);
        WriteResult result = writer.runWrite(
                        writer.planWrite(scope, source.root(), source.getResultColumns()),
                        context.getRunner().getRunOptions(true, false))
                .files();
        context.getTransaction().labelWrite(table);
        context.getTransaction().getLabels().recordSource(SourceQuery.of(scope, source));
        precedingChanges.forEach(context::addChange);
        writer.appendFiles(result);
        return result.getRowCount();
    }
}
