package io.nyala.function.evaluator;

import io.nyala.function.datetime.DateField;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.kernel.ComparisonKernels;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Merges a call with the call that computes its argument, where that avoids a copy or a boxed value. It runs on
 * compilation, because until then the inner call must remain recognizable as a grouping key.
 */
final class CallFusion {
    private static final DataType SECONDS_TYPE = DataType.ofNumeric(19, 6);
    private static final double MAX_COMPARED_DAYS = 1e7;
    private static final Map<String, RoundingMode> ROUNDING_MODES = Map.of(
            "round",
            RoundingMode.HALF_UP,
            "trunc",
            RoundingMode.DOWN,
            "floor",
            RoundingMode.FLOOR,
            "ceil",
            RoundingMode.CEILING,
            "ceiling",
            RoundingMode.CEILING);

    private CallFusion() {}

    /** Returns a call with the same results and errors as call, or call itself. */
    static Call fuseCalls(Call call) {
        List<Expression> arguments = call.arguments();
        if (call.name().equals("$concat")) {
            List<Expression> operands = new ArrayList<>();
            collectConcatenated(call, operands);
            return new Call(call.name(), operands, call.type());
        }
        if (call.name().equals("extract")
                && arguments.get(0) instanceof Literal(String field, var _)
                && DateField.findField(field) == DateField.EPOCH
                && isTimestampDifference(arguments.get(1))) {
            return new Call("$elapsed_seconds", arguments.get(1).getChildren(), call.type());
        }
        return ROUNDING_MODES.containsKey(call.name()) && call.type().equals(DataType.NUMERIC)
                ? fuseRounding(call)
                : call;
    }

    /** Returns an equivalent comparison that avoids the exact quotient or the interval that left computes, or null. */
    static @Nullable Comparison fuseComparison(ComparisonOperator operator, Expression left, Expression right) {
        if (left instanceof Call quotient
                && quotient.name().equals("/")
                && quotient.type().equals(DataType.NUMERIC)
                && !ComparisonKernels.isNullSafe(operator)) {
            List<Expression> arguments =
                    List.of(quotient.arguments().get(0), quotient.arguments().get(1), right);
            return new Comparison(
                    operator,
                    new Call("$compare_quotient", arguments, DataType.INTEGER),
                    new Literal(0L, DataType.INTEGER));
        }
        if (!isTimestampDifference(left)
                || !(right instanceof Literal(Interval interval, var _))
                || Math.abs(interval.approximateDays()) > MAX_COMPARED_DAYS) {
            return null;
        }
        long micros = (interval.months() * 30L + interval.days()) * Interval.MICROS_PER_DAY + interval.micros();
        return new Comparison(
                operator,
                new Call("$elapsed_seconds", left.getChildren(), SECONDS_TYPE),
                new Literal(BigDecimal.valueOf(micros, SECONDS_TYPE.scale()), SECONDS_TYPE));
    }

    private static Call fuseRounding(Call call) {
        List<Expression> arguments = call.arguments();
        Expression scale = arguments.size() > 1 ? arguments.get(1) : new Literal(0L, DataType.INTEGER);
        if (!(scale instanceof Literal(Long decimalCount, var _))
                || decimalCount < 0
                || decimalCount > DataType.MAX_LONG_PRECISION) {
            return call;
        }
        if (arguments.getFirst() instanceof Call quotient
                && quotient.name().equals("/")
                && quotient.arguments().stream()
                        .allMatch(operand -> operand.type().isFixedNumeric())) {
            return new Call(
                    "$round_quotient",
                    List.of(
                            quotient.arguments().get(0),
                            quotient.arguments().get(1),
                            scale,
                            new Literal(String.valueOf(ROUNDING_MODES.get(call.name())), DataType.TEXT)),
                    call.type());
        }
        if (call.name().equals("round")
                && arguments.getFirst() instanceof Expression.Cast cast
                && cast.type().equals(DataType.NUMERIC)
                && cast.operand().type().kind() == TypeKind.DOUBLE) {
            return new Call("$round_double", List.of(cast.operand(), scale), call.type());
        }
        return call;
    }

    private static void collectConcatenated(Expression expression, List<Expression> operands) {
        if (expression instanceof Call call && call.name().equals("$concat")) {
            call.arguments().forEach(argument -> collectConcatenated(argument, operands));
        } else {
            operands.add(expression);
        }
    }

    private static boolean isTimestampDifference(Expression expression) {
        return expression instanceof Call call
                && call.name().equals("-")
                && (call.arguments().getLast().type().kind() == TypeKind.TIMESTAMP
                        || call.arguments().getLast().type().kind() == TypeKind.TIMESTAMPTZ);
    }
}
