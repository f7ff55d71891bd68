package io.nyala.execution.scan;

import io.nyala.execution.filter.ColumnFilter;
import io.nyala.function.EvaluationContext;
import io.nyala.function.RowFilter;
import io.nyala.function.bounds.BoundsEvaluator;
import io.nyala.function.expression.Expression;
import io.nyala.vector.Batch;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.kernel.Selection;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One instance's compiled ScanPredicate, with its observed pass rate. Confined to one thread at a time. */
final class FilterStep {
    private static final double MAX_USEFUL_PASS_RATE = 0.9;
    private static final int MIN_SAMPLE_ROW_COUNT = 16 * Batch.TARGET_ROW_COUNT;

    /** After this many row groups whose page index has excluded nothing, only one in this many is tried. */
    private static final int PAGE_INDEX_SAMPLE_INTERVAL = 8;

    final ScanPredicate predicate;

    private final List<Expression.Column> columns;
    private final EvaluationContext context;
    private @Nullable RowFilter rowFilter;
    private @Nullable Expression boundsCondition;
    private @Nullable BoundsEvaluator boundsEvaluator;

    /** Separate from rowFilter, which caches its result for another instance of the same dictionary. */
    private @Nullable RowFilter entryFilter;

    private byte @Nullable [] lastEntryFlags;
    private boolean hasPassingEntry;

    /** The row groups since the page index has last excluded a page. */
    private int unprunedGroupCount;

    private long inputRowCount;
    private long outputRowCount;

    FilterStep(ScanPredicate predicate, List<Expression.Column> columns, EvaluationContext context) {
        this.predicate = predicate;
        this.columns = columns;
        this.context = context;
    }

    /** See RowFilter.matchEntries. */
    byte @Nullable [] matchEntries(FlatVector dictionary, int rowCount) {
        entryFilter = entryFilter == null ? predicate.compileFilter(columns, context) : entryFilter;
        byte[] entryFlags = entryFilter.matchEntries(dictionary, rowCount);
        if (entryFlags != null && entryFlags != lastEntryFlags) {
            lastEntryFlags = entryFlags;
            hasPassingEntry = !Arrays.equals(entryFlags, new byte[entryFlags.length]);
        }
        return entryFlags;
    }

    /** Whether the last result of matchEntries contains a 1. */
    boolean hasPassingEntry() {
        return hasPassingEntry;
    }

    /** Makes passedRows select the rows of input that pass. */
    void filterBatch(Batch input, Selection passedRows) {
        rowFilter = rowFilter == null ? predicate.compileFilter(columns, context) : rowFilter;
        int rowCount = input.rowCount();
        if (rowFilter.tryMatchRows(input, passedRows.prepareBits(rowCount))) {
            passedRows.acceptBits(rowCount);
        } else {
            int[] rows = RowRanges.getSequence(rowCount);
            passedRows.acceptRows(
                    rowCount, rowFilter.filterRows(input, rows, rowCount, passedRows.prepareRows(rowCount)));
        }
    }

    void recordRows(int inputCount, int outputCount) {
        inputRowCount += inputCount;
        outputRowCount += outputCount;
    }

    /** Returns whether the page index of the next row group is worth reading. In an unsorted column it excludes nothing. */
    boolean shouldReadPageIndex() {
        return unprunedGroupCount < PAGE_INDEX_SAMPLE_INTERVAL || unprunedGroupCount % PAGE_INDEX_SAMPLE_INTERVAL == 0;
    }

    void recordRowGroup(boolean hasExcludedPage) {
        unprunedGroupCount = hasExcludedPage ? 0 : unprunedGroupCount + 1;
    }

    double getRank() {
        return predicate.isReorderable() ? getPassRate() : 2;
    }

    boolean isIneffectiveRuntimeFilter() {
        return predicate.runtimeFilter() != null
                && inputRowCount >= MIN_SAMPLE_ROW_COUNT
                && getPassRate() > MAX_USEFUL_PASS_RATE;
    }

    /** A runtime filter may have become stricter since the last call. */
    BoundsEvaluator getBoundsEvaluator() {
        ColumnFilter runtimeFilter = predicate.runtimeFilter();
        Expression condition =
                runtimeFilter != null && predicate.isDynamic() ? runtimeFilter.getCondition() : predicate.condition();
        if (boundsEvaluator == null || !condition.equals(boundsCondition)) {
            boundsCondition = condition;
            boundsEvaluator = new BoundsEvaluator(condition, columns, context);
        }
        return boundsEvaluator;
    }

    private double getPassRate() {
        return (outputRowCount + 1.0) / (inputRowCount + 2.0);
    }
}
