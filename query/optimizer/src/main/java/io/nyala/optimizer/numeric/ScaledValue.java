package io.nyala.optimizer.numeric;

import io.nyala.function.CoercionContext;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.number.Decimals;
import io.nyala.optimizer.tree.Plans;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An unconstrained numeric in two primitive parts.
 *
 * @param value an equal numeric(p,s)
 * @param scale the number of decimals, an integer of at most s. It is undefined where value is NULL
 */
record ScaledValue(Expression value, Expression scale) {
    private static final String FUNCTION_NAME = "$with_scale";

    /** Returns null unless expression is a fixed-scale number, its cast, a constant or a result of toExpression. */
    static @Nullable ScaledValue findParts(Expression expression) {
        if (Decimals.isFixedPoint(expression.type())) {
            return new ScaledValue(
                    TypeCoercion.buildExplicitCast(expression, DataType.NUMERIC),
                    createScale(expression.type().scale()));
        }
        if (!expression.type().equals(DataType.NUMERIC)) {
            return null;
        }
        return switch (expression) {
            case Call call
            when call.name().equals(FUNCTION_NAME)
                    && call.arguments().getFirst().type().isFixedNumeric() ->
                new ScaledValue(call.arguments().getFirst(), call.arguments().getLast());
            case Cast cast -> findParts(cast.operand());
            case Literal(BigDecimal number, DataType _) -> {
                DataType type = Decimals.getNarrowestType(number);
                yield type.isFixedNumeric() ? findParts(new Literal(number, type)) : null;
            }
            case Literal _ -> findParts(new Literal(null, DataType.ofNumeric(1, 0)));
            default -> null;
        };
    }

    /** Returns the parts of each of expressions, or null if one has none. */
    static @Nullable List<ScaledValue> findAllParts(List<? extends Expression> expressions) {
        List<ScaledValue> allParts = new ArrayList<>(expressions.size());
        for (Expression expression : expressions) {
            ScaledValue parts = findParts(expression);
            if (parts == null) {
                return null;
            }
            allParts.add(parts);
        }
        return allParts;
    }

    /** Like findAllParts, but the values have one type. Returns null if that would exceed 38 digits. */
    static @Nullable List<ScaledValue> findAlignedParts(List<? extends Expression> expressions) {
        List<ScaledValue> allParts = findAllParts(expressions);
        if (allParts == null || allParts.isEmpty()) {
            return null;
        }
        DataType type = TypeCoercion.findWidestType("numeric", Plans.mapList(allParts, ScaledValue::value));
        return type.isFixedNumeric()
                ? Plans.mapList(
                        allParts,
                        parts -> new ScaledValue(
                                TypeCoercion.coerceExpression(parts.value, type, CoercionContext.IMPLICIT),
                                parts.scale))
                : null;
    }

    /** Returns the constant scale that all alternatives other than NULL have, or null if there is none. */
    static @Nullable Literal findCommonScale(List<ScaledValue> alternatives) {
        Literal commonScale = null;
        for (ScaledValue alternative : alternatives) {
            if (alternative.value instanceof Literal constant && constant.value() == null) {
                continue;
            }
            if (!(alternative.scale instanceof Literal scale) || (commonScale != null && !commonScale.equals(scale))) {
                return null;
            }
            commonScale = scale;
        }
        return commonScale == null ? createScale(0) : commonScale;
    }

    static Literal createScale(long scale) {
        return new Literal(scale, DataType.INTEGER);
    }

    Expression toExpression() {
        return applyScale(value, scale);
    }

    /** Returns the numeric value with scale decimals, which must suffice. */
    static Expression applyScale(Expression value, Expression scale) {
        return new Call(FUNCTION_NAME, List.of(value, scale), DataType.NUMERIC);
    }
}
