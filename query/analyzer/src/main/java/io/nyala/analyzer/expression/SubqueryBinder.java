package io.nyala.analyzer.expression;

import static io.nyala.analyzer.scope.Errors.createError;

import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.DeferredExpression;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.Scope;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.parser.ast.SqlExpression.ScalarSubquery;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.vector.type.DataType;
import java.util.List;

/** Binds the subqueries of expressions to placeholder columns. */
final class SubqueryBinder {
    private SubqueryBinder() {}

    /** Returns the columns of the only row of subquery, which must have columnCount of them. */
    static List<Column> bindScalar(Scope scope, ScalarSubquery subquery, int columnCount) {
        QueryPlan plan = analyzeSubquery(scope, subquery);
        if (columnCount == 1 && plan.outputs().size() != 1) {
            throw createError(SqlState.SYNTAX_ERROR, subquery.position(), "subquery must return only one column");
        }
        checkColumnCount(plan, columnCount);
        DeferredExpression deferred =
                new DeferredExpression.Subquery(JoinKind.SINGLE, plan.root(), Literal.TRUE, plan.getColumns());
        scope.state().getPlaceholders().addPending(deferred, scope.calls(), List.of(subquery.text()));
        return deferred.outputs();
    }

    static Expression bindExists(Scope scope, ScalarSubquery subquery) {
        PlanNode plan = analyzeSubquery(scope, subquery).root();
        return addMark(scope, plan, Literal.TRUE, List.of("exists", subquery.text()));
    }

    /** Returns the three-valued OR, over the rows of subquery, of "left symbol row", or of its negation. */
    static Expression bindAny(
            Scope scope, ScalarSubquery subquery, List<Expression> left, String symbol, boolean isNegated) {
        QueryPlan plan = analyzeSubquery(scope, subquery);
        checkColumnCount(plan, left.size());
        Expression comparison =
                scope.state().getParameters().inferTypes(PredicateBinder.compareRows(symbol, left, plan.getColumns()));
        List<Expression> canonicalLeft = left.stream()
                .map(scope.state().getPlaceholders()::getCanonicalForm)
                .toList();
        return addMark(
                scope,
                plan.root(),
                isNegated ? new Not(comparison) : comparison,
                List.of(symbol, isNegated, canonicalLeft, subquery.text()));
    }

    /** Lowers ARRAY(subquery) to array_agg, to which the optimizer gives the subquery's order. */
    static Expression bindArray(Scope scope, ScalarSubquery subquery) {
        QueryPlan plan = analyzeSubquery(scope, subquery);
        checkColumnCount(plan, 1);
        Call call = FunctionRegistry.resolveAggregate("array_agg", List.copyOf(plan.getColumns()));
        ProjectionBuilder projection = new ProjectionBuilder(scope, plan.root());
        List<Column> arguments = projection.addAllShared(call.arguments());

        List<Column> outputs = List.of(scope.allocateColumn("array", call.type()));
        AggregateCall aggregateCall =
                new AggregateCall(call.name(), arguments, null, false, List.of(), List.of(), outputs);
        PlanNode aggregate =
                new Aggregate(projection.buildPlan(), List.of(), List.of(aggregateCall), AggregateStep.SINGLE);
        scope.state()
                .getPlaceholders()
                .addPending(
                        new DeferredExpression.Subquery(JoinKind.SINGLE, aggregate, Literal.TRUE, outputs),
                        scope.calls(),
                        List.of("array", subquery.text()));
        return new Coalesce(List.of(outputs.getFirst(), new Literal(List.of(), call.type())), call.type());
    }

    private static QueryPlan analyzeSubquery(Scope scope, ScalarSubquery subquery) {
        if (scope.clause() == Clause.CONSTANT) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "cannot use a subquery in a constant expression");
        } else if (scope.clause() == Clause.FUNCTION_BODY) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "cannot use a subquery in the body of a function");
        }
        return scope.state().getSubqueryAnalyzer().analyzeQuery(scope, subquery.query());
    }

    private static Column addMark(Scope scope, PlanNode plan, Expression condition, List<?> signature) {
        Column mark = scope.allocateColumn("match", DataType.BOOLEAN);
        scope.state()
                .getPlaceholders()
                .addPending(
                        new DeferredExpression.Subquery(JoinKind.MARK, plan, condition, List.of(mark)),
                        scope.calls(),
                        signature);
        return mark;
    }

    private static void checkColumnCount(QueryPlan plan, int expectedCount) {
        if (plan.outputs().size() != expectedCount) {
            throw new NyalaException(
                    SqlState.SYNTAX_ERROR,
                    "subquery has too " + (plan.outputs().size() > expectedCount ? "many" : "few") + " columns");
        }
    }
}
