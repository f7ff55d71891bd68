package io.nyala.optimizer.rule;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.AggregateCalls;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes the DISTINCT calls on many columns with one aggregation, which stacks their values in one column beside an input
 * index. An aggregation per column would hold buffers and exchanges for each. See journal/spilling.md.
 */
final class StackedDistinctInputs {
    private static final int MAX_SEPARATE_INPUT_COUNT = 8;
    /** An input with fewer groups is reduced by its partial step, which a stack of large ones would bypass. */
    private static final double MIN_GROUP_COUNT = 10_000;

    /** The inputs of one stack have the same type and the same functions, in the same order. */
    private record Signature(DataType type, List<String> functionNames) {}

    private final Aggregate aggregate;
    private final PlanningState state;

    StackedDistinctInputs(Aggregate aggregate, PlanningState state) {
        this.aggregate = aggregate;
        this.state = state;
    }

    /**
     * Removes the inputs that are worth stacking from callsByInput, and returns one plan per stack, with the keys of the
     * aggregate and the outputs of the removed calls.
     */
    List<PlanNode> extractStacks(Collection<List<AggregateCall>> callsByInput) {
        if (!state.context().acceptsRewrite(callsByInput.size() > MAX_SEPARATE_INPUT_COUNT)) {
            return List.of();
        }
        Map<Signature, List<List<AggregateCall>>> stacks = new LinkedHashMap<>();
        for (List<AggregateCall> calls : Plans.filterList(callsByInput, this::shouldStack)) {
            stacks.computeIfAbsent(
                            new Signature(getArgument(calls).type(), Plans.mapList(calls, AggregateCall::name)),
                            _ -> new ArrayList<>())
                    .add(calls);
        }
        stacks.values().removeIf(stack -> stack.size() == 1);
        stacks.values().forEach(callsByInput::removeAll);
        return Plans.mapList(stacks.values(), this::createStack);
    }

    private boolean shouldStack(List<AggregateCall> calls) {
        if (!calls.stream()
                        .allMatch(call -> call.arguments().size() == 1
                                && call.filter() == null
                                && SplitDistinctAggregates.hasMinimum(call))
                || aggregate.keys().contains(getArgument(calls))) {
            return false;
        }
        PlanNode groups = Plans.createDistinct(
                aggregate.input(), Plans.concatenate(aggregate.keys(), List.of(getArgument(calls))));
        return state.context()
                .acceptsRewrite(state.estimator().estimateNode(groups).rowCount() >= MIN_GROUP_COUNT);
    }

    private PlanNode createStack(List<List<AggregateCall>> callsByInput) {
        ColumnAllocator allocator = state.getAllocator();
        Column inputIndex = allocator.allocateColumn("input_index", DataType.INTEGER);
        Column value = allocator.allocateColumn(
                "value", getArgument(callsByInput.getFirst()).type());
        List<AggregateCall> stackedCalls = Plans.mapList(
                callsByInput.getFirst(),
                call -> Plans.createAggregateCall(
                        call.name(),
                        List.of(value),
                        null,
                        Plans.allocateCopies(call.outputs(), allocator).getFirst()));
        List<List<Expression>> projections = new ArrayList<>();
        Map<Column, Expression> filters = new LinkedHashMap<>();
        List<AggregateCall> pivotCalls = new ArrayList<>();
        Map<Column, Expression> results = Plans.createPassThrough(aggregate.keys());
        for (List<AggregateCall> calls : callsByInput) {
            Literal index = new Literal((long) projections.size(), DataType.INTEGER);
            projections.add(Plans.concatenate(aggregate.keys(), List.<Expression>of(index, getArgument(calls))));
            Column filter = allocator.allocateColumn("is_selected", DataType.BOOLEAN);
            filters.put(filter, new Comparison(ComparisonOperator.EQUAL, inputIndex, index));
            for (int callIndex = 0; callIndex < calls.size(); callIndex++) {
                AggregateCall call = calls.get(callIndex);
                Column result = Plans.allocateCopies(call.outputs(), allocator).getFirst();
                pivotCalls.add(Plans.createAggregateCall(
                        "min", stackedCalls.get(callIndex).outputs(), filter, result));
                results.put(
                        call.outputs().getFirst(),
                        AggregateCalls.applyEmptyResult(call, result, state.getEvaluationContext()));
            }
        }
        List<Column> columns = Plans.concatenate(aggregate.keys(), List.of(inputIndex, value));
        PlanNode resultsByInput = new Aggregate(
                Plans.createDistinct(new Expand(aggregate.input(), columns, projections), columns),
                Plans.concatenate(aggregate.keys(), List.of(inputIndex)),
                stackedCalls,
                AggregateStep.SINGLE);
        return Plans.createProject(
                new Aggregate(
                        Plans.appendColumns(resultsByInput, filters),
                        aggregate.keys(),
                        pivotCalls,
                        AggregateStep.SINGLE),
                results);
    }

    private static Column getArgument(List<AggregateCall> calls) {
        return calls.getFirst().arguments().getFirst();
    }
}
