package io.nyala.optimizer.partition;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.metadata.statistics.TableStatistics;
import io.nyala.optimizer.DerivedData;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.TableIndex;
import io.nyala.optimizer.TableIndex.Candidates;
import io.nyala.optimizer.scan.FileSelection;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.KeyLookup;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.SystemColumns;
import io.nyala.vector.FlatVector;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Narrows scans to the files and blocks of rows in which an index has a key of their filter. Lookups are cached for the statement. */
public final class IndexPruner {
    /** Scanning fewer rows costs about as much as a lookup. */
    public static final long MIN_ROW_COUNT = 100_000;
    /** A lookup must be expected to exclude most blocks. */
    private static final double MAX_SELECTIVITY = 0.25 / SystemColumns.BLOCK_ROW_COUNT;

    private static final int MAX_LISTED_BLOCK_COUNT = 32;
    private static final int MAX_LISTED_FILE_COUNT = 256;

    private final PlanningContext context;
    private final VisibleStatistics statistics;
    private final Map<List<Object>, Map<Manifest, Candidates>> candidatesByLookup = new HashMap<>();
    private final Set<Integer> disabledTableIds = new HashSet<>();

    IndexPruner(PlanningContext context, VisibleStatistics statistics) {
        this.statistics = statistics;
        this.context = context;
    }

    /** Makes the statement's scans of tableId use no index. Call before any of them is pruned. */
    public void disableIndexes(int tableId) {
        disabledTableIds.add(tableId);
    }

    public boolean areIndexesEnabled(int tableId) {
        return !disabledTableIds.contains(tableId);
    }

    /** Returns an index that is worth asking for keyCount values of column in the files of a scan. */
    public @Nullable TableIndex findIndex(PrunedScan files, ScanColumn column, double keyCount) {
        TableIndex index = column.fieldPath().isEmpty()
                        && areIndexesEnabled(files.getTable().getId())
                ? context.derivedData()
                        .findIndex(
                                files.getTable().getId(),
                                column.tableColumnId(),
                                column.column().type())
                : null;
        if (index == null) {
            return null;
        }
        boolean isSelective = isSelective(statistics.getStatistics(files.getTable()), column.tableColumnId(), keyCount);
        return context.acceptsRewrite(isSelective && files.getRowCount() >= MIN_ROW_COUNT) ? index : null;
    }

    /** Whether keyCount values of a column are expected in few of its blocks. */
    public static boolean isSelective(TableStatistics table, int columnId, double keyCount) {
        return estimateSelectivity(table, columnId, keyCount) <= MAX_SELECTIVITY;
    }

    private static double estimateSelectivity(TableStatistics table, int columnId, double keyCount) {
        ColumnStatistics column = table.columnsById().get(columnId);
        return column == null || column.distinctCount() == 0
                ? MAX_SELECTIVITY
                : keyCount / (double) column.distinctCount();
    }

    List<FileSelection> selectFiles(TableScan scan, PrunedScan partitions) {
        Map<Manifest, Candidates> candidatesByManifest = findCandidates(scan, partitions);
        List<FileSelection> selections = new ArrayList<>();
        for (FileSelection selection : partitions.getSelections()) {
            Candidates candidates = candidatesByManifest.get(selection.manifest());
            if (candidates != null && candidates.isEmpty()) {
                continue;
            }
            FileSelection narrowed = candidates == null ? selection : narrowSelection(selection, candidates);
            if (narrowed.fileCount() > 0) {
                selections.add(narrowed);
            }
        }
        return selections;
    }

    /**
     * Adds a condition on the row index to node, by which its workers skip the other blocks.
     *
     * @param scan the scan with the whole filter, which has selected files
     */
    public TableScan restrictRows(TableScan node, TableScan scan, PrunedScan files) {
        Map<Manifest, Candidates> candidatesByManifest = findCandidates(scan, files.getPartitions());
        if (candidatesByManifest.isEmpty() || node.rollup() != null || files.getFileCount() > MAX_LISTED_FILE_COUNT) {
            return node;
        }
        BitSet blocks = new BitSet();
        List<Expression> uncoveredIds = new ArrayList<>();
        for (FileSelection selection : files.getSelections()) {
            Candidates candidates = Objects.requireNonNull(candidatesByManifest.get(selection.manifest()));
            for (int index = 0; index < selection.fileCount(); index++) {
                int fileIndex = selection.getFileIndex(index);
                if (candidates.uncoveredFiles().get(fileIndex)) {
                    uncoveredIds.add(new Literal(selection.manifest().getFileId(fileIndex), DataType.BIGINT));
                } else {
                    blocks.or(Objects.requireNonNull(candidates.blocksByFile().get(fileIndex)));
                }
            }
        }
        return blocks.isEmpty() || blocks.cardinality() > MAX_LISTED_BLOCK_COUNT
                ? node
                : addCondition(node, blocks, uncoveredIds);
    }

    private TableScan addCondition(TableScan node, BitSet blocks, List<Expression> uncoveredIds) {
        List<ScanColumn> columns = new ArrayList<>(node.columns());
        Column rowIndex = addSystemColumn(columns, "row_index", SystemColumns.ROW_INDEX);
        List<Expression> alternatives = new ArrayList<>();
        blocks.stream()
                .forEach(block -> alternatives.add(new Expression.And(List.of(
                        new Comparison(ComparisonOperator.GREATER_OR_EQUAL, rowIndex, getFirstRow(block)),
                        new Comparison(ComparisonOperator.LESS, rowIndex, getFirstRow(block + 1))))));
        if (!uncoveredIds.isEmpty()) {
            alternatives.add(
                    new Expression.InList(addSystemColumn(columns, "file_id", SystemColumns.FILE_ID), uncoveredIds));
        }
        List<Expression> conjuncts = Plans.concatenate(
                Expressions.splitConjuncts(Predicates.combineDisjuncts(alternatives)),
                Expressions.splitConjuncts(node.filter()));
        return node.withColumns(columns, Expressions.combineConjuncts(conjuncts), node.outputs());
    }

    private static Literal getFirstRow(int block) {
        return new Literal((long) block * SystemColumns.BLOCK_ROW_COUNT, DataType.BIGINT);
    }

    private Column addSystemColumn(List<ScanColumn> columns, String name, int columnId) {
        columns.add(new ScanColumn(context.columnAllocator().allocateColumn(name, DataType.BIGINT), columnId, -1));
        return columns.getLast().column();
    }

    private static FileSelection narrowSelection(FileSelection selection, Candidates candidates) {
        BitSet files = (BitSet) candidates.uncoveredFiles().clone();
        candidates.blocksByFile().keySet().forEach(files::set);
        int[] fileIndexes = selection.isWholeManifest()
                ? files.stream().toArray()
                : IntStream.range(0, selection.fileCount())
                        .map(selection::getFileIndex)
                        .filter(files::get)
                        .toArray();
        return new FileSelection(selection.manifest(), fileIndexes, fileIndexes.length, selection.isMatching());
    }

    /** Uses the most selective conjunct that has an index. Returns no entries if there is none. */
    private Map<Manifest, Candidates> findCandidates(TableScan scan, PrunedScan partitions) {
        if (context.derivedData() == DerivedData.NONE
                || !context.isEnabled(OptionalRule.PRUNE_PARTITIONS)
                || scan.columns().stream().allMatch(column -> findIndex(partitions, column, 1) == null)) {
            return Map.of();
        }
        List<Column> columns = Plans.mapList(scan.columns(), ScanColumn::column);
        List<List<KeyLookup>> lookups =
                new ArrayList<>(KeyLookup.findLookups(scan.filter(), columns, TableIndex.MAX_KEY_COUNT));
        lookups.sort(Comparator.comparingDouble(alternatives -> estimateSelectivity(
                statistics.getStatistics(partitions.getTable()),
                scan.columns().get(alternatives.getFirst().columnIndex()).tableColumnId(),
                alternatives.getFirst().keys().size())));
        for (List<KeyLookup> alternatives : lookups) {
            ScanColumn column = scan.columns().get(alternatives.getFirst().columnIndex());
            FlatVector keys = alternatives.getFirst().keys();
            TableIndex index = alternatives.size() == 1 ? findIndex(partitions, column, keys.size()) : null;
            if (index != null) {
                List<?> values = IntStream.range(0, keys.size())
                        .mapToObj(row -> keys.getValue(column.column().type(), row))
                        .toList();
                return candidatesByLookup.computeIfAbsent(
                        List.of(partitions, column.tableColumnId(), values), _ -> lookUpKeys(index, partitions, keys));
            }
        }
        return Map.of();
    }

    private static Map<Manifest, Candidates> lookUpKeys(TableIndex index, PrunedScan partitions, FlatVector keys) {
        List<Manifest> manifests = Plans.mapList(partitions.getSelections(), FileSelection::manifest);
        Iterator<Candidates> candidates =
                index.findCandidates(partitions.getTable(), manifests, keys).iterator();
        Map<Manifest, Candidates> candidatesByManifest = new HashMap<>();
        manifests.forEach(manifest -> candidatesByManifest.put(manifest, candidates.next()));
        return candidatesByManifest;
    }
}
