package io.nyala.coordinator.statement.show;

import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.RowSource;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.parser.ast.Statement;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** SHOW TABLES: the tables and views of the search path or of one schema, on which the role has a privilege. */
public record ShowTablesCommand(Statement.ShowTables show) implements Command {
    private static final List<ResultColumn> COLUMNS = ResultColumn.ofText("name", "schema", "kind");

    @Override
    public Optional<List<ResultColumn>> describeColumns(StatementContext context) {
        return Optional.of(COLUMNS);
    }

    @Override
    public CommandResult execute(StatementContext context) {
        SnapshotScope scope = context.getScope();
        CatalogView catalog = scope.catalog();
        List<Schema> schemas = show.schemaName() == null
                ? Stream.concat(Stream.of(Schema.TEMPORARY), catalog.getSearchedSchemas().stream())
                        .distinct()
                        .toList()
                : List.of(
                        Schema.isTemporaryName(show.schemaName())
                                ? Schema.TEMPORARY
                                : catalog.getSchema(show.schemaName()));
        List<List<String>> rows = new ArrayList<>();
        for (Schema schema : schemas) {
            catalog.getRelations(schema).stream()
                    .filter(catalog::hasAnyPrivilege)
                    .sorted(Comparator.comparing(Relation::getName))
                    .forEach(relation ->
                            rows.add(List.of(relation.getName(), schema.name(), CatalogView.getKindName(relation))));
        }
        Batch batch = Batch.fromRows(ResultColumn.getTypes(COLUMNS), rows);
        return new CommandResult(
                "SHOW",
                false,
                RowSource.ofBatches(
                        List.of(show.pattern() == null ? batch : filterNames(scope, batch, show.pattern()))));
    }

    private static Batch filterNames(SnapshotScope scope, Batch batch, String pattern) {
        Expression.Column name = scope.columnAllocator().allocateColumn("name", DataType.TEXT);
        Expression condition =
                FunctionRegistry.resolveOperator("~~", List.of(name, new Expression.Literal(pattern, DataType.TEXT)));
        Vector matches = ExpressionCompiler.compileExpression(condition, List.of(name), scope.evaluationContext())
                .evaluateBatch(batch);
        int[] rows = IntStream.range(0, batch.rowCount())
                .filter(row -> Objects.equals(matches.getValue(DataType.BOOLEAN, row), true))
                .toArray();
        return batch.gatherRows(rows, rows.length);
    }
}
