package io.nyala.analyzer.query;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.analyzer.expression.ProjectionBuilder;
import io.nyala.analyzer.scope.Scope;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.AsofKey;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Plans ASOF JOIN. The condition has one inequality between the inputs, equalities, and conditions on one input. */
final class AsofJoinPlanner {
    private final Set<Column> leftColumns;
    private final Set<Column> rightColumns;
    private final List<Expression> rightConjuncts = new ArrayList<>();
    private final List<Expression> joinConjuncts = new ArrayList<>();
    private final List<Comparison> inequalities = new ArrayList<>();

    private AsofJoinPlanner(PlanNode left, PlanNode right) {
        leftColumns = Set.copyOf(left.getOutputColumns());
        rightColumns = Set.copyOf(right.getOutputColumns());
    }

    /** Returns the condition of ASOF JOIN ... USING, whose last column is compared by >=. */
    static Expression replaceLastEquality(Expression usingCondition) {
        List<Expression> conjuncts = new ArrayList<>(splitConjuncts(usingCondition));
        Comparison last = (Comparison) conjuncts.removeLast();
        conjuncts.add(new Comparison(ComparisonOperator.GREATER_OR_EQUAL, last.left(), last.right()));
        return combineConjuncts(conjuncts);
    }

    static PlanNode planJoin(Scope scope, JoinKind kind, PlanNode left, PlanNode right, Expression condition) {
        if (kind != JoinKind.INNER && kind != JoinKind.LEFT) {
            throw createUnsupportedError("ASOF " + kind + " JOIN");
        }
        AsofJoinPlanner planner = new AsofJoinPlanner(left, right);
        splitConjuncts(condition).forEach(planner::addConjunct);
        if (planner.inequalities.size() != 1) {
            throw new NyalaException(
                    SqlState.SYNTAX_ERROR,
                    "the condition of ASOF JOIN must have exactly one inequality between its inputs, and has "
                            + planner.inequalities.size());
        }
        Comparison inequality = planner.inequalities.getFirst();
        ProjectionBuilder leftProjection = new ProjectionBuilder(scope, left);
        ProjectionBuilder rightProjection = new ProjectionBuilder(
                scope,
                planner.rightConjuncts.isEmpty() ? right : new Filter(right, combineConjuncts(planner.rightConjuncts)));
        for (ProjectionBuilder projection : List.of(leftProjection, rightProjection)) {
            projection.keepInputColumns();
        }
        AsofKey key = new AsofKey(
                leftProjection.addShared(inequality.left()),
                inequality.operator(),
                rightProjection.addShared(inequality.right()));
        PlanNode join = new Join(
                JoinKind.ASOF,
                leftProjection.buildPlan(),
                rightProjection.buildPlan(),
                List.of(),
                combineConjuncts(planner.joinConjuncts),
                null,
                key);
        return kind == JoinKind.LEFT ? join : new Filter(join, new Expression.Not(new Expression.IsNull(key.right())));
    }

    static NyalaException createUnsupportedError(String feature) {
        return new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported")
                .withHint("Use a LATERAL subquery with ORDER BY and LIMIT 1.");
    }

    private void addConjunct(Expression conjunct) {
        if (FunctionRegistry.isVolatile(conjunct)) {
            throw createUnsupportedError("a volatile function in the condition of ASOF JOIN");
        }
        if (!usesAny(conjunct, rightColumns)) {
            joinConjuncts.add(conjunct);
        } else if (!usesAny(conjunct, leftColumns)) {
            rightConjuncts.add(conjunct);
        } else {
            addComparison(conjunct);
        }
    }

    private void addComparison(Expression conjunct) {
        if (conjunct instanceof Comparison written) {
            Comparison comparison = usesAny(written.left(), rightColumns)
                    ? new Comparison(written.operator().swapOperands(), written.right(), written.left())
                    : written;
            ComparisonOperator operator = comparison.operator();
            // An operand of the right input with a column of an enclosing query could not become a hash key.
            if (!usesAny(comparison.left(), rightColumns)
                    && rightColumns.containsAll(Expressions.getColumns(comparison.right()))) {
                if (AsofKey.isInequality(operator)) {
                    inequalities.add(comparison);
                    return;
                } else if (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_DISTINCT) {
                    joinConjuncts.add(comparison);
                    return;
                }
            }
        }
        throw createUnsupportedError(
                "a condition on both inputs of ASOF JOIN that does not compare a value of each by =, <, <=, > or >=");
    }

    private static boolean usesAny(Expression expression, Set<Column> columns) {
        return !Collections.disjoint(Expressions.getColumns(expression), columns);
    }
}
