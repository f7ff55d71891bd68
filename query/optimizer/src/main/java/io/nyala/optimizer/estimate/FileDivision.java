package io.nyala.optimizer.estimate;

import io.nyala.optimizer.BoundScan;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.partition.PrunedScan;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.SystemColumns;
import io.nyala.vector.Batch;

/** Chooses the size of the parts in which the replicas of a few large files share their scan. See journal/file-parts.md. */
public final class FileDivision {
    /** The row count of a written row group, so that a part starts where one does. */
    private static final long ROW_COUNT_STEP = 32 * Batch.TARGET_ROW_COUNT;

    private static final int PARTS_PER_WORKER = 12;
    private static final int ASSUMED_REPLICA_COUNT = 3;

    /** A scan that returns fewer rows is often a lookup, which skips most row groups. */
    private static final double MIN_OUTPUT_ROW_COUNT = 50_000;

    /** A larger cluster is kept busy by concurrent queries, and spreads popular files through its caches. */
    private static final int MAX_WORKER_COUNT = 15;

    private FileDivision() {}

    /** Returns BoundScan.partRowCount for a scan that is not replicated, and that reads files to their end. */
    public static long choosePartRowCount(
            TableScan scan, PrunedScan files, double outputRowCount, PlanningContext context) {
        boolean isBeneficial = context.workerCount() <= MAX_WORKER_COUNT
                && outputRowCount >= MIN_OUTPUT_ROW_COUNT
                && scan.columns().stream().anyMatch(SystemColumns::isStored);
        if (context.workerCount() < 2
                || !context.acceptsRewrite(isBeneficial)
                || scan.rollup() != null
                || files.isExternal()
                || !context.isEnabled(OptionalRule.DIVIDE_FILES)) {
            return BoundScan.WHOLE_FILES;
        }
        long step = context.isEnabled(OptionalRule.CHECK_BENEFITS) ? ROW_COUNT_STEP : 1;
        return step * Math.max(1, Math.ceilDiv(files.getRowCount(), step * PARTS_PER_WORKER * context.workerCount()));
    }

    /** Returns how many workers can share the scan of files in parts of partRowCount rows, given enough workers. */
    public static long estimateReaderCount(PrunedScan files, long partRowCount) {
        long fileCount = files.getFileCount();
        return Math.clamp(files.getRowCount() / partRowCount, fileCount, ASSUMED_REPLICA_COUNT * fileCount);
    }
}
