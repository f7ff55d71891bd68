package io.nyala.analyzer.expression;

import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.Scope;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.PlanNode;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Translates the subscripts of int2vector and oidvector, which start at 0, into those of the array functions. */
public final class CatalogVectors {
    private static final Set<String> SUBSCRIPT_FUNCTIONS = Set.of(
            "array_lower", "array_upper", "array_position", "array_positions", "array_dims", "generate_subscripts");
    private static final Literal ONE = new Literal(1L, DataType.INTEGER);

    private CatalogVectors() {}

    /** Returns the position from 1 that subscript denotes in array. */
    static Expression toPosition(Scope scope, Expression array, Expression subscript) {
        return startsAtZero(scope, array) ? FunctionRegistry.resolveOperator("+", List.of(subscript, ONE)) : subscript;
    }

    /** Whether the call takes or returns subscripts that start at 0. */
    static boolean usesSubscripts(Scope scope, String name, List<Expression> arguments) {
        return SUBSCRIPT_FUNCTIONS.contains(name) && !arguments.isEmpty() && startsAtZero(scope, arguments.getFirst());
    }

    /** Binds a call of a scalar function for which usesSubscripts holds. */
    static Expression resolveCall(Scope scope, String name, List<Expression> arguments) {
        List<Expression> shifted = new ArrayList<>(arguments);
        if (name.equals("array_positions") || name.equals("array_dims")) {
            throw createUnsupportedError(name);
        } else if (name.equals("array_position") && arguments.size() == 3) {
            shifted.set(2, toPosition(scope, arguments.getFirst(), arguments.getLast()));
        }
        return FunctionRegistry.resolveOperator("-", List.of(FunctionRegistry.resolveCall(name, shifted), ONE));
    }

    /** Returns the arguments with which generate_series equals generate_subscripts. */
    static List<Expression> listSubscriptBounds(Scope scope, List<Expression> arguments) {
        if (arguments.size() != 2) {
            throw createUnsupportedError("generate_subscripts with " + arguments.size() + " arguments");
        }
        return List.of(new Literal(0L, DataType.INTEGER), resolveCall(scope, "array_upper", arguments));
    }

    /** Returns the text of value if it is a vector, and otherwise value. Workers of release 0.6 would print an array. */
    static Expression formatValue(Expression value) {
        return value.type().isCatalogVector()
                ? FunctionRegistry.resolveCall("array_to_string", List.of(value, new Literal(" ", DataType.TEXT)))
                : value;
    }

    /** Applies formatValue to the results of plan. */
    public static QueryPlan formatOutputs(Scope scope, QueryPlan plan) {
        if (plan.getColumns().stream().noneMatch(column -> column.type().isCatalogVector())) {
            return plan;
        }
        List<QueryPlan.OutputColumn> outputs = plan.outputs().stream()
                .map(output -> output.column().type().isCatalogVector()
                        ? new QueryPlan.OutputColumn(
                                output.name(), scope.allocateColumn(output.name(), DataType.TEXT), null, null)
                        : output)
                .toList();
        return new QueryPlan(
                new PlanNode.Project(
                        plan.root(),
                        outputs.stream().map(QueryPlan.OutputColumn::column).toList(),
                        plan.getColumns().stream()
                                .map(CatalogVectors::formatValue)
                                .toList()),
                outputs);
    }

    /** As in PostgreSQL, a cast to an array keeps the subscripts. In the views of earlier releases they start at 1. */
    private static boolean startsAtZero(Scope scope, Expression array) {
        if (array instanceof Expression.Cast cast && cast.type().kind() == TypeKind.ARRAY) {
            return startsAtZero(scope, cast.operand());
        }
        if (array.type().isCatalogVector()
                && !scope.views().isEmpty()
                && !scope.views().getLast().subscriptsVectorsFromZero()) {
            Optional.ofNullable(scope.findSourceMap())
                    .ifPresent(map -> map.formerMeaning =
                            "the subscripts of " + array.type() + " started at 1 before release 0.7");
            return false;
        }
        return array.type().isCatalogVector();
    }

    private static NyalaException createUnsupportedError(String function) {
        return new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED, function + " is not supported for int2vector and oidvector")
                .withHint("A slice such as indkey[:] is an array, whose subscripts start at 1.");
    }
}
