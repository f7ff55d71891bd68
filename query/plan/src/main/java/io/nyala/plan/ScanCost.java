package io.nyala.plan;

/** The processor time of reading files. The cost model, the scheduler and a node's scan queue share it. */
public final class ScanCost {
    /** Opening one file and reading its footer. */
    public static final double FILE_NANOS = 100_000;

    private static final double ROW_NANOS = 5;
    private static final double VALUE_NANOS = 5;

    private ScanCost() {}

    public static double estimateNanos(long fileCount, long rowCount, int columnCount) {
        return fileCount * FILE_NANOS + (double) rowCount * (ROW_NANOS + VALUE_NANOS * columnCount);
    }
}
