package io.nyala.analyzer.query;

import static io.nyala.analyzer.scope.Errors.createError;

import io.nyala.analyzer.context.AnalyzerLimits;
import io.nyala.analyzer.expression.DeferredPlanner;
import io.nyala.analyzer.expression.ExpressionBinder;
import io.nyala.analyzer.expression.NameBinder;
import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.Scope;
import io.nyala.common.SqlState;
import io.nyala.function.CoercionContext;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.parser.ast.Query.ValuesList;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.Values;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Analyzes VALUES lists. */
public final class ValuesAnalyzer {
    private ValuesAnalyzer() {}

    static QueryPlan analyzeValues(Scope outerScope, ValuesList values) {
        Scope scope = outerScope.createChild(Namespace.EMPTY, Clause.VALUES);
        int columnCount = getColumnCount(values);
        List<List<Expression>> rows = new ArrayList<>(values.rows().size());
        for (List<SqlExpression> row : values.rows()) {
            rows.add(row.stream()
                    .map(syntax -> bindValue(scope, syntax))
                    .collect(Collectors.toCollection(ArrayList::new)));
        }
        List<Column> columns = new ArrayList<>();
        for (int index = 0; index < columnCount; index++) {
            DataType type = TypeCoercion.findCommonType("VALUES", getColumnValues(rows, index));
            for (List<Expression> row : rows) {
                row.set(index, scope.coerceExpression(row.get(index), type, CoercionContext.IMPLICIT));
            }
            columns.add(scope.allocateColumn("column" + (index + 1), type));
        }
        return QueryPlan.ofColumns(planRows(scope, columns, rows), columns);
    }

    private static Expression bindValue(Scope scope, SqlExpression syntax) {
        Expression value = ExpressionBinder.bindExpression(scope, syntax);
        return syntax instanceof SqlExpression.ColumnReference reference
                        && !NameBinder.selectsField(scope, reference)
                        && NameBinder.resolveReference(scope, reference).isComputed()
                ? ExpressionBinder.markComputed(value)
                : value;
    }

    public static int getColumnCount(ValuesList values) {
        int columnCount = values.rows().getFirst().size();
        if (columnCount > AnalyzerLimits.MAX_RESULT_COLUMNS) {
            throw createError(
                    SqlState.TOO_MANY_COLUMNS,
                    values.position(),
                    "VALUES lists can have at most " + AnalyzerLimits.MAX_RESULT_COLUMNS + " entries");
        }
        for (List<SqlExpression> row : values.rows()) {
            if (row.size() != columnCount) {
                throw createError(
                        SqlState.SYNTAX_ERROR, row.getFirst().position(), "VALUES lists must all be the same length");
            }
        }
        return columnCount;
    }

    /** Rows with subqueries, outer references or volatile calls are selected by CASE from a list of row numbers. */
    public static PlanNode planRows(Scope scope, List<Column> columns, List<List<Expression>> rows) {
        if (rows.stream().allMatch(ValuesAnalyzer::isConstantRow)) {
            return new Values(columns, rows);
        }
        if (rows.size() == 1) {
            return new Project(
                    DeferredPlanner.planDeferred(scope, QueryPlan.createSingleRow(), rows.getFirst()),
                    columns,
                    rows.getFirst());
        }
        Column rowNumber = scope.allocateColumn("row_number", DataType.BIGINT);
        List<List<Expression>> numberRows = new ArrayList<>();
        List<Expression> conditions = new ArrayList<>();
        for (long number = 0; number < rows.size(); number++) {
            Literal literal = new Literal(number, DataType.BIGINT);
            numberRows.add(List.of(literal));
            conditions.add(new Comparison(ComparisonOperator.EQUAL, rowNumber, literal));
        }
        List<Expression> expressions = new ArrayList<>();
        for (Column column : columns) {
            List<Expression> results = getColumnValues(rows, expressions.size());
            expressions.add(new Case(conditions, results, new Literal(null, column.type()), column.type()));
        }
        PlanNode input = new Values(List.of(rowNumber), numberRows);
        return new Project(
                DeferredPlanner.planDeferred(
                        scope, input, rows.stream().flatMap(List::stream).toList()),
                columns,
                expressions);
    }

    private static boolean isConstantRow(List<Expression> row) {
        for (Expression value : row) {
            if (!(value instanceof Literal)
                    && (!Expressions.getColumns(value).isEmpty() || FunctionRegistry.isVolatile(value))) {
                return false;
            }
        }
        return true;
    }

    private static List<Expression> getColumnValues(List<List<Expression>> rows, int index) {
        return rows.stream().map(row -> row.get(index)).toList();
    }
}
