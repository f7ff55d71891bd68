package io.nyala.analyzer.expression;

import static io.nyala.analyzer.expression.ExpressionBinder.bindCondition;
import static io.nyala.analyzer.expression.ExpressionBinder.bindExpression;
import static io.nyala.analyzer.expression.ExpressionBinder.bindExpressions;

import io.nyala.analyzer.scope.DeferredExpression;
import io.nyala.analyzer.scope.Placeholders;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.SelectCalls.SortExpression;
import io.nyala.analyzer.scope.TypeResolver;
import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.FunctionKind;
import io.nyala.function.SetFunction;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.library.aggregate.ApproximateAggregates;
import io.nyala.function.library.aggregate.WideSums;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.parser.ast.SortItem;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.CallOptions;
import io.nyala.parser.ast.SqlExpression.FunctionCall;
import io.nyala.parser.ast.TypeName;
import io.nyala.plan.PlanNode.SetCall;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds function calls. Aggregates go to AggregateBinder, and window calls to WindowBinder. */
public final class CallBinder {
    private static final List<String> MAKE_INTERVAL_PARAMETERS =
            List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

    private static final Set<String> NULL_IGNORING_FUNCTIONS =
            Set.of("lag", "lead", "first_value", "last_value", "nth_value");

    /** The functions whose result depends on what their caller may see. */
    private static final Set<String> VIEWER_FUNCTIONS = Set.of(
            "pg_table_size",
            "pg_relation_size",
            "pg_total_relation_size",
            "pg_database_size",
            "has_load_label",
            "producer_sequence");

    private CallBinder() {}

    static Expression bindCall(Scope scope, FunctionCall call) {
        String name = call.name();
        if (scope.clause().hasOnlyOuterAggregates() && isAggregate(name)) {
            scope.calls().allowCallMarkers();
        }
        if (name.equals("grouping")) {
            return AggregateBinder.bindGrouping(scope, call);
        }
        List<Expression> arguments = bindArguments(scope, call);
        Expression expansion = FunctionRegistry.findKind(name).isEmpty()
                ? SqlFunctionBinder.tryBindCall(scope, call, arguments)
                : null;
        try {
            return expansion != null ? expansion : bindBuiltIn(scope, call, arguments);
        } catch (NyalaException e) {
            Expression body = e.hasKind(ErrorKind.NO_MATCHING_FUNCTION)
                    ? SqlFunctionBinder.tryBindCall(scope, call, arguments)
                    : null;
            if (body == null) {
                throw e;
            }
            return body;
        }
    }

    private static boolean isAggregate(String name) {
        return name.equals("grouping")
                || FunctionRegistry.findKind(name)
                        .filter(kind -> kind != FunctionKind.SCALAR && kind != FunctionKind.SET_RETURNING)
                        .isPresent();
    }

    private static Expression bindBuiltIn(Scope scope, FunctionCall call, List<Expression> arguments) {
        String name = call.name();
        FunctionKind kind = FunctionRegistry.findKind(name).orElse(null);
        if (kind == null) {
            return arguments.size() == 1 && TypeResolver.isTypeName(name) && !hasAggregateClauses(call.options())
                    ? TypeCoercion.buildExplicitCast(
                            arguments.getFirst(), TypeResolver.resolveType(new TypeName(name, call.position())))
                    : FunctionRegistry.resolveCall(name, arguments);
        }
        checkCallSyntax(call, kind);
        if (call.options().window() != null) {
            return WindowBinder.bindWindowCall(
                    scope, call, arguments, call.options().window());
        }
        return switch (kind) {
            case SCALAR -> bindScalar(scope, name, arguments);
            case SET_RETURNING -> bindSetFunction(scope, name, arguments);
            case AGGREGATE, ORDERED_SET_AGGREGATE, WINDOW -> AggregateBinder.bindAggregate(scope, call, arguments);
        };
    }

    /** make_interval is the only function with parameter names. */
    public static List<Expression> bindArguments(Scope scope, FunctionCall call) {
        List<Expression> arguments = bindExpressions(scope, call.arguments());
        List<String> names = call.options().argumentNames();
        if (names.isEmpty()) {
            return arguments;
        } else if (!call.name().equals("make_interval")) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED, "named arguments are not supported for function " + call.name());
        }
        int positionalCount = arguments.size() - names.size();
        List<Expression> ordered = new ArrayList<>(arguments.subList(0, positionalCount));
        while (ordered.size() < MAKE_INTERVAL_PARAMETERS.size()) {
            ordered.add(new Literal(0L, DataType.INTEGER));
        }
        for (int index = 0; index < names.size(); index++) {
            String name = names.get(index);
            int parameterIndex = MAKE_INTERVAL_PARAMETERS.indexOf(name);
            if (parameterIndex < positionalCount || names.indexOf(name) != index) {
                throw new NyalaException(
                        SqlState.UNDEFINED_FUNCTION,
                        "argument \"" + name + "\" of make_interval is unknown or repeated");
            }
            ordered.set(parameterIndex, arguments.get(positionalCount + index));
        }
        return ordered;
    }

    static boolean hasAggregateClauses(CallOptions options) {
        return options.isStar()
                || options.isDistinct()
                || options.ignoresNulls()
                || !options.orderBy().isEmpty()
                || options.filter() != null
                || options.window() != null;
    }

    public static void checkCallSyntax(FunctionCall call, FunctionKind kind) {
        CallOptions options = call.options();
        boolean hasWindow = options.window() != null;
        String problem = switch (kind) {
            case SCALAR, SET_RETURNING ->
                hasAggregateClauses(options) ? "is not an aggregate or window function" : null;
            case ORDERED_SET_AGGREGATE -> options.isWithinGroup() ? null : "requires WITHIN GROUP";
            case WINDOW -> hasWindow || options.isWithinGroup() ? null : "requires an OVER clause";
            case AGGREGATE -> {
                if (options.isWithinGroup()) {
                    yield "is not an ordered-set aggregate, so it cannot have WITHIN GROUP";
                }
                yield call.arguments().isEmpty() && !options.isStar() ? "needs an argument or an asterisk" : null;
            }
        };
        if (problem == null && options.ignoresNulls() && !NULL_IGNORING_FUNCTIONS.contains(call.name())) {
            problem = "does not accept IGNORE NULLS";
        }
        if (problem != null) {
            throw new NyalaException(SqlState.WRONG_OBJECT_TYPE, "function " + call.name() + " " + problem);
        }
    }

    private static Expression bindScalar(Scope scope, String name, List<Expression> arguments) {
        if (name.equals("coalesce") || name.equals("ifnull") || name.equals("if")) {
            ExpressionBinder.rejectSetFunctions(scope, arguments, name.toUpperCase(Locale.ROOT));
            return FunctionRegistry.resolveCall(name, ExpressionBinder.shareGuards(scope, arguments, arguments));
        } else if (CatalogVectors.usesSubscripts(scope, name, arguments)) {
            return CatalogVectors.resolveCall(scope, name, arguments);
        }
        // A function that is defined in terms of others, as nullif and OVERLAPS are, may repeat an argument.
        Expression call = FunctionRegistry.resolveCall(name, arguments);
        if (VIEWER_FUNCTIONS.contains(name)
                && !scope.views().isEmpty()
                && scope.state().readsRows()
                && call instanceof Call viewerCall) {
            // Like a system table, the call shows only what the owners of the enclosing views may see.
            List<Long> ownerIds = scope.views().stream()
                    .map(view -> (long) view.getView().getOwnerId())
                    .toList();
            List<Expression> wrappedArguments = new ArrayList<>(List.of(
                    new Literal(ownerIds, DataType.ofArray(DataType.INTEGER)), new Literal(name, DataType.TEXT)));
            wrappedArguments.addAll(viewerCall.arguments());
            return FunctionRegistry.resolveCall("$call_in_view", wrappedArguments);
        }
        IdentityHashMap<Expression, Integer> useCounts = new IdentityHashMap<>();
        arguments.forEach(argument -> useCounts.put(argument, 0));
        countUses(call, useCounts);
        if (useCounts.values().stream().allMatch(useCount -> useCount <= 1)) {
            return call;
        }
        return FunctionRegistry.resolveCall(
                name,
                arguments.stream()
                        .map(argument -> useCounts.getOrDefault(argument, 0) > 1
                                ? ExpressionBinder.shareOperand(scope, argument)
                                : argument)
                        .toList());
    }

    /** Counts how often each key of useCounts occurs in expression. */
    private static void countUses(Expression expression, IdentityHashMap<Expression, Integer> useCounts) {
        if (useCounts.computeIfPresent(expression, (_, useCount) -> useCount + 1) == null) {
            expression.getChildren().forEach(child -> countUses(child, useCounts));
        }
    }

    /** Returns a call whose output columns have the function's default names. */
    public static SetCall resolveSetCall(Scope scope, String name, List<Expression> arguments) {
        Call call = inferParameterTypes(
                scope,
                CatalogVectors.usesSubscripts(scope, name, arguments)
                        ? FunctionRegistry.resolveSetFunction(
                                "generate_series", CatalogVectors.listSubscriptBounds(scope, arguments))
                        : FunctionRegistry.resolveSetFunction(name, arguments));
        SetFunction function = FunctionRegistry.getSetFunction(
                call.name(), call.arguments().stream().map(Expression::type).toList());
        List<Column> outputs = new ArrayList<>();
        for (String outputName : function.getOutputNames()) {
            outputs.add(
                    scope.allocateColumn(outputName, function.getOutputTypes().get(outputs.size())));
        }
        return new SetCall(call.name(), call.arguments(), outputs);
    }

    private static Expression bindSetFunction(Scope scope, String name, List<Expression> arguments) {
        scope.clause().checkSetFunctionAllowed();
        SetCall call = resolveSetCall(scope, name, arguments);
        Placeholders placeholders = scope.state().getPlaceholders();
        placeholders.addPending(
                new DeferredExpression.SetFunctionCall(call.name(), call.arguments(), call.outputs()),
                scope.calls(),
                List.of(
                        call.name(),
                        call.arguments().stream()
                                .map(placeholders::getCanonicalForm)
                                .toList()));
        return call.outputs().size() == 1
                ? call.outputs().getFirst()
                : FunctionRegistry.buildNamedRow(
                        call.outputs().stream().map(Column::name).toList(), List.copyOf(call.outputs()));
    }

    static @Nullable Expression bindFilter(Scope scope, CallOptions options) {
        return options.filter() == null ? null : bindCondition(scope, options.filter(), "FILTER");
    }

    static List<SortExpression> bindSortItems(Scope scope, List<SortItem> items) {
        List<SortExpression> keys = new ArrayList<>();
        for (SortItem item : items) {
            keys.add(new SortExpression(bindKey(scope, item.expression()), item.isDescending(), item.isNullsFirst()));
        }
        return keys;
    }

    /** Binds an expression by which rows are sorted or partitioned. */
    public static Expression bindKey(Scope scope, SqlExpression syntax) {
        Expression key = scope.resolveUnknown(bindExpression(scope, syntax));
        TypeResolver.checkComparable(key);
        return key;
    }

    /** Returns the implementation of an aggregate or window call that suits its argument types. */
    static Call selectImplementation(Call call) {
        return ApproximateAggregates.selectMixedHash(WideSums.widenArgument(call));
    }

    static Call inferParameterTypes(Scope scope, Call call) {
        return (Call) scope.state().getParameters().inferTypes(call);
    }
}
