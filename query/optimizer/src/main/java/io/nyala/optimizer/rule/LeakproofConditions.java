package io.nyala.optimizer.rule;

import com.google.protobuf.ByteString;
import io.nyala.function.EvaluationBudget;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import java.util.Set;

/**
 * The conditions that may run on rows which a security barrier excludes. They raise no error, and build no value whose size
 * the user controls, so that they do not reach a memory limit either.
 */
final class LeakproofConditions {
    /** Each returns a boolean, or a part of its first argument without copying it. */
    private static final Set<String> FUNCTION_NAMES = Set.of("$field", "$unpad", "starts_with", "^@");

    private LeakproofConditions() {}

    static boolean isLeakproof(Expression expression) {
        boolean isAllowed = switch (expression) {
            case Column _, Expression.Condition _ -> true;
            case Literal literal -> isShort(literal);
            case Cast cast -> cast.type().children().isEmpty() && !FunctionRegistry.canFail(cast);
            case Call call -> FUNCTION_NAMES.contains(call.name());
            default -> false;
        };
        return isAllowed && expression.getChildren().stream().allMatch(LeakproofConditions::isLeakproof);
    }

    private static boolean isShort(Literal literal) {
        int length = literal.value() instanceof ByteString bytes
                ? bytes.size()
                : String.valueOf(literal.value()).length();
        return literal.type().children().isEmpty() && length < EvaluationBudget.LONG_VALUE_BYTES;
    }
}
