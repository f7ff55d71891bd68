package io.nyala.function.registry;

import static io.nyala.common.SqlState.DATATYPE_MISMATCH;
import static io.nyala.common.SqlState.INDETERMINATE_DATATYPE;

import io.nyala.common.NyalaException;
import io.nyala.function.AggregateFunction;
import io.nyala.function.CoercionContext;
import io.nyala.function.FunctionKind;
import io.nyala.function.OrderDependence;
import io.nyala.function.SetFunction;
import io.nyala.function.cast.Coercions;
import io.nyala.function.cast.CommonTypes;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.type.CastRules;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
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
public final class FunctionRegistry {
    private FunctionRegistry() {}

    public static Optional<FunctionKind> findKind(String name) {
        List<Overload> overloads = FunctionCatalog.getOverloads(name);
        return overloads.isEmpty()
                ? Optional.empty()
                : Optional.of(overloads.getFirst().declaration().getKind());
    }

    /** Returns the strongest dependence among the overloads of an aggregate or window function. */
    public static OrderDependence getOrderDependence(String name) {
        return FunctionCatalog.getOverloads(StateAggregates.getBaseName(name)).stream()
                .map(overload -> overload.declaration().getOrderDependence())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** Resolves a scalar call. */
    public static Expression resolveCall(String name, List<Expression> arguments) {
        return FunctionCatalog.resolveFunction(name, arguments, EnumSet.of(FunctionKind.SCALAR));
    }

    /** Resolves a prefix or binary operator, including comparisons and ~~, !~~, ~~* and !~~* for LIKE and ILIKE. */
    public static Expression resolveOperator(String symbol, List<Expression> operands) {
        return FunctionCatalog.resolveOperator(symbol, operands);
    }

    /** Resolves "left symbol ANY (array)", or ALL if isAll. */
    public static Expression resolveQuantifiedOperator(
            String symbol, Expression left, Expression array, boolean isAll) {
        return QuantifiedComparisons.resolveOperator(symbol, left, array, isAll);
    }

    /** Resolves an aggregate; count(*) is count without arguments. The Call is a description and cannot be compiled. */
    public static Call resolveAggregate(String name, List<Expression> arguments) {
        return (Call) FunctionCatalog.resolveFunction(name, arguments, EnumSet.of(FunctionKind.AGGREGATE));
    }

    /** Resolves WITHIN GROUP to an ordinary aggregate that needs no sorted input. */
    public static Call resolveOrderedSetAggregate(
            String name, List<Expression> directArguments, Expression sortKey, boolean isDescending) {
        List<Expression> arguments = new ArrayList<>(List.of(sortKey, new Literal(isDescending, DataType.BOOLEAN)));
        arguments.addAll(directArguments);
        return (Call) FunctionCatalog.resolveFunction(name, arguments, EnumSet.of(FunctionKind.ORDERED_SET_AGGREGATE));
    }

    /**
     * Resolves a window function or an aggregate. ntile(n), nth_value(value, n), lag and lead (value [, offset [,
     * default]]) take integer n and offset, and default has exactly the type of value.
     */
    public static Call resolveWindowFunction(String name, List<Expression> arguments) {
        return (Call) FunctionCatalog.resolveFunction(
                name, arguments, EnumSet.of(FunctionKind.WINDOW, FunctionKind.AGGREGATE));
    }

    /** Resolves a set-returning call. Its type is that of its only column, or a record of its columns. */
    public static Call resolveSetFunction(String name, List<Expression> arguments) {
        return (Call) FunctionCatalog.resolveFunction(name, arguments, EnumSet.of(FunctionKind.SET_RETURNING));
    }

    /** Returns the implementation for the argument types of a resolved call. */
    public static AggregateFunction getAggregate(String name, List<DataType> argumentTypes) {
        return StateAggregates.createFunction(name, argumentTypes);
    }

    /** Returns the implementation for the argument types of a resolved call. */
    public static SetFunction getSetFunction(String name, List<DataType> argumentTypes) {
        return FunctionCatalog.getDeclaration(name, argumentTypes).createSetFunction(argumentTypes);
    }

    /** Builds ARRAY[elements]. */
    public static Expression buildArray(List<Expression> elements) {
        if (elements.isEmpty()) {
            throw new NyalaException(INDETERMINATE_DATATYPE, "cannot determine type of empty array")
                    .withHint("Explicitly cast to the desired type, for example ARRAY[]::integer[].");
        }
        List<Expression> arguments = TypeCoercion.coerceToCommonType("ARRAY", elements);
        return new Call(
                "$array",
                arguments,
                CommonTypes.getArrayType(arguments.getFirst().type()));
    }

    /** Builds array[index] or map[key]. */
    public static Expression buildSubscript(Expression array, Expression index) {
        if (array.type().kind() == TypeKind.MAP) {
            return resolveCall("element_at", List.of(array, index));
        }
        if (array.type().kind() == TypeKind.NAME) {
            return resolveCall("$name_byte", List.of(array, coerceIndex(index)));
        }
        return resolveCall("$subscript", List.of(checkArray(array), coerceIndex(index)));
    }

    /** Builds array[lowerIndex:upperIndex]; the caller passes 1 and Integer.MAX_VALUE for omitted bounds. */
    public static Expression buildSlice(Expression array, Expression lowerIndex, Expression upperIndex) {
        return resolveCall("$slice", List.of(checkArray(array), coerceIndex(lowerIndex), coerceIndex(upperIndex)));
    }

    /** Builds ROW(fields). */
    public static Expression buildRow(List<Expression> fields) {
        return resolveCall("$row", fields);
    }

    /** Builds a record whose fields can be selected by name. */
    public static Expression buildNamedRow(List<String> fieldNames, List<Expression> fields) {
        Call row = (Call) buildRow(fields);
        return new Call(
                row.name(),
                row.arguments(),
                new DataType(TypeKind.RECORD, 0, 0, row.type().children(), fieldNames));
    }

    /** Builds the access to the field at the 0-based fieldIndex, with the type of DataType.selectFieldType. */
    public static Expression buildFieldAccess(Expression record, int fieldIndex) {
        return new Call(
                "$field",
                List.of(record, new Literal((long) fieldIndex, DataType.INTEGER)),
                record.type().selectFieldType(fieldIndex));
    }

    /** Whether any call in expression may return different results for equal arguments within one statement. */
    public static boolean isVolatile(Expression expression) {
        return ExpressionProperties.isVolatile(expression);
    }

    /** Whether any call or cast in expression uses SessionFunctions. */
    public static boolean requiresCoordinator(Expression expression) {
        return ExpressionProperties.requiresCoordinator(expression);
    }

    /** Whether call returns NULL whenever an argument is NULL. Every Cast does. */
    public static boolean isStrict(Call call) {
        return FunctionCatalog.getDeclaration(call).isStrict();
    }

    /** Whether some input may make expression raise an error. False only if that is certain not to happen. */
    public static boolean canFail(Expression expression) {
        return ExpressionProperties.canFail(expression);
    }

    private static Expression checkArray(Expression array) {
        if (array.type().kind() != TypeKind.ARRAY) {
            throw new NyalaException(
                    DATATYPE_MISMATCH,
                    "cannot subscript type " + array.type() + " because it does not support subscripting");
        }
        return array;
    }

    private static Expression coerceIndex(Expression index) {
        if (!CastRules.canCoerce(index.type(), DataType.INTEGER, CoercionContext.ASSIGNMENT)) {
            throw new NyalaException(DATATYPE_MISMATCH, "array subscript must have type integer");
        }
        return Coercions.coerceExpression(index, DataType.INTEGER, CoercionContext.ASSIGNMENT);
    }
}
