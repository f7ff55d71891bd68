package io.nyala.optimizer.estimate;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.optimizer.BoundScan;
import io.nyala.optimizer.partition.PartitionPruner;
import io.nyala.optimizer.partition.PrunedScan;
import io.nyala.optimizer.tree.DeferredConditions;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import java.util.List;
import java.util.Set;

/**
 * Estimates the rows in the files that a scan below a security barrier reads. It compares no literal of the reader with a
 * bound of a file: it counts the values that a condition admits on a partition key, a sort key or an index. Unlike
 * FilterSelectivity, it assumes that an unknown condition excludes nothing. See journal/bugs/security-472-scan-limit-avoided.md.
 */
public final class NarrowedRows {
    private final PartitionPruner pruner;
    private final TableScan scan;
    private final PrunedScan candidates;
    private final boolean areIndexesEnabled;

    private NarrowedRows(PartitionPruner pruner, TableScan scan, boolean areIndexesEnabled) {
        this.areIndexesEnabled = areIndexesEnabled;
        this.pruner = pruner;
        this.scan = scan;
        candidates = pruner.pruneScan(scan);
    }

    public static double estimateRowCount(BoundScan files, PartitionPruner pruner) {
        BoundScan.Narrowing narrowing = files.narrowing();
        if (narrowing == null) {
            return (double) files.files().getLiveRowCount();
        }
        NarrowedRows rows = new NarrowedRows(pruner, narrowing.plannedScan(), files.areIndexesEnabled());
        double share = rows.estimateShare(Expressions.splitConjuncts(rows.scan.filter()).stream()
                .filter(DeferredConditions::isDeferred)
                .map(DeferredConditions::unwrapCondition)
                .toList());
        // The keys may be hidden values too, so they are not intersected with the reader's range.
        for (Expression condition : narrowing.keyConditions()) {
            share = Math.min(share, rows.estimateShare(Expressions.splitConjuncts(condition)));
        }
        return share * (double) rows.candidates.getRowCount();
    }

    /** Only partition keys are assumed to be independent of each other. */
    private double estimateShare(List<Expression> conjuncts) {
        if (conjuncts.contains(Expression.Literal.FALSE)) {
            return 0;
        }
        Expression condition = Expressions.combineConjuncts(conjuncts);
        Set<Expression.Column> usedColumns = Expressions.getColumns(condition);
        double partitionShare = 1;
        double fileShare = 1;
        for (ScanColumn column : scan.columns()) {
            if (usedColumns.contains(column.column()) && column.fieldPath().isEmpty()) {
                double share = Math.min(1, new ColumnShare(column).estimateCondition(condition));
                partitionShare *= column.partitionKeyIndex() >= 0 ? share : 1;
                fileShare = Math.min(fileShare, share);
            }
        }
        return Math.min(partitionShare, fileShare);
    }

    /** The share of the candidates' rows that is in the files which the conditions on one column select. It may exceed 1. */
    private final class ColumnShare {
        private final ScanColumn scanColumn;
        private final Expression.Column column;
        private final boolean isClustered;
        private final double rowCount = Math.max(1.0, (double) candidates.getRowCount());
        private final double fileCount = Math.max(1, candidates.getFileCount());
        private final double distinctCount;

        /** Has a range only if the plan may depend on it. */
        private final ColumnEstimate estimate;

        ColumnShare(ScanColumn scanColumn) {
            this.scanColumn = scanColumn;
            column = scanColumn.column();
            isClustered = pruner.isClusteringKey(scan, scanColumn);
            ColumnStatistics statistics =
                    pruner.getStatistics(scan).columnsById().get(scanColumn.tableColumnId());
            long valueCount = pruner.estimateDistinctCount(scan, scanColumn);
            distinctCount = Math.min(
                    scanColumn.partitionKeyIndex() >= 0 ? fileCount : rowCount,
                    valueCount == 0 ? rowCount : (double) valueCount);
            estimate = ColumnEstimate.fromStatistics(column.type(), statistics, new ColumnSource(rowCount), rowCount);
        }

        double estimateCondition(Expression condition) {
            double share = 1;
            double minimum = estimate.hasRange() ? estimate.minimum() : Double.NEGATIVE_INFINITY;
            double maximum = estimate.hasRange() ? estimate.maximum() : Double.POSITIVE_INFINITY;
            for (Expression conjunct : Expressions.splitConjuncts(condition)) {
                Expression oriented =
                        conjunct instanceof Comparison(ComparisonOperator operator, Literal literal, Expression right)
                                ? new Comparison(operator.swapOperands(), right, literal)
                                : conjunct;
                if (oriented instanceof Expression.Or or) {
                    share = Math.min(
                            share,
                            or.operands().stream()
                                    .mapToDouble(this::estimateCondition)
                                    .sum());
                } else if (oriented instanceof Expression.InList list
                        && list.operand().equals(column)
                        && list.candidates().stream().allMatch(Literal.class::isInstance)) {
                    share = Math.min(share, estimateLookup(list.candidates().size()));
                } else if (oriented instanceof Comparison(ComparisonOperator operator, Expression left, Literal literal)
                        && left.equals(column)) {
                    double position = ColumnEstimate.toPosition(literal.value());
                    switch (operator) {
                        case EQUAL -> share = Math.min(share, estimateLookup(1));
                        case LESS, LESS_OR_EQUAL -> maximum = Math.min(maximum, position);
                        case GREATER, GREATER_OR_EQUAL -> minimum = Math.max(minimum, position);
                        case NOT_EQUAL, DISTINCT, NOT_DISTINCT -> {}
                    }
                }
            }
            double width = Math.max(0, maximum - minimum);
            double rangeShare = estimateLookup(1)
                    + width
                            / (ColumnEstimate.isDiscrete(column.type())
                                    ? distinctCount
                                    : estimate.maximum() - estimate.minimum());
            return !isClustered || Double.isNaN(rangeShare) ? share : Math.min(share, rangeShare);
        }

        private double estimateLookup(int keyCount) {
            if (isClustered) {
                return keyCount / Math.min(distinctCount, fileCount);
            }
            return areIndexesEnabled && pruner.hasIndex(scan, scanColumn, keyCount)
                    ? keyCount * rowCount / distinctCount / fileCount
                    : 1;
        }
    }
}
