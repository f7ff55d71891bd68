package io.nyala.coordinator.statement.definition;

import io.nyala.analyzer.Analyzer;
import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.analyzer.context.Parameters;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.derived.RollupQuery;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.ScanTableIds;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import java.util.List;

/** CREATE ROLLUP. Its commit waits for the build. */
public record CreateRollupCommand(Statement.CreateRollup create) implements Command {
    private static final String TAG = "CREATE ROLLUP";
    /** Each one adds to the planning time of the table's queries, and to the work after each write. */
    private static final int MAX_ROLLUPS_PER_TABLE = 64;

    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable(TAG);
        if (context.getParameters() instanceof Parameters.Bound bound
                && !bound.values().isEmpty()) {
            throw new NyalaException(SqlState.UNDEFINED_PARAMETER, "the query of a rollup cannot have parameters");
        }
        SnapshotScope scope = context.getScope();
        MetadataSnapshot snapshot = scope.getSnapshot();
        Analyzer.AnalyzedView view = scope.analyzer().analyzeView(create.query());
        if (!view.bindings().functionIdsByName().isEmpty()) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "the query of a rollup cannot call a SQL function")
                    .withHint("Write out its body. Queries that call the function can still use the rollup.");
        }
        List<TableMetadata> tables = listTables(snapshot, view.query());
        tables.forEach(scope.catalog()::checkOwner);
        TableMetadata table = tables.getFirst();
        RollupQuery query = new RollupQuery(
                create.queryText(),
                scope.catalog().getSearchPath(),
                view.bindings().toBytes(),
                scope.evaluationContext().zone());
        query.deriveDefinition(snapshot, table);
        checkSchema(snapshot.getSchemaName(table));
        String name = create.name().getName();
        CatalogObject existing = TableObjects.findObject(snapshot, ObjectKind.ROLLUP, table.getSchemaId(), name)
                .orElse(null);
        if (existing != null) {
            TableObjects.skipExistingObject(context, existing, create.ifNotExists());
        } else if (snapshot.getObjects().listChildren(table.getId()).stream()
                        .filter(object -> object.kind() == ObjectKind.ROLLUP)
                        .count()
                >= MAX_ROLLUPS_PER_TABLE) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a table can have at most " + MAX_ROLLUPS_PER_TABLE + " rollups");
        } else {
            TableObjects.createObject(
                    context,
                    new CatalogObject(
                            context.allocateObjectId(),
                            ObjectKind.ROLLUP,
                            table.getId(),
                            name,
                            0,
                            view.query().dependencies().stream()
                                    .filter(dependency -> dependency.relationId() == table.getId())
                                    .findFirst()
                                    .orElseThrow()
                                    .columnIds(),
                            query.encodeQuery()));
        }
        return CommandResult.ofTag(TAG);
    }

    /** Returns the tables in the order of the FROM clause. */
    private static List<TableMetadata> listTables(MetadataSnapshot snapshot, AnalyzedQuery query) {
        List<TableMetadata> tables = PlanTraversal.findNodes(query.root(), PlanNode.TableScan.class).stream()
                .map(scan -> ScanTableIds.getTable(snapshot, scan.tableId()))
                .toList();
        if (tables.isEmpty()
                || tables.stream().anyMatch(table -> table.isTemporary() || (table.isExternal() && tables.size() > 1))
                || query.dependencies().stream()
                        .anyMatch(dependency ->
                                snapshot.findTable(dependency.relationId()).isEmpty())
                || PlanTraversal.containsNode(query.root(), PlanNode.VirtualScan.class::isInstance)) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "the query of a rollup must read one permanent table or two that are not external, and no view")
                    .withHint("Group by the join keys: a query that joins through them uses the rollup.");
        }
        return tables;
    }

    private void checkSchema(String schemaName) {
        if (create.name().getQualifier() != null
                && !schemaName.equals(create.name().getQualifier())) {
            throw new NyalaException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "a rollup must be in the schema of its table, \"" + schemaName + "\"");
        }
    }
}
