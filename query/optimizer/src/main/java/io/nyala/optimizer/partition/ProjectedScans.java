package io.nyala.optimizer.partition;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.expression.Expression;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Scans below nothing but projections. A column of such a scan that is still visible above them has passed unchanged. */
public final class ProjectedScans {
    private ProjectedScans() {}

    public static @Nullable TableScan findScan(PlanNode node) {
        return node instanceof Project project
                ? findScan(project.input())
                : node instanceof TableScan scan ? scan : null;
    }

    /** Adds condition to the filter of scan, which is below root, if that excludes a file. */
    static PlanNode restrictScan(PlanNode root, TableScan scan, Expression condition, PartitionPruner pruner) {
        Expression filter = combineConjuncts(Plans.concatenate(splitConjuncts(scan.filter()), List.of(condition)));
        TableScan restricted = ExpressionRewrites.replaceFilter(scan, filter);
        return pruner.pruneScan(restricted).getFileCount()
                        < pruner.pruneScan(scan).getFileCount()
                ? PlanTraversal.rewriteBottomUp(root, node -> node instanceof TableScan ? restricted : node)
                : root;
    }
}
