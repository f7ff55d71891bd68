package io.nyala.optimizer.numeric;

import static io.nyala.optimizer.tree.Plans.mapList;

import io.nyala.function.CoercionContext;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.number.Decimals;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Applies an operation on unconstrained numerics to the parts of its operands, so that no row is boxed. */
final class ScaledExpressions {
    /** The parts repeat conditions, so without a limit nested expressions would grow exponentially. */
    private static final int MAX_NODE_COUNT = 2_000;

    private static final Set<String> SCALE_INDEPENDENT_FUNCTIONS =
            Set.of("round", "trunc", "floor", "ceil", "ceiling", "sign", "trim_scale", "min_scale", "width_bucket");

    private ScaledExpressions() {}

    /** Returns an equivalent of node, whose operands are already rewritten. */
    static Expression rewriteNode(Expression node) {
        if (!hasUnconstrainedOperand(node)) {
            return node;
        }
        return switch (node) {
            case Comparison comparison ->
                TypeCoercion.buildComparison(
                        comparison.operator(), removeScale(comparison.left()), removeScale(comparison.right()));
            case InList inList ->
                TypeCoercion.buildInList(
                        removeScale(inList.operand()), mapList(inList.candidates(), ScaledExpressions::removeScale));
            case IsNull isNull -> new IsNull(removeScale(isNull.operand()));
            case Cast cast
            when Decimals.isFixedPoint(cast.type()) || cast.type().kind().isFloatingPoint() ->
                convertNumber(removeScale(cast.operand()), cast.type());
            case Call call
            when SCALE_INDEPENDENT_FUNCTIONS.contains(call.name()) ->
                convertNumber(
                        FunctionRegistry.resolveCall(
                                call.name(), mapList(call.arguments(), ScaledExpressions::removeScale)),
                        call.type());
            default -> {
                ScaledValue parts = node.type().equals(DataType.NUMERIC)
                                && Expressions.countNodes(node) <= MAX_NODE_COUNT
                                && !FunctionRegistry.isVolatile(node)
                        ? splitOperation(node)
                        : null;
                yield parts != null && parts.value().type().isFixedNumeric() ? parts.toExpression() : node;
            }
        };
    }

    static Expression convertNumber(Expression number, DataType type) {
        return TypeCoercion.coerceExpression(number, type, CoercionContext.ASSIGNMENT);
    }

    static Expression applyOperator(String symbol, Expression left, Expression right) {
        return FunctionRegistry.resolveOperator(symbol, List.of(left, right));
    }

    private static boolean hasUnconstrainedOperand(Expression node) {
        for (Expression child : node.getChildren()) {
            if (child.type().equals(DataType.NUMERIC)) {
                return true;
            }
        }
        return false;
    }

    private static Expression removeScale(Expression operand) {
        ScaledValue parts = operand.type().equals(DataType.NUMERIC) ? ScaledValue.findParts(operand) : null;
        return parts == null ? operand : parts.value();
    }

    private static @Nullable ScaledValue splitOperation(Expression node) {
        return switch (node) {
            case Case choice ->
                splitChoice(
                        Plans.concatenate(choice.results(), List.of(choice.defaultResult())),
                        values -> createCase(choice.conditions(), values),
                        _ -> choice.conditions());
            case Coalesce coalesce ->
                splitChoice(
                        coalesce.operands(),
                        values -> new Coalesce(values, values.getFirst().type()),
                        values -> mapList(values, Predicates::createIsNotNull));
            case Call call
            when call.name().equals("greatest") || call.name().equals("least") ->
                splitChoice(call.arguments(), values -> FunctionRegistry.resolveCall(call.name(), values), values -> {
                    Expression extreme = FunctionRegistry.resolveCall(call.name(), values);
                    return mapList(values, value -> Predicates.createEquality(value, extreme));
                });
            case Call call -> splitArithmetic(call);
            default -> null;
        };
    }

    /**
     * Splits an operation that returns one of operands.
     *
     * @param valueBuilder applies the operation to the operands' values
     * @param conditionBuilder returns, for those values, conditions of which the first true one has the result's index
     */
    private static @Nullable ScaledValue splitChoice(
            List<Expression> operands,
            Function<List<Expression>, Expression> valueBuilder,
            UnaryOperator<List<Expression>> conditionBuilder) {
        List<ScaledValue> alternatives = ScaledValue.findAlignedParts(operands);
        if (alternatives == null) {
            return null;
        } else if (alternatives.size() == 1) {
            return alternatives.getFirst();
        }
        List<Expression> values = mapList(alternatives, ScaledValue::value);
        Expression scale = ScaledValue.findCommonScale(alternatives);
        if (scale == null) {
            scale = createCase(
                    conditionBuilder.apply(values).subList(0, values.size() - 1),
                    mapList(alternatives, ScaledValue::scale));
        }
        return new ScaledValue(valueBuilder.apply(values), scale);
    }

    /** The last of results is the default. */
    private static Case createCase(List<Expression> conditions, List<Expression> results) {
        return new Case(
                conditions,
                results.subList(0, conditions.size()),
                results.getLast(),
                results.getLast().type());
    }

    private static @Nullable ScaledValue splitArithmetic(Call call) {
        List<ScaledValue> operands = ScaledValue.findAllParts(call.arguments());
        if (operands == null) {
            return null;
        }
        List<Expression> values = mapList(operands, ScaledValue::value);
        ScaledValue first = operands.getFirst();
        ScaledValue last = operands.getLast();
        return switch (call.name()) {
            case "+", "-", "%" ->
                new ScaledValue(FunctionRegistry.resolveOperator(call.name(), values), getLargerScale(first, last));
            case "*" -> new ScaledValue(FunctionRegistry.resolveOperator("*", values), addScales(first, last));
            case "abs" -> new ScaledValue(FunctionRegistry.resolveCall("abs", values), first.scale());
            default -> null;
        };
    }

    private static Expression getLargerScale(ScaledValue first, ScaledValue second) {
        if (first.scale().equals(second.scale()) || getMinScale(first) >= getMaxScale(second)) {
            return first.scale();
        }
        return getMinScale(second) >= getMaxScale(first)
                ? second.scale()
                : FunctionRegistry.resolveCall("greatest", List.of(first.scale(), second.scale()));
    }

    private static Expression addScales(ScaledValue first, ScaledValue second) {
        if (getMaxScale(first) == 0 || getMaxScale(second) == 0) {
            return getMaxScale(first) == 0 ? second.scale() : first.scale();
        }
        return first.scale() instanceof Literal && second.scale() instanceof Literal
                ? ScaledValue.createScale(getMaxScale(first) + getMaxScale(second))
                : applyOperator("+", first.scale(), second.scale());
    }

    private static long getMinScale(ScaledValue parts) {
        return parts.scale() instanceof Literal ? getMaxScale(parts) : 0;
    }

    private static long getMaxScale(ScaledValue parts) {
        return parts.scale() instanceof Literal(Long scale, DataType _)
                ? scale
                : parts.value().type().scale();
    }
}
