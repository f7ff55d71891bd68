package io.nyala.optimizer.rule;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.EvaluationContext;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.optimizer.tree.DeferredConditions;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.BarrierPruning;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.VisibleKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Adds to scans the filters that conditions elsewhere imply: a condition on one join key holds for the other, and an
 * OR over several tables restricts each of them. The original conditions stay, so an implied filter that does not reach
 * a scan is dropped. Below a security barrier, only LeakproofConditions are added, as DeferredConditions if it hides rows,
 * and only on its visible keys if its scans read hidden rows.
 */
public final class InferPredicates implements OptimizerRule {
    private final EvaluationContext context;
    private final ExpressionSimplifier simplifier;
    private int barrierDepth;
    private boolean areRowsHidden;

    /** The enclosing barriers that permit only their visible keys. */
    private final Deque<SecurityBarrier> keyBarriers = new ArrayDeque<>();

    public InferPredicates(EvaluationContext context) {
        this.context = context;
        simplifier = new ExpressionSimplifier(context);
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return rewriteNode(root, List.of());
    }

    /** @param implied conditions on the outputs of node; a row that fails one cannot affect the result */
    private PlanNode rewriteNode(PlanNode node, List<Expression> implied) {
        return switch (node) {
            case TableScan scan -> addToScan(scan, barrierDepth == 0 ? implied : selectPermitted(scan, implied));
            case SecurityBarrier barrier
            when barrier.pruning() == BarrierPruning.NONE || implied.isEmpty() ->
                PlanTraversal.replaceInput(barrier, new InferPredicates(context).rewritePlan(barrier.input()));
            case SecurityBarrier barrier -> {
                // What the view's own conditions imply is not deferred.
                PlanNode view =
                        barrierDepth == 0 ? new InferPredicates(context).rewritePlan(barrier.input()) : barrier.input();
                boolean wereRowsHidden = areRowsHidden;
                areRowsHidden = wereRowsHidden || barrier.hidesRows();
                barrierDepth++;
                if (!barrier.permitsAllPruning()) {
                    keyBarriers.push(barrier);
                }
                PlanNode input = rewriteNode(view, implied);
                if (!barrier.permitsAllPruning()) {
                    keyBarriers.pop();
                }
                areRowsHidden = wereRowsHidden;
                barrierDepth--;
                yield PlanTraversal.replaceInput(barrier, input);
            }
            case Unary unary -> {
                List<Expression> inputImplied = new ArrayList<>();
                if (!implied.isEmpty()) {
                    PredicateTransfer transfer = new PredicateTransfer(unary);
                    for (Expression conjunct : implied) {
                        Expression transferred = transfer.transferConjunct(conjunct);
                        if (transferred != null && Predicates.isSafeToDuplicate(transferred)) {
                            inputImplied.add(transferred);
                        }
                    }
                }
                if (unary instanceof Filter filter) {
                    inputImplied.addAll(
                            Plans.filterList(splitConjuncts(filter.condition()), Predicates::isSafeToDuplicate));
                }
                yield PlanTraversal.replaceInput(unary, rewriteNode(unary.input(), inputImplied));
            }
            case Join join when Plans.isLeftDriven(join.kind()) -> rewriteJoin(join, implied);
            case UnionAll union -> {
                List<PlanNode> inputs = new ArrayList<>();
                for (int index = 0; index < union.inputs().size(); index++) {
                    Map<Column, Column> columns = Plans.zipColumns(
                            union.outputs(), union.inputColumns().get(index));
                    inputs.add(rewriteNode(
                            union.inputs().get(index),
                            Plans.mapList(implied, conjunct -> Expressions.replaceColumns(conjunct, columns))));
                }
                yield PlanTraversal.replaceInputs(union, inputs);
            }
            default -> PlanTraversal.rewriteInputs(node, this::rewritePlan);
        };
    }

    private List<Expression> selectPermitted(TableScan scan, List<Expression> implied) {
        Set<Column> permittedColumns = scan.columns().stream()
                .filter(column -> keyBarriers.stream()
                        .allMatch(barrier -> barrier.visibleKeys().contains(VisibleKey.of(scan, column))))
                .map(PlanNode.ScanColumn::column)
                .collect(Collectors.toSet());
        return implied.stream()
                .filter(LeakproofConditions::isLeakproof)
                .flatMap(conjunct -> keyBarriers.isEmpty()
                        ? Stream.of(conjunct)
                        : splitConjuncts(Predicates.weakenCondition(conjunct, permittedColumns)).stream())
                .toList();
    }

    private PlanNode rewriteJoin(Join join, List<Expression> implied) {
        boolean discardsUnmatched = join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI;
        Set<Column> leftColumns = implied.isEmpty() ? Set.of() : Plans.getOutputSet(join.left());
        List<Expression> leftImplied = new ArrayList<>();
        implied.forEach(
                conjunct -> leftImplied.addAll(splitConjuncts(Predicates.weakenCondition(conjunct, leftColumns))));
        RowFacts facts = new RowFacts();
        facts.addConjuncts(discardsUnmatched ? implied : leftImplied);
        facts.addConjuncts(splitConjuncts(join.condition()));
        facts.addPlan(join.left());
        facts.addPlan(join.right());
        PlanNode left = rewriteNode(join.left(), discardsUnmatched ? facts.deriveConjuncts(join.left()) : leftImplied);
        PlanNode right = rewriteNode(join.right(), facts.deriveConjuncts(join.right()));
        return PlanTraversal.replaceInputs(join, List.of(left, right));
    }

    private PlanNode addToScan(TableScan scan, List<Expression> implied) {
        if (implied.isEmpty()) {
            return scan;
        }
        List<Expression> conjuncts = new ArrayList<>(splitConjuncts(scan.filter()));
        Set<Expression> present = new HashSet<>(conjuncts);
        for (Expression conjunct : implied) {
            if (!DeferredConditions.isDeferred(conjunct) && present.add(conjunct)) {
                for (Expression simplified : splitConjuncts(simplifier.simplifyCondition(conjunct))) {
                    boolean isDeferred = areRowsHidden
                            && !(simplified instanceof Expression.Literal)
                            && !conjuncts.contains(simplified);
                    conjuncts.add(isDeferred ? DeferredConditions.deferCondition(simplified) : simplified);
                }
            }
        }
        return ExpressionRewrites.replaceFilter(
                scan, combineConjuncts(ExpressionSimplifier.removeDuplicates(conjuncts)));
    }
}
