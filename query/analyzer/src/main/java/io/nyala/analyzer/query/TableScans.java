package io.nyala.analyzer.query;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.SystemColumns;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;

/** Builds the scans of all columns of a table. */
public final class TableScans {
    private TableScans() {}

    public static TableScan createScan(TableMetadata table, long scanTableId, ColumnAllocator allocator) {
        return createScan(table, scanTableId, listColumns(table, allocator));
    }

    /** The last two outputs are each row's file id and its index in the file. */
    public static TableScan createScanWithRowIds(TableMetadata table, ColumnAllocator allocator) {
        List<ScanColumn> columns = new ArrayList<>(listColumns(table, allocator));
        columns.add(new ScanColumn(allocator.allocateColumn("file_id", DataType.BIGINT), SystemColumns.FILE_ID, -1));
        columns.add(
                new ScanColumn(allocator.allocateColumn("row_index", DataType.BIGINT), SystemColumns.ROW_INDEX, -1));
        return createScan(table, table.getId(), columns);
    }

    /** Keeps the rows of input whose column fileId is one of fileIds. */
    public static PlanNode selectFiles(PlanNode input, Column fileId, List<Long> fileIds) {
        return new PlanNode.Filter(
                input,
                new Expression.InList(
                        fileId,
                        fileIds.stream()
                                .<Expression>map(id -> new Literal(id, DataType.BIGINT))
                                .toList()));
    }

    private static List<ScanColumn> listColumns(TableMetadata table, ColumnAllocator allocator) {
        List<Integer> partitionKeyIds =
                table.getPartitionKey().stream().map(column -> column.id()).toList();
        return table.getColumns().stream()
                .map(column -> new ScanColumn(
                        allocator.allocateColumn(column.name(), column.type()),
                        column.id(),
                        partitionKeyIds.indexOf(column.id())))
                .toList();
    }

    private static TableScan createScan(TableMetadata table, long scanTableId, List<ScanColumn> columns) {
        List<Column> outputs = columns.stream().map(ScanColumn::column).toList();
        return new TableScan(0, scanTableId, table.getName(), columns, Literal.TRUE, outputs, false);
    }
}
