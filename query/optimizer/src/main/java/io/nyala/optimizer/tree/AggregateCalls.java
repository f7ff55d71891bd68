package io.nyala.optimizer.tree;

import io.nyala.function.Accumulator;
import io.nyala.function.AggregateFunction;
import io.nyala.function.EvaluationContext;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.AggregateCall;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Questions about aggregate functions that the function registry answers. */
public final class AggregateCalls {
    private AggregateCalls() {}

    public static AggregateFunction getFunction(AggregateCall call) {
        return FunctionRegistry.getAggregate(call.name(), Plans.mapList(call.arguments(), Column::type));
    }

    /** Returns value, which is NULL where call saw no input, with those NULLs replaced by the result for no rows. */
    public static Expression applyEmptyResult(AggregateCall call, Expression value, EvaluationContext context) {
        Accumulator accumulator = getFunction(call).createAccumulator(context);
        Object emptyResult = accumulator.getResults(0, 1).getValue(value.type(), 0);
        return emptyResult == null
                ? value
                : new Coalesce(List.of(value, new Literal(emptyResult, value.type())), value.type());
    }

    /** Returns the columns that calls read: arguments, filters and sort keys. */
    public static Set<Column> getInputColumns(List<AggregateCall> calls) {
        Set<Column> columns = new LinkedHashSet<>();
        for (AggregateCall call : calls) {
            columns.addAll(call.arguments());
            if (call.filter() != null) {
                columns.add(call.filter());
            }
            columns.addAll(NodeExpressions.getSortColumns(call.orderBy()));
        }
        return columns;
    }

    public static AggregateCall replaceOutput(AggregateCall call, Column output) {
        return new AggregateCall(
                call.name(),
                call.arguments(),
                call.filter(),
                call.isDistinct(),
                call.orderBy(),
                List.of(),
                List.of(output));
    }
}
