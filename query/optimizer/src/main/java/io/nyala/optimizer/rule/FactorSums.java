package io.nyala.optimizer.rule;

import io.nyala.function.CoercionContext;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Case;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Computes several sums of x + k, x - k or x * k over one integer x from its sum and count. Each of those functions is
 * monotonic, so it overflows for some row exactly if it does for min(x) or max(x), and it is still evaluated for those two.
 */
public final class FactorSums implements OptimizerRule {
    /** The replacement has four calls. */
    private static final int MIN_CALL_COUNT = 4;

    private static final Set<String> OPERATORS = Set.of("+", "-", "*");

    private final ColumnAllocator allocator;

    /** The calls that can share their aggregates. */
    private record Group(Expression operand, @Nullable Column filter) {}

    /** @param operandIndex the index of x among the arguments of function */
    private record LinearSum(AggregateCall call, Call function, int operandIndex) {
        Expression applyFunction(Expression operand) {
            List<Expression> arguments = new ArrayList<>(function.arguments());
            arguments.set(operandIndex, operand);
            return function.withChildren(arguments);
        }
    }

    public FactorSums(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root,
                node -> node instanceof Aggregate aggregate
                                && aggregate.calls().size() >= MIN_CALL_COUNT
                                && aggregate.input() instanceof Project project
                        ? rewriteAggregate(aggregate, project)
                        : node);
    }

    private PlanNode rewriteAggregate(Aggregate aggregate, Project project) {
        Map<Column, Expression> inputs = Plans.getAssignments(project);
        Map<Group, List<LinearSum>> groups = new LinkedHashMap<>();
        for (AggregateCall call : aggregate.calls()) {
            LinearSum sum = findLinearSum(call, inputs);
            if (sum != null) {
                Group group = new Group(sum.function.arguments().get(sum.operandIndex), call.filter());
                groups.computeIfAbsent(group, _ -> new ArrayList<>()).add(sum);
            }
        }
        groups.values().removeIf(sums -> sums.size() < MIN_CALL_COUNT);
        if (groups.isEmpty()) {
            return aggregate;
        }
        Set<AggregateCall> calls = new LinkedHashSet<>(aggregate.calls());
        Map<Column, Expression> results = Plans.createPassThrough(aggregate.getOutputColumns());
        groups.forEach((group, sums) -> {
            Column operand = Plans.assignColumn(group.operand, inputs, allocator);
            inputs.putIfAbsent(operand, operand);
            List<Column> parts = Plans.mapList(List.of("sum", "count", "min", "max"), name -> {
                Column output = allocator.allocateColumn(
                        name,
                        FunctionRegistry.getAggregate(name, List.of(operand.type()))
                                .getResultType());
                calls.add(Plans.createAggregateCall(name, List.of(operand), group.filter, output));
                return output;
            });
            for (LinearSum sum : sums) {
                calls.remove(sum.call);
                results.put(sum.call.outputs().getFirst(), createResult(sum, parts));
            }
        });
        return Plans.createProject(
                new Aggregate(
                        Plans.createProject(project.input(), inputs),
                        aggregate.keys(),
                        List.copyOf(calls),
                        aggregate.step()),
                results);
    }

    private static @Nullable LinearSum findLinearSum(AggregateCall call, Map<Column, Expression> inputs) {
        if (call.name().equals("sum")
                && !call.isDistinct()
                && call.orderBy().isEmpty()
                && inputs.get(call.arguments().getFirst()) instanceof Call function
                && OPERATORS.contains(function.name())
                && function.arguments().size() == 2
                && function.arguments().stream()
                        .allMatch(argument -> argument.type().kind().isInteger())
                && !FunctionRegistry.isVolatile(function)) {
            for (int index = 0; index < 2; index++) {
                if (function.arguments().get(1 - index) instanceof Literal(Long _, DataType _)) {
                    return new LinearSum(call, function, index);
                }
            }
        }
        return null;
    }

    /** @param parts the sum, count, minimum and maximum of x */
    private static Expression createResult(LinearSum sum, List<Column> parts) {
        Expression constant =
                TypeCoercion.buildExplicitCast(sum.function.arguments().get(1 - sum.operandIndex), DataType.NUMERIC);
        List<Expression> operands = new ArrayList<>(List.of(
                sum.function.name().equals("*")
                        ? constant
                        : FunctionRegistry.resolveOperator("*", List.of(constant, parts.get(1)))));
        operands.add(sum.operandIndex, TypeCoercion.buildExplicitCast(parts.get(0), DataType.NUMERIC));
        DataType type = sum.call.outputs().getFirst().type();
        Expression total = TypeCoercion.coerceExpression(
                FunctionRegistry.resolveOperator(sum.function.name(), operands), type, CoercionContext.ASSIGNMENT);
        Expression hasRows = new Expression.And(List.of(
                Predicates.createIsNotNull(sum.applyFunction(parts.get(2))),
                Predicates.createIsNotNull(sum.applyFunction(parts.get(3)))));
        return new Case(List.of(hasRows), List.of(total), new Literal(null, type), type);
    }
}
