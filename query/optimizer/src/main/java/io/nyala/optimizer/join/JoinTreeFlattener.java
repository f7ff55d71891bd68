package io.nyala.optimizer.join;

import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.Unary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Collects the inputs and conditions of a tree of inner, left, semi and anti joins. */
final class JoinTreeFlattener {
    /** Join ordering is at least quadratic, so a larger tree is ordered in parts of this many joins. */
    private static final int MAX_JOIN_COUNT = 100;

    /** Bounds the factor by which inlining nested projections enlarges an expression. */
    private static final long MAX_GROWTH_FACTOR = 256;

    /**
     * @param kind INNER, or the kind of the join whose right input this is
     * @param conjuncts the condition of that join, unless kind is INNER
     */
    record JoinInput(PlanNode node, JoinKind kind, List<Expression> conjuncts) {}

    final List<JoinInput> inputs = new ArrayList<>();
    /** The conditions of inner joins and filters. */
    final List<Expression> conjuncts = new ArrayList<>();

    private final Map<Column, Expression> projections = new HashMap<>();
    private final UnaryOperator<PlanNode> inputRewriter;
    private int joinCount;

    JoinTreeFlattener(UnaryOperator<PlanNode> inputRewriter) {
        this.inputRewriter = inputRewriter;
    }

    /** Whether node is a join that can be reordered, possibly below filters and projections. */
    static boolean isJoinTree(PlanNode node) {
        boolean isReorderable = switch (node) {
            case Join join ->
                join.keys().isEmpty()
                        && switch (join.kind()) {
                            case INNER, LEFT, SEMI, ANTI -> true;
                            default -> false;
                        };
            case Filter _, Project _ -> isJoinTree(((Unary) node).input());
            default -> false;
        };
        return isReorderable && !NodeExpressions.containsExpression(node, FunctionRegistry::isVolatile);
    }

    void addTree(PlanNode root) {
        addTree(root, 1);
    }

    /** @param outerGrowth the product of the growth factors of the projections above node */
    private void addTree(PlanNode node, long outerGrowth) {
        long growth = node instanceof Project project ? outerGrowth * getGrowthFactor(project) : outerGrowth;
        if (!isJoinTree(node)
                || growth > MAX_GROWTH_FACTOR
                || (node instanceof Join && joinCount++ >= MAX_JOIN_COUNT)) {
            inputs.add(new JoinInput(inputRewriter.apply(node), JoinKind.INNER, List.of()));
            return;
        }
        addTree(node.getInputs().getFirst(), growth);
        switch (node) {
            case Join join
            when join.kind() == JoinKind.INNER -> {
                addTree(join.right(), growth);
                conjuncts.addAll(splitConjuncts(inlineProjections(join.condition())));
            }
            case Join join ->
                inputs.add(new JoinInput(
                        inputRewriter.apply(join.right()),
                        join.kind(),
                        splitConjuncts(inlineProjections(join.condition()))));
            case Filter filter -> conjuncts.addAll(splitConjuncts(inlineProjections(filter.condition())));
            default ->
                Plans.getAssignments((Project) node)
                        .forEach((output, value) -> projections.put(output, inlineProjections(value)));
        }
    }

    /** Rewrites expression in terms of the columns of inputs. */
    Expression inlineProjections(Expression expression) {
        return Expressions.replaceColumns(expression, projections);
    }

    /** Returns the largest number of column references in one expression of project, and at least 1. */
    private static int getGrowthFactor(Project project) {
        int factor = 1;
        for (Expression expression : project.expressions()) {
            factor = Math.max(factor, countReferences(expression));
        }
        return factor;
    }

    private static int countReferences(Expression expression) {
        int count = expression instanceof Column ? 1 : 0;
        for (Expression child : expression.getChildren()) {
            count += countReferences(child);
        }
        return count;
    }
}
