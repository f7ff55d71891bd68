package io.nyala.optimizer.rule;

import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.RecursiveUnion;
import io.nyala.plan.PlanTraversal;

/** Puts a Project on each input of a RecursiveUnion, which reads by position, so that rules may reorder columns. */
public final class FixRecursionColumns implements OptimizerRule {
    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root,
                node -> node instanceof RecursiveUnion
                        ? PlanTraversal.rewriteInputs(
                                node, input -> Plans.selectColumns(input, input.getOutputColumns()))
                        : node);
    }
}
