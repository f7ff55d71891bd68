package io.nyala.optimizer.state;

import io.nyala.function.EvaluationContext;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.estimate.CardinalityEstimator;
import io.nyala.optimizer.estimate.Corrections;
import io.nyala.optimizer.estimate.CostModel;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.estimate.PlanCost;
import io.nyala.optimizer.partition.PartitionPruner;
import io.nyala.optimizer.tree.KeyOrigin;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanTraversal;
import java.util.List;

/** The services and caches that the passes of one statement share. */
public record PlanningState(
        PlanningContext context,
        SharedPlans sharedPlans,
        PartitionPruner pruner,
        CardinalityEstimator estimator,
        CostModel costModel,
        PlanCost planCost,
        boolean hasRecursion) {
    public static PlanningState createState(PlanningContext context, PlanNode root, Corrections corrections) {
        return createState(context, root, corrections, new PartitionPruner(context, root));
    }

    /** @param pruner may have cached the files of scans, but no rule has used it */
    public static PlanningState createState(
            PlanningContext context, PlanNode root, Corrections corrections, PartitionPruner pruner) {
        SharedPlans sharedPlans = new SharedPlans();
        CostModel costModel = new CostModel(context);
        CardinalityEstimator estimator = new CardinalityEstimator(context, pruner, sharedPlans, costModel, corrections);
        return new PlanningState(
                context,
                sharedPlans,
                pruner,
                estimator,
                costModel,
                new PlanCost(estimator, costModel, pruner),
                PlanTraversal.containsNode(root, PlanNode.RecursiveUnion.class::isInstance));
    }

    /** Like PlanProperties.readsWorkTable, in constant time for a statement without recursion. */
    public boolean readsWorkTable(PlanNode node) {
        return hasRecursion && PlanProperties.readsWorkTable(node);
    }

    /** Returns the estimated cost of root and of the shared plans that it reads. */
    public double estimateStatementCost(PlanNode root) {
        double cost = planCost.estimatePlan(root);
        for (int sharedId : sharedPlans.listReadIds(root)) {
            cost += planCost.estimatePlan(sharedPlans.getPlan(sharedId));
        }
        return cost;
    }

    /** Whether the probe rows of join, whose build side has been chosen, are expected to cross an exchange. */
    public boolean isShuffled(Join join) {
        if (isBroadcast(join)) {
            return false;
        }
        JoinRoute.Input left = createRouteInput(join.left());
        JoinRoute.Input right = createRouteInput(join.right());
        JoinRoute route = JoinRoute.chooseRoute(
                join,
                left,
                right,
                List.of(),
                new JoinRoute.Alternative(costModel.estimatePartitioning(left.rows(), right.rows()), false),
                origin -> pruner.getRanges(origin.scan(), origin.column()),
                this);
        return route == null || route.sendsLeft() || !context.isEnabled(OptionalRule.CHECK_BENEFITS);
    }

    private boolean isBroadcast(Join join) {
        return Plans.isLeftDriven(join.kind())
                && (join.keys().isEmpty()
                        || costModel.prefersBroadcast(
                                estimator.estimateNode(join.left()), estimator.estimateNode(join.right())));
    }

    private JoinRoute.Input createRouteInput(PlanNode node) {
        Estimate rows = estimator.estimateNode(node);
        return new JoinRoute.Input(
                rows,
                rows.nodeCount(),
                column ->
                        KeyOrigin.findOrigin(node, column, (join, input) -> input == join.left() && isBroadcast(join)));
    }

    public ColumnAllocator getAllocator() {
        return context.columnAllocator();
    }

    public EvaluationContext getEvaluationContext() {
        return context.evaluationContext();
    }
}
