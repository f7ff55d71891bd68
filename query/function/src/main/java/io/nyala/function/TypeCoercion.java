package io.nyala.function;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.vector.DataType;
import java.util.List;

/**
 * PostgreSQL's type conversion rules. A string literal or NULL enters as a Literal of type UNKNOWN, and is parsed when
 * it is coerced. Any other expression of type UNKNOWN, such as a placeholder for a parameter, is wrapped in a Cast to
 * the inferred type.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class TypeCoercion {
    private TypeCoercion() {}

    /** Types the text of a numeric constant, which may have a sign, as integer, bigint or fixed-scale numeric. */
    public static Literal createNumberLiteral(String text) {
        throw new UnsupportedOperationException();
    }

    public static boolean canCoerce(DataType source, DataType target, CoercionContext context) {
        throw new UnsupportedOperationException();
    }

    /** Returns an expression of exactly type target. Throws 42846 if context allows no such cast. */
    public static Expression coerceExpression(Expression expression, DataType target, CoercionContext context) {
        throw new UnsupportedOperationException();
    }

    /**
     * Like coerceExpression, for a cast that the user wrote. A cast of an integer or a fixed-scale value to
     * unconstrained numeric keeps a fixed scale, so the result's type may differ from target in its modifiers.
     */
    public static Expression buildExplicitCast(Expression expression, DataType target) {
        throw new UnsupportedOperationException();
    }

    /**
     * Returns the type to which all expressions coerce implicitly; text if all are UNKNOWN.
     *
     * @param construct the name for the message of error 42804, such as CASE, UNION or VALUES
     */
    public static DataType findCommonType(String construct, List<? extends Expression> expressions) {
        throw new UnsupportedOperationException();
    }

    /** Coerces each of expressions to their common type. */
    public static List<Expression> coerceToCommonType(String construct, List<? extends Expression> expressions) {
        throw new UnsupportedOperationException();
    }

    /** Returns a Comparison of the coerced operands. Throws 42883 if their types are not comparable. */
    public static Expression buildComparison(ComparisonOperator operator, Expression left, Expression right) {
        throw new UnsupportedOperationException();
    }

    public static Expression buildInList(Expression operand, List<Expression> candidates) {
        throw new UnsupportedOperationException();
    }
}
