package io.nyala.optimizer.rule;

import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.EvaluationContext;
import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanTraversal;
import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Turns an outer join into an inner one when the operators above it discard its NULL-extended rows. */
public final class SimplifyOuterJoins implements OptimizerRule {
    private final EvaluationContext context;

    public SimplifyOuterJoins(EvaluationContext context) {
        this.context = context;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return rewriteNode(root, Set.of());
    }

    /** @param rejected the columns in which a NULL makes a row of node irrelevant to the result */
    private PlanNode rewriteNode(PlanNode node, Set<Column> rejected) {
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
            case SecurityBarrier barrier when !barrier.permitsAllPruning() -> rewriteInput(barrier, Set.of());
            case Sort _, Unnest _, SecurityBarrier _ -> rewriteInput((Unary) node, rejected);
            default -> PlanTraversal.rewriteInputs(node, this::rewritePlan);
        };
    }

    private PlanNode rewriteInput(Unary node, Set<Column> rejected) {
        return PlanTraversal.replaceInput(node, rewriteNode(node.input(), rejected));
    }

    private PlanNode rewriteJoin(Join join, Set<Column> rejected) {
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
            case SINGLE, ASOF -> addRejected(Set.of(), join.condition());
            default -> matchRejected;
        };
        return new Join(
                kind,
                rewriteNode(join.left(), leftRejected),
                rewriteNode(join.right(), rightRejected),
                join.keys(),
                join.condition(),
                join.mark(),
                join.asofKey());
    }

    private Set<Column> addRejected(Set<Column> rejected, Expression condition) {
        Set<Column> columns = Predicates.getNullRejectedColumns(condition);
        for (Expression conjunct : splitConjuncts(condition)) {
            // A condition such as coalesce(x, 0) > 0 is not strict, so it is evaluated for NULL.
            Set<Column> usedColumns = Expressions.getColumns(conjunct);
            if (usedColumns.size() == 1 && !columns.containsAll(usedColumns)) {
                Column column = usedColumns.iterator().next();
                Expression forNull =
                        Expressions.replaceColumns(conjunct, Map.of(column, new Literal(null, column.type())));
                if (ConstantFolder.foldConstants(forNull, context) instanceof Literal result
                        && !result.equals(Literal.TRUE)) {
                    columns.add(column);
                }
            }
        }
        columns.addAll(rejected);
        return columns;
    }
}
