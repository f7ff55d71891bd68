package io.nyala.function.registry;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.type.CastRules;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.Set;
import java.util.function.Predicate;

/** Properties of expressions that follow from the declarations of their functions. */
public final class ExpressionProperties {
    private ExpressionProperties() {}

    public static boolean isVolatile(Expression expression) {
        return containsNode(
                expression,
                node -> node instanceof Call call
                        && FunctionCatalog.getDeclaration(call).isVolatile());
    }

    public static boolean requiresCoordinator(Expression expression) {
        return containsNode(expression, node -> switch (node) {
            case Call call -> FunctionCatalog.getDeclaration(call).requiresCoordinator() || canFormatObjectName(call);
            case Cast cast -> CastRules.requiresCoordinator(cast.operand().type(), cast.type());
            default -> false;
        });
    }

    public static boolean canFail(Expression expression) {
        return containsNode(expression, node -> switch (node) {
            case Call call -> FunctionCatalog.getDeclaration(call).canFail() && !hasRoomForEveryResult(call);
            case Cast cast -> CastRules.canFail(cast.operand().type(), cast.type());
            default -> false;
        });
    }

    /** Functions such as concat and format print arguments of any type. */
    private static boolean canFormatObjectName(Call call) {
        return call.type().getPhysicalType() == PhysicalType.BYTES
                && call.arguments().stream().anyMatch(argument -> CastRules.containsObjectName(argument.type()));
    }

    /** The type of a fixed-scale sum, difference or product holds every result unless it was capped at 38 digits. */
    private static boolean hasRoomForEveryResult(Call call) {
        return call.type().isFixedNumeric()
                && call.type().precision() < DataType.MAX_PRECISION
                && Set.of("+", "-", "*").contains(call.name());
    }

    private static boolean containsNode(Expression expression, Predicate<Expression> predicate) {
        if (predicate.test(expression)) {
            return true;
        }
        for (Expression child : expression.getChildren()) {
            if (containsNode(child, predicate)) {
                return true;
            }
        }
        return false;
    }
}
