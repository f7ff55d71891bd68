package io.nyala.runtime.admission;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.metadata.statistics.TableStatistics;
import io.nyala.optimizer.BoundScan;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.partition.VisibleStatistics;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.runtime.proto.QueryInfo;
import io.nyala.runtime.setting.ByteSizes;
import io.nyala.runtime.setting.GroupOption;
import io.nyala.runtime.setting.ResourceGroup;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Enforces max_scanned_bytes of group on one statement: by an estimate before each plan, and by measurement while it runs. */
public record ScanLimit(ResourceGroup group) {
    /** Above this many distinct values, a column is assumed to have no dictionary. */
    private static final long MAX_DICTIONARY_SIZE = 100_000;

    private static final double PLAIN_TEXT_BITS = 128;

    /** @param statement has the bytes that the statement's earlier plans have scanned */
    public void checkEstimate(PlannedQuery query, Supplier<QueryInfo> statement) {
        if (isSet()) {
            checkBytes(
                    statement.get(),
                    estimateScannedBytes(query, TableMetadata::getStatistics, files ->
                            (double) files.files().getSizeBytes()),
                    "would scan an estimated");
        }
    }

    public void checkProgress(QueryInfo statement) {
        checkBytes(statement, 0, "has scanned");
    }

    /**
     * If the limit is set, replaces the other checks for a statement with a security barrier, whose outcome must not show what its conditions skip.
     *
     * @param sizeEstimator returns the total size of the files that a scan reads
     */
    public void checkBarrierEstimate(
            PlannedQuery query,
            Supplier<QueryInfo> statement,
            VisibleStatistics statistics,
            ToDoubleFunction<BoundScan> sizeEstimator) {
        if (statement.get().getBarrierViewCount() > 0
                && estimateScannedBytes(query, statistics::getStatistics, sizeEstimator)
                        > group.getLimit(GroupOption.MAX_SCANNED_BYTES)) {
            throw new NyalaException(
                            SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                            "the query's scans may exceed " + group.describeLimit(GroupOption.MAX_SCANNED_BYTES))
                    .withHint(
                            "Compare the partition key or the sort key by =, IN or BETWEEN, or select fewer columns.");
        }
    }

    public boolean isSet() {
        return group.findValue(GroupOption.MAX_SCANNED_BYTES).isPresent();
    }

    private void checkBytes(QueryInfo statement, long furtherBytes, String verb) {
        long byteCount = statement.getScannedByteCount() + furtherBytes;
        if (statement.getBarrierViewCount() == 0 && byteCount > group.getLimit(GroupOption.MAX_SCANNED_BYTES)) {
            throw new NyalaException(
                            SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                            "the query %s %s, which exceeds %s"
                                    .formatted(
                                            verb,
                                            ByteSizes.formatBytes(byteCount),
                                            group.describeLimit(GroupOption.MAX_SCANNED_BYTES)))
                    .withHint("Filter on the partition key, or select fewer columns.");
        }
    }

    private static long estimateScannedBytes(
            PlannedQuery query,
            Function<TableMetadata, TableStatistics> statisticsFinder,
            ToDoubleFunction<BoundScan> sizeEstimator) {
        return (long) query.plan().fragments().stream()
                .flatMap(fragment -> PlanTraversal.findNodes(fragment.root(), PlanNode.TableScan.class).stream())
                .mapToDouble(scan -> {
                    BoundScan files = query.scans().get(scan.scanId());
                    return scan.getReadRowShare()
                            * estimateColumnShare(
                                    files.getPlannedColumns(scan), files.table(), statisticsFinder.apply(files.table()))
                            * sizeEstimator.applyAsDouble(files);
                })
                .sum();
    }

    /** The catalog has the sizes of files but not of columns, so a file is divided by the estimated widths of its columns. */
    private static double estimateColumnShare(
            List<PlanNode.ScanColumn> columns, TableMetadata table, TableStatistics statistics) {
        Set<Integer> scannedIds =
                columns.stream().map(PlanNode.ScanColumn::tableColumnId).collect(Collectors.toSet());
        double scannedBits = estimateRowBits(table, statistics, column -> scannedIds.contains(column.id()));
        return scannedBits == 0 ? 0 : scannedBits / estimateRowBits(table, statistics, _ -> true);
    }

    /** Returns the stored width of the selected columns of table, from their statistics alone. */
    public static double estimateRowBits(
            TableMetadata table, TableStatistics statistics, Predicate<Column> isSelected) {
        return table.getColumns().stream()
                .filter(column ->
                        isSelected.test(column) && !table.getPartitionKey().contains(column))
                .mapToDouble(column -> estimateValueBits(column, statistics))
                .sum();
    }

    private static double estimateValueBits(Column column, TableStatistics table) {
        ColumnStatistics statistics = table.columnsById().get(column.id());
        long distinctCount =
                statistics == null || statistics.distinctCount() == 0 ? table.rowCount() : statistics.distinctCount();
        boolean isPlainText =
                (column.type().kind() == DataType.TEXT.kind() || column.type().isNested())
                        && distinctCount > Math.min(MAX_DICTIONARY_SIZE, table.rowCount() / 2);
        double bitCount = isPlainText ? PLAIN_TEXT_BITS : Math.log1p((double) distinctCount) / Math.log(2);
        return 1 + bitCount * (statistics == null ? 1 : 1 - statistics.nullFraction());
    }
}
