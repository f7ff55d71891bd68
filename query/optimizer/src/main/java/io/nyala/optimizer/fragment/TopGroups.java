package io.nyala.optimizer.fragment;

import io.nyala.function.registry.StateAggregates;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.GroupRanking;
import io.nyala.plan.GroupRanking.Order;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.SortKey;
import io.nyala.vector.type.PhysicalType;
import org.jspecify.annotations.Nullable;

/** Decides whether the partial states of an aggregate below a TopN get a TopGroupFilter. See journal/top-groups.md. */
final class TopGroups {
    private static final int MAX_GROUP_LIMIT = 2000;
    /** Fewer states cost less to send than two more fragments and a round trip to the coordinator. */
    private static final double MIN_STATES_PER_NODE = 100_000;
    /** A row of a report costs about as much as this many states. */
    private static final double STATES_PER_REPORT_ROW = 3;
    /** The reports of few nodes may be longer, which makes their bounds tighter. */
    private static final int TOTAL_EXTRA_BUCKET_COUNT = 1024;

    private static final int MIN_EXTRA_BUCKET_COUNT = 32;

    private TopGroups() {}

    /** Returns null if the filter does not apply. The input of topN must be the aggregate that partialStep belongs to. */
    static @Nullable GroupRanking findRanking(
            TopN topN, Aggregate partialStep, Estimate stateEstimate, int nodeCount, PlanningContext context) {
        Aggregate aggregate = (Aggregate) topN.input();
        if (topN.keys().isEmpty()
                || aggregate.keys().isEmpty()
                || topN.rowCount() < 1
                || topN.rowCount() > MAX_GROUP_LIMIT
                || !context.isEnabled(OptionalRule.FILTER_TOP_GROUPS)
                || !context.acceptsRewrite(isBeneficial(topN, stateEstimate, nodeCount))

                // A backup scan may supply the rows for the bounds that another node has reported.
                || !PlanProperties.isDeterministic(aggregate.input())) {
            return null;
        }
        SortKey sortKey = topN.keys().getFirst();
        int callIndex = aggregate.getOutputColumns().indexOf(sortKey.column())
                - aggregate.keys().size();
        AggregateCall call = callIndex < 0 ? null : partialStep.calls().get(callIndex);
        Order order = call == null ? null : findOrder(call, sortKey.isDescending());
        if (call == null || order == null) {
            return null;
        }

        return new GroupRanking(
                aggregate.keys(),
                order,
                call.outputs(),
                sortKey.isNullsFirst(),
                (int) topN.rowCount(),
                getReportedBucketCount(topN, nodeCount));
    }

    /** The coordinator alone reads all reports, while the nodes would send their states in parallel. */
    private static boolean isBeneficial(TopN topN, Estimate stateEstimate, int nodeCount) {
        double reportRowCount = (double) nodeCount * getReportedBucketCount(topN, nodeCount);
        return stateEstimate.rowCount() / nodeCount
                >= Math.max(MIN_STATES_PER_NODE, STATES_PER_REPORT_ROW * reportRowCount);
    }

    private static int getReportedBucketCount(TopN topN, int nodeCount) {
        return 2 * (int) topN.rowCount() + Math.max(MIN_EXTRA_BUCKET_COUNT, TOTAL_EXTRA_BUCKET_COUNT / nodeCount);
    }

    private static @Nullable Order findOrder(AggregateCall partialCall, boolean isDescending) {
        PhysicalType stateType = partialCall.outputs().getFirst().type().getPhysicalType();
        if (stateType != PhysicalType.LONG && stateType != PhysicalType.INT128 && stateType != PhysicalType.DOUBLE) {
            return null;
        }
        return switch (StateAggregates.getBaseName(partialCall.name())) {
            case "count", "sum" -> isDescending ? Order.GREATEST_SUM : null;
            case "max" -> isDescending ? Order.GREATEST_MAXIMUM : null;
            case "min" -> isDescending ? null : Order.LEAST_MINIMUM;
            default -> null;
        };
    }
}
