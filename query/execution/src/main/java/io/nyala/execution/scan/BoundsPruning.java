package io.nyala.execution.scan;

import com.google.protobuf.ByteString;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.parquet.read.ValueBounds;
import io.nyala.vector.Values;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides from statistics alone for which rows a condition is true. */
final class BoundsPruning {
    enum Outcome {
        NO_ROW,
        UNKNOWN,
        EVERY_ROW
    }

    private BoundsPruning() {}

    static Outcome evaluateCondition(Expression condition, Function<Column, ValueBounds> bounds) {
        return switch (condition) {
            case And(List<Expression> operands) -> combineOperands(operands, bounds, Outcome.NO_ROW, Outcome.EVERY_ROW);
            case Or(List<Expression> operands) -> combineOperands(operands, bounds, Outcome.EVERY_ROW, Outcome.NO_ROW);
            case Comparison(ComparisonOperator operator, Column column, Literal literal) ->
                evaluateComparison(operator, bounds.apply(column), literal.value());
            case Comparison(ComparisonOperator operator, Literal literal, Column column) ->
                evaluateComparison(operator.swapOperands(), bounds.apply(column), literal.value());
            case InList(Column column, List<Expression> candidates) -> evaluateInList(bounds.apply(column), candidates);
            case IsNull(Column column) ->
                getOutcome(
                        bounds.apply(column).mayHaveNull(), bounds.apply(column).mayHaveValue());
            case Not(IsNull(Column column)) ->
                getOutcome(
                        bounds.apply(column).mayHaveValue(),
                        bounds.apply(column).mayHaveNull());
            case Column column -> evaluateComparison(ComparisonOperator.EQUAL, bounds.apply(column), true);
            case Not(Column column) -> evaluateComparison(ComparisonOperator.EQUAL, bounds.apply(column), false);
            default -> Outcome.UNKNOWN;
        };
    }

    private static Outcome combineOperands(
            List<Expression> operands, Function<Column, ValueBounds> bounds, Outcome decisive, Outcome neutral) {
        Outcome result = neutral;
        for (Expression operand : operands) {
            Outcome outcome = evaluateCondition(operand, bounds);
            if (outcome == decisive) {
                return decisive;
            }
            result = outcome == neutral ? result : Outcome.UNKNOWN;
        }
        return result;
    }

    private static Outcome evaluateInList(ValueBounds bounds, List<Expression> candidates) {
        for (Expression candidate : candidates) {
            Outcome outcome = candidate instanceof Literal literal
                    ? evaluateComparison(ComparisonOperator.EQUAL, bounds, literal.value())
                    : Outcome.UNKNOWN;
            if (outcome != Outcome.NO_ROW) {
                return outcome;
            }
        }
        return Outcome.NO_ROW;
    }

    private static Outcome evaluateComparison(
            ComparisonOperator operator, ValueBounds bounds, @Nullable Object literal) {
        if (literal == null || operator == ComparisonOperator.DISTINCT) {
            return Outcome.UNKNOWN;
        } else if (!bounds.mayHaveValue()) {
            return Outcome.NO_ROW;
        }
        Object value = literal instanceof String text ? ByteString.copyFromUtf8(text) : literal;
        int minimumOrder = compareBound(bounds.minimum(), value, -1);
        int maximumOrder = compareBound(bounds.maximum(), value, 1);
        boolean mayBeLess = minimumOrder < 0;
        boolean mayBeEqual = minimumOrder <= 0 && maximumOrder >= 0;
        boolean mayBeGreater = maximumOrder > 0;
        boolean mayBeNull = bounds.mayHaveNull();
        return switch (operator) {
            case EQUAL, NOT_DISTINCT -> getOutcome(mayBeEqual, mayBeLess || mayBeGreater || mayBeNull);
            case NOT_EQUAL -> getOutcome(mayBeLess || mayBeGreater, mayBeEqual || mayBeNull);
            case LESS -> getOutcome(mayBeLess, mayBeEqual || mayBeGreater || mayBeNull);
            case LESS_OR_EQUAL -> getOutcome(mayBeLess || mayBeEqual, mayBeGreater || mayBeNull);
            case GREATER -> getOutcome(mayBeGreater, mayBeLess || mayBeEqual || mayBeNull);
            case GREATER_OR_EQUAL -> getOutcome(mayBeGreater || mayBeEqual, mayBeLess || mayBeNull);
            case DISTINCT -> Outcome.UNKNOWN;
        };
    }

    private static int compareBound(@Nullable Object bound, Object value, int unknownOrder) {
        boolean isComparable = bound instanceof ByteString
                ? value instanceof ByteString
                : bound != null && bound.getClass() == value.getClass();
        return isComparable ? Values.compareValues(bound, value) : unknownOrder;
    }

    private static Outcome getOutcome(boolean mayPass, boolean mayFail) {
        if (!mayPass) {
            return Outcome.NO_ROW;
        }
        return mayFail ? Outcome.UNKNOWN : Outcome.EVERY_ROW;
    }
}
