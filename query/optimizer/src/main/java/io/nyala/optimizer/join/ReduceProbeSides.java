package io.nyala.optimizer.join;

import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.estimate.CardinalityEstimator;
import io.nyala.optimizer.estimate.CostModel;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.rule.PredicateTransfer;
import io.nyala.optimizer.rule.PruneColumns;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.state.Replication;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SharedScan;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanTraversal;
import java.util.Iterator;
import java.util.List;

/**
 * Carries the keys of a selective build side across exchanges. The executor's runtime filters stay within a fragment, so
 * where the probe rows would first be shuffled or aggregated, this rule adds a semi join with the broadcast keys below
 * that point. The semi join's own runtime filter then reaches the scan. The build side is computed once and shared.
 */
public final class ReduceProbeSides implements OptimizerRule {
    private static final double MAX_SELECTIVITY = 0.5;

    /** The executor builds no Bloom filter of more keys, so the scan would still decode every row. */
    private static final double MAX_KEY_COUNT = 8 << 20;

    private final PlanningState state;
    private final CardinalityEstimator estimator;
    private final CostModel costModel;
    private final ColumnAllocator allocator;

    public ReduceProbeSides(PlanningState state) {
        this.state = state;
        this.estimator = state.estimator();
        this.costModel = state.costModel();
        this.allocator = state.context().columnAllocator();
    }

    /** Build sides must already be chosen. Each reduced join keeps its estimate, which would otherwise shrink twice. */
    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(root, node -> node instanceof Join join ? reduceJoin(join) : node);
    }

    private PlanNode reduceJoin(Join join) {
        if (join.kind().keepsUnmatchedLeftRows()
                || state.readsWorkTable(join)
                || !estimator.getCorrections().allowsBroadcasts()
                || !costModel.canMaterialize(estimator.estimateNode(join.right()))) {
            return join;
        }
        Reduction reduction = new Reduction(join.right());
        PlanNode probe = join.left();
        for (JoinKey key : join.keys()) {
            if (key.nullMatching() == NullMatching.NEVER) {
                probe = reduction.reduceInput(probe, key.left(), key.right(), state.isShuffled(join));
            }
        }
        if (probe == join.left()) {
            return join;
        }
        PlanNode reduced = PlanTraversal.replaceInputs(join, List.of(probe, reduction.getBuild()));
        estimator.assignEstimate(reduced, estimator.estimateNode(join));
        return reduced;
    }

    /** The reductions by one build side. */
    private final class Reduction {
        private final PlanNode build;
        private final boolean isRecomputed;
        private int sharedId = -1;

        Reduction(PlanNode build) {
            this.build = build;
            this.isRecomputed = Replication.isCheapToReplicate(build, state);
        }

        PlanNode getBuild() {
            return sharedId < 0 ? build : SharedPlans.createScan(sharedId, build.getOutputColumns());
        }

        /** @param isExchanged whether the rows of input cross an exchange, or another barrier to runtime filters */
        PlanNode reduceInput(PlanNode input, Column column, Column buildKey, boolean isExchanged) {
            PlanNode reduced = reduceBelow(input, column, buildKey);
            return reduced == input && isExchanged ? addSemiJoin(input, column, buildKey) : reduced;
        }

        private PlanNode reduceBelow(PlanNode node, Column column, Column buildKey) {
            return switch (node) {
                case Unary unary
                when new PredicateTransfer(unary).transferConjunct(column) instanceof Column inputColumn ->
                    PlanTraversal.replaceInput(
                            unary, reduceInput(unary.input(), inputColumn, buildKey, Plans.groupsRows(unary)));
                case Join join -> {
                    PlanNode left = reduceJoinInput(join, join.left(), column, buildKey);
                    PlanNode right = reduceJoinInput(join, join.right(), column, buildKey);
                    yield PlanTraversal.rewriteInputs(join, input -> input == join.left() ? left : right);
                }
                case UnionAll union -> {
                    int columnIndex = union.outputs().indexOf(column);
                    Iterator<List<Column>> inputColumns = union.inputColumns().iterator();
                    yield PlanTraversal.rewriteInputs(
                            union,
                            input -> reduceInput(input, inputColumns.next().get(columnIndex), buildKey, false));
                }
                default -> node;
            };
        }

        private PlanNode reduceJoinInput(Join join, PlanNode input, Column column, Column buildKey) {
            Column equivalent = Plans.findInputKey(join, input, column);
            return equivalent == null
                    ? input
                    : reduceInput(input, equivalent, buildKey, input == join.right() || state.isShuffled(join));
        }

        private PlanNode addSemiJoin(PlanNode input, Column column, Column buildKey) {
            Estimate probe = estimator.estimateNode(input);
            Estimate keys = estimator.estimateNode(Plans.selectColumns(build, List.of(buildKey)));
            Estimate result = estimator.estimateNode(createSemiJoin(input, column, build, buildKey));
            boolean isBeneficial = result.rowCount() <= MAX_SELECTIVITY * probe.rowCount()
                    && keys.rowCount() <= MAX_KEY_COUNT
                    && costModel.prefersBroadcast(probe, keys)
                    && costModel.estimateReductionSaving(probe, estimator.estimateNode(build), keys, result) > 0;
            if (!state.context().acceptsRewrite(isBeneficial)) {
                return input;
            }
            Column key = allocator.allocateColumn(buildKey.name(), buildKey.type());
            return createSemiJoin(input, column, readKeys(buildKey, key), key);
        }

        private PlanNode readKeys(Column buildKey, Column key) {
            if (isRecomputed) {
                ColumnRenamer renamer = ColumnRenamer.createForCopy(build, allocator);
                return PruneColumns.pruneTree(
                        new Project(renamer.renamePlan(build), List.of(key), List.of(renamer.renameColumn(buildKey))));
            }
            if (sharedId < 0) {
                sharedId = state.sharedPlans().addPlan(build);
            }
            return new SharedScan(
                    sharedId, List.of(key), List.of(build.getOutputColumns().indexOf(buildKey)));
        }
    }

    private static Join createSemiJoin(PlanNode left, Column leftKey, PlanNode right, Column rightKey) {
        return new Join(
                JoinKind.SEMI,
                left,
                right,
                List.of(new JoinKey(leftKey, rightKey, NullMatching.NEVER)),
                Literal.TRUE,
                null);
    }
}
