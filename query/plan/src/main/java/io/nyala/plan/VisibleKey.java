package io.nyala.plan;

import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A partition key column below a SecurityBarrier whose values the reader may know in all rows.
 *
 * @param tableId as in TableScan
 */
public record VisibleKey(long tableId, int columnId) {
    public static VisibleKey of(TableScan scan, ScanColumn column) {
        return new VisibleKey(scan.tableId(), column.tableColumnId());
    }

    /** Returns the partition key columns of the scans in root that pass isVisible. */
    public static Set<VisibleKey> findKeys(PlanNode root, Predicate<VisibleKey> isVisible) {
        return PlanTraversal.findNodes(root, TableScan.class).stream()
                .flatMap(scan -> scan.columns().stream()
                        .filter(column -> column.partitionKeyIndex() >= 0)
                        .map(column -> of(scan, column)))
                .filter(isVisible)
                .collect(Collectors.toUnmodifiableSet());
    }
}
