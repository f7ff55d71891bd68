package io.nyala.analyzer.scope;

import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The plan of a query expression with its named outputs. No column occurs twice in outputs. */
public record QueryPlan(PlanNode root, List<OutputColumn> outputs) {
    /**
     * @param untypedValue the string constant, NULL or parameter that the select list gave no type. column holds it as
     *     text, while a set operation or an INSERT coerces it to the type that it needs
     */
    public record OutputColumn(
            String name,
            Column column,
            @Nullable ColumnOrigin origin,
            @Nullable Expression untypedValue) {
        OutputColumn(String name, Column column) {
            this(name, column, null, null);
        }

        public Expression getCoercibleValue() {
            return untypedValue == null ? column : untypedValue;
        }
    }

    public List<Column> getColumns() {
        return outputs.stream().map(OutputColumn::column).toList();
    }

    public List<Field> getFields() {
        return outputs.stream()
                .map(output -> new Field(output.name(), output.column(), output.origin()))
                .toList();
    }

    /** Returns a plan whose outputs are named after their columns. */
    public static QueryPlan ofColumns(PlanNode root, List<Column> columns) {
        return new QueryPlan(
                root,
                columns.stream()
                        .map(column -> new OutputColumn(column.name(), column))
                        .toList());
    }

    /** Returns the input of a query without FROM. */
    public static PlanNode createSingleRow() {
        return new Values(List.of(), List.of(List.of()));
    }
}
