package io.nyala.execution.window;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.IndexedRows;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.WindowCall;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of a window call in the rows that pass its filter. A position is an index into rows.
 *
 * @param columnIndexes the column of each argument in rows
 * @param positions for each input row, and for the end, the number of earlier rows that pass; null without a filter
 */
record FilteredRows(
        IndexedRows rows, int[] columnIndexes, @Nullable IndexedRows positions) {
    static FilteredRows create(WindowCall call, WindowInput input, PlanNodeContext context) {
        int[] argumentIndexes =
                call.arguments().stream().mapToInt(input::getColumnIndex).toArray();
        Column filter = call.filter();
        if (filter == null) {
            return new FilteredRows(input.rows(), argumentIndexes, null);
        }
        IndexedRows passingRows = input.storeRanges(
                Columns.getTypes(call.arguments()), input.rows().getRowCount(), context, (firstRow, rowCount) -> {
                    int[] rows = new int[rowCount];
                    int passingCount =
                            Batches.selectTrueRows(input.sliceColumn(filter, firstRow, rowCount), rowCount, rows);
                    Arrays.setAll(rows, index -> firstRow + rows[index]);
                    return new Batch(input.rows().gatherColumns(argumentIndexes, rows, passingCount), passingCount);
                });
        return new FilteredRows(
                passingRows, RowRanges.getRange(0, argumentIndexes.length), countPassingRows(filter, input, context));
    }

    /** Returns the number of rows before inputRow that pass the filter. */
    int getPosition(int inputRow) {
        return positions == null ? inputRow : positions.getInt(0, inputRow);
    }

    private static IndexedRows countPassingRows(Column filter, WindowInput input, PlanNodeContext context) {
        int inputRowCount = input.rows().getRowCount();
        AtomicLong passingCount = new AtomicLong();
        return input.storeRanges(List.of(DataType.INTEGER), inputRowCount + 1, context, (firstRow, rowCount) -> {
            LongVector flags =
                    (LongVector) input.sliceColumn(filter, firstRow, Math.min(rowCount, inputRowCount - firstRow));
            long[] positions = new long[rowCount];
            long position = passingCount.get();
            for (int index = 0; index < rowCount; index++) {
                positions[index] = position;
                position += index < flags.size() && !flags.isNull(index) ? flags.values()[index] : 0;
            }
            passingCount.set(position);
            return SegmentWriter.createIntegerBatch(positions, rowCount);
        });
    }
}
