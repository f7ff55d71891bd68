package io.nyala.coordinator.statement;

import io.nyala.analyzer.AnalyzedQuery;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.Scope;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.session.TableWriter;
import io.nyala.execution.write.WriteResult;
import io.nyala.function.CoercionContext;
import io.nyala.function.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.Column;
import io.nyala.metadata.TableMetadata;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.PlanNode;
import io.nyala.vector.DataType;
import java.util.ArrayList;
import java.util.List;

/** CREATE TABLE AS and SELECT INTO. The table and its files are one commit. */
record CreateTableAsCommand(Statement.CreateTableAs create) implements Command {
    @Override
    public void analyzeParameters(StatementContext context) {
        context.planFenced(scope -> scope.analyzer().analyzeQuery(create.query()));
    }

    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("CREATE TABLE AS");
        if (Definitions.skipExisting(context, create.name(), create.ifNotExists())) {
            return CommandResult.ofTag("CREATE TABLE AS");
        }
        Scope sourceScope = context.getScope();
        AnalyzedQuery source =
                widenComputedNumerics(sourceScope, sourceScope.analyzer().analyzeQuery(create.query()));
        List<Column> columns = Definitions.deriveColumns(source, create.columnNames());
        columns.forEach(column -> Definitions.checkStorable(column.name(), column.type()));
        TableMetadata table = Definitions.createTable(context, create.name(), columns, create.partitionColumns());
        if (!create.hasData()) {
            return CommandResult.ofTag("CREATE TABLE AS");
        }
        // The write needs the new table, and the source's column ids and catalog functions from before it existed.
        Scope scope = new Scope(
                sourceScope.committedSnapshot(),
                context.getScope().catalog(),
                sourceScope.evaluationContext(),
                sourceScope.columnAllocator(),
                sourceScope.analyzer());
        TableWriter writer = new TableWriter(context, table);
        WriteResult result = writer.runWrite(
                        writer.planWrite(scope, source.root(), source.getResultColumns()),
                        context.getRunOptions(true, false))
                .files();
        writer.appendFiles(result);
        return CommandResult.ofTag("SELECT " + result.getRowCount());
    }

    /**
     * PostgreSQL gives a computed numeric column no precision. Here it keeps its scale, which keeps it vectorized, and
     * gets the greatest precision of its encoding, so that later inserts are not limited by the source's digits.
     */
    private AnalyzedQuery widenComputedNumerics(Scope scope, AnalyzedQuery source) {
        if (!(create.query().body() instanceof Query.SelectBlock block)
                || block.items().size() != source.columns().size()) {
            return source;
        }
        List<AnalyzedQuery.ResultColumn> columns = new ArrayList<>();
        List<Expression> expressions = new ArrayList<>();
        for (AnalyzedQuery.ResultColumn column : source.columns()) {
            SqlExpression item = block.items().get(columns.size()).expression();
            boolean isDeclared = item instanceof SqlExpression.ColumnReference
                    || item instanceof SqlExpression.Star
                    || (item instanceof SqlExpression.TypeCast cast
                            && !cast.type().modifiers().isEmpty());
            DataType type = column.column().type();
            if (type.isFixedNumeric() && !isDeclared) {
                type = DataType.ofNumeric(
                        type.precision() <= DataType.MAX_LONG_PRECISION
                                ? DataType.MAX_LONG_PRECISION
                                : DataType.MAX_PRECISION,
                        type.scale());
            }
            expressions.add(TypeCoercion.coerceExpression(column.column(), type, CoercionContext.ASSIGNMENT));
            columns.add(new AnalyzedQuery.ResultColumn(
                    column.name(), scope.columnAllocator().allocateColumn(column.name(), type), 0, 0));
        }
        PlanNode projection = new PlanNode.Project(
                source.root(),
                columns.stream().map(AnalyzedQuery.ResultColumn::column).toList(),
                expressions);
        return new AnalyzedQuery(projection, columns, source.dependencies(), source.tableIds());
    }
}
