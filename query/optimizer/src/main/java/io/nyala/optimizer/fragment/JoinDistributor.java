package io.nyala.optimizer.fragment;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.estimate.CardinalityEstimator;
import io.nyala.optimizer.estimate.CostModel;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.rule.ExpressionSimplifier;
import io.nyala.optimizer.state.JoinRoute;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.state.Replication;
import io.nyala.optimizer.tree.KeyOrigin;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.FrequentKeys;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Brings the inputs of a join together at the least cost: by replication, broadcast, file bounds, shuffle or gather. */
final class JoinDistributor {
    private final PlanningState state;
    private final PlanningContext context;
    private final Fragmenter fragmenter;
    private final FragmentBuilder builder;
    private final CardinalityEstimator estimator;
    private final CostModel costModel;

    JoinDistributor(PlanningState state, Fragmenter fragmenter, FragmentBuilder builder) {
        this.context = state.context();
        this.fragmenter = fragmenter;
        this.builder = builder;
        this.estimator = state.estimator();
        this.costModel = state.costModel();
        this.state = state;
    }

    /** @param preferredKeys the columns by which the consumer groups or joins the rows */
    Distribution distributeJoin(Join join, List<Column> preferredKeys) {
        Estimate probe = estimator.estimateNode(join.left());
        Estimate build = estimator.estimateNode(join.right());
        // A NULL in a NULL-aware key concerns the rows of every node, so that key cannot partition them.
        List<JoinKey> keys = Plans.filterList(join.keys(), key -> key.nullMatching() != NullMatching.UNKNOWN);
        Distribution left = fragmenter.distributeForKeys(join.left(), Plans.mapList(keys, JoinKey::left));
        boolean isSmall =
                fragmenter.isSmall(build.getTotalBytes() + (left.isOnCoordinator() ? 0 : probe.getTotalBytes()), left);
        boolean canBroadcast = Plans.isLeftDriven(join.kind()) && !left.isOnCoordinator();
        if (FunctionRegistry.requiresCoordinator(join.condition())
                || state.readsWorkTable(join)
                || (!canBroadcast && (keys.isEmpty() || isSmall))) {
            return joinOnCoordinator(join, left);
        }
        if (canBroadcast && isReplicationCheapest(join, left, keys)) {
            return left.addOperator(input -> replaceInputs(join, input, replicatePlan(join.right())));
        }
        Distribution right = fragmenter.distributeForKeys(join.right(), Plans.mapList(keys, JoinKey::right));
        if (keys.isEmpty() && left.branches().size() > 1) {
            return joinBranches(join, builder.gatherRows(left, probe), builder.gatherRows(right, build));
        }
        boolean isBroadcast = keys.isEmpty() || (canBroadcast && isBroadcastCheapest(join, left, right, keys));
        JoinRoute route = context.acceptsRewrite(!isSmall)
                ? chooseRoute(join, left, right, keys, preferredKeys, isBroadcast)
                : null;
        if (route != null && builder.affordsWholeFiles(route.receiver())) {
            return joinRouted(join, left, right, route);
        }
        if (isBroadcast) {
            Branch branch = left.branches().getFirst();
            PlanNode node = replaceInputs(join, branch.node(), builder.broadcastRows(right, build, branch.nodeCount()));
            return new Distribution(List.of(branch.withNode(node)), left.partitioning());
        }
        return isSmall
                ? joinBranches(join, builder.gatherRows(left, probe), builder.gatherRows(right, build))
                : joinPartitioned(join, left, right, keys);
    }

    private Distribution joinOnCoordinator(Join join, Distribution left) {
        Distribution gathered = builder.gatherRows(left, estimator.estimateNode(join.left()));
        return Replication.isCheapToReplicate(join.right(), state)
                ? gathered.addOperator(input -> replaceInputs(join, input, replicatePlan(join.right())))
                : joinBranches(join, gathered, fragmenter.gatherPlan(join.right()));
    }

    private boolean isReplicationCheapest(Join join, Distribution left, List<JoinKey> keys) {
        Estimate build = estimator.estimateNode(join.right());
        if (!costModel.fitsEveryNode(build) || !Replication.canReplicate(join.right(), state)) {
            return false;
        }
        int nodeCount = left.getNodeCount();
        double computeCost = state.planCost().estimatePlan(join.right());
        double exchangeCost = left.branches().size() > 1
                ? Double.POSITIVE_INFINITY
                : costModel.estimateBroadcast(build, 1, nodeCount);
        if (!keys.isEmpty()) {
            exchangeCost = Math.min(exchangeCost, estimatePartitionedCost(join, left, null, keys));
        }
        return nodeCount * (computeCost + costModel.estimateBuild(build))
                <= computeCost + exchangeCost + costModel.estimateStage(nodeCount);
    }

    private boolean isBroadcastCheapest(Join join, Distribution left, Distribution right, List<JoinKey> keys) {
        Estimate build = estimator.estimateNode(join.right());
        return context.isEnabled(OptionalRule.BROADCAST_JOINS)
                && estimator.getCorrections().allowsBroadcasts()
                && left.branches().size() == 1
                && costModel.fitsEveryNode(build)
                && costModel.estimateBroadcast(build, right.getNodeCount(), left.getNodeCount())
                        <= estimatePartitionedCost(join, left, right, keys);
    }

    /** @param right null if the right input has not been distributed yet */
    private double estimatePartitionedCost(
            Join join, Distribution left, @Nullable Distribution right, List<JoinKey> keys) {
        Estimate probe = estimator.estimateNode(join.left());
        Estimate build = estimator.estimateNode(join.right());
        int receiverCount = costModel.estimateReceiverCount(
                probe.getTotalBytes() + build.getTotalBytes(), Math.max(left.getNodeCount(), build.nodeCount()));
        double cost = costModel.estimateBuild(build);
        if (left.findKeyIndexes(Plans.mapList(keys, JoinKey::left)) == null) {
            cost += costModel.estimateShuffle(probe, left.getNodeCount(), receiverCount)
                    + costModel.estimateStage(receiverCount);
        }
        if (right == null || right.findKeyIndexes(Plans.mapList(keys, JoinKey::right)) == null) {
            cost += costModel.estimateShuffle(build, right == null ? 1 : right.getNodeCount(), receiverCount);
        }
        return cost;
    }

    private @Nullable JoinRoute chooseRoute(
            Join join,
            Distribution left,
            Distribution right,
            List<JoinKey> keys,
            List<Column> preferredKeys,
            boolean isBroadcast) {
        Estimate build = estimator.estimateNode(join.right());
        double cost = isBroadcast
                ? costModel.estimateBroadcast(build, right.getNodeCount(), left.getNodeCount())
                : estimatePartitionedCost(join, left, right, keys);
        return JoinRoute.chooseRoute(
                join,
                new JoinRoute.Input(estimator.estimateNode(join.left()), left.getNodeCount(), left::findOrigin),
                new JoinRoute.Input(build, right.getNodeCount(), right::findOrigin),
                preferredKeys,
                new JoinRoute.Alternative(cost, isBroadcast),
                builder::getRanges,
                state);
    }

    /** Joins on the nodes of the input that route does not send. */
    private Distribution joinRouted(Join join, Distribution left, Distribution right, JoinRoute route) {
        boolean keepsLeft = join.kind().keepsUnmatchedLeftRows();
        boolean keepsRight = join.kind().keepsUnmatchedRightRows();
        boolean keepsSentRows = route.sendsLeft() ? keepsLeft : keepsRight;
        KeyOrigin sender = route.sender();
        if (sender != null && !keepsSentRows) {
            builder.removeUnmatchedFiles(sender, route.receiver());
        }
        if (sender != null && !(route.sendsLeft() ? keepsRight : keepsLeft)) {
            builder.removeUnmatchedFiles(route.receiver(), sender);
        }
        Estimate sentRows = estimator.estimateNode(route.sendsLeft() ? join.left() : join.right());
        PlanNode received = builder.routeRows(route.sendsLeft() ? left : right, sentRows, route, keepsSentRows);
        Branch local = (route.sendsLeft() ? right : left).branches().getFirst();
        return Distribution.createUnpartitioned(local.withNode(
                route.sendsLeft()
                        ? replaceInputs(join, received, local.node())
                        : replaceInputs(join, local.node(), received)));
    }

    /** Shuffles each input unless it is already partitioned by the same keys as the other. */
    private Distribution joinPartitioned(Join join, Distribution left, Distribution right, List<JoinKey> keys) {
        for (PlanNode input : join.getInputs()) {
            List<List<Object>> frequentKeys = estimator.getCorrections().getFrequentKeys(join, input);
            if (!frequentKeys.isEmpty() && Plans.canSpreadInput(join, input)) {
                return joinBranches(
                        join,
                        shuffleSkewedInput(join, join.left(), left, frequentKeys, input != join.left()),
                        shuffleSkewedInput(join, join.right(), right, frequentKeys, input != join.right()));
            }
        }
        List<Integer> leftIndexes = left.findKeyIndexes(Plans.mapList(keys, JoinKey::left));
        List<Integer> rightIndexes = right.findKeyIndexes(Plans.mapList(keys, JoinKey::right));
        List<Integer> indexes = leftIndexes != null ? leftIndexes : rightIndexes;
        List<JoinKey> hashKeys = indexes == null ? keys : Plans.mapList(indexes, keys::get);
        return joinBranches(
                join,
                leftIndexes != null
                        ? left
                        : builder.shuffleRows(
                                left, estimator.estimateNode(join.left()), Plans.mapList(hashKeys, JoinKey::left)),
                rightIndexes != null
                                && rightIndexes.equals(indexes)
                                && (leftIndexes == null
                                        || left.branches()
                                                .getFirst()
                                                .canMerge(right.branches().getFirst()))
                        ? right
                        : builder.shuffleRows(
                                right, estimator.estimateNode(join.right()), Plans.mapList(hashKeys, JoinKey::right)));
    }

    private Distribution shuffleSkewedInput(
            Join join, PlanNode input, Distribution rows, List<List<Object>> frequentKeys, boolean isCopied) {
        List<Column> columns = Plans.getKeyColumns(join, input);
        List<Expression> keyConditions = new ArrayList<>(List.of(Literal.FALSE));
        for (List<Object> values : frequentKeys) {
            List<Expression> conjuncts = new ArrayList<>();
            for (int index = 0; index < columns.size(); index++) {
                Column column = columns.get(index);
                if (values.get(index) != null) {
                    conjuncts.add(Predicates.createEquality(column, new Literal(values.get(index), column.type())));
                } else {
                    boolean isUseless = isCopied && join.keys().get(index).nullMatching() == NullMatching.NEVER;
                    conjuncts.add(isUseless ? Literal.FALSE : new Expression.IsNull(column));
                }
            }
            keyConditions.add(Expressions.combineConjuncts(conjuncts));
        }
        Expression condition = new ExpressionSimplifier(state.getEvaluationContext())
                .simplifyCondition(new Expression.Or(keyConditions));
        return builder.shuffleRows(rows, estimator.estimateNode(input), columns, new FrequentKeys(condition, isCopied));
    }

    /** Joins two inputs that are both on the coordinator, or both partitioned by corresponding keys. */
    private Distribution joinBranches(Join join, Distribution left, Distribution right) {
        Branch leftBranch = left.branches().getFirst();
        Branch rightBranch = right.branches().getFirst();
        double inputBytes = leftBranch.inputBytes() + rightBranch.inputBytes();
        Branch branch = new Branch(
                replaceInputs(join, leftBranch.node(), rightBranch.node()),
                leftBranch.placement(),
                inputBytes,
                left.isOnCoordinator()
                        ? 1
                        : costModel.estimateReceiverCount(
                                inputBytes, estimator.estimateNode(join).nodeCount()),
                Math.max(leftBranch.nodeGroup(), rightBranch.nodeGroup()));
        // The columns of a NULL-extended side no longer tell the node of a row.
        List<Set<Column>> partitioning = switch (join.kind()) {
            case INNER -> {
                List<Set<Column>> merged = new ArrayList<>();
                for (int index = 0; index < left.partitioning().size(); index++) {
                    merged.add(new HashSet<>(Plans.concatenate(
                            left.partitioning().get(index), right.partitioning().get(index))));
                }
                yield merged;
            }
            case FULL -> List.of();
            default -> Plans.isLeftDriven(join.kind()) ? left.partitioning() : right.partitioning();
        };
        return new Distribution(List.of(branch), partitioning);
    }

    private PlanNode replicatePlan(PlanNode root) {
        if (root instanceof SecurityBarrier barrier) {
            return FragmentBuilder.lowerBarrier(barrier, replicatePlan(barrier.input()));
        }
        PlanNode node = root instanceof TableScan scan
                ? builder.createScan(scan, true, Long.MAX_VALUE).node()
                : PlanTraversal.rewriteInputs(root, this::replicatePlan);
        builder.recordRowCount(node, estimator.estimateNode(root).rowCount());
        return node;
    }

    private static PlanNode replaceInputs(Join join, PlanNode left, PlanNode right) {
        return PlanTraversal.replaceInputs(join, List.of(left, right));
    }
}
