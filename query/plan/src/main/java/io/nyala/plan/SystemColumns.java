package io.nyala.plan;

import io.nyala.plan.PlanNode.ScanColumn;

/** The bigint columns that identify a row within one snapshot. A ScanColumn names them by its tableColumnId. */
public final class SystemColumns {
    public static final int FILE_ID = -1;

    /** The index of the row in its file. */
    public static final int ROW_INDEX = -2;

    private SystemColumns() {}

    public static boolean isSystemColumn(ScanColumn column) {
        return column.tableColumnId() < 0;
    }

    /** Whether reading column needs the content of the file. */
    public static boolean isStored(ScanColumn column) {
        return column.partitionKeyIndex() < 0 && !isSystemColumn(column);
    }
}
