package io.nyala.optimizer.partition;

import io.nyala.function.expression.Expression.Column;
import io.nyala.metadata.bounds.ColumnBounds;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.SystemColumns;

/** @param usesStoredBounds if false, only partition key columns have bounds */
record ScanBounds(TableMetadata table, TableScan scan, boolean usesStoredBounds) {
    /** Returns the index of column among the scan's columns, or -1. */
    int findColumnIndex(Column column) {
        return Plans.mapList(scan.columns(), ScanColumn::column).indexOf(column);
    }

    ColumnBounds readBounds(Manifest manifest, int columnIndex) {
        ScanColumn column = scan.columns().get(columnIndex);
        if (column.partitionKeyIndex() >= 0) {
            return ColumnBounds.ofPartitionKey(
                    manifest, column.partitionKeyIndex(), column.column().type());
        }
        return usesStoredBounds && column.fieldPath().isEmpty() && SystemColumns.isStored(column)
                ? ColumnBounds.ofStoredColumn(
                        table, manifest, column.tableColumnId(), column.column().type())
                : ColumnBounds.UNKNOWN;
    }
}
