package io.nyala.analyzer;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SetCall;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanTraversal;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Traverses the expressions of the plans that the analyzer builds. Outer references occur nowhere else in a plan. */
final class PlanExpressions {
    private PlanExpressions() {}

    /** Unchanged nodes keep their identity, and the references of a WITH query still share one plan afterwards. */
    static PlanNode rewriteExpressions(PlanNode root, UnaryOperator<Expression> rewriter) {
        return rewriteTree(root, rewriter, new IdentityHashMap<>());
    }

    private static PlanNode rewriteTree(
            PlanNode node, UnaryOperator<Expression> rewriter, IdentityHashMap<PlanNode, PlanNode> results) {
        PlanNode result = results.get(node);
        if (result == null) {
            result = PlanTraversal.rewriteInputs(node, input -> rewriteTree(input, rewriter, results));
            PlanNode rewritten = rewriteNode(result, rewriter);
            result = rewritten.equals(result) ? result : rewritten;
            results.put(node, result);
        }
        return result;
    }

    static Set<Column> getReferencedColumns(PlanNode root) {
        Set<Column> columns = new HashSet<>();
        rewriteExpressions(root, expression -> {
            Expressions.collectColumns(expression, columns);
            return expression;
        });
        return columns;
    }

    /** Values and Expand are absent because the analyzer puts no outer reference in them. */
    private static PlanNode rewriteNode(PlanNode node, UnaryOperator<Expression> rewriter) {
        return switch (node) {
            case Filter filter -> new Filter(filter.input(), rewriter.apply(filter.condition()));
            case Project project ->
                new Project(
                        project.input(),
                        project.outputs(),
                        project.expressions().stream().map(rewriter).toList());
            case Join join ->
                new Join(
                        join.kind(),
                        join.left(),
                        join.right(),
                        join.keys(),
                        rewriter.apply(join.condition()),
                        join.mark());
            case DependentJoin join ->
                new DependentJoin(
                        join.kind(), join.left(), join.right(), rewriter.apply(join.condition()), join.mark());
            case Unnest unnest -> {
                List<SetCall> calls = unnest.calls().stream()
                        .map(call -> new SetCall(
                                call.name(),
                                call.arguments().stream().map(rewriter).toList(),
                                call.outputs()))
                        .toList();
                yield new Unnest(unnest.input(), calls, unnest.ordinality());
            }
            default -> node;
        };
    }
}
