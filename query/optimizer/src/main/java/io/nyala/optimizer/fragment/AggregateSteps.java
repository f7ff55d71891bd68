package io.nyala.optimizer.fragment;

import io.nyala.function.aggregate.CollectingAccumulator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.optimizer.estimate.CostModel;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.tree.AggregateCalls;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.Unary;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Splits an aggregate into steps that run where the rows are, and a final step that merges their states. */
final class AggregateSteps {
    private final Aggregate aggregate;
    private final ColumnAllocator allocator;
    /** The state columns of each call, as the final step reads them. */
    private final List<List<Column>> states;

    AggregateSteps(Aggregate aggregate, ColumnAllocator allocator) {
        this.aggregate = aggregate;
        this.allocator = allocator;
        this.states = Plans.mapList(
                aggregate.calls(),
                call -> Plans.mapList(
                        AggregateCalls.getFunction(call).getStateTypes(),
                        type -> allocator.allocateColumn(call.name(), type)));
    }

    static boolean canSplit(Aggregate aggregate) {
        for (AggregateCall call : aggregate.calls()) {
            if (call.isDistinct() || !call.orderBy().isEmpty()) {
                return false;
            }
        }
        return true;
    }

    /** Returns the outputs of the last local step. */
    List<Column> getStateOutputs() {
        return appendStates(aggregate.keys(), states);
    }

    /** Estimates the output of the last local step. The states of a call such as a percentile hold all its input values. */
    Estimate estimateStates(Estimate input, double groupCount) {
        Estimate estimate = CostModel.estimateStates(input, groupCount, Estimate.estimateRowBytes(getStateOutputs()));
        double collectedBytes = 0;
        for (AggregateCall call : aggregate.calls()) {
            if (AggregateCalls.getFunction(call) instanceof CollectingAccumulator.Definition function) {
                collectedBytes += input.rowCount()
                        * Estimate.estimateRowBytes(call.arguments().subList(0, function.collectedCount()));
            }
        }
        return estimate.withRows(estimate.rowCount(), estimate.rowBytes() + collectedBytes / estimate.rowCount());
    }

    Aggregate createPartialStep() {
        return createPartialStep(aggregate.input(), aggregate.keys(), aggregate.calls(), states);
    }

    Aggregate createFinalStep() {
        return createMergingStep(
                aggregate.input(),
                states,
                Plans.mapList(aggregate.calls(), AggregateCall::outputs),
                AggregateStep.FINAL);
    }

    /**
     * Returns the local steps, in execution order, for one source of the rows of grouping sets. If it is an Expand, they
     * aggregate its input by all keys first, so that it repeats the states of those groups and not the rows.
     *
     * @param sourceColumns the output of source for each output of the aggregate's input
     */
    List<Unary> createGroupingSetSteps(PlanNode source, List<Column> sourceColumns) {
        ColumnRenamer renamer =
                new ColumnRenamer(Plans.zipColumns(aggregate.input().getOutputColumns(), sourceColumns));
        List<Column> keys = renamer.renameColumns(aggregate.keys());
        List<AggregateCall> calls = Plans.mapList(aggregate.calls(), renamer::renameAggregateCall);
        List<Unary> steps = source instanceof Expand expand ? createStepsBelowExpand(expand, keys, calls) : List.of();
        if (!steps.isEmpty()) {
            return steps;
        }
        Aggregate partialStep = createPartialStep(source, keys, calls, states);
        return List.of(
                partialStep, new Project(partialStep, getStateOutputs(), List.copyOf(partialStep.getOutputColumns())));
    }

    /** Returns no steps if the arguments differ between the projections, as those of split DISTINCT calls do. */
    private List<Unary> createStepsBelowExpand(Expand expand, List<Column> keys, List<AggregateCall> calls) {
        Map<Column, Expression> commonValues = Plans.getCommonValues(expand);
        List<List<Expression>> keyRows = Plans.mapList(
                expand.projections(),
                row -> Plans.mapList(keys, key -> row.get(expand.outputs().indexOf(key))));
        Set<Column> finestKeys = new LinkedHashSet<>();
        keyRows.forEach(row -> row.forEach(value -> Expressions.collectColumns(value, finestKeys)));
        Set<Column> arguments = AggregateCalls.getInputColumns(calls);
        if (finestKeys.isEmpty()
                || !commonValues.keySet().containsAll(arguments)
                || NodeExpressions.containsExpression(expand, expression -> !Predicates.isTrivial(expression))) {
            return List.of();
        }
        commonValues.keySet().retainAll(arguments);
        commonValues.putAll(Plans.createPassThrough(finestKeys));
        Project projection = Plans.createProject(expand.input(), commonValues);
        List<List<Column>> finestStates = Plans.mapList(states, columns -> Plans.allocateCopies(columns, allocator));
        Aggregate partialStep = createPartialStep(projection, List.copyOf(finestKeys), calls, finestStates);
        Expand stateExpand = new Expand(
                partialStep,
                appendStates(aggregate.keys(), finestStates),
                Plans.mapList(keyRows, row -> Plans.concatenate(row, appendStates(List.of(), finestStates))));
        return List.of(
                projection,
                partialStep,
                stateExpand,
                createMergingStep(stateExpand, finestStates, states, AggregateStep.MERGE));
    }

    private static Aggregate createPartialStep(
            PlanNode input, List<Column> keys, List<AggregateCall> calls, List<List<Column>> outputs) {
        List<AggregateCall> partialCalls = new ArrayList<>();
        for (AggregateCall call : calls) {
            partialCalls.add(new AggregateCall(
                    call.name(),
                    call.arguments(),
                    call.filter(),
                    false,
                    List.of(),
                    List.of(),
                    outputs.get(partialCalls.size())));
        }
        return new Aggregate(input, keys, partialCalls, AggregateStep.PARTIAL);
    }

    private Aggregate createMergingStep(
            PlanNode input, List<List<Column>> inputStates, List<List<Column>> outputs, AggregateStep step) {
        List<AggregateCall> calls = new ArrayList<>();
        for (AggregateCall call : aggregate.calls()) {
            int index = calls.size();
            calls.add(new AggregateCall(
                    call.name(), call.arguments(), null, false, List.of(), inputStates.get(index), outputs.get(index)));
        }
        return new Aggregate(input, aggregate.keys(), calls, step);
    }

    private static List<Column> appendStates(List<Column> keys, List<List<Column>> stateLists) {
        List<Column> columns = new ArrayList<>(keys);
        stateLists.forEach(columns::addAll);
        return columns;
    }
}
