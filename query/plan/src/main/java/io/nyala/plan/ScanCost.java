package io.nyala.plan;

/** The processor time of reading files. The cost model, the scheduler and a node's scan queue share it. */
public final class ScanCost {
    /** Opening one file and reading its footer. */
    public static final double FILE_NANOS = 100_000;

    private static final double ROLLUP_ENTRY_NANOS = 20_000;
    private static final double ROW_NANOS = 5;
    private static final double VALUE_NANOS = 5;

    private ScanCost() {}

    public static double estimateNanos(long fileCount, long rowCount, int columnCount) {
        return fileCount * FILE_NANOS + (double) rowCount * (ROW_NANOS + VALUE_NANOS * columnCount);
    }

    public static double estimateFileNanos(PlanNode.TableScan scan, long rowCount) {
        return (scan.rollup() == null || scan.rollup().isBuiltOnDemand() ? FILE_NANOS : ROLLUP_ENTRY_NANOS)
                + (double) rowCount * estimateRowNanos(scan);
    }

    /** Returns what each stored row adds to estimateFileNanos. */
    public static double estimateRowNanos(PlanNode.TableScan scan) {
        return scan.getReadRowShare() * estimateNanos(0, 1, scan.columns().size());
    }
}
