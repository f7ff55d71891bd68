package io.nyala.optimizer.rule;

import static java.util.Objects.requireNonNull;

import io.nyala.function.FunctionRegistry;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.tree.AggregateCalls;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Splits an aggregate into a lower level with finer groups and an upper level that combines their results. */
final class AggregateRollup {
    /** The function that combines the results of each function. */
    private static final Map<String, String> UPPER_NAMES = Map.of(
            "count", "sum", "sum", "sum", "min", "min", "max", "max", "bool_and", "bool_and", "bool_or", "bool_or");

    private final Aggregate aggregate;
    private final PlanningContext context;
    private final List<AggregateCall> lowerCalls = new ArrayList<>();
    private final List<AggregateCall> upperCalls = new ArrayList<>();
    private final Map<Column, Expression> results;

    AggregateRollup(Aggregate aggregate, PlanningContext context) {
        this.aggregate = aggregate;
        this.context = context;
        this.results = Plans.createPassThrough(aggregate.getOutputColumns());
    }

    static boolean canRollUp(AggregateCall call) {
        return UPPER_NAMES.containsKey(call.name())
                && !call.isDistinct()
                && call.orderBy().isEmpty();
    }

    List<AggregateCall> getLowerCalls() {
        return lowerCalls;
    }

    /** Adds a call for which canRollUp is true to both levels. */
    void addRolledUpCall(AggregateCall call) {
        Column output = call.outputs().getFirst();
        Column lowerResult = context.columnAllocator().allocateColumn(output.name(), output.type());
        lowerCalls.add(AggregateCalls.replaceOutput(call, lowerResult));
        String upperName = requireNonNull(UPPER_NAMES.get(call.name()));
        DataType upperType =
                FunctionRegistry.getAggregate(upperName, List.of(output.type())).getResultType();
        Column upperResult = context.columnAllocator().allocateColumn(output.name(), upperType);
        upperCalls.add(Plans.createAggregateCall(upperName, List.of(lowerResult), null, upperResult));
        Expression result = upperType.equals(output.type()) ? upperResult : new Cast(upperResult, output.type(), false);
        results.put(output, AggregateCalls.applyEmptyResult(call, result, context.evaluationContext()));
    }

    void addUpperCall(AggregateCall call) {
        upperCalls.add(call);
    }

    /** Returns a plan with the outputs of the original aggregate. input emits its keys and the lower results. */
    PlanNode createUpperPlan(PlanNode input) {
        return Plans.createProject(new Aggregate(input, aggregate.keys(), upperCalls, AggregateStep.SINGLE), results);
    }
}
