package io.nyala.analyzer.scope;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Traverses the expressions of the plans that the analyzer builds. */
public final class PlanExpressions {
    private PlanExpressions() {}

    /** Unchanged nodes keep their identity, and the references of a WITH query still share one plan afterwards. */
    public static PlanNode rewriteExpressions(PlanNode root, UnaryOperator<Expression> rewriter) {
        return rewriteExpressions(root, (_, expression) -> rewriter.apply(expression));
    }

    /** @param rewriter also receives the node that has the expression */
    public static PlanNode rewriteExpressions(PlanNode root, BiFunction<PlanNode, Expression, Expression> rewriter) {
        return rewriteTree(root, rewriter, new IdentityHashMap<>());
    }

    private static PlanNode rewriteTree(
            PlanNode node,
            BiFunction<PlanNode, Expression, Expression> rewriter,
            IdentityHashMap<PlanNode, PlanNode> results) {
        PlanNode result = results.get(node);
        if (result == null) {
            result = PlanTraversal.rewriteInputs(node, input -> rewriteTree(input, rewriter, results));
            PlanNode rewritten =
                    ExpressionRewrites.rewriteExpressions(result, expression -> rewriter.apply(node, expression));
            result = rewritten.equals(result) ? result : rewritten;
            results.put(node, result);
        }
        return result;
    }

    /** Whether root refers to a column of an enclosing query. */
    public static boolean hasOuterReferences(PlanNode root) {
        Set<Column> columns = getReferencedColumns(root);
        PlanTraversal.visitNodes(root, node -> node.getOutputColumns().forEach(columns::remove));
        return !columns.isEmpty();
    }

    public static Set<Column> getReferencedColumns(PlanNode root) {
        Set<Column> columns = new HashSet<>();
        rewriteExpressions(root, expression -> {
            Expressions.collectColumns(expression, columns);
            return expression;
        });
        return columns;
    }
}
