package io.nyala.analyzer.expression;

import static java.util.Objects.requireNonNull;

import io.nyala.analyzer.scope.DeferredExpression;
import io.nyala.analyzer.scope.Placeholders;
import io.nyala.analyzer.scope.PlanErrors;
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
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SetCall;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Adds the plan nodes for the subqueries, set-returning functions and shared values of expressions. */
public final class DeferredPlanner {
    private final Scope scope;
    private final Placeholders placeholders;
    private final IdentityHashMap<DeferredExpression, List<Expression>> guardsByComputation = new IdentityHashMap<>();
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
        planner.planExpressions(expressions);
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
                planExpressions(call.arguments());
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

    private void planExpressions(List<Expression> expressions) {
        expressions.forEach(expression -> visitColumns(expression, List.of(), this::recordUse));
        expressions.forEach(this::planPlaceholders);
    }

    /** @param guards the conditions, in evaluation order, under which CASE and COALESCE evaluate expression */
    private static void visitColumns(
            Expression expression, List<Expression> guards, BiConsumer<Column, List<Expression>> visitor) {
        switch (expression) {
            case Column column -> visitor.accept(column, guards);
            case Case node -> {
                List<Expression> remainingGuards = new ArrayList<>(guards);
                for (int index = 0; index < node.conditions().size(); index++) {
                    Expression condition = node.conditions().get(index);
                    visitColumns(condition, remainingGuards, visitor);
                    remainingGuards.add(condition);
                    visitColumns(node.results().get(index), remainingGuards, visitor);
                    remainingGuards.set(
                            remainingGuards.size() - 1,
                            new Comparison(ComparisonOperator.DISTINCT, condition, Literal.TRUE));
                }
                visitColumns(node.defaultResult(), remainingGuards, visitor);
            }
            case Coalesce node -> {
                List<Expression> remainingGuards = new ArrayList<>(guards);
                for (Expression operand : node.operands()) {
                    visitColumns(operand, remainingGuards, visitor);
                    remainingGuards.add(new IsNull(operand));
                }
            }
            default -> expression.getChildren().forEach(child -> visitColumns(child, guards, visitor));
        }
    }

    /** A computation with several uses keeps only the guards that they have in common. */
    private void recordUse(Column column, List<Expression> guards) {
        DeferredExpression deferred = placeholders.findPending(column);
        if (deferred == null) {
            return;
        }
        List<Expression> formerGuards = guardsByComputation.get(deferred);
        int commonCount = formerGuards == null ? guards.size() : countCommonGuards(formerGuards, guards);
        if (formerGuards == null || commonCount < formerGuards.size()) {
            List<Expression> commonGuards = List.copyOf(guards.subList(0, commonCount));
            guardsByComputation.put(deferred, commonGuards);
            deferred.getOperands().forEach(operand -> visitColumns(operand, commonGuards, this::recordUse));
        }
    }

    private static int countCommonGuards(List<Expression> left, List<Expression> right) {
        int count = 0;
        while (count < Math.min(left.size(), right.size()) && left.get(count).equals(right.get(count))) {
            count++;
        }
        return count;
    }

    private void planPlaceholders(Expression expression) {
        visitColumns(expression, List.of(), (column, _) -> planPlaceholder(column));
    }

    private void planPlaceholder(Column column) {
        DeferredExpression deferred = placeholders.findPending(column);
        if (deferred == null) {
            return;
        }
        placeholders.removePending(deferred);
        deferred.getOperands().forEach(this::planPlaceholders);
        Expression guard = combineGuards(requireNonNull(guardsByComputation.get(deferred)));
        switch (deferred) {
            case DeferredExpression.Subquery subquery -> planSubquery(subquery, guard);
            case DeferredExpression.SharedValue shared -> appendColumn(column, guardValue(shared.value(), guard));
            case DeferredExpression.SetFunctionCall call ->
                throw new IllegalStateException(call.name() + " was not planned");
        }
    }

    /** The subquery must not fail for a row whose guard is false. Such a row raises no cardinality violation either. */
    private void planSubquery(DeferredExpression.Subquery subquery, Expression guard) {
        PlanNode right = subquery.plan();
        boolean isMark = subquery.kind() == JoinKind.MARK;
        Expression condition = isMark || PlanErrors.hasAtMostOneRow(right) ? subquery.condition() : guard;
        if (!guard.equals(Literal.TRUE)) {
            Column isAdmitted = scope.allocateColumn("guard", DataType.BOOLEAN);
            appendColumn(isAdmitted, guard);
            if (isMark) {
                condition = guardOperands(condition, Set.copyOf(right.getOutputColumns()), isAdmitted);
            }
            if (PlanExpressions.hasOuterReferences(right)) {
                if (new PlanErrors(scope).canFailAnywhere(right)) {
                    condition = Expressions.combineConjuncts(
                            condition.equals(Literal.TRUE) || !isMark
                                    ? List.of(isAdmitted)
                                    : List.of(isAdmitted, condition));
                }
            } else if (!isMark) {
                right = guardSelectList(right, isAdmitted);
            }
        }
        plan = new DependentJoin(
                subquery.kind(),
                plan,
                right,
                condition,
                isMark ? subquery.outputs().getFirst() : null);
    }

    /** An uncorrelated subquery runs once in any case. Only its select list can be evaluated for the admitted rows alone. */
    private static PlanNode guardSelectList(PlanNode subquery, Column guard) {
        return subquery instanceof Project project
                        && project.expressions().stream().noneMatch(FunctionRegistry::isVolatile)
                ? ExpressionRewrites.rewriteExpressions(
                        project, value -> FunctionRegistry.canFail(value) ? guardValue(value, guard) : value)
                : subquery;
    }

    /**
     * Makes the operands of comparison that can fail NULL for an excluded row, except for those that are computed from
     * subqueryColumns alone. It keeps its form, for the join keys.
     */
    private Expression guardOperands(Expression comparison, Set<Column> subqueryColumns, Column guard) {
        if (!FunctionRegistry.canFail(comparison)) {
            return comparison;
        } else if (comparison instanceof Expression.Condition) {
            return comparison.withChildren(comparison.getChildren().stream()
                    .map(child -> guardOperands(child, subqueryColumns, guard))
                    .toList());
        }
        Set<Column> columns = Expressions.getColumns(comparison);
        boolean needsGuard = columns.isEmpty()
                ? new PlanErrors(scope).canFailAfterFolding(comparison)
                : !subqueryColumns.containsAll(columns);
        return needsGuard ? guardValue(comparison, guard) : comparison;
    }

    private static Expression guardValue(Expression value, Expression guard) {
        return guard.equals(Literal.TRUE)
                ? value
                : new Case(List.of(guard), List.of(value), new Literal(null, value.type()), value.type());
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
}
