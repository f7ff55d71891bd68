package io.nyala.optimizer.keyquery;

import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.rule.PredicateTransfer;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.BarrierPruning;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.VisibleKey;
import java.util.ArrayList;
import java.util.List;

/**
 * A column of a scan to which a condition that rejects NULL can move.
 *
 * @param isExchanged whether the rows cross an exchange on their way up, which the executor's runtime filters do not
 */
record FilterTarget(TableScan scan, Column column, boolean isExchanged) {
    /** Bounds the search below each of a long chain of joins. */
    private static final int MAX_DEPTH = 40;

    /** Returns the targets of a condition on column, an output of the probe side of join. */
    static List<FilterTarget> findTargets(Join join, Column column, PlanningState state) {
        Search search = new Search(state, new ArrayList<>());
        search.visitNode(join.left(), column, state.isShuffled(join), 0);
        return search.targets;
    }

    ScanColumn getScanColumn() {
        return scan.columns().stream()
                .filter(candidate -> candidate.column().equals(column))
                .findFirst()
                .orElseThrow();
    }

    private record Search(PlanningState state, List<FilterTarget> targets) {
        void visitNode(PlanNode node, Column column, boolean isExchanged, int depth) {
            if (depth > MAX_DEPTH) {
                return;
            }
            switch (node) {
                case TableScan scan -> targets.add(new FilterTarget(scan, column, isExchanged));
                case SecurityBarrier barrier
                when barrier.pruning() == BarrierPruning.DEFERRED ->
                    visitNode(barrier.input(), column, isExchanged, depth + 1);
                case SecurityBarrier barrier
                when barrier.pruning() == BarrierPruning.VISIBLE_KEYS -> {
                    Search search = new Search(state, new ArrayList<>());
                    // No runtime filter passes this barrier, as if it were an exchange.
                    search.visitNode(barrier.input(), column, true, depth + 1);
                    targets.addAll(Plans.filterList(
                            search.targets,
                            target -> barrier.visibleKeys()
                                    .contains(VisibleKey.of(target.scan, target.getScanColumn()))));
                }
                case Unary unary
                when new PredicateTransfer(unary).transferConjunct(column) instanceof Column inputColumn ->
                    visitNode(unary.input(), inputColumn, isExchanged || Plans.groupsRows(unary), depth + 1);
                case Join join -> {
                    for (PlanNode input : join.getInputs()) {
                        Column equivalent = Plans.findInputKey(join, input, column);
                        if (equivalent != null) {
                            visitNode(
                                    input,
                                    equivalent,
                                    isExchanged || input == join.right() || state.isShuffled(join),
                                    depth + 1);
                        }
                    }
                }
                case UnionAll union -> {
                    int columnIndex = union.outputs().indexOf(column);
                    for (int index = 0; index < union.inputs().size(); index++) {
                        visitNode(
                                union.inputs().get(index),
                                union.inputColumns().get(index).get(columnIndex),
                                isExchanged,
                                depth + 1);
                    }
                }
                default -> {}
            }
        }
    }
}
