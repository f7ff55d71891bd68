package io.nyala.plan;

import io.nyala.plan.PlanNode.ScanColumn;

/** The bigint columns that identify a row within one snapshot. A ScanColumn names them by its tableColumnId. */
public final class SystemColumns {
    public static final int FILE_ID = -1;

    /** The index of the row in its file. */
    public static final int ROW_INDEX = -2;

    /** The precision with which an index locates rows, and with which a condition on ROW_INDEX skips them. */
    public static final int BLOCK_ROW_COUNT = 1024;

    private static final int FIRST_ROLLUP_COLUMN = -1000;

    private SystemColumns() {}

    /** Returns the tableColumnId of a computed key or a state of a rollup. The function is its own inverse. */
    public static int convertRollupColumnIndex(int columnIndex) {
        return FIRST_ROLLUP_COLUMN - columnIndex;
    }

    public static boolean isSystemColumn(ScanColumn column) {
        return column.tableColumnId() < 0;
    }

    /** Whether reading column needs the content of the file. */
    public static boolean isStored(ScanColumn column) {
        return column.partitionKeyIndex() < 0 && !isSystemColumn(column);
    }
}
