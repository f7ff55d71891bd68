package io.nyala.execution.write;

import io.nyala.function.expression.Expression;
import io.nyala.metadata.bounds.BoundColumns;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.SortKey;
import io.nyala.plan.SystemColumns;
import io.nyala.plan.VirtualTable;
import io.nyala.storage.layout.SortOrder;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds and interprets TableWrite nodes. */
public final class TableWrites {
    private TableWrites() {}

    /** @param inputColumns one output of input for each column of table, with exactly its type */
    public static PlanNode.TableWrite createWrite(
            TableMetadata table, PlanNode input, List<Expression.Column> inputColumns, ColumnAllocator allocator) {
        List<Column> columns = table.getColumns();
        List<PlanNode.ScanColumn> writtenColumns = IntStream.range(0, columns.size())
                .mapToObj(index -> new PlanNode.ScanColumn(
                        inputColumns.get(index),
                        columns.get(index).id(),
                        table.getPartitionKey().indexOf(columns.get(index))))
                .toList();
        return new PlanNode.TableWrite(
                input,
                table.getId(),
                writtenColumns,
                columns.stream().map(Column::name).toList(),
                SortOrder.of(table).columnIds(),
                BoundColumns.chooseColumnIds(table),
                allocator.allocateColumn("files", DataType.BYTEA));
    }

    /** Returns write with fileId as a last partition key column, so that it keeps the rows of different files apart. */
    public static PlanNode.TableWrite addFileKey(PlanNode.TableWrite write, Expression.Column fileId) {
        List<PlanNode.ScanColumn> columns = new ArrayList<>(write.columns());
        int keyIndex = (int) columns.stream()
                .filter(column -> column.partitionKeyIndex() >= 0)
                .count();
        columns.add(new PlanNode.ScanColumn(fileId, SystemColumns.FILE_ID, keyIndex));
        return new PlanNode.TableWrite(
                write.input(),
                write.tableId(),
                columns,
                Stream.concat(write.columnNames().stream(), Stream.of(fileId.name()))
                        .toList(),
                write.sortColumnIds(),
                write.boundColumnIds(),
                write.output());
    }

    /** Returns a file of a write from addFileKey, with only the table's partition values. */
    public static NewFile removeFileKey(NewFile file) {
        return new NewFile(
                file.fileId(),
                file.sizeBytes(),
                file.rowCount(),
                file.checksum(),
                file.workerNames(),
                file.columnMapping(),
                file.partitionValues().subList(0, file.partitionValues().size() - 1),
                file.attributes());
    }

    /** Returns a scan of batches, which have all columns of table in order. */
    public static PlanNode createScan(
            TableMetadata table, Iterable<Batch> batches, double estimatedRowCount, ColumnAllocator allocator) {
        List<Expression.Column> outputs = table.getColumns().stream()
                .map(column -> allocator.allocateColumn(column.name(), column.type()))
                .toList();
        return createScan("client rows", outputs, batches, estimatedRowCount);
    }

    /** Returns a scan, shown as name, of batches that have one vector for each of outputs. */
    public static PlanNode createScan(
            String name, List<Expression.Column> outputs, Iterable<Batch> batches, double estimatedRowCount) {
        return new PlanNode.VirtualScan(
                new CoordinatorRows(name, outputs, batches, estimatedRowCount),
                outputs,
                IntStream.range(0, outputs.size()).boxed().toList(),
                Expression.Literal.TRUE);
    }

    /** Returns the partition key followed by the table's SORT BY, or an empty list if it has none. */
    public static List<SortKey> getSortKeys(PlanNode.TableWrite write) {
        List<PlanNode.ScanColumn> sortColumns = write.sortColumnIds().stream()
                .flatMap(id -> write.columns().stream().filter(column -> column.tableColumnId() == id))
                .toList();
        return sortColumns.isEmpty()
                ? List.of()
                : Stream.concat(
                                write.columns().stream().filter(column -> column.partitionKeyIndex() >= 0),
                                sortColumns.stream())
                        .map(column -> new SortKey(column.column(), false, false))
                        .toList();
    }

    private record CoordinatorRows(
            String name, List<Expression.Column> columns, Iterable<Batch> batches, double estimatedRowCount)
            implements VirtualTable {
        @Override
        public String getName() {
            return name;
        }

        @Override
        public List<String> getColumnNames() {
            return columns.stream().map(Expression.Column::name).toList();
        }

        @Override
        public List<DataType> getColumnTypes() {
            return columns.stream().map(Expression.Column::type).toList();
        }

        @Override
        public double estimateRowCount() {
            return estimatedRowCount;
        }

        @Override
        public boolean mayBlock() {
            return !(batches instanceof List);
        }

        @Override
        public Iterator<Batch> readBatches(PlanNode.VirtualScan scan) {
            Iterator<Batch> source = batches.iterator();
            return new Iterator<>() {
                @Override
                public boolean hasNext() {
                    return source.hasNext();
                }

                @Override
                public Batch next() {
                    Batch batch = source.next();
                    return new Batch(
                            scan.columnIndexes().stream().map(batch::getColumn).toArray(Vector[]::new),
                            batch.rowCount());
                }
            };
        }
    }
}
