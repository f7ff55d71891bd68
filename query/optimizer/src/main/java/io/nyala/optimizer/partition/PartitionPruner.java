package io.nyala.optimizer.partition;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.common.NyalaException;
import io.nyala.function.RowFilter;
import io.nyala.function.bounds.BoundsEvaluator;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.expression.Expressions;
import io.nyala.metadata.ScanTableIds;
import io.nyala.metadata.bounds.BoundColumns;
import io.nyala.metadata.bounds.ColumnBounds;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.statistics.TableStatistics;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.scan.FileSelection;
import io.nyala.optimizer.scan.ScanSet;
import io.nyala.optimizer.tree.DeferredConditions;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.SortKey;
import io.nyala.plan.SystemColumns;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.Values;
import io.nyala.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects the files of a scan: whole manifests by their key ranges, entries by a vectorized evaluation of the conditions
 * on the partition key, and then by the bounds of the other columns. Results are cached for the statement.
 */
public final class PartitionPruner {
    private record CacheKey(long tableId, List<Expression> conjuncts) {}

    private record RangesKey(PrunedScan files, Column column) {}

    private record OrderedFile(
            Manifest manifest, int fileIndex, @Nullable Object bound) {}

    private final PlanningContext context;
    private final VisibleStatistics statistics;
    private final IndexPruner indexes;
    private final Map<Long, TableMetadata> tablesById = new HashMap<>();
    private final Map<CacheKey, PrunedScan> partitionsByKeyConjuncts = new HashMap<>();
    private final Map<CacheKey, PrunedScan> filesByConjuncts = new HashMap<>();
    private final IdentityHashMap<TableScan, PrunedScan> filesByScan = new IdentityHashMap<>();
    private final Map<RangesKey, ScanRanges> rangesByColumn = new HashMap<>();
    private final Map<Column, SortKey> preferredOrders = new HashMap<>();
    private final Set<Integer> unorderedTableIds = new HashSet<>();
    private boolean hasFileDependence;

    /** @param root the analyzer's plan */
    public PartitionPruner(PlanningContext context, PlanNode root) {
        this.context = context;
        statistics = new VisibleStatistics(context, root);
        indexes = new IndexPruner(context, statistics);
    }

    /** Every estimate takes the statistics of columns from here. */
    public TableStatistics getStatistics(TableScan scan) {
        return statistics.getStatistics(getTable(scan));
    }

    /** As VisibleStatistics.estimateDistinctCount. */
    public long estimateDistinctCount(TableScan scan, ScanColumn column) {
        return statistics.estimateDistinctCount(getTable(scan), column.tableColumnId());
    }

    public IndexPruner getIndexes() {
        return indexes;
    }

    public PrunedScan pruneScan(TableScan scan) {
        PrunedScan files = filesByScan.get(scan);
        if (files == null) {
            files = pruneByConjuncts(scan);
            filesByScan.put(scan, files);
        }
        return files;
    }

    private PrunedScan pruneByConjuncts(TableScan scan) {
        return filesByConjuncts.computeIfAbsent(new CacheKey(scan.tableId(), splitConjuncts(scan.filter())), _ -> {
            PrunedScan partitions = prunePartitions(scan);
            return partitions.getRowConjuncts(scan).isEmpty() || !context.isEnabled(OptionalRule.PRUNE_PARTITIONS)
                    ? partitions
                    : FilePruner.pruneFiles(
                            partitions,
                            indexes.selectFiles(scan, partitions),
                            createScanBounds(scan),
                            context.evaluationContext());
        });
    }

    /** Returns the first key of a TopN by which selectFiles should order the files of scan, or null. */
    public @Nullable SortKey findOrder(TableScan scan) {
        return preferredOrders.isEmpty() || unorderedTableIds.contains((int) scan.tableId())
                ? null
                : scan.outputs().stream()
                        .map(preferredOrders::get)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
    }

    /**
     * Returns the first files of scan that together hold at least minRowCount rows, or else all. With a key, all files ascend by
     * the bound that comes first in its order; a worker reads its files backward for a descending one.
     */
    public ScanSet selectFiles(TableScan scan, long minRowCount, @Nullable SortKey key) {
        PrunedScan pruned = pruneScan(scan);
        if (key == null || minRowCount != Long.MAX_VALUE) {
            return pruned.getFiles().limitRows(minRowCount);
        }
        ScanBounds scanBounds = createScanBounds(scan);
        List<OrderedFile> files = new ArrayList<>();
        for (FileSelection selection : pruned.getSelections()) {
            ColumnBounds bounds = scanBounds.readBounds(selection.manifest(), scanBounds.findColumnIndex(key.column()));
            for (int index = 0; index < selection.fileCount(); index++) {
                int fileIndex = selection.getFileIndex(index);
                files.add(new OrderedFile(
                        selection.manifest(),
                        fileIndex,
                        TopThreshold.getFirstBound(bounds.getFileBounds(fileIndex), key)));
            }
        }
        files.sort((left, right) -> Values.compareValues(left.bound(), right.bound()));
        ScanSet.Builder ordered = new ScanSet.Builder();
        files.forEach(file -> ordered.addFile(file.manifest, file.fileIndex));
        return ordered.build();
    }

    /** Returns the ranges of column, for which KeyOrigin.hasRanges must hold, in the files of scan. */
    public ScanRanges getRanges(TableScan scan, Column column) {
        return rangesByColumn.computeIfAbsent(new RangesKey(pruneScan(scan), column), key -> {
            ScanBounds scanBounds = new ScanBounds(getTable(scan), scan, true);
            return new ScanRanges(key.files, scanBounds, scanBounds.findColumnIndex(column));
        });
    }

    /** Whether conditions on column skip data, because it is a partition key or the first column of the sort key. */
    public boolean isClusteringKey(TableScan scan, ScanColumn column) {
        return context.isEnabled(OptionalRule.PRUNE_PARTITIONS)
                && (column.partitionKeyIndex() >= 0
                        || (context.isEnabled(OptionalRule.PRUNE_FILES)
                                && BoundColumns.readColumnIds(getTable(scan), Extension.TABLE_SORT_KEY)
                                                .indexOf(column.tableColumnId())
                                        == 0));
    }

    /** Whether an index would select the files of scan for keyCount values of column. */
    public boolean hasIndex(TableScan scan, ScanColumn column, int keyCount) {
        return context.isEnabled(OptionalRule.PRUNE_PARTITIONS)
                && indexes.findIndex(pruneScan(scan), column, keyCount) != null;
    }

    /** Makes findOrder ignore the order of any TopN for the statement's scans of tableId. */
    public void disableOrdering(int tableId) {
        unorderedTableIds.add(tableId);
    }

    /**
     * Records that the operators of the plan hold only for these files and literals, so that its template is not reused. A
     * rule must call this if it takes more than an estimate from the files.
     */
    public void recordFileDependence() {
        hasFileDependence = true;
    }

    public boolean hasFileDependence() {
        return hasFileDependence;
    }

    void preferOrder(SortKey key) {
        preferredOrders.putIfAbsent(key.column(), key);
    }

    TopThreshold findThreshold(TableScan scan, SortKey key, long rowCount) {
        recordFileDependence();
        return new TopThreshold(pruneScan(scan), createScanBounds(scan), key, rowCount);
    }

    private ScanBounds createScanBounds(TableScan scan) {
        return new ScanBounds(getTable(scan), scan, context.isEnabled(OptionalRule.PRUNE_FILES));
    }

    private TableMetadata getTable(TableScan scan) {
        return tablesById.computeIfAbsent(scan.tableId(), id -> ScanTableIds.getTable(context.snapshot(), id));
    }

    /** Whether the filter of scan selects files by their partition values, and then keeps all their rows. It reads no manifest. */
    public boolean selectsWholeFiles(TableScan scan) {
        Set<Column> keyColumns = findKeyColumns(scan);
        return splitConjuncts(scan.filter()).stream()
                .allMatch(conjunct -> Predicates.dependsOnlyOn(conjunct, keyColumns));
    }

    private Set<Column> findKeyColumns(TableScan scan) {
        Set<Column> keyColumns = new HashSet<>();
        for (ScanColumn column : scan.columns()) {
            if ((column.partitionKeyIndex() >= 0 || column.tableColumnId() == SystemColumns.FILE_ID)
                    && context.isEnabled(OptionalRule.PRUNE_PARTITIONS)) {
                keyColumns.add(column.column());
            }
        }
        return keyColumns;
    }

    private PrunedScan prunePartitions(TableScan scan) {
        Set<Column> keyColumns = findKeyColumns(scan);
        List<Expression> keyConjuncts = new ArrayList<>();
        for (Expression conjunct : splitConjuncts(scan.filter())) {
            if (Predicates.dependsOnlyOn(conjunct, keyColumns) && !DeferredConditions.isDeferred(conjunct)) {
                keyConjuncts.add(conjunct);
            } else if (conjunct instanceof Or && Predicates.usesAny(conjunct, keyColumns)) {
                keyConjuncts.addAll(splitConjuncts(Predicates.weakenCondition(conjunct, keyColumns)));
            }
        }
        try {
            return findPartitions(scan, keyConjuncts);
        } catch (NyalaException _) {
            // The error is raised only if a row that passes the other conditions reaches the failing one.
            return findPartitions(scan, Plans.filterList(keyConjuncts, Predicates::isSafeToDuplicate));
        }
    }

    private PrunedScan findPartitions(TableScan scan, List<Expression> keyConjuncts) {
        return partitionsByKeyConjuncts.computeIfAbsent(new CacheKey(scan.tableId(), keyConjuncts), _ -> {
            TableMetadata table = getTable(scan);
            return new PrunedScan(
                    table,
                    keyConjuncts,
                    keyConjuncts.isEmpty()
                            ? Plans.mapList(table.getManifests(), FileSelection::ofManifest)
                            : selectPartitions(table, scan, combineConjuncts(keyConjuncts)));
        });
    }

    private List<FileSelection> selectPartitions(TableMetadata table, TableScan scan, Expression condition) {
        Set<Column> usedColumns = Expressions.getColumns(condition);
        List<ScanColumn> keyColumns = Plans.filterList(scan.columns(), column -> usedColumns.contains(column.column()));
        List<Column> columns = Plans.mapList(keyColumns, ScanColumn::column);
        BoundsEvaluator evaluator = new BoundsEvaluator(condition, columns, context.evaluationContext());
        RowFilter rowFilter = ExpressionCompiler.compileFilter(condition, columns, context.evaluationContext());
        ValueBounds[] bounds = new ValueBounds[columns.size()];
        List<FileSelection> selections = new ArrayList<>();
        for (Manifest manifest : table.getManifests()) {
            for (int index : evaluator.getUsedColumnIndexes()) {
                bounds[index] = SystemColumns.isSystemColumn(keyColumns.get(index))
                        ? ValueBounds.UNKNOWN
                        : ColumnBounds.ofPartitionKey(
                                        manifest,
                                        keyColumns.get(index).partitionKeyIndex(),
                                        columns.get(index).type())
                                .getManifestBounds();
            }
            BoundsEvaluator.Outcome outcome = evaluator.evaluateCondition(bounds);
            if (outcome == BoundsEvaluator.Outcome.EVERY_ROW) {
                selections.add(FileSelection.ofManifest(manifest));
            } else if (outcome == BoundsEvaluator.Outcome.UNKNOWN) {
                Vector[] keys = new Vector[columns.size()];
                Arrays.setAll(keys, index -> readKeyVector(manifest, keyColumns.get(index)));
                int fileCount = manifest.getFileCount();
                int[] fileIndexes = new int[fileCount];
                int selectedCount = rowFilter.filterRows(
                        new Batch(keys, fileCount), RowRanges.getSequence(fileCount), fileCount, fileIndexes);
                if (selectedCount > 0) {
                    selections.add(new FileSelection(manifest, fileIndexes, selectedCount, FileSelection.ALL_MATCH));
                }
            }
        }
        return selections;
    }

    /** @param column a partition key column, or the file id */
    private static Vector readKeyVector(Manifest manifest, ScanColumn column) {
        if (!SystemColumns.isSystemColumn(column)) {
            return manifest.getKeyVector(
                    column.partitionKeyIndex(), column.column().type());
        }
        long[] fileIds = new long[manifest.getFileCount()];
        Arrays.setAll(fileIds, manifest::getFileId);
        return new LongVector(fileIds, null, fileIds.length);
    }
}
