package io.nyala.execution.operator;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.pipeline.InputUse;
import io.nyala.execution.pipeline.NodeStatistics;
import io.nyala.execution.pipeline.Operator;
import io.nyala.function.Projection;
import io.nyala.function.RowFilter;
import io.nyala.function.expression.Expression;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Filters, and then projects the remaining rows, so that columns that only the condition uses are never gathered. If the
 * values for one batch exceed the query's memory limit, it continues with fewer rows at a time.
 */
public final class ProjectOperator implements Operator {
    private static final int SLICE_DIVISOR = 8;

    private final @Nullable RowFilter filter;
    private final @Nullable NodeStatistics filterStatistics;
    private final Projection projection;
    private int[] selectedRows = new int[0];
    private Batch input = Batches.EMPTY;
    private int nextRow;
    private int maxRowCount;

    /**
     * @param filterStatistics receives the row count of filter, if that is a plan node of its own
     * @param maxRowCount the input rows per output batch, from chooseMaxRowCount
     */
    public ProjectOperator(
            @Nullable RowFilter filter,
            @Nullable NodeStatistics filterStatistics,
            Projection projection,
            int maxRowCount) {
        this.filter = filter;
        this.filterStatistics = filterStatistics;
        this.projection = projection;
        this.maxRowCount = maxRowCount;
    }

    /**
     * Bounds the values that expressions compute for one batch. Columns and literals add none. There is no bound if a
     * batch of TARGET_ROW_COUNT rows is within it.
     */
    public static int chooseMaxRowCount(List<? extends Expression> expressions) {
        int rowCount = Batches.chooseMaxRowCount(expressions.stream()
                .filter(expression ->
                        !(expression instanceof Expression.Column || expression instanceof Expression.Literal))
                .mapToLong(expression -> expression.type().countLeaves())
                .sum());
        return rowCount < Batch.TARGET_ROW_COUNT ? rowCount : Integer.MAX_VALUE;
    }

    @Override
    public void pushBatch(Batch batch) {
        input = batch;
        nextRow = 0;
    }

    @Override
    public InputUse getInputUse() {
        return InputUse.FORWARDED;
    }

    @Override
    public @Nullable Batch pollOutput() {
        int rowCount = Math.min(maxRowCount, input.rowCount() - nextRow);
        if (rowCount == 0) {
            pushBatch(Batches.EMPTY);
            return null;
        }
        try {
            Batch output = projectSlice(input.sliceRows(nextRow, rowCount));
            nextRow += rowCount;
            return output;
        } catch (NyalaException e) {
            if (!e.hasKind(ErrorKind.NO_MEMORY) || rowCount == 1) {
                throw e;
            }
            maxRowCount = Math.ceilDiv(rowCount, SLICE_DIVISOR);
            return Batches.EMPTY;
        }
    }

    private Batch projectSlice(Batch batch) {
        if (filter == null) {
            return projection.projectBatch(batch);
        }
        int rowCount = batch.rowCount();
        if (selectedRows.length < rowCount) {
            selectedRows = new int[rowCount];
        }
        int selectedCount = filter.filterRows(batch, RowRanges.getSequence(rowCount), rowCount, selectedRows);
        if (selectedCount == 0) {
            return Batches.EMPTY;
        }
        Batch output = selectedCount == rowCount
                ? projection.projectBatch(batch)
                : projection.projectRows(batch, selectedRows, selectedCount);
        if (filterStatistics != null) {
            filterStatistics.recordOutput(selectedCount, 0);
        }
        return output;
    }
}
