package io.nyala.optimizer.rule;

import static java.util.Objects.requireNonNull;

import io.nyala.function.cast.CommonTypes;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Computes several percentiles of one column by one call with an array of fractions, so that the values are collected once. */
public final class MergePercentiles implements OptimizerRule {
    private static final Set<String> NAMES = Set.of("percentile_cont", "percentile_disc");

    private final ColumnAllocator allocator;

    /** What the calls that can be merged have in common. */
    private record Ordering(
            String name,
            Expression value,
            Expression isDescending,
            @Nullable Column filter) {}

    public MergePercentiles(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root,
                node -> node instanceof Aggregate aggregate
                                && aggregate.input() instanceof Project project
                                && aggregate.calls().stream().anyMatch(call -> NAMES.contains(call.name()))
                        ? rewriteAggregate(aggregate, project)
                        : node);
    }

    private PlanNode rewriteAggregate(Aggregate aggregate, Project project) {
        Map<Column, Expression> inputs = Plans.getAssignments(project);
        Map<Ordering, List<AggregateCall>> callsByOrdering = new LinkedHashMap<>();
        for (AggregateCall call : aggregate.calls()) {
            List<Expression> arguments =
                    Plans.mapList(call.arguments(), argument -> requireNonNull(inputs.get(argument)));
            if (NAMES.contains(call.name())
                    && Predicates.hasOrderedLiterals(arguments.getFirst().type())
                    && !FunctionRegistry.isVolatile(arguments.getFirst())
                    && arguments.getLast() instanceof Literal(Double fraction, DataType _)
                    && fraction >= 0
                    && fraction <= 1) {
                callsByOrdering
                        .computeIfAbsent(
                                new Ordering(call.name(), arguments.get(0), arguments.get(1), call.filter()),
                                _ -> new ArrayList<>())
                        .add(call);
            }
        }
        callsByOrdering.values().removeIf(calls -> calls.size() < 2);
        if (callsByOrdering.isEmpty()) {
            return aggregate;
        }
        List<AggregateCall> calls = new ArrayList<>(aggregate.calls());
        Map<Column, Expression> results = Plans.createPassThrough(aggregate.getOutputColumns());
        for (List<AggregateCall> mergedCalls : callsByOrdering.values()) {
            calls.removeAll(mergedCalls);
            calls.add(mergeCalls(mergedCalls, inputs, results));
        }
        return Plans.createProject(
                new Aggregate(Plans.createProject(project.input(), inputs), aggregate.keys(), calls, aggregate.step()),
                results);
    }

    /** Adds the array of fractions to inputs, and assigns an element of the returned call's result to each output in results. */
    private AggregateCall mergeCalls(
            List<AggregateCall> calls, Map<Column, Expression> inputs, Map<Column, Expression> results) {
        AggregateCall first = calls.getFirst();
        List<Object> fractions = Plans.mapList(
                calls,
                call -> requireNonNull(
                        ((Literal) requireNonNull(inputs.get(call.arguments().getLast()))).value()));
        List<Column> arguments = List.of(
                first.arguments().get(0),
                first.arguments().get(1),
                Plans.assignColumn(
                        new Literal(fractions, CommonTypes.getArrayType(DataType.DOUBLE)), inputs, allocator));
        Column array = allocator.allocateColumn(
                first.name(),
                FunctionRegistry.getAggregate(first.name(), Plans.mapList(arguments, Column::type))
                        .getResultType());
        for (int index = 0; index < calls.size(); index++) {
            Column output = calls.get(index).outputs().getFirst();
            Expression element = FunctionRegistry.buildSubscript(array, new Literal(index + 1L, DataType.INTEGER));
            results.put(
                    output,
                    element.type().equals(output.type())
                            ? element
                            : TypeCoercion.buildExplicitCast(element, output.type()));
        }
        return Plans.createAggregateCall(first.name(), arguments, first.filter(), array);
    }
}
