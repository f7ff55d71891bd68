package io.nyala.execution.scan;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.filter.ColumnFilter;
import io.nyala.function.EvaluationContext;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A scan's columns and its filter, split into predicates on partition values and on rows. Immutable. */
final class ScanProgram {
    final List<ScanColumn> scanColumns;
    final List<Column> columns;
    final int[] outputIndexes;

    /** The heap that the readers of one instance take before they read a page. */
    final long readerBytes;

    /** Bounds the values of one batch over the leaves of all columns. */
    final int maxBatchRowCount;

    /** The reorderable ones come first. */
    final List<ScanPredicate> rowPredicates = new ArrayList<>();

    private final List<ScanPredicate> partitionPredicates = new ArrayList<>();

    ScanProgram(TableScan scan, List<ColumnFilter> filters) {
        scanColumns = scan.columns();
        columns = scanColumns.stream().map(ScanColumn::column).toList();
        outputIndexes = scan.outputs().stream().mapToInt(columns::indexOf).toArray();
        long byteCount = 0;
        long leafCount = 0;
        for (Column column : columns) {
            byteCount += ColumnReader.estimateInitialBytes(column.type());
            leafCount += column.type().countLeaves();
        }
        readerBytes = byteCount;
        maxBatchRowCount = Batches.chooseMaxRowCount(leafCount);
        Map<Set<Column>, List<Expression>> reorderableByColumns = new LinkedHashMap<>();
        List<Expression> orderedConjuncts = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(scan.filter())) {
            if (isErrorFree(conjunct)) {
                reorderableByColumns
                        .computeIfAbsent(Expressions.getColumns(conjunct), _ -> new ArrayList<>())
                        .add(conjunct);
            } else {
                orderedConjuncts.add(conjunct);
            }
        }
        reorderableByColumns.values().forEach(conjuncts -> addCondition(Expressions.combineConjuncts(conjuncts), true));
        filters.stream().filter(filter -> filter.value() instanceof Column).forEach(this::addRuntimeFilter);
        orderedConjuncts.forEach(conjunct -> addCondition(conjunct, false));
        // An expression may fail for a row that the scan's own filter rejects.
        filters.stream().filter(filter -> !(filter.value() instanceof Column)).forEach(this::addRuntimeFilter);
    }

    boolean isPartitionKey(int columnIndex) {
        return scanColumns.get(columnIndex).partitionKeyIndex() >= 0;
    }

    boolean hasDynamicFilter() {
        return rowPredicates.stream().anyMatch(ScanPredicate::isDynamic);
    }

    boolean hasVolatileFilter() {
        return rowPredicates.stream().anyMatch(predicate -> FunctionRegistry.isVolatile(predicate.condition()));
    }

    /** Returns the splits whose partition values pass. Their rows need no further test against those predicates. */
    List<ScanSplit> selectSplits(List<ScanSplit> splits, EvaluationContext context) {
        if (partitionPredicates.isEmpty() || splits.isEmpty()) {
            return splits;
        }
        Vector[] keys = new Vector[columns.size()];
        for (int index = 0; index < keys.length; index++) {
            if (isPartitionKey(index)) {
                int keyIndex = scanColumns.get(index).partitionKeyIndex();
                VectorBuilder builder = VectorBuilder.create(columns.get(index).type(), splits.size());
                splits.forEach(split ->
                        builder.appendValue(split.file().partitionValues().get(keyIndex)));
                keys[index] = builder.build();
            }
        }
        Batch batch = new Batch(keys, splits.size());
        int[] rows = Arrays.copyOf(RowRanges.getSequence(splits.size()), splits.size());
        int rowCount = rows.length;
        for (ScanPredicate predicate : partitionPredicates) {
            rowCount = rowCount == 0
                    ? 0
                    : predicate.compileFilter(columns, context).filterRows(batch, rows, rowCount, rows);
        }
        return Arrays.stream(rows, 0, rowCount).mapToObj(splits::get).toList();
    }

    private void addCondition(Expression condition, boolean isReorderable) {
        addPredicate(new ScanPredicate(findColumnIndexes(condition), condition, null, isReorderable));
    }

    private void addRuntimeFilter(ColumnFilter filter) {
        addPredicate(new ScanPredicate(
                findColumnIndexes(filter.value()), filter.getCondition(), filter, filter.value() instanceof Column));
    }

    private int[] findColumnIndexes(Expression expression) {
        return Expressions.getColumns(expression).stream()
                .mapToInt(columns::indexOf)
                .toArray();
    }

    private void addPredicate(ScanPredicate predicate) {
        boolean isPerPartition = Arrays.stream(predicate.columnIndexes()).allMatch(this::isPartitionKey)
                && (predicate.runtimeFilter() == null
                        || (predicate.isReorderable()
                                && !predicate.runtimeFilter().filter().isDynamic()))
                && (predicate.isReorderable() || !FunctionRegistry.isVolatile(predicate.condition()));
        (isPerPartition ? partitionPredicates : rowPredicates).add(predicate);
    }

    private static boolean isErrorFree(Expression expression) {
        return switch (expression) {
            case Column _, Literal _ -> true;
            case Expression.Condition _ -> expression.getChildren().stream().allMatch(ScanProgram::isErrorFree);
            default -> false;
        };
    }
}
