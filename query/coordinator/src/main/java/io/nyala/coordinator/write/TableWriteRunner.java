package io.nyala.coordinator.write;

import io.nyala.analyzer.query.NotNullChecks;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.driver.Plan;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.coordinator.transaction.TemporarySchema;
import io.nyala.execution.write.TableWrites;
import io.nyala.execution.write.WriteResult;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parquet.WideLoads;
import io.nyala.plan.PlanNode;
import io.nyala.runtime.attempt.QueryResult;
import io.nyala.runtime.attempt.RunOptions;
import io.nyala.runtime.history.AttemptProfile;
import io.nyala.runtime.setting.ByteSizes;
import io.nyala.runtime.setting.GroupOption;
import io.nyala.runtime.setting.ResourceGroup;
import io.nyala.vector.Batch;
import java.util.List;
import java.util.function.Supplier;

/** Plans and runs the write of rows to one table, and adds the new files to the session's transaction. */
public final class TableWriteRunner {
    private final StatementContext context;
    private final TableMetadata table;
    private boolean hasLeafMemory;

    /** The durable, uncommitted files of a write, and how its plan ran. */
    public record Outcome(WriteResult files, AttemptProfile profile) {}

    public TableWriteRunner(StatementContext context, TableMetadata table) {
        this.context = context;
        this.table = table;
    }

    /** @param inputColumns one output of input for each column of the table, with exactly its type */
    public Plan planWrite(SnapshotScope scope, PlanNode input, List<Expression.Column> inputColumns) {
        PlanNode write = createWrite(scope, input, inputColumns);
        return context.getRunner().createPlan(scope, write, write.getOutputColumns());
    }

    /** Returns the node that planWrite plans. */
    public PlanNode.TableWrite createWrite(SnapshotScope scope, PlanNode input, List<Expression.Column> inputColumns) {
        return TableWrites.createWrite(
                table, NotNullChecks.addChecks(table, input, inputColumns), inputColumns, scope.columnAllocator());
    }

    /** Plans the write of batches that the coordinator supplies, with all of the table's columns in order. */
    public Plan planWrite(SnapshotScope scope, Iterable<Batch> batches, double estimatedRowCount) {
        PlanNode scan = TableWrites.createScan(table, batches, estimatedRowCount, scope.columnAllocator());
        return planWrite(scope, scan, scan.getOutputColumns());
    }

    /** Writes batches, which have all of the table's columns in order. A failed attempt is retried. */
    public WriteResult writeBatches(SnapshotScope scope, List<Batch> batches) {
        long rowCount = batches.stream().mapToLong(Batch::rowCount).sum();
        return runWrite(
                        planWrite(scope, batches, (double) rowCount),
                        context.getRunner().getRunOptions(true, false))
                .files();
    }

    /** Writes the files. They are deleted unless the transaction commits a change that names them. */
    public Outcome runWrite(Plan plan, RunOptions options) {
        try (QueryResult result = runWithLeafMemory(() -> context.getRunner().runPlan(plan, options))) {
            if (result.writeId() != 0) {
                context.getTransaction().getOpenWrites().addWrite(result.writeId());
            }
            return new Outcome(WriteResult.decodeBatches(result.rows()::readBatches), result.profile());
        }
    }

    /** Runs work within the table's share of WideLoads, which it shares with imports. work must wait for no lock. */
    public <T> T runWithLeafMemory(Supplier<T> work) {
        if (hasLeafMemory) {
            return work.get();
        }
        try (WideLoads.Permit _ = WideLoads.acquirePermit(
                WideLoads.estimateBytes(table.getColumns().stream().map(Column::type)),
                context.getSession().getCancellation()::checkNotCancelled)) {
            hasLeafMemory = true;
            return work.get();
        } finally {
            hasLeafMemory = false;
        }
    }

    /** Like runWrite, for a rewrite of existing rows, whose number is known. */
    public WriteResult writeExactRowCount(Plan plan, long expectedRowCount) {
        WriteResult result =
                runWrite(plan, context.getRunner().getRunOptions(true, false)).files();
        if (result.getRowCount() != expectedRowCount) {
            throw new IllegalStateException("the rewrite of table %s wrote %d rows instead of %d"
                    .formatted(table.getName(), result.getRowCount(), expectedRowCount));
        }
        return result;
    }

    public void appendFiles(WriteResult result) {
        if (!result.files().isEmpty()) {
            checkTemporaryBytes(result);
            context.addChange(new Change.AddFiles(table.getId(), result.files(), result.statistics()));
            if (table.isTemporary()
                    && result.getRowCount() > table.getStatistics().rowCount()) {
                context.addChange(TemporarySchema.createStatistics(table, result.statistics()));
            }
        }
    }

    private void checkTemporaryBytes(WriteResult result) {
        ResourceGroup group = context.getSession().getResourceGroup();
        if (!table.isTemporary()
                || group.findValue(GroupOption.MAX_TEMPORARY_BYTES).isEmpty()) {
            return;
        }
        MetadataSnapshot snapshot = context.getScopes()
                .findScope()
                .map(SnapshotScope::getSnapshot)
                .orElseGet(() -> context.getTransaction()
                        .getPendingChanges()
                        .applyChanges(context.getScopes().getUnfencedSnapshot()));
        long byteCount = result.files().stream().mapToLong(NewFile::sizeBytes).sum()
                + snapshot.getTables()
                        .filter(TableMetadata::isTemporary)
                        .mapToLong(other -> other.getStatistics().sizeBytes())
                        .sum();
        if (byteCount > group.getLimit(GroupOption.MAX_TEMPORARY_BYTES)) {
            throw new NyalaException(
                    SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                    "the session's temporary tables would take %s, which exceeds %s"
                            .formatted(
                                    ByteSizes.formatBytes(byteCount),
                                    group.describeLimit(GroupOption.MAX_TEMPORARY_BYTES)));
        }
    }
}
