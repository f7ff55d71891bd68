package io.nyala.optimizer.rule;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;
import static io.nyala.optimizer.tree.Plans.concatenate;

import io.nyala.function.EvaluationContext;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.VirtualScan;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Moves each conjunct as far toward the scans as its columns allow, and turns a filtered MARK join into a SEMI or ANTI
 * join. Volatile and correlated conjuncts stay where they are. Conjuncts from lower nodes come first in a merged
 * condition, so that they still guard the later ones.
 */
public final class PushPredicates implements OptimizerRule {
    private final ExpressionSimplifier simplifier;

    public PushPredicates(EvaluationContext context) {
        simplifier = new ExpressionSimplifier(context);
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return pushConjuncts(root, List.of());
    }

    /** @param conjuncts deterministic conditions on the outputs of node */
    private PlanNode pushConjuncts(PlanNode node, List<Expression> conjuncts) {
        if (conjuncts.contains(Literal.FALSE) && !PlanProperties.readsWorkTable(node)) {
            return Plans.createEmpty(node.getOutputColumns());
        }
        return switch (node) {
            case Filter filter ->
                pushMovable(filter.input(), concatenate(splitConjuncts(filter.condition()), conjuncts));
            // InferPredicates copies the leakproof conjuncts to the scans below.
            case SecurityBarrier barrier ->
                Plans.addFilter(PlanTraversal.replaceInput(barrier, rewritePlan(barrier.input())), conjuncts);
            case Unary unary -> pushThroughUnary(unary, conjuncts);
            case TableScan scan -> pushIntoScan(scan, conjuncts);
            case VirtualScan scan ->
                Plans.addFilter(
                        new VirtualScan(
                                scan.table(), scan.outputs(), scan.columnIndexes(), combineConjuncts(conjuncts)),
                        conjuncts);
            case Join join ->
                pushThroughJoin(
                        join.kind() == JoinKind.RIGHT ? Plans.swapInputs(join) : pushScalarSubquery(join, conjuncts),
                        conjuncts);
            case DependentJoin join -> {
                List<Expression> remaining = new ArrayList<>(conjuncts);
                PlanNode left = pushConjuncts(join.left(), removeMovable(remaining, join.left()));
                yield Plans.addFilter(
                        PlanTraversal.replaceInputs(join, List.of(left, rewritePlan(join.right()))), remaining);
            }
            case UnionAll union -> pushThroughUnion(union, conjuncts);
            default -> Plans.addFilter(PlanTraversal.rewriteInputs(node, this::rewritePlan), conjuncts);
        };
    }

    /** Applies any conjuncts to node, and pushes the movable ones. */
    private PlanNode pushMovable(PlanNode node, List<Expression> conjuncts) {
        List<Expression> remaining = new ArrayList<>(conjuncts);
        return Plans.addFilter(pushConjuncts(node, removeMovable(remaining, node)), remaining);
    }

    /** Removes from conjuncts, and returns, the deterministic ones that use only outputs of node. */
    private static List<Expression> removeMovable(List<Expression> conjuncts, PlanNode node) {
        if (conjuncts.isEmpty()) {
            return List.of();
        }
        Set<Column> columns = Plans.getOutputSet(node);
        List<Expression> movable = new ArrayList<>();
        conjuncts.removeIf(conjunct -> Predicates.usesOnly(conjunct, columns)
                && !FunctionRegistry.isVolatile(conjunct)
                && movable.add(conjunct));
        return movable;
    }

    private PlanNode pushThroughUnary(Unary node, List<Expression> conjuncts) {
        if (conjuncts.isEmpty()) {
            return PlanTraversal.replaceInput(node, rewritePlan(node.input()));
        }
        PredicateTransfer transfer = new PredicateTransfer(node);
        List<Expression> pushed = new ArrayList<>();
        List<Expression> remaining = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            Expression transferred = transfer.transferConjunct(conjunct);
            if (transferred == null) {
                remaining.add(conjunct);
            } else if (transferred == conjunct) {
                pushed.add(conjunct);
            } else {
                pushed.addAll(splitConjuncts(simplifier.simplifyCondition(transferred)));
            }
        }
        return Plans.addFilter(PlanTraversal.replaceInput(node, pushMovable(node.input(), pushed)), remaining);
    }

    private static PlanNode pushIntoScan(TableScan scan, List<Expression> conjuncts) {
        List<Expression> pushed = new ArrayList<>(splitConjuncts(scan.filter()));
        List<Expression> remaining = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            (FunctionRegistry.requiresCoordinator(conjunct) ? remaining : pushed).add(conjunct);
        }
        Expression filter = combineConjuncts(ExpressionSimplifier.removeDuplicates(pushed));
        return Plans.addFilter(ExpressionRewrites.replaceFilter(scan, filter), remaining);
    }

    private PlanNode pushThroughUnion(UnionAll union, List<Expression> conjuncts) {
        List<PlanNode> inputs = new ArrayList<>();
        for (int index = 0; index < union.inputs().size(); index++) {
            Map<Column, Column> inputColumns =
                    Plans.zipColumns(union.outputs(), union.inputColumns().get(index));
            inputs.add(pushConjuncts(
                    union.inputs().get(index),
                    Plans.mapList(conjuncts, conjunct -> Expressions.replaceColumns(conjunct, inputColumns))));
        }
        return PlanTraversal.replaceInputs(union, inputs);
    }

    /**
     * Moves an uncorrelated scalar subquery into the input of the join below it that one of conjuncts compares it with,
     * so that the conjunct can follow. The result may have additional outputs.
     */
    private static Join pushScalarSubquery(Join join, List<Expression> conjuncts) {
        if (join.kind() != JoinKind.SINGLE
                || !join.keys().isEmpty()
                || !join.condition().equals(Literal.TRUE)
                || !(skipColumnSelection(join.left()) instanceof Join lower)
                || !Plans.isLeftDriven(lower.kind())) {
            return join;
        }
        Set<Column> resultColumns = Plans.getOutputSet(join.right());
        for (PlanNode input : lower.kind() == JoinKind.INNER ? lower.getInputs() : List.of(lower.left())) {
            Join pushed = Plans.createJoin(JoinKind.SINGLE, input, join.right(), List.of());
            Set<Column> columns = Plans.getOutputSet(pushed);
            if (conjuncts.stream()
                    .anyMatch(conjunct -> Predicates.usesOnly(conjunct, columns)
                            && Predicates.usesAny(conjunct, resultColumns)
                            && !Predicates.usesOnly(conjunct, resultColumns))) {
                return (Join) PlanTraversal.rewriteInputs(lower, other -> other == input ? pushed : other);
            }
        }
        return join;
    }

    private static PlanNode skipColumnSelection(PlanNode node) {
        return node instanceof Project project && project.outputs().equals(project.expressions())
                ? skipColumnSelection(project.input())
                : node;
    }

    private PlanNode pushThroughJoin(Join join, List<Expression> conjuncts) {
        Column mark = join.mark();
        if (mark != null && conjuncts.contains(mark)) {
            List<Expression> equalities =
                    Plans.mapList(join.keys(), key -> Predicates.createEquality(key.left(), key.right()));
            return replaceMarkJoin(join, JoinKind.SEMI, equalities, Map.of(mark, Literal.TRUE), conjuncts);
        }
        if (mark != null && join.keys().isEmpty() && conjuncts.contains(new Not(mark))) {
            return replaceMarkJoin(join, JoinKind.ANTI, List.of(), Map.of(mark, Literal.FALSE), conjuncts);
        }
        JoinKind kind = join.kind();
        List<Expression> joinConjuncts = new ArrayList<>(splitConjuncts(join.condition()));
        List<Expression> remaining = new ArrayList<>(conjuncts);
        if (kind == JoinKind.INNER) {
            joinConjuncts.addAll(remaining);
            remaining.clear();
        }
        List<Expression> leftConjuncts = new ArrayList<>();
        List<Expression> rightConjuncts = new ArrayList<>();
        if (kind == JoinKind.INNER || kind == JoinKind.SEMI) {
            leftConjuncts.addAll(removeMovable(joinConjuncts, join.left()));
        }
        if (kind != JoinKind.FULL) {
            leftConjuncts.addAll(removeMovable(remaining, join.left()));
            rightConjuncts.addAll(removeMovable(joinConjuncts, join.right()));
        }
        Join result = join.withInputs(
                pushConjuncts(join.left(), leftConjuncts),
                pushConjuncts(join.right(), rightConjuncts),
                combineConjuncts(ExpressionSimplifier.removeDuplicates(joinConjuncts)));
        return Plans.addFilter(result, remaining);
    }

    private PlanNode replaceMarkJoin(
            Join join,
            JoinKind kind,
            List<Expression> keyConjuncts,
            Map<Column, Expression> markValue,
            List<Expression> conjuncts) {
        List<Expression> joinConjuncts = concatenate(keyConjuncts, splitConjuncts(join.condition()));
        PlanNode replacement = Plans.createJoin(kind, join.left(), join.right(), joinConjuncts);
        return pushConjuncts(Plans.appendColumns(replacement, markValue), conjuncts);
    }
}
