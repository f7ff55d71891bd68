package io.nyala.optimizer.subquery;

import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import java.util.LinkedHashSet;
import java.util.Set;

/** Finds the references of a subquery to the columns of its outer query. */
final class Correlation {
    private Correlation() {}

    /** Returns those of outerColumns that root refers to, in order of first use. */
    static Set<Column> findReferences(PlanNode root, Set<Column> outerColumns) {
        Set<Column> columns = new LinkedHashSet<>();
        PlanTraversal.visitNodes(root, node -> NodeExpressions.collectUsedColumns(node, columns));
        columns.retainAll(outerColumns);
        return columns;
    }

    static boolean isCorrelated(PlanNode root, Set<Column> outerColumns) {
        return PlanTraversal.containsNode(root, node -> hasOwnReference(node, outerColumns));
    }

    /** Whether the expressions of node, not counting its inputs, refer to outerColumns. */
    static boolean hasOwnReference(PlanNode node, Set<Column> outerColumns) {
        return NodeExpressions.containsExpression(node, expression -> Predicates.usesAny(expression, outerColumns));
    }
}
