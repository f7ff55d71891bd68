package io.nyala.runtime.admission;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.ScanFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.metadata.statistics.TableStatistics;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.ScanFiles;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.runtime.proto.QueryInfo;
import io.nyala.runtime.setting.ByteSizes;
import io.nyala.runtime.setting.GroupOption;
import io.nyala.runtime.setting.ResourceGroup;
import io.nyala.vector.type.DataType;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Enforces max_scanned_bytes of group on one statement: by an estimate before each plan, and by measurement while it runs. */
public record ScanLimit(ResourceGroup group) {
    /** Above this many distinct values, a column is assumed to have no dictionary. */
    private static final long MAX_DICTIONARY_SIZE = 100_000;

    private static final double PLAIN_TEXT_BITS = 128;

    /** @param statement has the bytes that the statement's earlier plans have scanned */
    public void checkEstimate(PlannedQuery query, Supplier<QueryInfo> statement) {
        if (group.findValue(GroupOption.MAX_SCANNED_BYTES).isPresent()) {
            QueryInfo info = statement.get();
            checkBytes(info, estimateScannedBytes(query, hasBarrier(info)), "would scan an estimated");
        }
    }

    public void checkProgress(QueryInfo statement) {
        checkBytes(statement, 0, "has scanned");
    }

    private void checkBytes(QueryInfo statement, long furtherBytes, String verb) {
        long byteCount = (hasBarrier(statement) ? 0 : statement.getScannedByteCount()) + furtherBytes;
        if (byteCount <= group.getLimit(GroupOption.MAX_SCANNED_BYTES)) {
            return;
        }
        String limit = group.describeLimit(GroupOption.MAX_SCANNED_BYTES);
        // Behind a security barrier, byteCount depends on rows that the role may not see.
        String message = hasBarrier(statement)
                ? "the query's scans exceed " + limit
                : "the query %s %s, which exceeds %s".formatted(verb, ByteSizes.formatBytes(byteCount), limit);
        throw new NyalaException(SqlState.CONFIGURATION_LIMIT_EXCEEDED, message)
                .withHint("Filter on the partition key, or select fewer columns.");
    }

    /** The outcome must then not depend on what the statement's conditions skip, or it would show whether a hidden row matches them. */
    private static boolean hasBarrier(QueryInfo statement) {
        return statement.getBarrierViewCount() > 0;
    }

    private static long estimateScannedBytes(PlannedQuery query, boolean hasBarrier) {
        return (long) query.plan().fragments().stream()
                .flatMap(fragment -> PlanTraversal.findNodes(fragment.root(), PlanNode.TableScan.class).stream())
                .filter(scan -> !hasBarrier || !query.scans().get(scan.scanId()).canRevealHiddenRows())
                .mapToDouble(scan -> scan.getReadRowShare()
                        * estimateScanBytes(scan, query.scans().get(scan.scanId())))
                .sum();
    }

    /** The catalog has the sizes of files but not of columns, so a file is divided by the estimated widths of its columns. */
    private static double estimateScanBytes(PlanNode.TableScan scan, ScanFiles files) {
        TableMetadata table = files.table();
        Set<Integer> scannedIds =
                scan.columns().stream().map(PlanNode.ScanColumn::tableColumnId).collect(Collectors.toSet());
        double storedBits = 0;
        double scannedBits = 0;
        for (Column column : table.getColumns()) {
            double bitCount =
                    table.getPartitionKey().contains(column) ? 0 : estimateValueBits(column, table.getStatistics());
            storedBits += bitCount;
            scannedBits += scannedIds.contains(column.id()) ? bitCount : 0;
        }
        return scannedBits == 0
                ? 0
                : scannedBits
                        / storedBits
                        * files.files().stream()
                                .mapToDouble(ScanFile::sizeBytes)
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
