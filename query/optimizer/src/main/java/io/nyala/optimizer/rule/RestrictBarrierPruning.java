package io.nyala.optimizer.rule;

import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.plan.BarrierPruning;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanTraversal;
import java.util.function.Predicate;

/**
 * Stops a reader's conditions at each security barrier whose scans read rows that it hides. This is decided after the view's
 * own conditions have moved to its scans, because the reader can disable the rules that exclude its hidden partitions.
 * See journal/bugs/security-712-run-time-reveals-bounds.md.
 */
public final class RestrictBarrierPruning implements OptimizerRule {
    private final Predicate<PlanNode.TableScan> isPrunable;

    /** @param isPrunable whether the reader's conditions may join the filter of a scan, if the view uses all rows that it emits */
    public RestrictBarrierPruning(Predicate<PlanNode.TableScan> isPrunable) {
        this.isPrunable = isPrunable;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root,
                node -> node instanceof SecurityBarrier barrier
                                && barrier.pruning() == BarrierPruning.DEFERRED
                                && !usesAllScannedRows(barrier.input())
                        ? barrier.withPruning(BarrierPruning.VISIBLE_KEYS)
                        : node);
    }

    /** Whether the scans of node are prunable, and each of their rows contributes to its output. A nested barrier protects its own rows. */
    private boolean usesAllScannedRows(PlanNode node) {
        return switch (node) {
            case PlanNode.TableScan scan -> isPrunable.test(scan);
            case PlanNode.Values _, SecurityBarrier _ -> true;
            case PlanNode.Project _,
                    PlanNode.UnionAll _,
                    PlanNode.Aggregate _,
                    PlanNode.Expand _,
                    PlanNode.Window _,
                    PlanNode.Sort _ -> node.getInputs().stream().allMatch(this::usesAllScannedRows);
            default -> false;
        };
    }
}
