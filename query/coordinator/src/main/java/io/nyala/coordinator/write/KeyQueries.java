package io.nyala.coordinator.write;

import io.nyala.analyzer.query.TableScans;
import io.nyala.coordinator.driver.PlanRunner;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.execution.write.TableWrites;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expressions;
import io.nyala.function.text.TextFormat;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.optimizer.planner.QueryPlanner;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.BarrierPruning;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.runtime.attempt.QueryResult;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The queries that look for duplicate primary keys. They see the rows that policies hide, and do not count as reads of the
 * transaction.
 */
record KeyQueries(StatementContext context, SnapshotScope scope, TableMetadata table, PrimaryKey key) {
    /** @param columns the outputs of root, in the order of the key */
    private record Keys(PlanNode root, List<Expression.Column> columns) {}

    /** Returns a key that occurs in newFiles, and more than once in files, which include newFiles. */
    Optional<List<Object>> findDuplicate(List<DataFile> files, List<DataFile> newFiles) {
        if (newFiles.isEmpty()
                || files.stream().mapToLong(DataFile::getLiveRowCount).sum() < 2) {
            return Optional.empty();
        }
        Keys keys = scanKeys(files);
        Expression.Column count = scope.columnAllocator().allocateColumn("count", DataType.BIGINT);
        PlanNode groups = new PlanNode.Aggregate(
                files.size() == newFiles.size() ? keys.root : selectMatches(keys, scanKeys(newFiles)),
                keys.columns,
                List.of(Plans.createAggregateCall("count", List.of(), null, count)),
                PlanNode.AggregateStep.SINGLE);
        return findAny(
                new PlanNode.Filter(
                        groups,
                        new Expression.Comparison(
                                ComparisonOperator.GREATER, count, new Expression.Literal(1L, DataType.BIGINT))),
                keys.columns);
    }

    /** Returns the key of one of rows, which have all columns of the table, that occurs in files. */
    Optional<List<Object>> findExisting(List<DataFile> files, List<List<Object>> rows) {
        if (files.isEmpty()) {
            return Optional.empty();
        }
        Keys keys = scanKeys(files);
        PlanNode values = TableWrites.createScan(
                table,
                List.of(Batch.fromRows(Plans.mapList(table.getColumns(), Column::type), rows)),
                rows.size(),
                scope.columnAllocator());
        return findAny(
                selectMatches(keys, new Keys(values, key.selectValues(table, values.getOutputColumns()))),
                keys.columns);
    }

    /** Returns a key with a NULL. */
    Optional<List<Object>> findIncomplete(List<DataFile> files) {
        if (files.isEmpty() || key.listColumns(table).stream().allMatch(Column::notNull)) {
            return Optional.empty();
        }
        Keys keys = scanKeys(files);
        Expression isComplete = Expressions.combineConjuncts(
                Plans.mapList(keys.columns, column -> new Expression.Not(new Expression.IsNull(column))));
        return findAny(new PlanNode.Filter(keys.root, new Expression.Not(isComplete)), keys.columns);
    }

    /** Returns the text of an error about values, which is empty unless the role may read them. */
    String describeKey(List<Object> values, String predicate) {
        if (!canReadKeys()) {
            return "";
        }
        List<Column> columns = key.listColumns(table);
        return ": key (%s)=(%s) %s"
                .formatted(
                        String.join(", ", Plans.mapList(columns, Column::name)),
                        IntStream.range(0, columns.size())
                                .mapToObj(index -> TextFormat.formatValue(
                                        columns.get(index).type(), values.get(index), scope.evaluationContext()))
                                .collect(Collectors.joining(", ")),
                        predicate);
    }

    private Keys scanKeys(List<DataFile> files) {
        PlanNode.TableScan scan = TableScans.createScanWithRowIds(table, scope.columnAllocator());
        PlanNode rows = files.size() == table.getStatistics().fileCount()
                ? scan
                : TableScans.selectFiles(
                        scan, scan.outputs().get(table.getColumns().size()), Plans.mapList(files, DataFile::fileId));
        // What the scan skips shows the bounds of the keys, and so the values of some.
        return new Keys(
                canReadKeys()
                        ? rows
                        : new SecurityBarrier(rows, table.getName(), BarrierPruning.VISIBLE_KEYS, Set.of(), false),
                key.selectValues(table, scan.outputs()));
    }

    private boolean canReadKeys() {
        return ColumnGrant.canReadAllValues(
                scope.getSnapshot(), scope.catalog().getRole().id(), table, key.columnIds());
    }

    private static PlanNode selectMatches(Keys keys, Keys searchedKeys) {
        return Plans.createJoin(
                JoinKind.SEMI,
                keys.root,
                searchedKeys.root,
                IntStream.range(0, keys.columns.size())
                        .<Expression>mapToObj(index -> new Expression.Comparison(
                                ComparisonOperator.EQUAL, keys.columns.get(index), searchedKeys.columns.get(index)))
                        .toList());
    }

    private Optional<List<Object>> findAny(PlanNode rows, List<Expression.Column> columns) {
        PlanNode root = new PlanNode.Limit(rows, 0, 1);
        PlanRunner runner = context.getRunner();
        try (QueryResult result = runner.runQuery(
                scope, QueryPlanner.planQuery(root, columns, runner.createPlanningContext(scope)), root)) {
            return IntStream.range(0, result.rows().getBatchCount())
                    .mapToObj(result.rows()::readBatch)
                    .filter(batch -> batch.rowCount() > 0)
                    .findFirst()
                    .map(batch -> batch.getRow(Plans.mapList(columns, Expression.Column::type), 0));
        }
    }
}
