package io.nyala.optimizer.subquery;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.Sort;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A subquery split into an uncorrelated node and the conditions that relate its rows to the outer query. */
record LiftedPredicates(PlanNode node, List<Expression> predicates) {
    /** Returns null if an operator keeps some correlated condition from moving to the top of node. */
    static @Nullable LiftedPredicates liftPredicates(PlanNode node, Set<Column> outerColumns) {
        if (!Correlation.isCorrelated(node, outerColumns)) {
            return new LiftedPredicates(node, List.of());
        }
        return switch (node) {
            case Filter filter -> liftFromFilter(filter, outerColumns);
            case Project project -> liftFromProject(project, outerColumns);
            case Sort sort -> liftPredicates(sort.input(), outerColumns);
            case Join join -> liftFromJoin(join, outerColumns);
            default -> null;
        };
    }

    private static @Nullable LiftedPredicates liftFromFilter(Filter filter, Set<Column> outerColumns) {
        LiftedPredicates input = liftPredicates(filter.input(), outerColumns);
        if (input == null) {
            return null;
        }
        List<Expression> predicates = new ArrayList<>(input.predicates);
        List<Expression> retained = new ArrayList<>();
        for (Expression conjunct : splitConjuncts(filter.condition())) {
            boolean isLifted = Predicates.usesAny(conjunct, outerColumns) || FunctionRegistry.isVolatile(conjunct);
            (isLifted ? predicates : retained).add(conjunct);
        }
        return new LiftedPredicates(Plans.addFilter(input.node, retained), predicates);
    }

    private static @Nullable LiftedPredicates liftFromProject(Project project, Set<Column> outerColumns) {
        if (Correlation.hasOwnReference(project, outerColumns)
                || NodeExpressions.containsExpression(
                        project, value -> Predicates.needsGuard(value) || FunctionRegistry.isVolatile(value))) {
            return null;
        }
        LiftedPredicates input = liftPredicates(project.input(), outerColumns);
        if (input == null) {
            return null;
        }
        Set<Column> usedColumns = Expressions.getColumns(combineConjuncts(input.predicates));
        usedColumns.retainAll(Plans.getOutputSet(input.node));
        Map<Column, Expression> assignments = Plans.getAssignments(project);
        assignments.putAll(Plans.createPassThrough(usedColumns));
        return new LiftedPredicates(Plans.createProject(input.node, assignments), input.predicates);
    }

    private static @Nullable LiftedPredicates liftFromJoin(Join join, Set<Column> outerColumns) {
        LiftedPredicates left = liftPredicates(join.left(), outerColumns);
        LiftedPredicates right = liftPredicates(join.right(), outerColumns);
        // A SINGLE join would report a second match for rows that the lifted predicates exclude.
        if (left == null || right == null || !Plans.isLeftDriven(join.kind()) || join.kind() == JoinKind.SINGLE) {
            return null;
        }
        List<Expression> predicates = Plans.concatenate(left.predicates, right.predicates);
        List<Expression> retained = new ArrayList<>();
        for (Expression conjunct : splitConjuncts(join.condition())) {
            (Predicates.usesAny(conjunct, outerColumns) ? predicates : retained).add(conjunct);
        }
        if (join.kind() != JoinKind.INNER && predicates.size() > left.predicates.size()) {
            return null;
        }
        return new LiftedPredicates(join.withInputs(left.node, right.node, combineConjuncts(retained)), predicates);
    }
}
