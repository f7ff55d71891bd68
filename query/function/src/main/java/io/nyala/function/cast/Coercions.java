package io.nyala.function.cast;

import static io.nyala.common.SqlState.CANNOT_COERCE;
import static io.nyala.common.SqlState.UNDEFINED_FUNCTION;
import static java.util.Objects.requireNonNull;

import io.nyala.common.NyalaException;
import io.nyala.function.CoercionContext;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.number.Decimals;
import io.nyala.function.text.DateTimeParser;
import io.nyala.function.text.NumberText;
import io.nyala.function.type.CastRules;
import io.nyala.function.type.Padding;
import io.nyala.function.type.TypeCategory;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;

/** Builds casts and comparisons. Casts of literals are evaluated at once where no session setting affects them. */
public final class Coercions {
    private static final EvaluationContext NO_SESSION =
            new EvaluationContext(ZoneOffset.UTC, 0, 0, SessionFunctions.UNAVAILABLE);

    private Coercions() {}

    /** Returns an expression of exactly type target. */
    public static Expression coerceExpression(Expression expression, DataType target, CoercionContext context) {
        DataType source = expression.type();
        if (source.equals(target)) {
            return expression;
        }
        if (!CastRules.canCoerce(source, target, context)) {
            throw new NyalaException(
                    CANNOT_COERCE,
                    "cannot cast type " + CommonTypes.removeModifiers(source) + " to "
                            + CommonTypes.removeModifiers(target));
        }
        boolean truncatesText = context == CoercionContext.EXPLICIT && limitsTextLength(target);
        if (expression instanceof Literal literal) {
            Object value = literal.value();
            if (value == null) {
                return new Literal(null, target);
            }
            if (canConvertEarly(literal, target)) {
                return new Literal(ValueCasts.castValue(value, source, target, truncatesText, NO_SESSION), target);
            }
        }
        return new Cast(expression, target, truncatesText);
    }

    /** Like coerceExpression, but an exact number that becomes an unconstrained numeric keeps a fixed scale. */
    public static Expression coerceToKind(Expression expression, DataType target, CoercionContext context) {
        return coerceExpression(
                expression, target.equals(DataType.NUMERIC) ? getNumericType(expression) : target, context);
    }

    /** Gives an UNKNOWN expression the type text. */
    public static Expression resolveUnknown(Expression expression) {
        return expression.type().kind() == TypeKind.UNKNOWN
                ? coerceExpression(expression, DataType.TEXT, CoercionContext.IMPLICIT)
                : expression;
    }

    public static Expression buildComparison(ComparisonOperator operator, Expression left, Expression right) {
        DataType type = CommonTypes.findComparisonType(left, right);
        if (type == null) {
            throw new NyalaException(
                            UNDEFINED_FUNCTION,
                            "operator does not exist: " + CommonTypes.removeModifiers(left.type()) + " "
                                    + operator.getSymbol() + " " + CommonTypes.removeModifiers(right.type()))
                    .withHint(
                            "No operator matches the given name and argument types. You might need to add explicit type casts.");
        }
        if (type.kind() == TypeKind.CHAR
                && left.type().kind() == right.type().kind()
                && !left.type().equals(right.type())
                && !(left instanceof Literal)
                && !(right instanceof Literal)) {
            // Equal values of different lengths differ in their padding, so the optimizer must not exchange the
            // operands.
            type = DataType.TEXT;
        }
        return new Comparison(operator, coerceOperand(left, type), coerceOperand(right, type));
    }

    /** The candidates are converted to the common type of all operands, and then compared with operand by one operator. */
    public static Expression buildInList(Expression operand, List<Expression> candidates) {
        List<Expression> expressions = new ArrayList<>(List.of(operand));
        expressions.addAll(candidates);
        DataType type = CommonTypes.findWidestType(expressions);
        if (type == null || candidates.size() == 1 || type.kind().isJson()) {
            List<Expression> comparisons = candidates.stream()
                    .map(candidate -> buildComparison(ComparisonOperator.EQUAL, operand, candidate))
                    .toList();
            return comparisons.size() == 1 ? comparisons.getFirst() : new Or(comparisons);
        }
        CommonTypes.rejectJsonbComparison(type);
        DataType operatorType = operand.type().kind() == TypeKind.UNKNOWN
                ? type
                : requireNonNull(CommonTypes.findComparisonType(operand, new Column(0, "candidate", type)));
        boolean isSameKind = operatorType.kind() == type.kind();
        return new InList(
                coerceOperand(operand, isSameKind ? type : operatorType),
                candidates.stream()
                        .map(candidate -> isSameKind
                                ? coerceOperand(candidate, type)
                                : coerceOperand(
                                        coerceExpression(candidate, type, CoercionContext.IMPLICIT), operatorType))
                        .toList());
    }

    /** Returns the narrowest numeric type that holds every value of expression exactly. */
    static DataType getNumericType(Expression expression) {
        DataType type = expression.type();
        if (expression instanceof Literal literal) {
            if (literal.value() instanceof Long value && type.kind().isInteger()) {
                return Decimals.getNarrowestType(BigDecimal.valueOf(value));
            }
            if (literal.value() instanceof String text && type.kind() == TypeKind.UNKNOWN) {
                return Decimals.getNarrowestType(NumberText.parseNumeric(text));
            }
        }
        return Decimals.isFixedPoint(type)
                ? DataType.ofNumeric(Decimals.getIntegerDigits(type) + type.scale(), type.scale())
                : DataType.NUMERIC;
    }

    /** Adds no cast to an operand that differs from type only in its maximum length or precision. */
    private static Expression coerceOperand(Expression operand, DataType type) {
        boolean isComparable = operand.type().kind() == type.kind()
                && (type.kind() == TypeKind.CHAR || CastRules.isRelabeling(operand.type(), type));
        return Padding.removePadding(
                isComparable ? operand : coerceExpression(operand, type, CoercionContext.IMPLICIT));
    }

    private static boolean canConvertEarly(Literal literal, DataType target) {
        if (!(literal.type().kind() == TypeKind.UNKNOWN && literal.value() instanceof String text)) {
            return !CastRules.canFail(
                    target.isFixedNumeric() && literal.type().kind().isInteger()
                            ? getNumericType(literal)
                            : literal.type(),
                    target);
        }
        return !target.containsKind(kind -> kind == TypeKind.TIMESTAMPTZ
                || TypeCategory.isObjectName(kind)
                || (TypeCategory.of(kind) == TypeCategory.DATETIME && DateTimeParser.refersToCurrentTime(text)));
    }

    private static boolean limitsTextLength(DataType type) {
        boolean isFound = type.kind().isCharacter() && type.precision() > 0;
        for (DataType child : type.children()) {
            isFound |= limitsTextLength(child);
        }
        return isFound;
    }
}
