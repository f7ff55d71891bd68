package io.nyala.analyzer.clause;

import io.nyala.analyzer.scope.Scope;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.SortKey;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Computes several grouping sets in one aggregation, by repeating each input row once per set. */
final class GroupingSetPlanner {
    /** Aggregates that skip a row whose argument is NULL. */
    private static final Set<String> STRICT_AGGREGATES = Set.of("count", "sum", "avg", "min", "max");

    private GroupingSetPlanner() {}

    /**
     * Returns an aggregation whose keys are new columns for those of aggregate, followed by the 1-based set number.
     *
     * @param sets the indexes of the keys of each set
     * @param groupedInputs the inputs of calls that the caller computes from the result's input. Their expressions are
     *     replaced by ones over its columns
     */
    static Aggregate expandSets(
            Scope scope, Aggregate aggregate, List<BitSet> sets, Map<Column, Expression> groupedInputs) {
        Set<Column> callInputs = new LinkedHashSet<>(listCallInputs(aggregate.calls()));
        groupedInputs.values().forEach(value -> Expressions.collectColumns(value, callInputs));
        callInputs.retainAll(Set.copyOf(aggregate.input().getOutputColumns()));
        List<Column> sources = List.copyOf(callInputs);
        List<List<Expression>> projections = new ArrayList<>();
        List<List<Expression>> emptySetRows = new ArrayList<>();
        for (BitSet set : sets) {
            List<Expression> row = new ArrayList<>();
            for (Column key : aggregate.keys()) {
                row.add(set.get(row.size()) ? key : new Literal(null, key.type()));
            }
            row.add(new Literal(projections.size() + 1L, DataType.INTEGER));
            if (set.isEmpty()) {
                List<Expression> emptySetRow = new ArrayList<>(row);
                sources.forEach(source -> emptySetRow.add(new Literal(null, source.type())));
                emptySetRow.add(Literal.FALSE);
                emptySetRows.add(emptySetRow);
            }
            row.addAll(sources);
            row.add(Literal.TRUE);
            projections.add(row);
        }

        List<Column> template = new ArrayList<>(aggregate.keys());
        template.add(scope.allocateColumn("grouping_set", DataType.INTEGER));
        template.addAll(sources);
        template.add(scope.allocateColumn("is_input_row", DataType.BOOLEAN));
        PlanNode input = new Expand(aggregate.input(), copyColumns(scope, template), projections);
        if (!emptySetRows.isEmpty()) {
            // The empty set has a row even if the input has none. Every call ignores the row that ensures this.
            PlanNode values = new Values(copyColumns(scope, template), emptySetRows);
            input = new UnionAll(
                    List.of(input, values),
                    List.of(input.getOutputColumns(), values.getOutputColumns()),
                    copyColumns(scope, template));
        }

        List<Column> columns = input.getOutputColumns();
        int keyCount = aggregate.keys().size() + 1;
        Map<Column, Column> expandedColumns = new HashMap<>();
        sources.forEach(source -> expandedColumns.put(source, columns.get(keyCount + expandedColumns.size())));
        UnaryOperator<Column> mapping = source -> expandedColumns.getOrDefault(source, source);
        Column rowFilter = emptySetRows.isEmpty() ? null : columns.getLast();
        groupedInputs.replaceAll((output, value) -> {
            Expression expandedValue = Expressions.replaceColumns(value, expandedColumns);
            boolean isFilter = aggregate.calls().stream().anyMatch(call -> output.equals(call.filter()));
            return isFilter && rowFilter != null ? new And(List.of(rowFilter, expandedValue)) : expandedValue;
        });
        List<AggregateCall> calls = aggregate.calls().stream()
                .map(call -> mapCall(call, mapping, rowFilter))
                .toList();
        return new Aggregate(input, columns.subList(0, keyCount), calls, AggregateStep.SINGLE);
    }

    private static List<Column> listCallInputs(List<AggregateCall> calls) {
        List<Column> columns = new ArrayList<>();
        for (AggregateCall call : calls) {
            columns.addAll(call.arguments());
            call.orderBy().forEach(key -> columns.add(key.column()));
            if (call.filter() != null) {
                columns.add(call.filter());
            }
        }
        return columns;
    }

    private static List<Column> copyColumns(Scope scope, List<Column> columns) {
        return columns.stream()
                .map(column -> scope.allocateColumn(column.name(), column.type()))
                .toList();
    }

    private static AggregateCall mapCall(
            AggregateCall call, UnaryOperator<Column> mapping, @Nullable Column rowFilter) {
        boolean ignoresNullRow =
                STRICT_AGGREGATES.contains(call.name()) && !call.arguments().isEmpty();
        Column defaultFilter = ignoresNullRow ? null : rowFilter;
        return new AggregateCall(
                call.name(),
                call.arguments().stream().map(mapping).toList(),
                call.filter() == null ? defaultFilter : mapping.apply(call.filter()),
                call.isDistinct(),
                call.orderBy().stream()
                        .map(key -> new SortKey(mapping.apply(key.column()), key.isDescending(), key.isNullsFirst()))
                        .toList(),
                List.of(),
                call.outputs());
    }
}
