package io.nyala.optimizer.rule;

import io.nyala.function.expression.Expression;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.estimate.CardinalityEstimator;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.partition.ProjectedScans;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.RankFilter;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.RankBounds;
import io.nyala.plan.SortKey;
import java.util.List;

/**
 * Puts a RankFilter below a window of which only the first rows per partition are kept, so that few rows are sorted,
 * and a dense one below an aggregate of which only the groups with the first keys are kept, so that few rows are scanned.
 */
public final class FilterRanksEarly implements OptimizerRule {
    private static final long MAX_RANK = 10_000;
    private static final double MAX_SELECTIVITY = 0.5;
    private static final double MIN_DENSE_FILTER_ROW_COUNT = 500_000;

    private final PlanningState state;

    public FilterRanksEarly(PlanningState state) {
        this.state = state;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root,
                node -> node instanceof Filter filter
                        ? PlanTraversal.replaceInput(filter, rewriteWindow(filter.input(), filter.condition()))
                        : node instanceof TopN topN && !topN.keys().isEmpty()
                                ? PlanTraversal.replaceInput(topN, rewriteAggregate(topN.input(), topN))
                                : node);
    }

    private PlanNode rewriteAggregate(PlanNode node, TopN topN) {
        // The groups after the first ones may lack rows, so no expression must fail on their results.
        if (node instanceof Project project && project.expressions().stream().noneMatch(FunctionRegistry::canFail)) {
            return PlanTraversal.replaceInput(project, rewriteAggregate(project.input(), topN));
        }
        SortKey key = topN.keys().getFirst();
        if (!(node instanceof PlanNode.Aggregate aggregate)
                || !aggregate.keys().contains(key.column())
                || !Predicates.hasOrderedLiterals(key.column().type())
                || topN.rowCount() < 1
                || topN.rowCount() > MAX_RANK
                || ProjectedScans.findScan(aggregate.input()) == null) {
            return node;
        }
        Estimate input = state.estimator().estimateNode(aggregate.input());
        return state.context()
                        .acceptsRewrite(input.rowCount() >= MIN_DENSE_FILTER_ROW_COUNT
                                && topN.rowCount()
                                        <= MAX_SELECTIVITY * input.columns().getDomainSize(key.column()))
                ? PlanTraversal.replaceInput(
                        aggregate, new RankFilter(aggregate.input(), List.of(), key, (int) topN.rowCount(), true))
                : node;
    }

    private PlanNode rewriteWindow(PlanNode node, Expression condition) {
        if (node instanceof Project project) {
            return PlanTraversal.replaceInput(project, rewriteWindow(project.input(), condition));
        }
        if (!(node instanceof Window window) || RankBounds.findMaxRank(window, condition) == RankBounds.UNBOUNDED) {
            return node;
        }
        PlanNode filter = new RankFilter(
                window.input(),
                window.partitionBy(),
                window.orderBy().getFirst(),
                RankBounds.findMaxRank(window, condition));
        CardinalityEstimator estimator = state.estimator();
        return state.context()
                        .acceptsRewrite(estimator.estimateNode(filter).rowCount()
                                <= MAX_SELECTIVITY
                                        * estimator.estimateNode(window).rowCount())
                ? PlanTraversal.replaceInput(window, filter)
                : node;
    }
}
