package io.nyala.optimizer.join;

import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.ColumnRenamer;
import io.nyala.plan.JoinKey;
import io.nyala.plan.PlanNode;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.plan.PlanTraversal;
import io.nyala.optimizer.OptionalRule;
import java.util.List;
import io.nyala.optimizer.rule.PruneColumns;
import org.jspecify.annotations.Nullable;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.plan.JoinKind;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.TableScan;

/**
 * A prototype of the backward pass of predicate transfer: each build side gets a semi join with the keys of the filtered scan that
 * probes it. Runtime filters carry those keys further down, and are the forward pass.
 */
public final class TransferFilters implements OptimizerRule {
    private static final long MIN_ROW_COUNT = 100_000;

    private final PlanningState state;

    public TransferFilters(PlanningState state) {
        this.state = state;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(root, node -> node instanceof Join join ? reduceBuildSide(join) : node);
    }

    private PlanNode reduceBuildSide(Join join) {
        PlanNode build = join.right();
        if (state.context().isEnabled(OptionalRule.TRANSFER_FILTERS) || join.kind().keepsUnmatchedRightRows() || state.readsWorkTable(join)
                || PlanTraversal.findNodes(build, TableScan.class).stream().allMatch(scan -> state.pruner().pruneScan(scan).getRowCount() < MIN_ROW_COUNT)) {
            return join;
        }
        for (JoinKey key : join.keys()) {
            PlanNode keys = key.nullMatching() == NullMatching.NEVER ? findFilteredKeys(join.left(), key.left()) : null;
            if (keys != null) {
                PlanNode copy = ColumnRenamer.createForCopy(keys, state.getAllocator()).renamePlan(keys);
                JoinKey semiKey = new JoinKey(key.right(), copy.getOutputColumns().getFirst(), NullMatching.NEVER);
                build = new Join(JoinKind.SEMI, build, PruneColumns.pruneTree(copy), List.of(semiKey), Literal.TRUE, null);
            }
        }
        return PlanTraversal.replaceInputs(join, List.of(join.left(), build));
    }

    private static @Nullable PlanNode findFilteredKeys(PlanNode node, Column key) {
        return switch (node) {
            case TableScan scan when !scan.filter().equals(Literal.TRUE) && !PlanProperties.isVolatile(scan) -> Plans.createDistinct(scan, List.of(key));
            case Project project when Plans.getAssignments(project).get(key) instanceof Column source -> findFilteredKeys(project.input(), source);
            case Join join when !key.equals(join.mark()) -> findFilteredKeys(join.left().getOutputColumns().contains(key) ? join.left() : join.right(), key);
            default -> null;
        };
    }
}
