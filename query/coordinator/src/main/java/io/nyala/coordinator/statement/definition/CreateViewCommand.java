package io.nyala.coordinator.statement.definition;

import io.nyala.analyzer.Analyzer;
import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.analyzer.context.Parameters;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.system.Comments;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.metadata.Change;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;

/** CREATE [OR REPLACE] VIEW. */
public record CreateViewCommand(Statement.CreateView create) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("CREATE VIEW");
        if (context.getParameters() instanceof Parameters.Bound bound
                && !bound.values().isEmpty()) {
            throw new NyalaException(SqlState.UNDEFINED_PARAMETER, "the query of a view cannot have parameters");
        }
        SnapshotScope scope = context.getScope();
        CatalogView catalog = scope.catalog();

        Analyzer.AnalyzedView view = scope.analyzer().analyzeView(create.query());
        AnalyzedQuery query = view.query();
        Schema schema = Definitions.prepareSchema(context, chooseName(context, query));
        Relation existing = scope.getSnapshot()
                .findRelation(schema.id(), create.name().getName())
                .orElse(null);
        Extensions retained = existing == null
                ? Extensions.EMPTY
                : Comments.retainComments(existing.getExtensions())
                        .withValue(
                                Extension.RELATION_COLUMN_GRANTS,
                                existing.getExtensions().getValue(Extension.RELATION_COLUMN_GRANTS));
        ViewDefinition definition = new ViewDefinition(
                create.queryText(),
                Definitions.deriveColumns(query, create.columnNames()),
                schema.equals(Schema.TEMPORARY) ? catalog.getEffectiveSearchPath() : catalog.getSearchPath(),
                query.dependencies(),
                retained.withValue(
                        Extension.VIEW_RESOLVED_QUERY, view.bindings().toBytes()));
        if (existing != null && create.isReplace()) {
            checkReplacement(catalog, existing, definition);
            ViewReplacement.replaceView(context, (ViewMetadata) existing, definition, view.types());
        } else {
            int viewId = context.allocateObjectId();
            context.addChange(new Change.CreateView(
                    viewId,
                    schema.id(),
                    create.name().getName(),
                    catalog.getRole().id(),
                    definition));
            Definitions.grantDefaultPrivileges(context, viewId, schema.id());
        }
        return CommandResult.ofTag("CREATE VIEW");
    }

    /** A view of a temporary relation is temporary itself. */
    private QualifiedName chooseName(StatementContext context, AnalyzedQuery query) {
        CatalogView catalog = context.getScope().catalog();
        if (catalog.isTemporaryTarget(create.name())
                || query.dependencies().stream()
                        .flatMap(dependency -> catalog.getSnapshot().findRelation(dependency.relationId()).stream())
                        .noneMatch(Relation::isTemporary)) {
            return create.name();
        }
        context.getSession()
                .sendNotice(Notice.ofInformation("view \"" + create.name().getName() + "\" will be a temporary view"));
        return create.name().toTemporary();
    }

    /** A replacement may only append columns, so that the views which use this one stay valid. */
    private static void checkReplacement(CatalogView catalog, Relation existing, ViewDefinition definition) {
        CatalogView.checkKind(existing, Statement.ObjectKind.VIEW);
        catalog.checkOwner(existing);
        for (Column column : existing.getColumns()) {
            Column replacement = column.id() <= definition.columns().size()
                    ? definition.columns().get(column.id() - 1)
                    : null;
            if (replacement == null
                    || !replacement.name().equals(column.name())
                    || replacement.type().getOid() != column.type().getOid()) {
                throw new NyalaException(
                                SqlState.INVALID_TABLE_DEFINITION,
                                "cannot drop, rename or change the type of view column \"" + column.name() + "\"")
                        .withHint("Drop the view and create it again.");
            }
        }
    }
}
