package io.nyala.optimizer.state;

import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.estimate.CostModel;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.estimate.RouteEstimate;
import io.nyala.optimizer.partition.ScanRanges;
import io.nyala.optimizer.tree.KeyOrigin;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.PlanNode.Join;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A join that runs where one input is scanned, and gets each row of the other input on the nodes whose files may hold
 * its key. See journal/join-routing.md.
 *
 * @param sendsLeft whether the probe rows are sent to the build side's files, or the reverse
 * @param cost includes the shuffle that a consumer needs afterwards
 */
public record JoinRoute(
        JoinKey key,
        boolean sendsLeft,
        KeyOrigin receiver,
        @Nullable KeyOrigin sender,
        double cost) {
    /** A broadcast encodes each batch once and looks up no key, which the cost model does not count. */
    private static final double MAX_BROADCAST_COST_RATIO = 0.75;

    /** The start messages hold a key range for each pair. */
    private static final double MAX_FILE_PAIR_COUNT = 4e6;

    /**
     * One input of a join.
     *
     * @param originFinder returns the origin of an output column, or null
     */
    public record Input(Estimate rows, int nodeCount, Function<Column, @Nullable KeyOrigin> originFinder) {}

    /**
     * The cheapest way to join without bounds.
     *
     * @param isBroadcast if false, both inputs are shuffled
     */
    public record Alternative(double cost, boolean isBroadcast) {}

    /**
     * Returns the cheapest valid route of join, or null if there is none or alternative is better.
     *
     * @param preferredKeys the columns by which the consumer of join groups or joins its rows
     */
    public static @Nullable JoinRoute chooseRoute(
            Join join,
            Input left,
            Input right,
            List<Column> preferredKeys,
            Alternative alternative,
            Function<KeyOrigin, ScanRanges> rangeReader,
            PlanningState state) {
        if (!state.context().isEnabled(OptionalRule.ROUTE_BY_BOUNDS)) {
            return null;
        }
        Search search = new Search(join, preferredKeys, alternative, rangeReader, state, new ArrayList<>());
        for (JoinKey key : join.keys()) {
            if (key.nullMatching() == NullMatching.NEVER
                    && KeyOrigin.hasRanges(key.left())
                    && KeyOrigin.hasRanges(key.right())) {
                search.addRoute(key, false, right, left);
                search.addRoute(key, true, left, right);
            }
        }
        return search.routes.stream()
                .min(Comparator.comparingDouble(JoinRoute::cost))
                .orElse(null);
    }

    public Column getSentKey() {
        return sendsLeft ? key.left() : key.right();
    }

    private record Search(
            Join join,
            List<Column> preferredKeys,
            Alternative alternative,
            Function<KeyOrigin, ScanRanges> rangeReader,
            PlanningState state,
            List<JoinRoute> routes) {
        void addRoute(JoinKey key, boolean sendsLeft, Input sent, Input local) {
            KeyOrigin receiver = local.originFinder.apply(sendsLeft ? key.right() : key.left());
            if (receiver == null) {
                return;
            }
            ScanRanges receiverRanges = rangeReader.apply(receiver);
            // Each copy of a sent row meets only some of its partners, so no output may depend on whether it has any.
            boolean allowsCopies = switch (join.kind()) {
                case INNER -> true;
                case FULL -> false;
                default -> Plans.isLeftDriven(join.kind()) != sendsLeft;
            };
            if (!allowsCopies && !receiverRanges.isDisjoint()) {
                return;
            }
            KeyOrigin sender = sent.originFinder.apply(sendsLeft ? key.left() : key.right());
            ScanRanges senderRanges = sender == null ? null : rangeReader.apply(sender);
            CostModel costModel = state.costModel();
            RouteEstimate route = costModel.estimateRoute(receiverRanges, senderRanges, sent.nodeCount);
            double alternativeCost = alternative.cost;
            if (alternative.isBroadcast && !sendsLeft && senderRanges != null) {
                alternativeCost +=
                        costModel.estimateBroadcastRisk(sent.rows, senderRanges.getRowCount(), local.nodeCount);
            }
            double cost = costModel.estimateRouting(sent.rows, route, sent.nodeCount, local.nodeCount)
                    + (sendsLeft
                            ? costModel.estimateBuild(local.rows)
                            : route.estimateCopyCount(local.nodeCount) * costModel.estimateBuild(sent.rows));
            boolean isBeneficial = cost < (alternative.isBroadcast ? MAX_BROADCAST_COST_RATIO : 1) * alternativeCost
                    && route.filePairCount() <= MAX_FILE_PAIR_COUNT
                    && ((alternative.isBroadcast && !sendsLeft)
                            || isBalanced(
                                    route,
                                    sendsLeft ? Math.max(receiverRanges.getMaxRowFraction(), 1.0 / local.nodeCount) : 0,
                                    sent,
                                    local));
            if (state.context().acceptsRewrite(isBeneficial)) {
                if ((preferredKeys.contains(key.left()) || preferredKeys.contains(key.right()))
                        && !receiverRanges.isDisjoint()) {
                    cost += route.estimateCopyCount(local.nodeCount)
                            * (costModel.estimateShuffle(sent.rows, local.nodeCount, 1)
                                    + costModel.estimateBuild(sent.rows));
                }
                routes.add(new JoinRoute(key, sendsLeft, receiver, sender, cost));
            }
        }

        /** @param builtFraction the largest fraction of the rows of local that one node holds in a hash table */
        private boolean isBalanced(RouteEstimate route, double builtFraction, Input sent, Input local) {
            double nodeBytes = sent.rows.getTotalBytes()
                            * Math.max(route.maxFileLoad(), route.estimateCopyCount(local.nodeCount) / local.nodeCount)
                    + local.rows.getTotalBytes() * builtFraction;
            return nodeBytes
                    <= state.costModel()
                            .getMaxBalancedBytes(
                                    sent.rows.getTotalBytes() + local.rows.getTotalBytes(),
                                    Math.max(sent.nodeCount, local.nodeCount));
        }
    }
}
