package io.nyala.optimizer.numeric;

import static io.nyala.optimizer.numeric.ScaledExpressions.applyOperator;
import static io.nyala.optimizer.numeric.ScaledExpressions.convertNumber;

import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.library.aggregate.WideSums;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.ColumnAllocator;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Replaces the aggregate or window calls of one plan node by calls on the parts of their arguments. */
final class ScaledCalls {
    /** A scale is at most 38, so in this many further decimals it is less than half a unit of the value. */
    private static final int TAG_DIGITS = 2;

    private final ColumnAllocator allocator;
    private final Map<Column, Expression> inputAssignments = new LinkedHashMap<>();

    /** A call that the node must evaluate. */
    record PartCall(
            String name, List<Column> arguments, @Nullable Column filter, Column output) {}

    ScaledCalls(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    /** Returns the columns that the input of the node must gain for the new calls. */
    Map<Column, Expression> getInputAssignments() {
        return inputAssignments;
    }

    /**
     * Passes new calls to sink, and returns the original call's result in terms of their outputs. Returns null, with no
     * new call, if the original must stay.
     */
    @Nullable
    Expression splitCall(String name, List<Expression> arguments, @Nullable Column filter, Consumer<PartCall> sink) {
        ScaledValue parts = findArgumentParts(arguments);
        if (parts == null) {
            return null;
        } else if (WideSums.needsWideSum(name, parts.value().type())) {
            return splitWideSum(name.equals("avg"), parts, filter, sink);
        }
        return switch (name) {
            case "count" -> addCall(name, List.of(parts.value()), filter, sink);
            case "sum" -> splitSum("sum", parts, filter, sink);
            case "avg" -> splitAverage("sum", parts, filter, sink);
            case "min", "max" -> splitExtreme(name, parts, filter, sink);
            case "lag", "lead", "first_value", "last_value", "nth_value" ->
                splitRowAccess(name, arguments, filter, sink);
            default -> null;
        };
    }

    /** Whether splitCall is valid under DISTINCT, because all its calls read the argument's values. */
    static boolean canSplitDistinctCall(String name, List<Expression> arguments) {
        return findArgumentParts(arguments) instanceof ScaledValue(Expression value, Literal _)
                && WideSums.needsWideSum(name, value.type());
    }

    private static @Nullable ScaledValue findArgumentParts(List<Expression> arguments) {
        return !arguments.isEmpty() && arguments.getFirst().type().equals(DataType.NUMERIC)
                ? ScaledValue.findParts(arguments.getFirst())
                : null;
    }

    private Expression splitWideSum(
            boolean isAverage, ScaledValue parts, @Nullable Column filter, Consumer<PartCall> sink) {
        if (parts.scale() instanceof Literal(Long scale, DataType _)
                && scale == parts.value().type().scale()) {
            return addCall(isAverage ? WideSums.AVERAGE : WideSums.SUM, List.of(parts.value()), filter, sink);
        }
        return isAverage
                ? splitAverage(WideSums.SUM, parts, filter, sink)
                : splitSum(WideSums.SUM, parts, filter, sink);
    }

    private Expression splitAverage(
            String sumName, ScaledValue parts, @Nullable Column filter, Consumer<PartCall> sink) {
        return applyOperator(
                "/", splitSum(sumName, parts, filter, sink), addCall("count", List.of(parts.value()), filter, sink));
    }

    /** A sum has the largest scale among the values that it adds. */
    private Expression splitSum(String sumName, ScaledValue parts, @Nullable Column filter, Consumer<PartCall> sink) {
        Expression scale = parts.scale();
        if (!(scale instanceof Literal)) {
            Expression addedScale = FunctionRegistry.resolveCall("$mask_scale", List.of(parts.value(), scale));
            scale = addCall("max", List.of(addedScale), filter, sink);
        }
        return ScaledValue.applyScale(addCall(sumName, List.of(parts.value()), filter, sink), scale);
    }

    /** Appends the scale to the value as further decimals, which keeps the order of unequal values. */
    private @Nullable Expression splitExtreme(
            String name, ScaledValue parts, @Nullable Column filter, Consumer<PartCall> sink) {
        DataType type = parts.value().type();
        if (parts.scale() instanceof Literal) {
            return new ScaledValue(addCall(name, List.of(parts.value()), filter, sink), parts.scale()).toExpression();
        } else if (type.precision() + TAG_DIGITS >= DataType.MAX_PRECISION) {
            return null;
        }
        int tagScale = type.scale() + TAG_DIGITS;
        Expression tag = applyOperator(
                "*", convertNumber(parts.scale(), DataType.ofNumeric(TAG_DIGITS, 0)), createPowerOfTen(-tagScale));
        Column extreme = addCall(name, List.of(applyOperator("+", parts.value(), tag)), filter, sink);
        Expression value = convertNumber(extreme, type);
        Expression scale = applyOperator("*", applyOperator("-", extreme, value), createPowerOfTen(tagScale));
        return new ScaledValue(value, convertNumber(scale, DataType.INTEGER)).toExpression();
    }

    /** The calls of one window see its rows in the same order, so both parts come from the same row. */
    private @Nullable Expression splitRowAccess(
            String name, List<Expression> arguments, @Nullable Column filter, Consumer<PartCall> sink) {
        List<ScaledValue> alternatives = ScaledValue.findAlignedParts(
                Plans.filterList(arguments, argument -> argument.type().equals(DataType.NUMERIC)));
        if (alternatives == null) {
            return null;
        }
        Expression scale = ScaledValue.findCommonScale(alternatives);
        if (scale == null) {
            scale = addCall(
                    name, replaceValues(arguments, Plans.mapList(alternatives, ScaledValue::scale)), filter, sink);
        }
        Column value =
                addCall(name, replaceValues(arguments, Plans.mapList(alternatives, ScaledValue::value)), filter, sink);
        return new ScaledValue(value, scale).toExpression();
    }

    /** Replaces the value and the optional default, which are the arguments before and after the offset. */
    private static List<Expression> replaceValues(List<Expression> arguments, List<Expression> values) {
        List<Expression> replaced = new ArrayList<>(arguments);
        for (int index = 0; index < values.size(); index++) {
            replaced.set(2 * index, values.get(index));
        }
        return replaced;
    }

    private Column addCall(String name, List<Expression> arguments, @Nullable Column filter, Consumer<PartCall> sink) {
        DataType type = FunctionRegistry.resolveWindowFunction(name, arguments).type();
        Column output = allocator.allocateColumn(name, type);
        sink.accept(new PartCall(name, Plans.mapList(arguments, this::assignInput), filter, output));
        return output;
    }

    private Column assignInput(Expression expression) {
        return Plans.assignColumn(expression, inputAssignments, allocator);
    }

    private static Literal createPowerOfTen(int exponent) {
        return TypeCoercion.createNumberLiteral(
                BigDecimal.ONE.scaleByPowerOfTen(exponent).toPlainString());
    }
}
