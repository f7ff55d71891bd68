package io.nyala.analyzer.expression;

import static io.nyala.analyzer.expression.ExpressionBinder.bindExpressions;
import static java.util.Objects.requireNonNull;

import io.nyala.analyzer.scope.Placeholders;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.SelectCalls.PendingAggregate;
import io.nyala.analyzer.scope.SelectCalls.PendingGrouping;
import io.nyala.analyzer.scope.SelectCalls.SortExpression;
import io.nyala.analyzer.scope.TypeResolver;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.CoercionContext;
import io.nyala.function.FunctionKind;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.function.type.Padding;
import io.nyala.parser.ast.SqlExpression.CallOptions;
import io.nyala.parser.ast.SqlExpression.FunctionCall;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Binds aggregate and GROUPING calls, and adds each to the query level that it belongs to. */
final class AggregateBinder {
    private static final int MAX_GROUPING_ARGUMENTS = 31;

    private AggregateBinder() {}

    static Expression bindAggregate(Scope scope, FunctionCall syntax, List<Expression> boundArguments) {
        CallOptions options = syntax.options();
        List<SortExpression> orderBy = CallBinder.bindSortItems(scope, options.orderBy());
        Expression filter = CallBinder.bindFilter(scope, options);
        List<Expression> inputs = new ArrayList<>(options.isWithinGroup() ? List.of() : boundArguments);
        orderBy.forEach(key -> inputs.add(key.value()));
        if (filter != null) {
            inputs.add(filter);
        }
        Scope owner = findOwner(scope, inputs);
        List<Expression> arguments =
                options.isWithinGroup() ? bindDirectArguments(scope, owner, boundArguments) : boundArguments;
        if (FunctionRegistry.findKind(syntax.name()).orElseThrow() == FunctionKind.WINDOW) {

            List<SortExpression> keys = orderBy.stream()
                    .map(key -> key.withValue(ExpressionBinder.shareOperand(scope, key.value())))
                    .toList();
            Expression sharedFilter = filter == null ? null : ExpressionBinder.shareOperand(scope, filter);
            return HypotheticalRanks.buildRank(syntax.name(), arguments, keys, (condition, distinctKeys) -> {
                Expression rowFilter = sharedFilter == null ? condition : new And(List.of(sharedFilter, condition));
                Call count = FunctionRegistry.resolveAggregate("count", distinctKeys);
                return owner.calls()
                        .addAggregate(
                                new PendingAggregate(
                                        count,
                                        scope.state().getParameters().inferTypes(rowFilter),
                                        !distinctKeys.isEmpty(),
                                        List.of()),
                                scope.allocateColumn(syntax.name(), count.type()),
                                scope.state().getPlaceholders());
            });
        }
        Call call;
        if (options.isWithinGroup()) {
            call = resolveOrderedSet(scope, syntax.name(), arguments, orderBy);
            orderBy = List.of();
        } else {
            call = FunctionRegistry.resolveAggregate(syntax.name(), arguments);
        }
        call = CallBinder.selectImplementation(CallBinder.inferParameterTypes(scope, call));
        if (options.isDistinct()) {
            orderBy = matchDistinctOrder(scope, arguments, call, orderBy);
            call = removeDistinctPadding(call);
        }
        return owner.calls()
                .addAggregate(
                        new PendingAggregate(call, filter, options.isDistinct(), orderBy),
                        scope.allocateColumn(syntax.name(), call.type()),
                        scope.state().getPlaceholders());
    }

    /** Replaces each argument that uses a column by one that AggregationPlanner computes per group. */
    private static List<Expression> bindDirectArguments(Scope scope, Scope owner, List<Expression> arguments) {
        checkNoNestedCalls(scope, owner, arguments);
        if (arguments.stream().anyMatch(FunctionRegistry::isVolatile)) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "a volatile direct argument of WITHIN GROUP is not supported")
                    .withHint("Compute the argument in a subquery.");
        }
        Set<Column> columns = scope.state().getPlaceholders().getReferencedColumns(arguments);
        for (Scope level = scope; level.calls() != owner.calls(); level = requireNonNull(level.parent())) {
            if (!Collections.disjoint(level.namespace().getColumns(), columns)
                    || level.calls().containsAggregate(columns)) {
                throw new NyalaException(
                        SqlState.GROUPING_ERROR,
                        "outer-level aggregate cannot contain a lower-level variable in its direct arguments");
            }
        }
        return arguments.stream()
                .map(argument -> argument.type().kind() == TypeKind.UNKNOWN
                                || Expressions.getColumns(argument).isEmpty()
                        ? argument
                        : owner.calls().addDirectArgument(argument, scope.allocateColumn("argument", argument.type())))
                .toList();
    }

    private static Call resolveOrderedSet(
            Scope scope, String name, List<Expression> directArguments, List<SortExpression> orderBy) {
        if (orderBy.size() != 1) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED, "WITHIN GROUP with more than one sort key is not supported");
        }

        SortExpression key = orderBy.getFirst();
        // An untyped fraction is one value, not an array of them.
        List<Expression> fractions = directArguments.stream()
                .map(argument -> argument.type().kind() == TypeKind.UNKNOWN
                        ? scope.coerceExpression(argument, DataType.DOUBLE, CoercionContext.IMPLICIT)
                        : argument)
                .toList();
        return FunctionRegistry.resolveOrderedSetAggregate(name, fractions, key.value(), key.isDescending());
    }

    /** Values that differ only in their padding count once. They do not affect min and max. */
    private static Call removeDistinctPadding(Call call) {
        if (call.name().equals("count")) {
            return new Call(
                    call.name(),
                    call.arguments().stream().map(Padding::removePadding).toList(),
                    call.type());
        } else if (!call.name().equals("min") && !call.name().equals("max")) {
            call.arguments().forEach(argument -> TypeResolver.rejectPadding(argument, "DISTINCT in " + call.name()));
        }
        return call;
    }

    /** Returns orderBy in terms of the coerced arguments, since DISTINCT keeps only those. */
    private static List<SortExpression> matchDistinctOrder(
            Scope scope, List<Expression> arguments, Call call, List<SortExpression> orderBy) {
        call.arguments().forEach(TypeResolver::checkComparable);
        Placeholders placeholders = scope.state().getPlaceholders();
        List<Expression> canonicalArguments =
                arguments.stream().map(placeholders::getCanonicalForm).toList();
        List<SortExpression> keys = new ArrayList<>();
        for (SortExpression key : orderBy) {
            int index = canonicalArguments.indexOf(placeholders.getCanonicalForm(key.value()));
            if (index < 0) {
                throw new NyalaException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
            }
            keys.add(key.withValue(call.arguments().get(index)));
        }
        return keys;
    }

    static Expression bindGrouping(Scope scope, FunctionCall call) {
        if (call.arguments().isEmpty() || CallBinder.hasAggregateClauses(call.options())) {
            throw new NyalaException(SqlState.SYNTAX_ERROR, "GROUPING takes a list of expressions");
        } else if (call.arguments().size() > MAX_GROUPING_ARGUMENTS) {
            throw new NyalaException(SqlState.PROGRAM_LIMIT_EXCEEDED, "GROUPING must have fewer than 32 arguments");
        }
        List<Expression> arguments = bindExpressions(scope, call.arguments());
        return findOwner(scope, arguments)
                .calls()
                .addGrouping(
                        new PendingGrouping(arguments, call.position()),
                        scope.allocateColumn("grouping", DataType.INTEGER));
    }

    /** An aggregate belongs to the innermost query whose columns it uses, which can be an enclosing one. */
    private static Scope findOwner(Scope scope, List<Expression> inputs) {
        Scope owner = scope;
        if (scope.hasOuterColumns()) {
            Set<Column> columns = scope.state().getPlaceholders().getReferencedColumns(inputs);
            owner = Stream.iterate(scope, Objects::nonNull, Scope::parent)
                    .filter(level -> !Collections.disjoint(level.namespace().getColumns(), columns)
                            || level.calls().containsAggregate(columns))
                    .findFirst()
                    .orElse(scope);
        }
        owner.clause().checkAggregateAllowed();
        checkNoNestedCalls(scope, owner, inputs);
        return owner;
    }

    private static void checkNoNestedCalls(Scope scope, Scope owner, List<Expression> inputs) {
        Set<Column> columns = scope.state().getPlaceholders().getReferencedColumns(inputs);
        if (owner.calls().containsAggregate(columns)) {
            throw new NyalaException(SqlState.GROUPING_ERROR, "aggregate function calls cannot be nested");
        } else if (scope.calls().containsWindow(columns)) {
            throw new NyalaException(
                    SqlState.GROUPING_ERROR, "aggregate function calls cannot contain window function calls");
        }
        ExpressionBinder.rejectSetFunctions(scope, inputs, "aggregate function calls");
    }
}
