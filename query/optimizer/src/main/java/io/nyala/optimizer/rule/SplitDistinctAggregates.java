package io.nyala.optimizer.rule;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.library.aggregate.WideSums;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.estimate.PlanCost;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.AggregateCalls;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Computes DISTINCT aggregates in two levels: the lower one groups by the keys and the arguments, and the upper one
 * aggregates those groups. Both levels then have partial steps and run on all nodes.
 */
public final class SplitDistinctAggregates implements OptimizerRule {
    private static final Set<String> DUPLICATE_INSENSITIVE_NAMES = Set.of("min", "max", "bool_and", "bool_or", "every");

    private static final Set<String> NULL_IGNORING_NAMES =
            Set.of("count", "sum", "avg", WideSums.SUM, WideSums.AVERAGE);

    private final PlanningState state;
    private final PlanningContext context;
    private final PlanCost planCost;
    private final ColumnAllocator allocator;

    public SplitDistinctAggregates(PlanningState state) {
        this.state = state;
        this.context = state.context();
        this.planCost = state.planCost();
        this.allocator = context.columnAllocator();
    }

    /** Joins must already be ordered. */
    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root, node -> node instanceof Aggregate aggregate ? splitAggregate(aggregate) : node);
    }

    private PlanNode splitAggregate(Aggregate aggregate) {
        Map<Set<Column>, List<AggregateCall>> callsByInputs = new LinkedHashMap<>();
        List<AggregateCall> plainCalls = new ArrayList<>();
        for (AggregateCall call : aggregate.calls()) {
            if (call.isDistinct() && !DUPLICATE_INSENSITIVE_NAMES.contains(call.name())) {
                callsByInputs
                        .computeIfAbsent(AggregateCalls.getInputColumns(List.of(call)), _ -> new ArrayList<>())
                        .add(call);
            } else {
                plainCalls.add(removeDistinct(call));
            }
        }
        if (callsByInputs.isEmpty()) {
            return new Aggregate(aggregate.input(), aggregate.keys(), plainCalls, aggregate.step());
        }
        if (aggregate.calls().stream()
                .anyMatch(call -> !call.orderBy().isEmpty() || PlanProperties.isOrderSensitive(call))) {
            return aggregate;
        }
        if (callsByInputs.size() == 1 && plainCalls.stream().allMatch(AggregateRollup::canRollUp)) {
            return splitWithRollup(
                    aggregate, callsByInputs.entrySet().iterator().next(), plainCalls);
        }
        PlanNode expanded = plainCalls.stream().allMatch(SplitDistinctAggregates::hasMinimum)
                ? splitWithExpand(aggregate, callsByInputs, plainCalls)
                : aggregate;
        if (!context.isEnabled(OptionalRule.SEPARATE_DISTINCT_AGGREGATES)
                || !PlanProperties.isDeterministic(aggregate.input())
                || !PlanProperties.isSelfContained(aggregate.input())) {
            return expanded;
        }
        PlanNode joined = splitWithJoins(aggregate, callsByInputs, plainCalls);
        return context.acceptsRewrite(
                        expanded == aggregate || planCost.estimatePlan(joined) < planCost.estimatePlan(expanded))
                ? joined
                : expanded;
    }

    private static AggregateCall removeDistinct(AggregateCall call) {
        return new AggregateCall(
                call.name(), call.arguments(), call.filter(), false, call.orderBy(), List.of(), call.outputs());
    }

    static boolean hasMinimum(AggregateCall call) {
        TypeKind kind = call.outputs().getFirst().type().kind();
        return kind.isInteger()
                || kind.isFloatingPoint()
                || kind == TypeKind.NUMERIC
                || call.name().equals("min")
                || call.name().equals("max");
    }

    /** All DISTINCT calls have the same inputs, and the other calls can be combined from results per lower group. */
    private PlanNode splitWithRollup(
            Aggregate aggregate,
            Map.Entry<Set<Column>, List<AggregateCall>> distinctCalls,
            List<AggregateCall> plainCalls) {
        AggregateCall first = distinctCalls.getValue().getFirst();
        Column filter = first.filter();
        if (filter != null
                && distinctCalls.getValue().stream()
                        .allMatch(call -> NULL_IGNORING_NAMES.contains(call.name())
                                && filter.equals(call.filter())
                                && call.arguments().equals(first.arguments()))) {
            return splitFilteredCalls(aggregate, distinctCalls.getValue(), filter, plainCalls);
        }
        Set<Column> lowerKeys = new LinkedHashSet<>(aggregate.keys());
        lowerKeys.addAll(distinctCalls.getKey());
        AggregateRollup rollup = new AggregateRollup(plainCalls, context);
        PlanNode lower =
                new Aggregate(aggregate.input(), List.copyOf(lowerKeys), rollup.getLowerCalls(), AggregateStep.SINGLE);
        List<AggregateCall> upperCalls =
                Plans.mapList(distinctCalls.getValue(), SplitDistinctAggregates::removeDistinct);
        return rollup.finishResults(
                rollup.combineResults(lower, rollup.getLowerOutputs(), aggregate.keys(), upperCalls),
                aggregate.getOutputColumns());
    }

    /** Keeps the rows that filter rejects from forming lower groups: they are dropped if nothing else needs them, or get a NULL argument. */
    private PlanNode splitFilteredCalls(
            Aggregate aggregate, List<AggregateCall> distinctCalls, Column filter, List<AggregateCall> plainCalls) {
        Column argument = distinctCalls.getFirst().arguments().getFirst();
        Column newArgument = argument;
        PlanNode input = new PlanNode.Filter(aggregate.input(), filter);
        if (!aggregate.keys().isEmpty() || !plainCalls.isEmpty()) {
            Map<Column, Expression> assignments =
                    Plans.createPassThrough(aggregate.input().getOutputColumns());
            newArgument = Plans.assignColumn(
                    new Expression.Case(
                            List.of(filter), List.of(argument), new Literal(null, argument.type()), argument.type()),
                    assignments,
                    allocator);
            input = Plans.createProject(aggregate.input(), assignments);
        }
        List<Column> arguments = List.of(newArgument);
        List<AggregateCall> calls = Plans.mapList(
                distinctCalls,
                call -> Plans.createAggregateCall(
                        call.name(), arguments, null, call.outputs().getFirst()));
        return splitWithRollup(
                new Aggregate(input, aggregate.keys(), aggregate.calls(), aggregate.step()),
                Map.entry(Set.of(newArgument), calls),
                plainCalls);
    }

    /**
     * Computes each set of DISTINCT inputs, and the other calls, from its own copy of the input, which reads only the
     * columns that it needs. All copies give the same groups, which are joined.
     */
    private PlanNode splitWithJoins(
            Aggregate aggregate, Map<Set<Column>, List<AggregateCall>> callsByInputs, List<AggregateCall> plainCalls) {
        List<PlanNode> branches =
                new ArrayList<>(new StackedDistinctInputs(aggregate, state).extractStacks(callsByInputs.values()));
        for (Map.Entry<Set<Column>, List<AggregateCall>> distinctCalls : callsByInputs.entrySet()) {
            Aggregate branch =
                    new Aggregate(aggregate.input(), aggregate.keys(), distinctCalls.getValue(), aggregate.step());
            branches.add(splitWithRollup(branch, distinctCalls, List.of()));
        }
        if (!plainCalls.isEmpty()) {
            branches.add(new Aggregate(aggregate.input(), aggregate.keys(), plainCalls, aggregate.step()));
        }
        Map<Column, Expression> results = Plans.createPassThrough(aggregate.getOutputColumns());
        PlanNode joined = PruneColumns.pruneTree(branches.getFirst());
        for (PlanNode branch : branches.subList(1, branches.size())) {
            ColumnRenamer renamer = ColumnRenamer.createForCopy(branch, allocator);
            List<JoinKey> keys = Plans.mapList(
                    aggregate.keys(), key -> new JoinKey(key, renamer.renameColumn(key), NullMatching.EQUAL));
            PlanNode copy = PruneColumns.pruneTree(renamer.renamePlan(branch));
            joined = new Join(JoinKind.INNER, joined, copy, keys, Literal.TRUE, null);
            for (Column output : branch.getOutputColumns()) {
                if (!aggregate.keys().contains(output)) {
                    results.put(output, renamer.renameColumn(output));
                }
            }
        }
        return Plans.createProject(joined, results);
    }

    /**
     * Emits each row once per set of DISTINCT inputs, with the other sets NULL, and once for the other calls. A flag
     * column per set selects its rows. The other calls finish in the lower level, and min carries their one result up.
     */
    private PlanNode splitWithExpand(
            Aggregate aggregate, Map<Set<Column>, List<AggregateCall>> callsByInputs, List<AggregateCall> plainCalls) {
        List<Map<Column, Expression>> branches = new ArrayList<>();
        List<Column> lowerKeys = new ArrayList<>(aggregate.keys());
        List<AggregateCall> lowerCalls = new ArrayList<>();
        List<AggregateCall> upperCalls = new ArrayList<>();
        Map<Column, Expression> results = Plans.createPassThrough(aggregate.getOutputColumns());
        Map<List<?>, List<AggregateCall>> callsByBranch = new LinkedHashMap<>();
        for (List<AggregateCall> calls : callsByInputs.values()) {
            // A column can be the argument of one call and the filter of another.
            calls.forEach(call -> callsByBranch
                    .computeIfAbsent(
                            List.of(Set.copyOf(call.arguments()), Optional.ofNullable(call.filter())),
                            _ -> new ArrayList<>())
                    .add(call));
        }
        for (List<AggregateCall> calls : callsByBranch.values()) {
            Map<Column, Expression> branch = new LinkedHashMap<>();
            AggregateCall branchCall = copyInputs(calls.getFirst(), branch);
            Map<Column, Column> copies = Plans.zipColumns(calls.getFirst().arguments(), branchCall.arguments());
            for (AggregateCall call : calls) {
                upperCalls.add(Plans.createAggregateCall(
                        call.name(),
                        new ColumnRenamer(copies).renameColumns(call.arguments()),
                        branchCall.filter(),
                        call.outputs().getFirst()));
            }
            lowerKeys.addAll(branch.keySet());
            branches.add(branch);
        }
        if (!plainCalls.isEmpty()) {
            Map<Column, Expression> branch = new LinkedHashMap<>();
            Column isPlain = allocator.allocateColumn("is_plain", DataType.BOOLEAN);
            branch.put(isPlain, Literal.TRUE);
            lowerKeys.add(isPlain);
            for (AggregateCall call : plainCalls) {
                Column output = call.outputs().getFirst();
                Column lowerResult = allocator.allocateColumn(output.name(), output.type());
                Column upperResult = allocator.allocateColumn(output.name(), output.type());
                lowerCalls.add(AggregateCalls.replaceOutput(copyInputs(call, branch), lowerResult));
                upperCalls.add(Plans.createAggregateCall("min", List.of(lowerResult), isPlain, upperResult));
                results.put(output, AggregateCalls.applyEmptyResult(call, upperResult, context.evaluationContext()));
            }
            branches.add(branch);
        }
        PlanNode lower = new Aggregate(createExpand(aggregate, branches), lowerKeys, lowerCalls, AggregateStep.SINGLE);
        return Plans.createProject(new Aggregate(lower, aggregate.keys(), upperCalls, AggregateStep.SINGLE), results);
    }

    /** Returns call on new argument and filter columns, and adds their values to branch. */
    private AggregateCall copyInputs(AggregateCall call, Map<Column, Expression> branch) {
        List<Column> arguments = Plans.allocateCopies(call.arguments(), allocator);
        branch.putAll(Plans.zipColumns(arguments, call.arguments()));
        Column filter = allocator.allocateColumn("is_selected", DataType.BOOLEAN);
        branch.put(filter, call.filter() == null ? Literal.TRUE : call.filter());
        return Plans.createAggregateCall(
                call.name(), arguments, filter, call.outputs().getFirst());
    }

    private static Expand createExpand(Aggregate aggregate, List<Map<Column, Expression>> branches) {
        List<Column> outputs = new ArrayList<>(aggregate.keys());
        branches.forEach(branch -> outputs.addAll(branch.keySet()));
        List<List<Expression>> projections = new ArrayList<>();
        for (Map<Column, Expression> branch : branches) {
            branch.putAll(Plans.createPassThrough(aggregate.keys()));
            projections.add(Plans.mapList(
                    outputs, column -> branch.getOrDefault(column, new Literal(null, column.type()))));
        }
        return new Expand(aggregate.input(), outputs, projections);
    }
}
