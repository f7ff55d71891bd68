package io.nyala.coordinator.modification;

import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.analyzer.context.ChangedRows;
import io.nyala.analyzer.query.NotNullChecks;
import io.nyala.coordinator.driver.PlanRunner;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.coordinator.write.FileLocker;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.WriteHorizon;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.optimizer.tree.Plans;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.PlanNode;
import io.nyala.runtime.attempt.QueryResult;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The partitions of the rows that an upsert proposes. Their locks make concurrent upserts run in turn, each on the result of the
 * previous one.
 *
 * @param searched the partitions in which a proposed row may conflict
 */
public record UpsertPartitions(PartitionSelection searched) {
    public static final UpsertPartitions UNKNOWN = new UpsertPartitions(PartitionSelection.ALL);

    /** Updates and compaction need no key lock, and so may change the partitions during every attempt. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    /** Locks the partitions. Except under REPEATABLE READ, the statement's snapshot then has all their commits. */
    public static UpsertPartitions lockPartitions(StatementContext context, Statement.Insert insert) {
        for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
            SnapshotScope scope = context.getScope();
            TableMetadata table = scope.catalog().getTable(insert.table());
            // The analysis checks the INSERT privilege, without which nothing may be locked.
            AnalyzedQuery source = scope.analyzer().analyzeInsertSource(table, insert);
            TableMetadata committed =
                    scope.committedSnapshot().findTable(table.getId()).orElse(null);
            if (!PrimaryKey.of(table).isDefined()) {
                return UNKNOWN;
            }
            PartitionSelection.Listed selection =
                    new PartitionSelection.Listed(queryPartitions(context, table, source));
            boolean isCurrent = committed == null
                    || new FileLocker(context)
                            .lockKeys(table.getId(), selection.partitions())
                            .findTable(table.getId())
                            .filter(latest -> hasOnlyKnownContent(
                                    latest.findPartitionFiles(selection),
                                    scope.committedSnapshot().getWriteHorizon()))
                            .isPresent();
            if (isCurrent || context.getTransaction().getPinnedSnapshot() != null) {
                return Modification.isRepeatable(source.root()) ? new UpsertPartitions(selection) : UNKNOWN;
            }
            context.getScopes().discardScope();
        }
        return UNKNOWN;
    }

    /** Returns rows with a scan of its target that skips all other partitions. */
    public ChangedRows restrictTarget(ChangedRows rows) {
        if (equals(UNKNOWN)) {
            return rows;
        }
        List<Long> fileIds = Plans.mapList(rows.table().findPartitionFiles(searched), DataFile::fileId);
        return fileIds.size() == rows.table().getStatistics().fileCount()
                ? rows
                : Modification.restrictTarget(rows, fileIds);
    }

    private static boolean hasOnlyKnownContent(List<DataFile> files, WriteHorizon horizon) {
        return files.stream().allMatch(file -> horizon.includesFile(file.getContentId()));
    }

    /** Also checks NOT NULL, which in PostgreSQL applies to a proposed row even if it is not inserted. */
    private static List<List<Object>> queryPartitions(
            StatementContext context, TableMetadata table, AnalyzedQuery source) {
        List<Expression.Column> columns = Plans.mapList(
                table.getPartitionKey(),
                column -> source.getResultColumns().get(table.getColumns().indexOf(column)));
        Expression.Column count = context.getScope().columnAllocator().allocateColumn("count", DataType.BIGINT);
        PlanNode root = new PlanNode.Aggregate(
                NotNullChecks.addChecks(table, source.root(), source.getResultColumns()),
                columns,
                List.of(Plans.createAggregateCall("count", List.of(), null, count)),
                PlanNode.AggregateStep.SINGLE);
        List<DataType> types = Plans.mapList(root.getOutputColumns(), Expression.Column::type);
        PlanRunner runner = context.getRunner();
        List<List<Object>> partitions = new ArrayList<>();
        try (QueryResult result = runner.runPlan(
                runner.createPlan(context.getScope(), root, root.getOutputColumns()),
                runner.getRunOptions(true, false))) {
            result.rows()
                    .readBatches()
                    .forEachRemaining(batch -> IntStream.range(0, batch.rowCount())
                            .forEach(row ->
                                    partitions.add(batch.getRow(types, row).subList(0, columns.size()))));
        }
        return partitions;
    }
}
