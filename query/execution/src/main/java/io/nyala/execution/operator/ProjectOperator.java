package io.nyala.execution.operator;

import io.nyala.execution.buffer.Batches;
import io.nyala.execution.pipeline.MappingOperator;
import io.nyala.execution.pipeline.NodeStatistics;
import io.nyala.function.Projection;
import io.nyala.function.RowFilter;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import org.jspecify.annotations.Nullable;

/** Filters, and then projects the remaining rows, so that columns that only the condition uses are never gathered. */
public final class ProjectOperator extends MappingOperator {
    private final @Nullable RowFilter filter;
    private final @Nullable NodeStatistics filterStatistics;
    private final Projection projection;
    private int[] selectedRows = new int[0];

    /** @param filterStatistics receives the row count of filter, if that is a plan node of its own */
    public ProjectOperator(
            @Nullable RowFilter filter, @Nullable NodeStatistics filterStatistics, Projection projection) {
        this.filter = filter;
        this.filterStatistics = filterStatistics;
        this.projection = projection;
    }

    @Override
    protected Batch mapBatch(Batch batch) {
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
        if (filterStatistics != null) {
            filterStatistics.recordOutput(selectedCount, 0);
        }
        return selectedCount == rowCount
                ? projection.projectBatch(batch)
                : projection.projectRows(batch, selectedRows, selectedCount);
    }
}
