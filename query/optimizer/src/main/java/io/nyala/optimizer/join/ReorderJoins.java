package io.nyala.optimizer.join;

import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.estimate.CardinalityEstimator;
import io.nyala.optimizer.estimate.CostModel;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanTraversal;
import java.util.List;

/** Replaces each tree of inner, left, semi and anti joins by the cheapest equivalent one. */
public final class ReorderJoins implements OptimizerRule {
    private final CardinalityEstimator estimator;
    private final CostModel costModel;

    public ReorderJoins(CardinalityEstimator estimator, CostModel costModel) {
        this.estimator = estimator;
        this.costModel = costModel;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        if (!(root instanceof Join) || !JoinTreeFlattener.isJoinTree(root)) {
            return PlanTraversal.rewriteInputs(root, this::rewritePlan);
        }
        JoinTreeFlattener tree = new JoinTreeFlattener(this::rewritePlan);
        tree.addTree(root);
        List<Column> outputs = root.getOutputColumns();
        return new Project(
                new JoinEnumerator(tree, estimator, costModel).createBestTree(),
                outputs,
                Plans.mapList(outputs, tree::inlineProjections));
    }
}
