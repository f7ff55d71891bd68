package io.nyala.optimizer.subquery;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionCatalog;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanTraversal;
import java.util.List;
import java.util.Set;

/**
 * Makes each volatile call of a correlated operator refer to an outer column itself. The operator must run once per outer
 * row, also after other rules have pruned or folded its remaining outer references.
 */
public final class CorrelateVolatileCalls implements OptimizerRule {
    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root,
                node -> node instanceof DependentJoin join
                        ? PlanTraversal.replaceInputs(
                                join,
                                List.of(join.left(), correlatePlan(join.right(), Plans.getOutputSet(join.left()))))
                        : node);
    }

    private static PlanNode correlatePlan(PlanNode subquery, Set<Column> outerColumns) {
        return PlanTraversal.rewriteBottomUp(subquery, node -> {
            Set<Column> references = NodeExpressions.containsExpression(node, FunctionRegistry::isVolatile)
                    ? Correlation.findReferences(node, outerColumns)
                    : Set.of();
            return references.isEmpty()
                    ? node
                    : ExpressionRewrites.rewriteExpressions(
                            node,
                            expression -> correlateCalls(
                                    expression, references.iterator().next()));
        });
    }

    private static Expression correlateCalls(Expression root, Column outerColumn) {
        return Expressions.rewriteBottomUp(
                root,
                expression -> expression instanceof Call call
                                && FunctionCatalog.getDeclaration(call).isVolatile()
                        ? new Case(List.of(new IsNull(outerColumn)), List.of(call), call, call.type())
                        : expression);
    }
}
