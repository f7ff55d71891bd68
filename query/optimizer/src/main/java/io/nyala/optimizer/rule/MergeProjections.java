package io.nyala.optimizer.rule;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanTraversal;
import java.util.HashMap;
import java.util.Map;

/** Combines adjacent projections, unless an expression would be evaluated more or less often. */
public final class MergeProjections implements OptimizerRule {

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root, node -> node instanceof Project project ? mergeProject(project) : node);
    }

    private static PlanNode mergeProject(Project outer) {
        if (!(outer.input() instanceof Project inner)) {
            return outer;
        }
        Map<Column, Expression> assignments = Plans.getAssignments(inner);
        Map<Column, Integer> useCounts = new HashMap<>();
        outer.expressions().forEach(expression -> countUses(expression, useCounts));
        for (Map.Entry<Column, Expression> assignment : assignments.entrySet()) {
            Expression value = assignment.getValue();
            if (!Predicates.isTrivial(value)
                    && (useCounts.getOrDefault(assignment.getKey(), 0) > 1 || FunctionRegistry.isVolatile(value))) {
                return outer;
            }
        }
        return mergeProject(new Project(
                inner.input(),
                outer.outputs(),
                Plans.mapList(outer.expressions(), expression -> Expressions.replaceColumns(expression, assignments))));
    }

    private static void countUses(Expression expression, Map<Column, Integer> useCounts) {
        if (expression instanceof Column column) {
            useCounts.merge(column, 1, Integer::sum);
        }
        for (Expression child : expression.getChildren()) {
            countUses(child, useCounts);
        }
    }
}
