package io.nyala.optimizer.estimate;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.metadata.file.ScanFile;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.optimizer.ScanFiles;
import io.nyala.optimizer.partition.PartitionPruner;
import io.nyala.optimizer.partition.PrunedScan;
import io.nyala.optimizer.tree.DeferredConditions;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import java.util.List;
import java.util.Set;

/**
 * Estimates the rows in the files that a scan below a security barrier reads. estimateRowCount compares no literal of the reader with a
 * bound of a file: it counts the values that a condition admits on a partition key, a sort key or an index. Unlike
 * FilterSelectivity, it assumes that an unknown condition excludes nothing. See journal/bugs/security-472-scan-limit-avoided.md.
 */
public final class NarrowedRows {
    private final PartitionPruner pruner;
    private final TableScan scan;
    private final PrunedScan candidates;
    private final boolean areIndexesEnabled;

    /** Whether a condition is assumed to select single rows, instead of whole files. */
    private final boolean selectsRows;

    private NarrowedRows(PartitionPruner pruner, TableScan scan, boolean areIndexesEnabled, boolean selectsRows) {
        this.selectsRows = selectsRows;
        this.areIndexesEnabled = areIndexesEnabled;
        this.pruner = pruner;
        this.scan = scan;
        candidates = pruner.pruneScan(scan);
    }

    public static double estimateRowCount(ScanFiles files, PartitionPruner pruner) {
        ScanFiles.Narrowing narrowing = files.narrowing();
        if (narrowing == null) {
            return files.files().stream().mapToDouble(ScanFile::getLiveRowCount).sum();
        }
        NarrowedRows rows = new NarrowedRows(pruner, narrowing.plannedScan(), files.areIndexesEnabled(), false);
        double share = rows.estimateDeferredShare();
        // The keys may be hidden values too, so they are not intersected with the reader's range.
        for (Expression condition : narrowing.keyConditions()) {
            share = Math.min(share, rows.estimateShare(Expressions.splitConjuncts(condition)));
        }
        return share * (double) rows.candidates.getRowCount();
    }

    /**
     * Estimates the rows in one page of each selected file that has a match. That exceeds estimateRowCount if the ranges of the
     * sort key overlap. The result depends on the bounds and row counts of the files, so the reader must be allowed to know them.
     */
    public static double estimatePageRowCount(ScanFiles files, PartitionPruner pruner, int pageRowCount) {
        ScanFiles.Narrowing narrowing = files.narrowing();
        if (narrowing == null) {
            return 0;
        }
        NarrowedRows rows = new NarrowedRows(pruner, narrowing.plannedScan(), files.areIndexesEnabled(), true);
        double matchCount = rows.estimateDeferredShare() * (double) rows.candidates.getRowCount();
        return Math.min(1, matchCount / files.files().size())
                * files.files().stream()
                        .mapToDouble(file -> (double) Math.min(pageRowCount, file.getLiveRowCount()))
                        .sum();
    }

    private double estimateDeferredShare() {
        return estimateShare(Expressions.splitConjuncts(scan.filter()).stream()
                .filter(DeferredConditions::isDeferred)
                .map(DeferredConditions::unwrapCondition)
                .toList());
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
        private final double fileCount = selectsRows ? rowCount : Math.max(1, candidates.getFileCount());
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
