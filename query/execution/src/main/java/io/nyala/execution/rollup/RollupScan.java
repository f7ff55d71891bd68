package io.nyala.execution.rollup;

import com.google.protobuf.ByteString;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.filter.ColumnFilter;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanAssumptionException;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.execution.scan.TableAccess;
import io.nyala.function.RowFilter;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.metadata.file.JoinedFile;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.SystemColumns;
import io.nyala.plan.rollup.KeyTranslator;
import io.nyala.plan.rollup.RollupDefinition;
import io.nyala.storage.derived.DerivedEntry;
import io.nyala.storage.derived.DerivedSet;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** The scan of a rollup on one worker. It reads the stored groups of the files that have some, and aggregates the other files.
 * For a rollup of two tables, it throws PlanAssumptionException instead. */
public final class RollupScan implements SourceFactory {
    /** The counter of the files whose groups came from the rollup. */
    public static final String COVERED_FILES_COUNTER = "rollup files";

    private static final long ROWS_PER_INSTANCE = 100_000;

    private final TableAccess tables;
    private final TableScan scan;
    /** The runtime filters that test source columns. */
    private final List<ColumnFilter> filters = new ArrayList<>();

    private final PlanNodeContext context;
    private final RollupLayout layout;
    /** The stored column of each output of scan. */
    private final List<Column> outputs;
    /** The value in source columns of each column of scan other than a state. */
    private final Map<Column, Expression> sourceValues = new HashMap<>();

    private final Expression sourceFilter;
    private final Expression keyFilter;
    private final Queue<CoveredFile> coveredFiles = new ConcurrentLinkedQueue<>();
    private final long coveredRowCount;
    private final @Nullable SourceFactory uncoveredGroups;

    private record CoveredFile(ScanSplit split, DerivedSet set, DerivedEntry entry) {}

    public RollupScan(
            TableAccess tables,
            TableScan scan,
            List<ScanSplit> allSplits,
            List<ColumnFilter> runtimeFilters,
            PlanNodeContext context) {
        this.tables = tables;
        this.scan = scan;

        this.context = context;
        layout = RollupLayout.getLayout(Objects.requireNonNull(scan.rollup()).definition());
        outputs = bindColumns();
        for (ColumnFilter filter : runtimeFilters) {
            if (filter.value() instanceof Column key
                    && sourceValues.get(key) instanceof Column source
                    && !RollupDefinition.isJoinedColumn(source)) {
                filters.add(new ColumnFilter(source, filter.filter()));
            }
        }
        List<ScanSplit> splits = separatePairs(
                filters.isEmpty()
                        ? allSplits
                        : TableAccess.selectSplits(
                                ExpressionRewrites.replaceFilter(
                                        layout.definition().source(), Literal.TRUE),
                                allSplits,
                                filters,
                                context.evaluationContext()));
        sourceFilter = Expressions.replaceColumns(scan.filter(), sourceValues);
        Expression translatedFilter = translateFilter();
        keyFilter = Objects.requireNonNullElse(translatedFilter, Literal.FALSE);

        DerivedSet set = translatedFilter == null ? null : tables.findDerivedSet(layout.digest());
        List<ScanSplit> uncoveredSplits = new ArrayList<>();
        long rowCount = 0;
        for (ScanSplit split : splits) {
            DerivedEntry entry = set == null ? null : requestEntry(set, split);
            if (set != null && entry != null && entry.hasContent()) {
                coveredFiles.add(new CoveredFile(split, set, entry));
                rowCount += entry.rowCount();
            } else {
                uncoveredSplits.add(split);
            }
        }
        coveredRowCount = rowCount;
        context.addToCounter(COVERED_FILES_COUNTER, splits.size() - uncoveredSplits.size());
        uncoveredGroups = uncoveredSplits.isEmpty() ? null : aggregateFiles(uncoveredSplits);
    }

    @Override
    public int getUsefulInstanceCount() {
        return Math.clamp(
                coveredRowCount / ROWS_PER_INSTANCE
                        + (uncoveredGroups == null ? 0 : uncoveredGroups.getUsefulInstanceCount()),
                1,
                Integer.MAX_VALUE);
    }

    @Override
    public Source createSource() {
        Source storedGroups = coveredFiles.isEmpty() ? Sources.EMPTY : new GroupReader().readFiles();
        return uncoveredGroups == null
                ? storedGroups
                : Sources.continueWith(storedGroups, uncoveredGroups::createSource);
    }

    @Override
    public void close() {
        if (uncoveredGroups != null) {
            uncoveredGroups.close();
        }
    }

    /** Returns one split for each entry. */
    private static List<ScanSplit> separatePairs(List<ScanSplit> splits) {
        List<ScanSplit> entrySplits = new ArrayList<>();
        for (ScanSplit split : splits) {
            if (split.file() instanceof JoinedFile joined) {
                joined.partners()
                        .forEach(partner -> entrySplits.add(new ScanSplit(
                                new JoinedFile(joined.file(), List.of(partner)),
                                split.mapping(),
                                split.remoteWorkerNames())));
            } else {
                entrySplits.add(split);
            }
        }
        return entrySplits;
    }

    private @Nullable DerivedEntry requestEntry(DerivedSet set, ScanSplit split) {
        ByteString sourceKey = layout.computeSourceKey(split);
        if (split.remoteWorkerNames().isEmpty()) {
            set.getRequestListener().recordRequest(sourceKey, split.file(), split.mapping());
        }
        return set.findEntry(sourceKey);
    }

    /** Fills sourceValues, and returns outputs. */
    private List<Column> bindColumns() {
        List<Expression> keys = layout.definition().keys();
        Column[] storedOutputs = new Column[scan.outputs().size()];
        for (ScanColumn column : scan.columns()) {
            Column source = RollupDefinition.createSourceColumn(column).column();
            int index = SystemColumns.isSystemColumn(column)
                    ? SystemColumns.convertRollupColumnIndex(column.tableColumnId())
                    : keys.indexOf(source);
            if (index < keys.size()) {
                sourceValues.put(column.column(), index < 0 ? source : keys.get(index));
            }
            int outputIndex = scan.outputs().indexOf(column.column());
            if (outputIndex >= 0) {
                storedOutputs[outputIndex] = layout.storedColumns().get(index);
            }
        }
        return List.of(storedOutputs);
    }

    /** Returns the part of sourceFilter that the definition has not applied, in terms of the stored keys. */
    private @Nullable Expression translateFilter() {
        List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(sourceFilter));
        conjuncts.removeAll(
                Expressions.splitConjuncts(layout.definition().source().filter()));
        return new KeyTranslator(layout.definition(), layout.storedColumns()::get, context.evaluationContext())
                .translateExpression(Expressions.combineConjuncts(conjuncts));
    }

    private SourceFactory aggregateFiles(List<ScanSplit> splits) {
        if (layout.definition().joined() != null) {
            throw PlanAssumptionException.ofMissingRollupEntry();
        }
        return new AggregatedFiles(
                layout.createAggregate(outputs, values -> layout.createScan(values, sourceFilter)),
                outputs,
                source -> tables.createScan(source, splits, filters, context),
                context);
    }

    /** One instance's reader of coveredFiles. */
    private final class GroupReader {
        private final List<Column> filterColumns =
                Columns.retainColumns(layout.storedColumns(), Expressions.getColumns(keyFilter));
        private final int[] filterIndexes = Columns.getIndexes(layout.storedColumns(), filterColumns);
        private final int[] outputIndexes = Columns.getIndexes(layout.storedColumns(), outputs);
        private final @Nullable RowFilter filter = keyFilter.equals(Literal.TRUE)
                ? null
                : ExpressionCompiler.compileFilter(keyFilter, filterColumns, context.evaluationContext());
        private final MemoryReservation reservation = context.createReservation();

        Source readFiles() {
            return Sources.runOnClose(Sources.concatenateSources(this::openNextFile), reservation::close);
        }

        /** An entry is verified as a whole before its first row is emitted, so its file can still be scanned in its place. */
        private @Nullable Source openNextFile() {
            CoveredFile file = coveredFiles.poll();
            if (file == null) {
                return null;
            }
            reservation.setBytes(file.entry.length());
            return Sources.continueAfter(
                    file.set.readEntry(file.entry, context.getReadBudget().getAccount()), content -> {
                        if (content.isPresent()) {
                            return decodeGroups(content.get());
                        }
                        context.addToCounter(COVERED_FILES_COUNTER, -1);
                        SourceFactory groups = aggregateFiles(List.of(file.split));
                        return Sources.runOnClose(groups.createSource(), groups::close);
                    });
        }

        private Source decodeGroups(ByteBuffer content) {
            return new SupplierSource(() -> content.hasRemaining()
                    ? selectGroups(
                            new RollupRows(content, layout.storedColumns().size()))
                    : null);
        }

        /** The groups are sorted by their keys, so a condition often rejects a whole batch, whose states are then not decoded. */
        private Batch selectGroups(RollupRows groups) {
            if (filter == null) {
                return groups.decodeColumns(outputIndexes);
            }
            Batch keys = groups.decodeColumns(filterIndexes);
            int[] rows = new int[keys.rowCount()];
            int rowCount = filter.filterRows(keys, RowRanges.getSequence(rows.length), rows.length, rows);
            if (rowCount == 0) {
                return Batches.EMPTY;
            }
            Batch batch = groups.decodeColumns(outputIndexes);
            return rowCount == rows.length ? batch : batch.gatherRows(rows, rowCount);
        }
    }
}
