package io.nyala.function.cast;

import static io.nyala.common.SqlState.CANNOT_COERCE;
import static io.nyala.common.SqlState.DATATYPE_MISMATCH;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.CoercionContext;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.number.Decimals;
import io.nyala.function.number.Integers;
import io.nyala.function.text.IntervalParser;
import io.nyala.function.text.NumberText;
import io.nyala.function.type.CastRules;
import io.nyala.function.type.TypeCategory;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's type conversion rules. A string literal or NULL enters as a Literal of type UNKNOWN, and is parsed when
 * it is coerced. Any other expression of type UNKNOWN, such as a placeholder for a parameter, is wrapped in a Cast to
 * the inferred type.
 */
public final class TypeCoercion {
    private TypeCoercion() {}

    /** Types the text of a numeric constant, which may have a sign, as integer, bigint or fixed-scale numeric. */
    public static Literal createNumberLiteral(String text) {
        BigDecimal value = NumberText.parseNumeric(text);
        boolean isInteger = text.indexOf('.') < 0 && text.indexOf('e') < 0 && text.indexOf('E') < 0;
        if (isInteger && value.unscaledValue().bitLength() < Long.SIZE) {
            return new Literal(
                    value.longValue(),
                    Integers.isInRange(value.longValue(), TypeKind.INTEGER) ? DataType.INTEGER : DataType.BIGINT);
        }
        return new Literal(value, Decimals.getNarrowestType(value));
    }

    /** Parses an interval constant whose type has fieldRange, such as [day, hour], which gives units to bare numbers. */
    public static Literal createIntervalLiteral(String text, List<String> fieldRange) {
        return new Literal(IntervalParser.parseInterval(text, fieldRange), DataType.INTERVAL);
    }

    public static boolean canCoerce(DataType source, DataType target, CoercionContext context) {
        return CastRules.canCoerce(source, target, context);
    }

    /** Returns an expression of exactly type target. Throws 42846 if context allows no such cast. */
    public static Expression coerceExpression(Expression expression, DataType target, CoercionContext context) {
        return Coercions.coerceExpression(expression, target, context);
    }

    /**
     * Like coerceExpression, for a cast that the user wrote. A cast of an integer or a fixed-scale value to
     * unconstrained numeric keeps a fixed scale, so the result's type may differ from target in its modifiers.
     */
    public static Expression buildExplicitCast(Expression expression, DataType target) {
        return Coercions.coerceToKind(expression, target, CoercionContext.EXPLICIT);
    }

    /** Like buildExplicitCast, but the result is NULL for a value that does not convert. operand has a type. */
    public static Expression buildTryCast(Expression operand, DataType target) {
        Expression cast = buildExplicitCast(operand, target);
        if (!(cast instanceof Cast) || !CastRules.canFail(operand.type(), cast.type())) {
            return cast;
        }
        if (CastRules.requiresCoordinator(operand.type(), target)) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "TRY_CAST from " + operand.type() + " to " + target + " is not supported");
        }
        return new Call("$try_cast", List.of(operand, new Literal(null, cast.type())), cast.type());
    }

    /**
     * Returns the type to which all expressions coerce implicitly; text if all are UNKNOWN. Every number keeps its scale.
     *
     * @param construct the name for the message of error 42804, such as CASE, UNION or VALUES
     */
    public static DataType findCommonType(String construct, List<? extends Expression> expressions) {
        return checkCommonType(construct, expressions, CommonTypes.findCommonType(expressions));
    }

    /** Like findCommonType, but fixed-scale numbers get the largest scale among them. */
    public static DataType findWidestType(String construct, List<? extends Expression> expressions) {
        return checkCommonType(construct, expressions, CommonTypes.findWidestType(expressions));
    }

    private static DataType checkCommonType(
            String construct, List<? extends Expression> expressions, @Nullable DataType type) {
        if (type == null) {
            List<DataType> types = expressions.stream()
                    .map(expression -> CommonTypes.removeModifiers(expression.type()))
                    .filter(candidate -> candidate.kind() != TypeKind.UNKNOWN)
                    .distinct()
                    .toList();
            boolean hasOneCategory = types.stream()
                            .map(DataType::kind)
                            .map(TypeCategory::of)
                            .distinct()
                            .count()
                    == 1;
            throw new NyalaException(
                    hasOneCategory ? CANNOT_COERCE : DATATYPE_MISMATCH,
                    construct + " types "
                            + types.stream().map(DataType::toString).collect(Collectors.joining(" and "))
                            + " cannot be matched");
        }
        return type;
    }

    /** Coerces each of expressions to their common type. */
    public static List<Expression> coerceToCommonType(String construct, List<? extends Expression> expressions) {
        DataType type = findCommonType(construct, expressions);
        return expressions.stream()
                .map(expression -> coerceExpression(expression, type, CoercionContext.IMPLICIT))
                .toList();
    }

    /** Returns a Comparison of the coerced operands. Throws 42883 if their types are not comparable. */
    public static Expression buildComparison(ComparisonOperator operator, Expression left, Expression right) {
        return Coercions.buildComparison(operator, left, right);
    }

    public static Expression buildInList(Expression operand, List<Expression> candidates) {
        return Coercions.buildInList(operand, candidates);
    }
}
