package io.nyala.function.expression;

import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Traversals of expression trees. */
public final class Expressions {
    private Expressions() {}

    /** Applies rewriter to every node, operands first. Unchanged subtrees keep their identity. */
    public static Expression rewriteBottomUp(Expression expression, UnaryOperator<Expression> rewriter) {
        if (expression instanceof Column || expression instanceof Literal) {
            return rewriter.apply(expression);
        }
        List<Expression> children = expression.getChildren();
        List<Expression> rewrittenChildren = new ArrayList<>(children.size());
        boolean isChanged = false;
        for (Expression child : children) {
            Expression rewrittenChild = rewriteBottomUp(child, rewriter);
            isChanged |= rewrittenChild != child;
            rewrittenChildren.add(rewrittenChild);
        }
        return rewriter.apply(isChanged ? expression.withChildren(rewrittenChildren) : expression);
    }

    public static Expression replaceColumns(Expression expression, Map<Column, ? extends Expression> replacements) {
        return rewriteBottomUp(
                expression,
                node -> node instanceof Column column
                        ? Objects.requireNonNullElse(replacements.get(column), node)
                        : node);
    }

    /** Returns the referenced columns in order of first use. */
    public static Set<Column> getColumns(Expression expression) {
        Set<Column> columns = new LinkedHashSet<>();
        collectColumns(expression, columns);
        return columns;
    }

    public static void collectColumns(Expression expression, Set<Column> columns) {
        if (expression instanceof Column column) {
            columns.add(column);
            return;
        }
        for (Expression child : expression.getChildren()) {
            collectColumns(child, columns);
        }
    }

    public static int countNodes(Expression expression) {
        int nodeCount = 1;
        for (Expression child : expression.getChildren()) {
            nodeCount += countNodes(child);
        }
        return nodeCount;
    }

    /** Whether a path from expression to a leaf has more than maxDepth nodes. */
    public static boolean exceedsDepth(Expression expression, int maxDepth) {
        return maxDepth == 0 || expression.getChildren().stream().anyMatch(child -> exceedsDepth(child, maxDepth - 1));
    }

    /** Flattens nested ANDs. TRUE has no conjuncts. */
    public static List<Expression> splitConjuncts(Expression condition) {
        if (condition instanceof And and) {
            List<Expression> conjuncts = new ArrayList<>();
            for (Expression operand : and.operands()) {
                conjuncts.addAll(splitConjuncts(operand));
            }
            return List.copyOf(conjuncts);
        }
        return Literal.TRUE.equals(condition) ? List.of() : List.of(condition);
    }

    public static Expression combineConjuncts(List<Expression> conjuncts) {
        return switch (conjuncts.size()) {
            case 0 -> Literal.TRUE;
            case 1 -> conjuncts.getFirst();
            default -> new And(List.copyOf(conjuncts));
        };
    }
}
