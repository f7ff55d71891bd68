package io.nyala.analyzer.query;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.plan.PlanNode;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;

/** The NOT NULL constraints of the rows that a statement writes. */
public final class NotNullChecks {
    private NotNullChecks() {}

    public static NyalaException createError(TableMetadata table, Column column) {
        return new NyalaException(
                SqlState.NOT_NULL_VIOLATION,
                "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                        .formatted(column.name(), table.getName()));
    }
    /** The failing call is volatile, so the optimizer cannot move it below a filter or a join of input. */
    public static PlanNode addChecks(TableMetadata table, PlanNode input, List<Expression.Column> inputColumns) {
        List<Expression> conditions = new ArrayList<>();
        List<Expression> failures = new ArrayList<>();
        for (int index = 0; index < inputColumns.size(); index++) {
            Column column = table.getColumns().get(index);
            if (column.notNull()) {
                Expression message =
                        new Expression.Literal(createError(table, column).getMessage(), DataType.TEXT);
                conditions.add(new Expression.IsNull(inputColumns.get(index)));
                failures.add(FunctionRegistry.resolveCall("$not_null_violation", List.of(message)));
            }
        }
        return conditions.isEmpty()
                ? input
                : new PlanNode.Filter(
                        input, new Expression.Case(conditions, failures, Expression.Literal.TRUE, DataType.BOOLEAN));
    }
}
