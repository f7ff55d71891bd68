package io.nyala.execution.sort;

import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.RowStore;
import io.nyala.execution.pipeline.InputUse;
import io.nyala.execution.pipeline.Operator;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.SortKey;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reduces one instance's input to a few candidates for the first rowLimit rows; a SortedRows then merges the instances.
 * Once it has seen rowLimit rows, the last of them rejects most later rows without a copy.
 */
public final class TopNOperator implements Operator {
    /** A larger limit keeps so many rows that sorting all input once is cheaper. */
    public static final long MAX_ROW_LIMIT = 256 * 1024;

    private static final int MIN_PRUNED_ROW_COUNT = 64;

    private final List<Column> columns;
    private final List<SortKey> keys;
    private final int rowLimit;
    private final PlanNodeContext context;
    private final RowStore candidates;
    private final TopNThreshold threshold;
    private final int leadingKeyIndex;
    private @Nullable RowBound lastRow;
    private InputUse inputUse = InputUse.RETAINED;
    private int[] selectedRows = new int[0];
    private Iterator<Batch> output = Collections.emptyIterator();

    /** @param rowLimit from 1 to MAX_ROW_LIMIT; keys is not empty */
    public TopNOperator(
            List<Column> columns, List<SortKey> keys, int rowLimit, TopNThreshold threshold, PlanNodeContext context) {
        this.threshold = threshold;
        leadingKeyIndex = Columns.getIndex(columns, keys.getFirst().column());
        this.columns = columns;
        this.keys = keys;
        this.rowLimit = rowLimit;
        this.context = context;
        candidates = new RowStore(Columns.getTypes(columns), context);
    }

    @Override
    public void pushBatch(Batch batch) {
        Batch remainingRows = applyThreshold(batch);
        if (lastRow != null && remainingRows.rowCount() > 0) {
            remainingRows = lastRow.selectEarlierRows(remainingRows);
        }
        inputUse = InputUse.ofKeptRows(batch, remainingRows);
        if (remainingRows.rowCount() > 0) {
            candidates.addBatch(remainingRows);
        }
        if (candidates.getRowCount() >= (lastRow == null ? rowLimit : Math.max(2 * rowLimit, MIN_PRUNED_ROW_COUNT))) {
            pruneCandidates();
        }
        if (candidates.getRetainedBytes() > context.getBufferBytes()) {
            // The SortedRows can spill these candidates, and this operator cannot.
            output = candidates.getBatches().iterator();
            candidates.close();
        }
    }

    @Override
    public InputUse getInputUse() {
        return inputUse;
    }

    @Override
    public void finishInput() {
        output = candidates.getBatches().iterator();
    }

    @Override
    public @Nullable Batch pollOutput() {
        return output.hasNext() ? output.next() : null;
    }

    @Override
    public void close() {
        candidates.close();
    }

    private Batch applyThreshold(Batch batch) {
        int rowCount = batch.rowCount();
        if (selectedRows.length < rowCount) {
            selectedRows = new int[rowCount];
        }
        int selectedCount = threshold.filterRows(
                batch.getColumn(leadingKeyIndex), RowRanges.getSequence(rowCount), rowCount, selectedRows);
        return selectedCount == rowCount ? batch : batch.gatherRows(selectedRows, selectedCount);
    }

    private void pruneCandidates() {
        Batch batch = candidates.concatenateBatches();
        int[] rows = new RowSorter(SortColumn.createColumns(batch, columns, keys), batch.rowCount(), rowLimit)
                .sortRows(context);
        candidates.close();
        candidates.addBatch(batch.gatherRows(rows, rowLimit));
        Batch lastCandidate = candidates.getBatches().getFirst().sliceRows(rowLimit - 1, 1);
        lastRow = new RowBound(lastCandidate, columns, keys);
        threshold.tightenThreshold(lastCandidate.getColumn(leadingKeyIndex));
    }
}
