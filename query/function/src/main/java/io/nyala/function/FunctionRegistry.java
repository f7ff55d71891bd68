package io.nyala.function;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.vector.DataType;
import java.util.List;
import java.util.Optional;

/**
 * Resolves calls to typed expressions with coerced arguments. Names are in lower case and have no schema. An unknown
 * name or signature is error 42883, with a near name as its hint.
 *
 * <p>Special syntax uses PostgreSQL's function names: extract(field, value), timezone(zone, value), position(text,
 * substring), substring, overlay, btrim, ltrim, rtrim, overlaps, like_escape(pattern, escape), similar_to_escape,
 * coalesce, nullif, greatest and least. Keywords such as current_date and current_user are calls without arguments.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class FunctionRegistry {
    private FunctionRegistry() {}

    public static Optional<FunctionKind> findKind(String name) {
        throw new UnsupportedOperationException();
    }

    /** Resolves a scalar call. */
    public static Expression resolveCall(String name, List<Expression> arguments) {
        throw new UnsupportedOperationException();
    }

    /** Resolves a prefix or binary operator, including comparisons and ~~, !~~, ~~* and !~~* for LIKE and ILIKE. */
    public static Expression resolveOperator(String symbol, List<Expression> operands) {
        throw new UnsupportedOperationException();
    }

    /** Resolves "left symbol ANY (array)", or ALL if isAll. */
    public static Expression resolveQuantifiedOperator(
            String symbol, Expression left, Expression array, boolean isAll) {
        throw new UnsupportedOperationException();
    }

    /** Resolves an aggregate; count(*) is count without arguments. The Call is a description and cannot be compiled. */
    public static Call resolveAggregate(String name, List<Expression> arguments) {
        throw new UnsupportedOperationException();
    }

    /** Resolves WITHIN GROUP to an ordinary aggregate that needs no sorted input. */
    public static Call resolveOrderedSetAggregate(
            String name, List<Expression> directArguments, Expression sortKey, boolean isDescending) {
        throw new UnsupportedOperationException();
    }

    /**
     * Resolves a window function or an aggregate. ntile(n), nth_value(value, n), lag and lead (value [, offset [,
     * default]]) take integer n and offset, and default has exactly the type of value.
     */
    public static Call resolveWindowFunction(String name, List<Expression> arguments) {
        throw new UnsupportedOperationException();
    }

    /** Resolves a set-returning call. Its type is that of its only column, or a record of its columns. */
    public static Call resolveSetFunction(String name, List<Expression> arguments) {
        throw new UnsupportedOperationException();
    }

    /** Returns the implementation for the argument types of a resolved call. */
    public static AggregateFunction getAggregate(String name, List<DataType> argumentTypes) {
        throw new UnsupportedOperationException();
    }

    /** Returns the implementation for the argument types of a resolved call. */
    public static SetFunction getSetFunction(String name, List<DataType> argumentTypes) {
        throw new UnsupportedOperationException();
    }

    /** Builds ARRAY[elements]. */
    public static Expression buildArray(List<Expression> elements) {
        throw new UnsupportedOperationException();
    }

    /** Builds array[index]. */
    public static Expression buildSubscript(Expression array, Expression index) {
        throw new UnsupportedOperationException();
    }

    /** Builds array[lowerIndex:upperIndex]; the caller passes 1 and Integer.MAX_VALUE for omitted bounds. */
    public static Expression buildSlice(Expression array, Expression lowerIndex, Expression upperIndex) {
        throw new UnsupportedOperationException();
    }

    /** Builds ROW(fields). */
    public static Expression buildRow(List<Expression> fields) {
        throw new UnsupportedOperationException();
    }

    /** Builds the access to the field of a record at the 0-based fieldIndex. */
    public static Expression buildFieldAccess(Expression record, int fieldIndex) {
        throw new UnsupportedOperationException();
    }

    /** Whether any call in expression may return different results for equal arguments within one statement. */
    public static boolean isVolatile(Expression expression) {
        throw new UnsupportedOperationException();
    }

    /** Whether any call or cast in expression uses SessionFunctions. */
    public static boolean requiresCoordinator(Expression expression) {
        throw new UnsupportedOperationException();
    }

    /** Whether call returns NULL whenever an argument is NULL. Every Cast does. */
    public static boolean isStrict(Call call) {
        throw new UnsupportedOperationException();
    }

    /** Whether some input may make expression raise an error. False only if that is certain not to happen. */
    public static boolean canFail(Expression expression) {
        throw new UnsupportedOperationException();
    }
}
