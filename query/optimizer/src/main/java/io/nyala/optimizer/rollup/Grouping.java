package io.nyala.optimizer.rollup;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.rule.GroupingSets;
import io.nyala.optimizer.tree.AggregateCalls;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Objects;

/** An aggregate, with or without grouping sets, in terms of its rows before any Expand. */
record Grouping(GroupingSets sets, boolean isExpanded) {
    static Grouping ofAggregate(Aggregate aggregate) {
        GroupingSets sets = GroupingSets.findSets(aggregate);
        return sets != null
                ? new Grouping(sets, true)
                : new Grouping(
                        new GroupingSets(
                                aggregate.input(),
                                aggregate.keys(),
                                List.of(List.copyOf(aggregate.keys())),
                                aggregate.calls()),
                        false);
    }

    List<Column> listInputKeys() {
        return isExpanded ? sets.listFinestKeys() : sets.keys();
    }

    /** Returns an aggregate with the same groups and other calls. rows has listInputKeys and the inputs of calls. */
    Aggregate createAggregate(PlanNode rows, List<AggregateCall> calls, ColumnAllocator allocator) {
        if (!isExpanded) {
            return new Aggregate(rows, sets.keys(), calls, AggregateStep.SINGLE);
        }
        List<Column> arguments = List.copyOf(AggregateCalls.getInputColumns(calls));
        List<Column> expandedArguments = Plans.allocateCopies(arguments, allocator);
        Column isInputRow = allocator.allocateColumn("is_input_row", DataType.BOOLEAN);
        List<Column> outputs =
                Plans.concatenate(sets.keys(), Plans.concatenate(expandedArguments, List.of(isInputRow)));
        ColumnRenamer renamer = new ColumnRenamer(Plans.zipColumns(arguments, expandedArguments));
        List<AggregateCall> expandedCalls = calls.stream()
                .map(renamer::renameAggregateCall)
                .map(call -> new AggregateCall(
                        call.name(),
                        call.arguments(),
                        Objects.requireNonNullElse(call.filter(), isInputRow),
                        call.isDistinct(),
                        call.orderBy(),
                        List.of(),
                        call.outputs()))
                .toList();
        PlanNode expandedRows =
                expandRows(rows, Plans.concatenate(arguments, List.of(Literal.TRUE)), outputs, allocator);
        return new Aggregate(expandedRows, sets.keys(), expandedCalls, AggregateStep.SINGLE);
    }

    /** Emits the keys and values of each row for each set, and for an empty set one more row whose values are NULL. */
    private PlanNode expandRows(
            PlanNode rows, List<Expression> values, List<Column> outputs, ColumnAllocator allocator) {
        List<List<Expression>> projections = Plans.mapList(sets.keyRows(), keys -> Plans.concatenate(keys, values));
        List<List<Expression>> placeholders = sets.keyRows().stream()
                .filter(keys -> keys.stream().allMatch(Literal.class::isInstance))
                .map(keys -> Plans.<Expression>concatenate(
                        keys, Plans.mapList(values, value -> new Literal(null, value.type()))))
                .toList();
        if (placeholders.isEmpty()) {
            return new PlanNode.Expand(rows, outputs, projections);
        }
        List<PlanNode> inputs = List.of(
                new PlanNode.Expand(rows, Plans.allocateCopies(outputs, allocator), projections),
                new PlanNode.Values(Plans.allocateCopies(outputs, allocator), placeholders));
        return new PlanNode.UnionAll(inputs, Plans.mapList(inputs, PlanNode::getOutputColumns), outputs);
    }
}
