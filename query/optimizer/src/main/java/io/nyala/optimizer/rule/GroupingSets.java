package io.nyala.optimizer.rule;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.optimizer.tree.AggregateCalls;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.Values;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate of grouping sets, recovered from the analyzer's Expand.
 *
 * @param input the rows before they are repeated
 * @param keys the key outputs of the aggregate
 * @param keyRows for each set, the column of input or the literal for each of keys
 * @param calls on the columns of input
 */
public record GroupingSets(
        PlanNode input, List<Column> keys, List<List<Expression>> keyRows, List<AggregateCall> calls) {
    /** Returns null unless aggregate reads an Expand, and each empty set has its row for an empty input. */
    public static @Nullable GroupingSets findSets(Aggregate aggregate) {
        PlanNode source = aggregate.input();
        List<Column> sourceColumns = source.getOutputColumns();
        List<List<Expression>> placeholders = new ArrayList<>();
        if (source instanceof UnionAll union
                && union.inputs().size() == 2
                && union.inputs().getLast() instanceof Values values) {
            source = union.inputs().getFirst();
            sourceColumns = union.inputColumns().getFirst();
            List<Column> valueColumns = union.inputColumns().getLast();
            ColumnRenamer toValues = new ColumnRenamer(Plans.zipColumns(union.outputs(), valueColumns));
            for (List<Expression> row : values.rows()) {
                Map<Column, Expression> rowValues = Plans.zipColumns(values.outputs(), row);
                if (!aggregate.calls().stream()
                        .allMatch(call -> ignoresRow(toValues.renameAggregateCall(call), rowValues))) {
                    return null;
                }
                placeholders.add(Plans.mapList(toValues.renameColumns(aggregate.keys()), rowValues::get));
            }
        }
        if (!(source instanceof Expand expand)
                || NodeExpressions.containsExpression(expand, expression -> !Predicates.isTrivial(expression))) {
            return null;
        }
        ColumnRenamer toExpand =
                new ColumnRenamer(Plans.zipColumns(aggregate.input().getOutputColumns(), sourceColumns));
        List<List<Expression>> keyRows = Plans.mapList(
                expand.projections(),
                row -> Plans.mapList(
                        toExpand.renameColumns(aggregate.keys()), Plans.zipColumns(expand.outputs(), row)::get));
        List<AggregateCall> calls = Plans.mapList(aggregate.calls(), toExpand::renameAggregateCall);
        Map<Column, Expression> assignments = Plans.getCommonValues(expand);
        Set<Column> arguments = AggregateCalls.getInputColumns(calls);
        if (!assignments.keySet().containsAll(arguments)
                || !hasSetNumber(keyRows)
                || !placeholders.equals(
                        Plans.filterList(keyRows, row -> getKeys(row).isEmpty()))) {
            return null;
        }
        assignments.keySet().retainAll(arguments);
        keyRows.forEach(row -> assignments.putAll(Plans.createPassThrough(getKeys(row))));
        return new GroupingSets(Plans.createProject(expand.input(), assignments), aggregate.keys(), keyRows, calls);
    }

    static List<Column> getKeys(List<Expression> row) {
        Set<Column> columns = new LinkedHashSet<>();
        row.forEach(value -> Expressions.collectColumns(value, columns));
        return List.copyOf(columns);
    }

    public List<Column> listFinestKeys() {
        return getKeys(keyRows.stream().flatMap(List::stream).toList());
    }

    /** Whether some key has another literal in each set, so that no group has rows of two sets. */
    private static boolean hasSetNumber(List<List<Expression>> keyRows) {
        return IntStream.range(0, keyRows.getFirst().size())
                .anyMatch(index -> keyRows.stream()
                                .map(row -> row.get(index))
                                .filter(Literal.class::isInstance)
                                .distinct()
                                .count()
                        == keyRows.size());
    }

    /** Every function that can be rolled up ignores a NULL argument. */
    private static boolean ignoresRow(AggregateCall call, Map<Column, Expression> rowValues) {
        return (call.filter() != null
                        && rowValues.get(call.filter()) instanceof Literal filter
                        && !filter.equals(Literal.TRUE))
                || call.arguments().stream()
                        .anyMatch(argument ->
                                rowValues.get(argument) instanceof Literal literal && literal.value() == null);
    }
}
