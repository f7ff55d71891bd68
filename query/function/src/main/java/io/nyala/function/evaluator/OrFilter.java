package io.nyala.function.evaluator;

import io.nyala.function.column.Vectors;
import java.util.List;

/** Applies each operand to the rows that no earlier operand has passed. */
final class OrFilter implements FilterNode {
    private final List<FilterNode> operands;
    private final RowIndexBuffer passedBuffer = new RowIndexBuffer();
    private final RowIndexBuffer remainingBuffer = new RowIndexBuffer();

    OrFilter(List<FilterNode> operands) {
        this.operands = operands;
    }

    @Override
    public int selectRows(Frame frame, int[] selectedRows) {
        int[] passedRows = passedBuffer.reserveRows(frame.getRowCount());
        int[] remainingRows = remainingBuffer.reserveRows(frame.getRowCount());
        boolean[] hasPassed = new boolean[frame.getBatch().rowCount()];
        Frame remaining = frame;
        for (FilterNode operand : operands) {
            int passedCount = operand.selectRows(remaining, passedRows);
            Selections.markRows(passedRows, passedCount, hasPassed);
            if (passedCount == remaining.getRowCount() || operand == operands.getLast()) {
                break;
            }
            if (passedCount > 0) {
                remaining = remaining.narrowRows(
                        remainingRows,
                        Vectors.selectByMask(
                                hasPassed, false, remaining.getRows(), remaining.getRowCount(), remainingRows));
            }
        }
        return Vectors.selectByMask(hasPassed, true, frame.getRows(), frame.getRowCount(), selectedRows);
    }
}
