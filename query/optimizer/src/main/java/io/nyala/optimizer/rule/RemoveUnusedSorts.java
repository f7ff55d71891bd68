package io.nyala.optimizer.rule;

import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TableWrite;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanTraversal;

/** Removes a Sort whose order no operator above it keeps or uses. */
public final class RemoveUnusedSorts implements OptimizerRule {

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return rewriteNode(root, true);
    }

    private static PlanNode rewriteNode(PlanNode node, boolean isOrderUsed) {
        if (node instanceof Sort sort && !isOrderUsed) {
            return rewriteNode(sort.input(), false);
        }
        boolean usesInputOrder = switch (node) {
            case Filter _, Project _, Unnest _, SecurityBarrier _ -> isOrderUsed;
            case Limit _, TableWrite _ -> true;
            default -> false;
        };
        return PlanTraversal.rewriteInputs(node, input -> rewriteNode(input, usesInputOrder));
    }
}
