package io.nyala.execution.scan;

import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.function.bounds.BoundsEvaluator;
import io.nyala.function.bounds.BoundsEvaluator.Outcome;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.UncachedRangeException;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.read.RowSelection;
import io.nyala.plan.KeyLookup;
import io.nyala.vector.ValueBounds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Excludes rows by a row group's statistics, Bloom filters and page indexes. Confined to one thread at a time. */
final class RowGroupPruner {
    /** Reading a page index costs about as much as decoding a column of fewer rows. */
    private static final int MIN_PAGE_INDEX_ROW_COUNT = 32_768;

    /** With more keys, nearly every Bloom filter has a false positive. */
    private static final int MAX_KEY_COUNT = 1000;

    private final ScanColumnSource[] columns;
    private final ValueBounds[] columnBounds;
    private final boolean hasManyFiles;

    /** A row passes only if it has a key of some lookup in each list. */
    private final List<List<KeyLookup>> keyLookups = new ArrayList<>();

    private long prunedRowCount;
    private long filteredRowCount;

    RowGroupPruner(ScanProgram program, ScanColumnSource[] columns, boolean hasManyFiles) {
        this.hasManyFiles = hasManyFiles;
        this.columns = columns;
        columnBounds = new ValueBounds[columns.length];
        for (ScanPredicate predicate : program.rowPredicates) {
            keyLookups.addAll(KeyLookup.findLookups(predicate.condition(), program.columns, MAX_KEY_COUNT));
        }
    }

    /** Adds the steps that the statistics leave undecided to activeSteps. Returns false if no row of part can pass. */
    boolean selectSteps(RowGroupPart part, List<FilterStep> steps, List<FilterStep> activeSteps) {
        for (FilterStep step : steps) {
            BoundsEvaluator evaluator = step.getBoundsEvaluator();
            for (int columnIndex : evaluator.getUsedColumnIndexes()) {
                columnBounds[columnIndex] = columns[columnIndex].getBounds(part.rowGroup);
            }
            Outcome outcome = evaluator.evaluateCondition(columnBounds);
            if (outcome == Outcome.NO_ROW) {
                prunedRowCount += part.rows == null
                        ? part.endRow - part.nextRow
                        : part.rows.copyRange(part.nextRow, part.endRow).getRowCount();
                return false;
            }
            if (step.predicate.runtimeFilter() == null
                    ? outcome != Outcome.EVERY_ROW
                    : !step.isIneffectiveRuntimeFilter()) {
                activeSteps.add(step);
            }
        }
        return true;
    }

    /**
     * Returns the rows of part that may pass. Changes nothing if it throws UncachedRangeException.
     *
     * @param sharedSelections the page index results of the file's divided row groups, by RowGroupPart.firstRowIndex
     */
    RowSelection selectRows(
            ParquetInput input,
            RowGroupPart part,
            List<FilterStep> activeSteps,
            Map<Long, RowSelection> sharedSelections) {
        RowSelection rows = null;
        try {
            if (!mayContainKeys(input, part.rowGroup)) {
                filteredRowCount += part.endRow - part.nextRow;
                return new RowSelection(0, 0);
            }
        } catch (UncachedRangeException e) {
            if (hasManyFiles) {
                throw e;
            }
            // The only file probably has the key. If the page index leaves about one page, the Bloom filter only adds a
            // seek.
            rows = selectPages(input, part, activeSteps, sharedSelections);
            if (rows.getRowCount() >= Math.min(MIN_PAGE_INDEX_ROW_COUNT, part.endRow - part.nextRow)) {
                throw e;
            }
        }
        rows = rows == null ? selectPages(input, part, activeSteps, sharedSelections) : rows;
        prunedRowCount += part.endRow - part.nextRow - rows.getRowCount();
        return rows;
    }

    void reportCounters(OperatorContext context) {
        if (prunedRowCount > 0) {
            context.addToCounter("rows pruned by statistics", prunedRowCount);
        }
        if (filteredRowCount > 0) {
            context.addToCounter("rows pruned by Bloom filters", filteredRowCount);
        }
    }

    private boolean mayContainKeys(ParquetInput input, RowGroup rowGroup) {
        for (List<KeyLookup> alternatives : keyLookups) {
            if (alternatives.stream()
                    .noneMatch(lookup -> columns[lookup.columnIndex()].mayContainAny(input, rowGroup, lookup.keys()))) {
                return false;
            }
        }
        return true;
    }

    private RowSelection selectPages(
            ParquetInput input,
            RowGroupPart part,
            List<FilterStep> activeSteps,
            Map<Long, RowSelection> sharedSelections) {
        return part.endRow - part.nextRow == part.rowGroup.rowCount()
                ? prunePages(input, part.rowGroup, activeSteps)
                : sharedSelections
                        .computeIfAbsent(part.firstRowIndex, _ -> prunePages(input, part.rowGroup, activeSteps))
                        .copyRange(part.nextRow, part.endRow);
    }

    private RowSelection prunePages(ParquetInput input, RowGroup rowGroup, List<FilterStep> activeSteps) {
        RowSelection rows = new RowSelection(0, rowGroup.rowCount());
        for (FilterStep step : rowGroup.rowCount() < MIN_PAGE_INDEX_ROW_COUNT ? List.<FilterStep>of() : activeSteps) {
            BoundsEvaluator evaluator = step.getBoundsEvaluator();
            boolean hasExcludedPage = false;
            if (evaluator.getUsedColumnIndexes().length == 1 && step.shouldReadPageIndex()) {
                int columnIndex = evaluator.getUsedColumnIndexes()[0];
                for (ValueBounds.OfPage page : columns[columnIndex].readPageBounds(input, rowGroup)) {
                    columnBounds[columnIndex] = page.bounds();
                    if (evaluator.evaluateCondition(columnBounds) == Outcome.NO_ROW) {
                        rows.removeRange(page.firstRow(), page.endRow());
                        hasExcludedPage = true;
                    }
                }
            }
            step.recordRowGroup(hasExcludedPage);
        }
        return rows;
    }
}
