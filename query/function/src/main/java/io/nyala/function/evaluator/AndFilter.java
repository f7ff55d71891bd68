package io.nyala.function.evaluator;

import java.util.List;

/** Applies each operand to the rows that all earlier operands have passed. */
record AndFilter(List<FilterNode> operands) implements FilterNode {
    @Override
    public int selectRows(Frame frame, int[] selectedRows) {
        Frame remaining = frame;
        int selectedCount = 0;
        for (FilterNode operand : operands) {
            selectedCount = operand.selectRows(remaining, selectedRows);
            if (selectedCount == 0) {
                break;
            }
            remaining = remaining.narrowRows(selectedRows, selectedCount);
        }
        return selectedCount;
    }
}
