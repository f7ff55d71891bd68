package io.nyala.optimizer.rule;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanTraversal;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/** Turns an outer join into an inner one when the operators above it discard its NULL-extended rows. */
public final class SimplifyOuterJoins {
    private SimplifyOuterJoins() {}

    public static PlanNode rewritePlan(PlanNode root) {
        return rewriteNode(root, Set.of());
    }

    /** @param rejected the columns in which a NULL makes a row of node irrelevant to the result */
    private static PlanNode rewriteNode(PlanNode node, Set<Column> rejected) {
        return switch (node) {
            case Join join -> rewriteJoin(join, rejected);
            case Filter filter -> rewriteInput(filter, addRejected(rejected, filter.condition()));
            case Project project -> {
                Set<Column> inputRejected = new HashSet<>();
                Plans.getAssignments(project).forEach((output, expression) -> {
                    if (rejected.contains(output)) {
                        inputRejected.addAll(Predicates.getStrictColumns(expression));
                    }
                });
                yield rewriteInput(project, inputRejected);
            }
            case Aggregate aggregate ->
                rewriteInput(aggregate, new HashSet<>(Plans.filterList(aggregate.keys(), rejected::contains)));
            case Sort _, Unnest _ -> rewriteInput((Unary) node, rejected);
            default -> PlanTraversal.rewriteInputs(node, SimplifyOuterJoins::rewritePlan);
        };
    }

    private static PlanNode rewriteInput(Unary node, Set<Column> rejected) {
        return PlanTraversal.replaceInput(node, rewriteNode(node.input(), rejected));
    }

    private static PlanNode rewriteJoin(Join join, Set<Column> rejected) {
        JoinKind kind = join.kind();
        if (kind == JoinKind.LEFT || kind == JoinKind.RIGHT || kind == JoinKind.FULL) {
            boolean keepsLeft = kind != JoinKind.RIGHT
                    && Collections.disjoint(rejected, join.right().getOutputColumns());
            boolean keepsRight = kind != JoinKind.LEFT
                    && Collections.disjoint(rejected, join.left().getOutputColumns());
            if (keepsLeft) {
                kind = keepsRight ? JoinKind.FULL : JoinKind.LEFT;
            } else {
                kind = keepsRight ? JoinKind.RIGHT : JoinKind.INNER;
            }
        }
        Set<Column> matchRejected = addRejected(rejected, join.condition());
        Set<Column> leftRejected = switch (kind) {
            case INNER, SEMI, RIGHT -> matchRejected;
            default -> rejected;
        };
        Set<Column> rightRejected = switch (kind) {
            case RIGHT, FULL -> rejected;
            case SINGLE -> addRejected(Set.of(), join.condition());
            default -> matchRejected;
        };
        return new Join(
                kind,
                rewriteNode(join.left(), leftRejected),
                rewriteNode(join.right(), rightRejected),
                join.keys(),
                join.condition(),
                join.mark());
    }

    private static Set<Column> addRejected(Set<Column> rejected, Expression condition) {
        Set<Column> columns = Predicates.getNullRejectedColumns(condition);
        columns.addAll(rejected);
        return columns;
    }
}
