package io.nyala.function.evaluator;

import io.nyala.function.datetime.DateField;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;

/**
 * Merges a call with the call that computes its argument, where that avoids a copy or a boxed value. It runs on
 * compilation, because until then the inner call must remain recognizable as a grouping key.
 */
final class CallFusion {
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
                && arguments.get(1) instanceof Call difference
                && difference.name().equals("-")
                && isTimestamp(difference.arguments().getLast())) {
            return new Call("$elapsed_seconds", difference.arguments(), call.type());
        }
        return call.name().equals("round") && call.type().equals(DataType.NUMERIC) ? fuseRounding(call) : call;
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
                    List.of(quotient.arguments().get(0), quotient.arguments().get(1), scale),
                    call.type());
        }
        if (arguments.getFirst() instanceof Expression.Cast cast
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

    private static boolean isTimestamp(Expression expression) {
        return expression.type().kind() == TypeKind.TIMESTAMP
                || expression.type().kind() == TypeKind.TIMESTAMPTZ;
    }
}
