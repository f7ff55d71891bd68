package io.nyala.analyzer.expression;

import io.nyala.analyzer.scope.DeferredExpression;
import io.nyala.analyzer.scope.Placeholders;
import io.nyala.analyzer.scope.PlanExpressions;
import io.nyala.analyzer.scope.Scope;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SetCall;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanNode.Values;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds the plan nodes for the subqueries, set-returning functions and shared values of expressions. */
public final class DeferredPlanner {
    private final Scope scope;
    private final Placeholders placeholders;
    private PlanNode plan;

    private DeferredPlanner(Scope scope, PlanNode plan) {
        this.scope = scope;
        this.placeholders = scope.state().getPlaceholders();
        this.plan = plan;
    }

    /** Returns input, extended so that expressions can be evaluated on its rows. */
    public static PlanNode planDeferred(Scope scope, PlanNode input, List<Expression> expressions) {
        if (!scope.state().getPlaceholders().hasPending()) {
            return input;
        }
        DeferredPlanner planner = new DeferredPlanner(scope, input);
        planner.planSetFunctions(expressions, null);
        expressions.forEach(expression -> planner.planExpression(expression, List.of()));
        return planner.plan;
    }

    /** Plans the set-returning calls of expressions, and adds to ordinalities the columns that order their elements. */
    public static PlanNode planNumberedSets(
            Scope scope, PlanNode input, List<Expression> expressions, List<Column> ordinalities) {
        DeferredPlanner planner = new DeferredPlanner(scope, input);
        planner.planSetFunctions(expressions, ordinalities);
        return planner.plan;
    }

    public static PlanNode planFilter(Scope scope, PlanNode input, Expression condition) {
        return condition.equals(Literal.TRUE)
                ? input
                : new Filter(planDeferred(scope, input, List.of(condition)), condition);
    }

    /** Calls of equal nesting depth run in lockstep, innermost first. */
    private void planSetFunctions(List<Expression> expressions, @Nullable List<Column> ordinalities) {
        while (true) {
            List<DeferredExpression.SetFunctionCall> innermostCalls = new ArrayList<>();
            for (Column column : placeholders.getReferencedColumns(expressions)) {
                if (placeholders.findPending(column) instanceof DeferredExpression.SetFunctionCall call
                        && !innermostCalls.contains(call)
                        && !placeholders.containsSetFunction(call.arguments())) {
                    innermostCalls.add(call);
                }
            }
            if (innermostCalls.isEmpty()) {
                return;
            }
            List<SetCall> setCalls = new ArrayList<>();
            for (DeferredExpression.SetFunctionCall call : innermostCalls) {
                placeholders.removePending(call);
                call.arguments().forEach(argument -> planExpression(argument, List.of()));
                setCalls.add(new SetCall(call.name(), call.arguments(), call.outputs()));
            }
            Column ordinality = null;
            if (ordinalities != null) {
                ordinality = scope.allocateColumn("ordinality", DataType.BIGINT);
                ordinalities.add(ordinality);
            }
            plan = new Unnest(plan, setCalls, ordinality);
        }
    }

    /** @param guards the conditions, in evaluation order, under which CASE and COALESCE evaluate expression */
    private void planExpression(Expression expression, List<Expression> guards) {
        switch (expression) {
            case Column column -> planPlaceholder(column, guards);
            case Case node -> {
                List<Expression> remainingGuards = new ArrayList<>(guards);
                for (int index = 0; index < node.conditions().size(); index++) {
                    Expression condition = node.conditions().get(index);
                    planExpression(condition, remainingGuards);
                    remainingGuards.add(condition);
                    planExpression(node.results().get(index), remainingGuards);
                    remainingGuards.set(
                            remainingGuards.size() - 1,
                            new Comparison(ComparisonOperator.DISTINCT, condition, Literal.TRUE));
                }
                planExpression(node.defaultResult(), remainingGuards);
            }
            case Coalesce node -> {
                List<Expression> remainingGuards = new ArrayList<>(guards);
                for (Expression operand : node.operands()) {
                    planExpression(operand, remainingGuards);
                    remainingGuards.add(new IsNull(operand));
                }
            }
            default -> expression.getChildren().forEach(child -> planExpression(child, guards));
        }
    }

    private void planPlaceholder(Column column, List<Expression> guards) {
        DeferredExpression deferred = placeholders.findPending(column);
        if (deferred == null) {
            return;
        }
        placeholders.removePending(deferred);
        deferred.getOperands().forEach(operand -> planExpression(operand, guards));
        switch (deferred) {
            case DeferredExpression.Subquery subquery -> planSubquery(subquery, combineGuards(guards));
            case DeferredExpression.SharedValue shared -> appendColumn(column, shared.value());
            case DeferredExpression.SetFunctionCall call ->
                throw new IllegalStateException(call.name() + " was not planned");
        }
    }

    /**
     * The join runs for every row, but must not fail for a row whose guard is false. Such a row passes NULL to the
     * subquery's expressions that can fail, and matches nothing, so that it raises no cardinality violation.
     */
    private void planSubquery(DeferredExpression.Subquery subquery, Expression guard) {
        PlanNode right = guard == Literal.TRUE ? subquery.plan() : guardOuterReferences(subquery.plan(), guard);
        plan = subquery.kind() == JoinKind.MARK
                ? new DependentJoin(
                        JoinKind.MARK,
                        plan,
                        right,
                        subquery.condition(),
                        subquery.outputs().getFirst())
                : new DependentJoin(JoinKind.SINGLE, plan, right, hasAtMostOneRow(right) ? Literal.TRUE : guard, null);
    }

    private PlanNode guardOuterReferences(PlanNode subquery, Expression guard) {
        Set<Column> inputColumns = Set.copyOf(plan.getOutputColumns());
        Map<Column, Column> guardedColumns = new HashMap<>();
        return PlanExpressions.rewriteExpressions(subquery, expression -> {
            if (!FunctionRegistry.canFail(expression)) {
                return expression;
            }
            for (Column column : Expressions.getColumns(expression)) {
                if (inputColumns.contains(column) && !guardedColumns.containsKey(column)) {
                    Column guardedColumn = scope.allocateColumn(column.name(), column.type());
                    appendColumn(
                            guardedColumn,
                            new Case(List.of(guard), List.of(column), new Literal(null, column.type()), column.type()));
                    guardedColumns.put(column, guardedColumn);
                }
            }
            return Expressions.replaceColumns(expression, guardedColumns);
        });
    }

    private void appendColumn(Column output, Expression value) {
        plan = ProjectionBuilder.appendColumns(plan, Map.of(output, value));
    }

    /** Returns TRUE if a guard is volatile, since a second evaluation could take another branch. */
    private static Expression combineGuards(List<Expression> guards) {
        if (guards.isEmpty() || guards.stream().anyMatch(FunctionRegistry::isVolatile)) {
            return Literal.TRUE;
        }
        List<Expression> failures = guards.stream()
                .<Expression>map(guard -> new Comparison(ComparisonOperator.DISTINCT, guard, Literal.TRUE))
                .toList();
        return guards.size() == 1
                ? guards.getFirst()
                : new Case(failures, Collections.nCopies(guards.size(), Literal.FALSE), Literal.TRUE, DataType.BOOLEAN);
    }

    private static boolean hasAtMostOneRow(PlanNode node) {
        return switch (node) {
            case Aggregate aggregate -> aggregate.keys().isEmpty();
            case Limit limit -> limit.rowCount() <= 1;
            case Values values -> values.rows().size() <= 1;
            case Project project -> hasAtMostOneRow(project.input());
            case Filter filter -> hasAtMostOneRow(filter.input());
            default -> false;
        };
    }
}
