package io.nyala.optimizer.share;

import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.EvaluationContext;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.optimizer.rule.PushPredicates;
import io.nyala.optimizer.rule.SimplifyExpressions;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.SharedScan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Restricts each shared plan to the rows that some reader keeps, so that sharing a CTE does not cost its partition
 * pruning. The readers keep their own filters.
 */
public final class FilterSharedPlans implements OptimizerRule {
    private final SharedPlans sharedPlans;
    private final EvaluationContext context;

    public FilterSharedPlans(SharedPlans sharedPlans, EvaluationContext context) {
        this.sharedPlans = sharedPlans;
        this.context = context;
    }

    @Override
    public PlanNode rewriteStatement(PlanNode root, SharedPlans plans) {
        return rewritePlan(root);
    }

    /** Replaces the shared plans that root, which must be the root of the statement, reads. */
    @Override
    public PlanNode rewritePlan(PlanNode root) {
        Map<Integer, List<Expression>> conditionsById = new HashMap<>();
        collectConditions(root, Literal.TRUE, sharedPlans, conditionsById);
        for (int sharedId : sharedPlans.listReadIds(root).reversed()) {
            PlanNode plan = sharedPlans.getPlan(sharedId);
            Expression anyCondition =
                    Predicates.combineDisjuncts(conditionsById.getOrDefault(sharedId, List.of(Literal.TRUE)));
            // One condition per column, because a single OR would stop at the first operator that computes any of them.
            List<Expression> conjuncts = new ArrayList<>();
            for (Column column : Expressions.getColumns(anyCondition)) {
                conjuncts.addAll(splitConjuncts(Predicates.weakenCondition(anyCondition, Set.of(column))));
            }
            if (!conjuncts.isEmpty()) {
                sharedPlans.replacePlan(
                        sharedId,
                        new PushPredicates(context)
                                .rewritePlan(new SimplifyExpressions(context)
                                        .rewritePlan(Plans.addFilter(plan, conjuncts))));
            }
            collectConditions(sharedPlans.getPlan(sharedId), Literal.TRUE, sharedPlans, conditionsById);
        }
        return root;
    }

    /** @param condition the filter directly above node */
    private static void collectConditions(
            PlanNode node,
            Expression condition,
            SharedPlans sharedPlans,
            Map<Integer, List<Expression>> conditionsById) {
        if (node instanceof SharedScan scan) {
            Expression ownCondition = Predicates.weakenCondition(condition, Plans.getOutputSet(scan));
            conditionsById
                    .computeIfAbsent(scan.sharedId(), _ -> new ArrayList<>())
                    .add(Expressions.replaceColumns(
                            ownCondition,
                            Plans.<Column>zipColumns(scan.outputs(), sharedPlans.getSourceColumns(scan))));
        }
        for (PlanNode input : node.getInputs()) {
            collectConditions(
                    input,
                    node instanceof Filter filter ? filter.condition() : Literal.TRUE,
                    sharedPlans,
                    conditionsById);
        }
    }
}
