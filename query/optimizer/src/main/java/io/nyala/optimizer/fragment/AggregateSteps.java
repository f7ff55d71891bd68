package io.nyala.optimizer.fragment;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.optimizer.tree.AggregateCalls;
import io.nyala.optimizer.tree.ColumnRenamer;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Unary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate split into steps that run where the rows are, and a step that merges their states.
 *
 * @param localSteps in execution order; the input of the first is the subplan to distribute
 */
record AggregateSteps(List<Unary> localSteps, Aggregate finalStep) {
    static boolean canSplit(Aggregate aggregate) {
        for (AggregateCall call : aggregate.calls()) {
            if (call.isDistinct() || !call.orderBy().isEmpty()) {
                return false;
            }
        }
        return true;
    }

    static AggregateSteps splitAggregate(Aggregate aggregate, ColumnAllocator allocator) {
        Aggregate partialStep = createPartialStep(aggregate.input(), aggregate.keys(), aggregate.calls(), allocator);
        return new AggregateSteps(List.of(partialStep), createFinalStep(aggregate, partialStep));
    }

    /**
     * Splits an aggregate of grouping sets so that expand repeats the states of the finest groups, not the rows.
     * Returns null if the arguments differ between the sets.
     */
    static @Nullable AggregateSteps splitBelowExpand(Aggregate aggregate, Expand expand, ColumnAllocator allocator) {
        Map<Column, Column> inputColumns = new HashMap<>();
        Plans.getCommonValues(expand).forEach((output, value) -> {
            if (value instanceof Column column) {
                inputColumns.put(output, column);
            }
        });
        if (!inputColumns.keySet().containsAll(AggregateCalls.getInputColumns(aggregate.calls()))) {
            return null;
        }
        List<List<Expression>> keyRows = Plans.mapList(
                expand.projections(),
                row -> Plans.mapList(
                        aggregate.keys(), key -> row.get(expand.outputs().indexOf(key))));
        Set<Column> finestKeys = new LinkedHashSet<>();
        keyRows.forEach(row -> row.forEach(value -> Expressions.collectColumns(value, finestKeys)));
        if (finestKeys.isEmpty()) {
            return null;
        }
        List<AggregateCall> calls =
                Plans.mapList(aggregate.calls(), new ColumnRenamer(inputColumns)::renameAggregateCall);
        Aggregate partialStep = createPartialStep(expand.input(), List.copyOf(finestKeys), calls, allocator);
        List<Column> states = new ArrayList<>();
        partialStep.calls().forEach(call -> states.addAll(call.outputs()));
        Expand stateExpand = new Expand(
                partialStep,
                Plans.concatenate(aggregate.keys(), states),
                Plans.mapList(keyRows, row -> Plans.concatenate(row, states)));
        List<AggregateCall> mergeCalls = Plans.mapList(
                partialStep.calls(), call -> createMergingCall(call, Plans.allocateCopies(call.outputs(), allocator)));
        Aggregate mergeStep = new Aggregate(stateExpand, aggregate.keys(), mergeCalls, AggregateStep.MERGE);
        return new AggregateSteps(List.of(partialStep, stateExpand, mergeStep), createFinalStep(aggregate, mergeStep));
    }

    private static Aggregate createPartialStep(
            PlanNode input, List<Column> keys, List<AggregateCall> calls, ColumnAllocator allocator) {
        List<AggregateCall> partialCalls = Plans.mapList(calls, call -> {
            List<Column> states = Plans.mapList(
                    AggregateCalls.getFunction(call).getStateTypes(),
                    type -> allocator.allocateColumn(call.name(), type));
            return new AggregateCall(call.name(), call.arguments(), call.filter(), false, List.of(), List.of(), states);
        });
        return new Aggregate(input, keys, partialCalls, AggregateStep.PARTIAL);
    }

    private static Aggregate createFinalStep(Aggregate original, Aggregate previousStep) {
        List<AggregateCall> calls = new ArrayList<>();
        for (int index = 0; index < original.calls().size(); index++) {
            calls.add(createMergingCall(
                    previousStep.calls().get(index), original.calls().get(index).outputs()));
        }
        return new Aggregate(previousStep, original.keys(), calls, AggregateStep.FINAL);
    }

    private static AggregateCall createMergingCall(AggregateCall previous, List<Column> outputs) {
        return new AggregateCall(
                previous.name(), previous.arguments(), null, false, List.of(), previous.outputs(), outputs);
    }
}
