package io.nyala.optimizer;

import io.nyala.plan.DistributedPlan;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanPrinter;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * The result of planning. As PlanPrinter annotations, it supplies the estimates of EXPLAIN.
 *
 * @param scans indexed by scanId
 * @param estimatedRowCounts the output rows over all workers of most nodes of plan, by node identity
 * @param keyQueries optional: the result is the same without them
 */
public record PlannedQuery(
        DistributedPlan plan,
        List<BoundScan> scans,
        IdentityHashMap<PlanNode, Double> estimatedRowCounts,
        List<KeyQuery> keyQueries,
        PlanChecks checks)
        implements PlanPrinter.Annotations {
    public PlannedQuery(
            DistributedPlan plan, List<BoundScan> scans, IdentityHashMap<PlanNode, Double> estimatedRowCounts) {
        this(plan, scans, estimatedRowCounts, List.of(), PlanChecks.NONE);
    }

    public PlannedQuery withKeyQueries(List<KeyQuery> newKeyQueries) {
        return new PlannedQuery(plan, scans, estimatedRowCounts, newKeyQueries, checks);
    }

    public PlannedQuery withChecks(PlanChecks newChecks) {
        return new PlannedQuery(plan, scans, estimatedRowCounts, keyQueries, newChecks);
    }

    @Override
    public String describeNode(Fragment fragment, int nodeIndex, PlanNode node) {
        Double rowCount = estimatedRowCounts.get(node);
        String description = rowCount == null ? "" : "estimated rows: " + Math.round(rowCount);
        if (node instanceof PlanNode.TableScan scan) {
            BoundScan files = scans.get(scan.scanId());
            description += ", files: " + files.files().getFileCount() + " of "
                    + files.table().getStatistics().fileCount();
        }
        return description;
    }
}
