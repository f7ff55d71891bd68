package io.nyala.coordinator.statement.definition;

import io.nyala.analyzer.Analyzer;
import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.analyzer.context.Parameters;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.label.SourceQuery;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.session.TableWriteRunner;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.execution.write.WriteResult;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.format.Feature;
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
        context.getScope().getSnapshot().checkFeature(Feature.MATERIALIZED_VIEWS, CREATE_TAG);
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
        // The commit verifies the relations and columns of the query, as it does for a view.
        context.skipChange(
                new Change.CreateView(table.getId(), table.getSchemaId(), table.getName(), table.getOwnerId(), query));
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
        // Makes it conflict with a concurrent refresh, whose rows may be newer.
        context.recordRead(view, true);
        List<Change> changes =
                List.of(new Change.DropPartitions(view.getId(), List.of()), createStateChange(view, refresh.hasData()));
        if (refresh.hasData()) {
            addRows(context, view.getId(), changes);
        } else {
            context.addChanges(changes);
        }
        return CommandResult.ofTag(REFRESH_TAG);
    }

    /** Throws if the restored table is a materialized view whose query uses something that has been dropped. */
    static void checkRestoredTable(MetadataSnapshot snapshot, int tableId) {
        ViewMetadata query = MaterializedViews.findQuery(
                snapshot.getObjects(), snapshot.findTable(tableId).orElseThrow());
        if (query != null
                && !query.getDefinition().dependencies().stream()
                        .allMatch(dependency -> snapshot.findRelation(dependency.relationId())
                                .filter(relation -> relation.getColumns().stream()
                                        .map(Column::id)
                                        .toList()
                                        .containsAll(dependency.columnIds()))
                                .isPresent())) {
            throw new NyalaException(
                    SqlState.UNDEFINED_TABLE,
                    "cannot restore materialized view \"" + query.getName()
                            + "\": a relation or column of its query has been dropped");
        }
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
