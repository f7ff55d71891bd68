package io.nyala.coordinator.modification;

import io.nyala.analyzer.context.ChangedRows;
import io.nyala.analyzer.query.TableScans;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.coordinator.write.TableWriteRunner;
import io.nyala.execution.write.TableWrites;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Builds the writes that apply ChangedRows to their table. */
record RewritePlanner(SnapshotScope scope, TableWriteRunner writer, ChangedRows rows) {
    /**
     * All rows of the rewritten files.
     *
     * @param scan supplies the old values
     * @param newValues the expression for each column of ChangedRows, which is valid where isChanged is true
     */
    private record MarkedRows(PlanNode root, TableScan scan, Expression isChanged, Map<Column, Expression> newValues) {
        Expression getNewValue(Column column) {
            return newValues.getOrDefault(column, column);
        }
    }

    /** Whether a deterministic condition on each row alone selects the changed rows, so that a rewrite needs no join. */
    static boolean isRowByRow(ChangedRows rows) {
        return rows.root() instanceof Project project
                && (project.input() instanceof TableScan
                        || (project.input() instanceof Filter filter
                                && filter.input() instanceof TableScan
                                && PlanProperties.isDeterministic(filter)));
    }

    /** Keeps any one change of each target row. */
    static ChangedRows removeDuplicates(ChangedRows rows, ColumnAllocator allocator) {
        Column number = allocator.allocateColumn("row_number", DataType.BIGINT);
        return rows.withRoot(new Filter(
                Plans.numberRows(rows.root(), List.of(rows.fileId(), rows.rowIndex()), List.of(), number),
                new Comparison(ComparisonOperator.EQUAL, number, new Literal(1L, DataType.BIGINT))));
    }

    /** Writes the rows that remain of fileIds. Rows of different files stay apart, which keeps the bounds of files narrow. */
    PlanNode createRewrite(List<Long> fileIds) {
        MarkedRows marked = isRowByRow(rows) ? markByCondition(fileIds) : markByJoin(JoinKind.LEFT, fileIds);
        TableMetadata table = rows.table();
        Map<Column, Expression> values = new LinkedHashMap<>();
        List<Column> newRow = new ArrayList<>();
        List<Expression> keyChanges = new ArrayList<>();
        for (var column : table.getColumns()) {
            Column oldValue = marked.scan.outputs().get(newRow.size());
            Column assigned = rows.valuesByColumnId().get(column.id());
            newRow.add(
                    assigned == null
                            ? oldValue
                            : addValue(values, column.name(), selectValue(marked, assigned, oldValue)));
            if (assigned != null && table.getPartitionKey().contains(column)) {
                keyChanges.add(new Comparison(ComparisonOperator.DISTINCT, oldValue, newRow.getLast()));
            }
        }
        PlanNode input = Plans.appendColumns(
                new Filter(marked.root, new Not(selectValue(marked, rows.isDeleted(), Literal.FALSE))), values);
        Column fileKey = marked.scan.outputs().get(newRow.size());
        if (!keyChanges.isEmpty()) {
            // The rows that move to a partition share its new files, wherever they come from.
            Expression key = new Case(
                    keyChanges,
                    Collections.nCopies(keyChanges.size(), new Literal(null, DataType.BIGINT)),
                    fileKey,
                    DataType.BIGINT);
            fileKey = scope.columnAllocator().allocateColumn(fileKey.name(), DataType.BIGINT);
            input = Plans.appendColumns(input, Map.of(fileKey, key));
        }
        return TableWrites.addFileKey(writer.createWrite(scope, input, newRow), fileKey);
    }

    /**
     * Writes only the new versions of the updated rows of fileIds.
     *
     * @param includesInsertions whether to write the inserted rows too. It requires that rows has all columns
     */
    PlanNode createUpdate(List<Long> fileIds, boolean includesInsertions) {
        if (rows.valuesByColumnId().size() == rows.table().getColumns().size()) {
            Expression isSelected = fileIds.isEmpty()
                    ? Literal.FALSE
                    : new Expression.InList(
                            rows.fileId(), Plans.mapList(fileIds, id -> new Literal(id, DataType.BIGINT)));
            PlanNode input = new Filter(
                    new Filter(rows.root(), new Not(rows.isDeleted())),
                    includesInsertions
                            ? new Expression.Or(List.of(new IsNull(rows.fileId()), isSelected))
                            : isSelected);
            return writer.createWrite(
                    scope,
                    input,
                    Plans.mapList(
                            rows.table().getColumns(),
                            column -> Objects.requireNonNull(
                                    rows.valuesByColumnId().get(column.id()))));
        }
        MarkedRows marked = isRowByRow(rows) ? markByCondition(fileIds) : markByJoin(JoinKind.INNER, fileIds);
        Map<Column, Expression> values = new LinkedHashMap<>();
        for (var column : rows.table().getColumns()) {
            Column assigned = rows.valuesByColumnId().get(column.id());
            addValue(
                    values,
                    column.name(),
                    assigned == null ? marked.scan.outputs().get(values.size()) : marked.getNewValue(assigned));
        }
        PlanNode input = Plans.createProject(
                new Filter(new Filter(marked.root, marked.isChanged), new Not(marked.getNewValue(rows.isDeleted()))),
                values);
        return writer.createWrite(scope, input, input.getOutputColumns());
    }

    PlanNode createInsertion() {
        Map<Column, Expression> values = new LinkedHashMap<>();
        for (var column : rows.table().getColumns()) {
            Column assigned = rows.valuesByColumnId().get(column.id());
            addValue(values, column.name(), assigned == null ? new Literal(null, column.type()) : assigned);
        }
        PlanNode input = Plans.createProject(new Filter(rows.root(), new IsNull(rows.fileId())), values);
        return writer.createWrite(scope, input, input.getOutputColumns());
    }

    /**
     * Returns a query with a column for each of rows.valuesByColumnId, which is NULL unless the new value has text and differs from
     * the stored one.
     *
     * @param fileIds all files with a changed row; not empty
     */
    PlanNode selectChangedText(List<Long> fileIds) {
        MarkedRows marked = markByJoin(JoinKind.RIGHT, fileIds, rows.root());
        Map<Column, Expression> values = new LinkedHashMap<>();
        rows.valuesByColumnId().forEach((columnId, newValue) -> {
            int index = rows.table()
                    .getColumns()
                    .indexOf(rows.table().findColumn(columnId).orElseThrow());
            Expression isChanged = new Comparison(
                    ComparisonOperator.DISTINCT, marked.scan.outputs().get(index), newValue);
            Expression nullValue = new Literal(null, newValue.type());
            addValue(
                    values,
                    newValue.name(),
                    newValue.type().containsKind(kind -> kind.isCharacter() || kind.isJson())
                            ? new Case(List.of(isChanged), List.of(newValue), nullValue, newValue.type())
                            : nullValue);
        });
        return Plans.createProject(marked.root, values);
    }

    private MarkedRows markByCondition(List<Long> fileIds) {
        Project project = (Project) rows.root();
        TableScan scan = PlanTraversal.findNodes(project, TableScan.class).getFirst();
        Expression condition = project.input() instanceof Filter filter ? filter.condition() : Literal.TRUE;
        Column isChanged = scope.columnAllocator().allocateColumn("is_changed", DataType.BOOLEAN);
        return new MarkedRows(
                Plans.appendColumns(TableScans.selectFiles(scan, rows.fileId(), fileIds), Map.of(isChanged, condition)),
                scan,
                isChanged,
                Plans.getAssignments(project));
    }

    private MarkedRows markByJoin(JoinKind kind, List<Long> fileIds) {
        return markByJoin(kind, fileIds, TableScans.selectFiles(rows.root(), rows.fileId(), fileIds));
    }

    private MarkedRows markByJoin(JoinKind kind, List<Long> fileIds, PlanNode changedRows) {
        TableScan scan = TableScans.createScanWithRowIds(rows.table(), scope.columnAllocator());
        Column fileId = scan.outputs().get(rows.table().getColumns().size());
        PlanNode join = Plans.createJoin(
                kind,
                TableScans.selectFiles(scan, fileId, fileIds),
                changedRows,
                List.of(
                        new Comparison(ComparisonOperator.EQUAL, fileId, rows.fileId()),
                        new Comparison(ComparisonOperator.EQUAL, scan.outputs().getLast(), rows.rowIndex())));
        return new MarkedRows(join, scan, new Not(new IsNull(rows.rowIndex())), Map.of());
    }

    private static Expression selectValue(MarkedRows marked, Column newValue, Expression oldValue) {
        return new Case(List.of(marked.isChanged), List.of(marked.getNewValue(newValue)), oldValue, oldValue.type());
    }

    private Column addValue(Map<Column, Expression> values, String name, Expression value) {
        Column column = scope.columnAllocator().allocateColumn(name, value.type());
        values.put(column, value);
        return column;
    }
}
