package io.nyala.analyzer.scope;

import io.nyala.function.expression.Expression;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.PlanNode;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The columns of pg_catalog that have the type int2vector or oidvector in PostgreSQL. Here they are arrays, but clients
 * parse their text, which is "1 2". Confined to one statement.
 */
public final class CatalogVectors {
    private static final Set<String> NAMES = Set.of("indkey", "indoption", "indclass", "indcollation", "proargtypes");

    private final List<Expression> columns = new ArrayList<>(0);

    /** @param column of a system table */
    public void recordColumn(Expression.Column column) {
        if (NAMES.contains(column.name())) {
            columns.add(column);
        }
    }

    /** Returns the text of value if it is such a column, and otherwise value. */
    public Expression formatValue(Expression value) {
        return columns.contains(value)
                ? FunctionRegistry.resolveCall(
                        "array_to_string", List.of(value, new Expression.Literal(" ", DataType.TEXT)))
                : value;
    }

    /** Applies formatValue to the results of plan. */
    public QueryPlan formatOutputs(Scope scope, QueryPlan plan) {
        if (columns.isEmpty()) {
            return plan;
        }
        List<Expression> values =
                plan.getColumns().stream().map(this::formatValue).toList();
        List<QueryPlan.OutputColumn> outputs = plan.outputs().stream()
                .map(output -> columns.contains(output.column())
                        ? new QueryPlan.OutputColumn(output.name(), scope.allocateColumn(output.name(), DataType.TEXT))
                        : output)
                .toList();
        return new QueryPlan(
                new PlanNode.Project(
                        plan.root(),
                        outputs.stream().map(QueryPlan.OutputColumn::column).toList(),
                        values),
                outputs);
    }
}
