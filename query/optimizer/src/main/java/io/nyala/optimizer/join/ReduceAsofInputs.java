package io.nyala.optimizer.join;

import static java.util.Objects.requireNonNull;

import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.AsofKey;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.RankFilter;
import io.nyala.plan.PlanNode.SharedScan;
import io.nyala.plan.PlanTraversal;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Shrinks the right input of an ASOF join whose left input is much smaller, where its rows are. The left values divide
 * each key's right rows into intervals, of which only the nearest row can be a match. A mirrored ASOF join with the
 * broadcast left values finds the interval of each right row, and a RankFilter keeps the nearest.
 */
public final class ReduceAsofInputs implements OptimizerRule {
    private static final double MIN_ROW_RATIO = 8;
    private static final double MIN_RIGHT_ROW_COUNT = 100_000;

    /** A semi join costs one more probe per row, and its runtime filter lets the scan skip the rows of other keys. */
    private static final double MAX_SEMI_JOIN_SELECTIVITY = 0.5;

    private final PlanningState state;

    public ReduceAsofInputs(PlanningState state) {
        this.state = state;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root,
                node -> node instanceof Join join && join.kind() == JoinKind.ASOF && shouldReduce(join)
                        ? reduceJoin(join)
                        : node);
    }

    private boolean shouldReduce(Join join) {
        Estimate left = state.estimator().estimateNode(join.left());
        Estimate right = state.estimator().estimateNode(join.right());
        return !state.readsWorkTable(join)
                && state.context()
                        .acceptsRewrite(right.rowCount()
                                        >= Math.max(MIN_RIGHT_ROW_COUNT, MIN_ROW_RATIO * left.rowCount())
                                && state.costModel().canMaterialize(left)
                                && state.costModel()
                                        .prefersBroadcast(
                                                right,
                                                left.withRows(
                                                        left.rowCount(),
                                                        Estimate.estimateRowBytes(listLeftKeys(join)))));
    }

    private PlanNode reduceJoin(Join join) {
        SharedScan left = state.sharedPlans().sharePlan(join.left());
        AsofKey asofKey = requireNonNull(join.asofKey());
        PlanNode right = join.right();
        if (!join.keys().isEmpty()) {
            ColumnRenamer renamer = ColumnRenamer.createForCopy(left, state.getAllocator());
            Join semiJoin = new Join(
                    JoinKind.SEMI, right, renamer.renamePlan(left), mirrorKeys(join, renamer), Literal.TRUE, null);
            if (state.context()
                    .acceptsRewrite(state.estimator().estimateNode(semiJoin).rowCount()
                            <= MAX_SEMI_JOIN_SELECTIVITY
                                    * state.estimator().estimateNode(right).rowCount())) {
                right = semiJoin;
            }
        }
        ColumnRenamer renamer = ColumnRenamer.createForCopy(left, state.getAllocator());
        Column boundary = renamer.renameColumn(asofKey.left());
        Join intervals = new Join(
                JoinKind.ASOF,
                right,
                renamer.renamePlan(left),
                mirrorKeys(join, renamer),
                Literal.TRUE,
                null,
                new AsofKey(asofKey.right(), asofKey.operator().swapOperands(), boundary));
        PlanNode nearest = new RankFilter(
                new Filter(intervals, Predicates.createIsNotNull(boundary)),
                renamer.renameColumns(listLeftKeys(join)),
                asofKey.getNearestFirstOrder(),
                1);
        return join.withInputs(left, Plans.selectColumns(nearest, join.right().getOutputColumns()), join.condition());
    }

    private static List<Column> listLeftKeys(Join join) {
        Set<Column> columns = new LinkedHashSet<>(Plans.mapList(join.keys(), JoinKey::left));
        columns.add(requireNonNull(join.asofKey()).left());
        return List.copyOf(columns);
    }

    private static List<JoinKey> mirrorKeys(Join join, ColumnRenamer leftRenamer) {
        return Plans.mapList(
                join.keys(), key -> new JoinKey(key.right(), leftRenamer.renameColumn(key.left()), key.nullMatching()));
    }
}
