package io.nyala.coordinator.session;

import io.nyala.coordinator.attempt.AttemptProfile;
import io.nyala.coordinator.attempt.QueryResult;
import io.nyala.coordinator.attempt.RunOptions;
import io.nyala.coordinator.session.StatementContext.Plan;
import io.nyala.execution.write.WriteResult;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.Change;
import io.nyala.metadata.Column;
import io.nyala.metadata.TableMetadata;
import io.nyala.plan.PlanNode;
import io.nyala.plan.VirtualTable;
import io.nyala.vector.Batch;
import io.nyala.vector.DataType;
import io.nyala.vector.Vector;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** Plans and runs the write of rows to one table, and adds the new files to the session's transaction. */
public final class TableWriter {
    private final StatementContext context;
    private final TableMetadata table;

    /** The durable, uncommitted files of a write, and how its plan ran. */
    public record Outcome(WriteResult files, AttemptProfile profile) {}

    public TableWriter(StatementContext context, TableMetadata table) {
        this.context = context;
        this.table = table;
    }

    /** @param inputColumns one output of input for each column of the table, with exactly its type */
    public Plan planWrite(Scope scope, PlanNode input, List<Expression.Column> inputColumns) {
        List<Column> columns = table.getColumns();
        List<PlanNode.ScanColumn> writtenColumns = IntStream.range(0, columns.size())
                .mapToObj(index -> new PlanNode.ScanColumn(
                        inputColumns.get(index),
                        columns.get(index).id(),
                        table.getPartitionKey().indexOf(columns.get(index))))
                .toList();
        Expression.Column output = scope.columnAllocator().allocateColumn("files", DataType.BYTEA);
        PlanNode write = new PlanNode.TableWrite(
                input,
                table.getId(),
                writtenColumns,
                columns.stream().map(Column::name).toList(),
                output);
        return context.createPlan(scope, write, List.of(output));
    }

    /** Plans the write of batches that the coordinator supplies, with all of the table's columns in order. */
    public Plan planWrite(Scope scope, Iterable<Batch> batches, double estimatedRowCount) {
        List<Expression.Column> outputs = table.getColumns().stream()
                .map(column -> scope.columnAllocator().allocateColumn(column.name(), column.type()))
                .toList();
        PlanNode scan = new PlanNode.VirtualScan(
                new ClientRows(table.getColumns(), batches, estimatedRowCount),
                outputs,
                IntStream.range(0, outputs.size()).boxed().toList(),
                Expression.Literal.TRUE);
        return planWrite(scope, scan, outputs);
    }

    /** Writes the files. They are deleted unless the transaction commits a change that names them. */
    public Outcome runWrite(Plan plan, RunOptions options) {
        try (QueryResult result = context.runPlan(plan, options)) {
            if (result.writeId() != 0) {
                context.getTransaction().addWrite(result.writeId());
            }
            return new Outcome(WriteResult.decodeBatches(result.rows()::readBatches), result.profile());
        }
    }

    public void appendFiles(WriteResult result) {
        if (!result.files().isEmpty()) {
            context.addChange(new Change.AddFiles(table.getId(), result.files(), result.statistics()));
        }
    }

    private record ClientRows(List<Column> columns, Iterable<Batch> batches, double estimatedRowCount)
            implements VirtualTable {
        @Override
        public String getName() {
            return "client rows";
        }

        @Override
        public List<String> getColumnNames() {
            return columns.stream().map(Column::name).toList();
        }

        @Override
        public List<DataType> getColumnTypes() {
            return columns.stream().map(Column::type).toList();
        }

        @Override
        public double estimateRowCount() {
            return estimatedRowCount;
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
