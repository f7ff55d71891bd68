package io.nyala.optimizer.fragment;

import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.tree.AggregateCalls;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import java.util.ArrayList;
import java.util.List;

/** An aggregate split into a step that runs where the rows are, and a step that merges its states. */
record AggregateSteps(Aggregate partialStep, Aggregate finalStep) {
    static boolean canSplit(Aggregate aggregate) {
        for (AggregateCall call : aggregate.calls()) {
            if (call.isDistinct() || !call.orderBy().isEmpty()) {
                return false;
            }
        }
        return true;
    }

    static AggregateSteps splitAggregate(Aggregate aggregate, ColumnAllocator allocator) {
        List<AggregateCall> partialCalls = new ArrayList<>();
        List<AggregateCall> finalCalls = new ArrayList<>();
        for (AggregateCall call : aggregate.calls()) {
            List<Column> states = Plans.mapList(
                    AggregateCalls.getFunction(call).getStateTypes(),
                    type -> allocator.allocateColumn(call.name(), type));
            partialCalls.add(new AggregateCall(
                    call.name(), call.arguments(), call.filter(), false, List.of(), List.of(), states));
            finalCalls.add(
                    new AggregateCall(call.name(), call.arguments(), null, false, List.of(), states, call.outputs()));
        }
        Aggregate partialStep = new Aggregate(aggregate.input(), aggregate.keys(), partialCalls, AggregateStep.PARTIAL);
        return new AggregateSteps(
                partialStep, new Aggregate(partialStep, aggregate.keys(), finalCalls, AggregateStep.FINAL));
    }
}
