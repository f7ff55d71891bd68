package io.nyala.coordinator.modification;

import io.nyala.analyzer.context.ChangedRows;
import io.nyala.analyzer.query.TableScans;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.session.UpsertWriter;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.coordinator.transaction.InsertBuffer;
import io.nyala.coordinator.write.FileLocker;
import io.nyala.execution.write.TableWrites;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.conflict.Conflicts;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.optimizer.tree.Plans;
import io.nyala.parser.ast.RowAction;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Upserts of constant rows that only copy proposed values. Such a statement cannot fail on an existing row, and its row count
 * is known, so its rows can wait in an InsertBuffer and be applied with many others. See journal/primary-keys.md.
 *
 * @param statement the first of the buffered statements
 */
public record BufferedUpsert(Statement.ModifyRows statement, Set<Integer> assignedColumnIds) implements UpsertWriter {
    public static BufferedUpsert of(TableMetadata table, Statement.ModifyRows statement) {
        return new BufferedUpsert(
                statement,
                statement.actions().getFirst().assignments().stream()
                        .flatMap(assignment -> assignment.columnNames().stream())
                        .map(name -> table.findColumn(name).orElseThrow().id())
                        .collect(Collectors.toSet()));
    }

    /** A load label compares statements, and REPEATABLE READ must detect a concurrent change of the row. */
    public static boolean hasSupportedForm(Statement.ModifyRows statement, SessionSettings settings) {
        RowAction action = statement.actions().getFirst();
        return statement.returning().isEmpty()
                && action.kind() == RowAction.Kind.UPDATE
                && action.condition() == null
                && action.assignments().stream().allMatch(BufferedUpsert::copiesProposedValues)
                && settings.getValue(Setting.LOAD_LABEL).isEmpty()
                && !settings.getValue(Setting.TRANSACTION_ISOLATION).equals("repeatable read");
    }

    /** The buffer compares keys with equals, which tells apart some equal floats, intervals and unconstrained numerics. */
    public static boolean supportsTable(TableMetadata table) {
        return PrimaryKey.of(table).listColumns(table).stream()
                .noneMatch(column -> column.type().kind().isFloatingPoint()
                        || column.type().kind() == TypeKind.INTERVAL
                        || (column.type().kind() == TypeKind.NUMERIC
                                && !column.type().isFixedNumeric()));
    }

    @Override
    public void writeRows(StatementContext context, InsertBuffer buffer) {
        TableMetadata table = buffer.getTable();
        List<Batch> batches = buffer.getBatches();
        List<List<Object>> partitions = listPartitions(table, batches);
        if (buffer.getCommittedSnapshot().findTable(table.getId()).isPresent()) {
            new FileLocker(context).lockKeys(table.getId(), partitions);
        }
        Supplier<Modification> planner = () -> context.planFenced(scope -> new Modification(
                context,
                scope,
                statement,
                new UpsertPartitions(new PartitionSelection.Listed(partitions))
                        .restrictTarget(planChanges(scope, table, batches))));
        planner.get().applyWithRestarts(false, planner).close();
    }

    private static boolean copiesProposedValues(RowAction.Assignment assignment) {
        return Plans.mapList(assignment.columnNames(), name -> List.of("excluded", name))
                .equals(Plans.mapList(
                        assignment.values(),
                        value -> value instanceof SqlExpression.ColumnReference reference
                                ? reference.parts()
                                : List.of()));
    }

    private static List<List<Object>> listPartitions(TableMetadata table, List<Batch> batches) {
        List<DataType> types = Plans.mapList(table.getPartitionKey(), column -> column.type());
        return batches.stream()
                .map(batch -> new Batch(
                        table.getPartitionKey().stream()
                                .map(table.getColumns()::indexOf)
                                .map(batch::getColumn)
                                .toArray(Vector[]::new),
                        batch.rowCount()))
                .flatMap(keys -> IntStream.range(0, keys.rowCount()).mapToObj(row -> keys.getRow(types, row)))
                .distinct()
                .toList();
    }

    private static boolean hasValue(List<Batch> batches, int columnIndex) {
        return batches.stream()
                .anyMatch(batch -> IntStream.range(0, batch.rowCount())
                        .anyMatch(row -> !batch.getColumn(columnIndex).isNull(row)));
    }

    /** @param bufferedTable the table when batches were buffered. Its other columns may have changed since */
    private ChangedRows planChanges(SnapshotScope scope, TableMetadata bufferedTable, List<Batch> batches) {
        PrimaryKey key = PrimaryKey.of(bufferedTable);
        List<io.nyala.metadata.column.Column> usedColumns = Plans.filterList(
                bufferedTable.getColumns(),
                column -> assignedColumnIds.contains(column.id())
                        || hasValue(batches, bufferedTable.getColumns().indexOf(column)));
        TableMetadata table = scope.getSnapshot()
                .findTable(bufferedTable.getId())
                .filter(current -> PrimaryKey.of(current).equals(key)
                        && current.getColumns().containsAll(usedColumns))
                .orElseThrow(() -> Conflicts.createDefinitionConflict(
                        "the definition of table \"" + bufferedTable.getName() + "\""));
        ColumnAllocator allocator = scope.columnAllocator();
        PlanNode.TableScan target = TableScans.createScanWithRowIds(table, allocator);
        PlanNode source = TableWrites.createScan(
                bufferedTable,
                batches,
                batches.stream().mapToInt(Batch::rowCount).sum(),
                allocator);
        Column fileId = target.outputs().get(table.getColumns().size());
        Column isDeleted = allocator.allocateColumn("is_deleted", DataType.BOOLEAN);
        Map<Column, Expression> values = new LinkedHashMap<>(Map.of(isDeleted, Literal.FALSE));
        SortedMap<Integer, Column> valuesByColumnId = new TreeMap<>();
        List<Expression> keyConditions = new ArrayList<>();
        for (int index = 0; index < table.getColumns().size(); index++) {
            int columnId = table.getColumns().get(index).id();
            Column oldValue = target.outputs().get(index);
            int bufferedIndex =
                    bufferedTable.getColumns().indexOf(table.getColumns().get(index));
            Expression proposedValue = bufferedIndex >= 0
                    ? source.getOutputColumns().get(bufferedIndex)
                    : new Literal(null, oldValue.type());
            boolean isKey = key.columnIds().contains(columnId);
            if (isKey) {
                keyConditions.add(new Expression.Comparison(ComparisonOperator.EQUAL, oldValue, proposedValue));
            }
            Column newValue = allocator.allocateColumn(oldValue.name(), oldValue.type());
            valuesByColumnId.put(columnId, newValue);
            values.put(
                    newValue,
                    isKey || assignedColumnIds.contains(columnId)
                            ? proposedValue
                            : new Expression.Case(
                                    List.of(new Expression.IsNull(fileId)),
                                    List.of(proposedValue),
                                    oldValue,
                                    oldValue.type()));
        }
        return new ChangedRows(
                table,
                Plans.appendColumns(Plans.createJoin(JoinKind.RIGHT, target, source, keyConditions), values),
                fileId,
                target.outputs().getLast(),
                isDeleted,
                valuesByColumnId,
                List.of(),
                List.of());
    }
}
