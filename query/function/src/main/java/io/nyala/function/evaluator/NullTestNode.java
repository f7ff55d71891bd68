package io.nyala.function.evaluator;

import io.nyala.function.kernel.Vectors;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;

/** IS NULL, or IS NOT NULL if expectsNull is false. */
final class NullTestNode implements ValueNode, FilterNode {
    private final Operand operand;
    private final boolean expectsNull;
    private final RowBuffer buffer = new RowBuffer();

    NullTestNode(Operand operand, boolean expectsNull) {
        this.operand = operand;
        this.expectsNull = expectsNull;
    }

    @Override
    public int selectRows(Frame frame, int[] selectedRows) {
        int rowCount = frame.getRowCount();
        FlatVector column = operand.findBatchValues(frame);
        if (column != null) {
            return testNulls(column, frame.getRows(), rowCount, selectedRows);
        }
        int[] indexes = buffer.reserveRows(rowCount);
        return frame.mapToRows(
                indexes,
                testNulls(operand.evaluateFlat(frame), RowRanges.getSequence(rowCount), rowCount, indexes),
                selectedRows);
    }

    @Override
    public Vector evaluateFrame(Frame frame) {
        int rowCount = frame.getRowCount();
        int[] indexes = buffer.reserveRows(rowCount);
        return Selections.toBooleans(
                indexes,
                testNulls(operand.evaluateFlat(frame), RowRanges.getSequence(rowCount), rowCount, indexes),
                null,
                rowCount);
    }

    private int testNulls(FlatVector values, int[] rows, int rowCount, int[] selectedRows) {
        boolean[] nulls = values.nulls();
        if (nulls != null) {
            return Vectors.selectByMask(nulls, expectsNull, rows, rowCount, selectedRows);
        }
        int selectedCount = expectsNull ? 0 : rowCount;
        System.arraycopy(rows, 0, selectedRows, 0, selectedCount);
        return selectedCount;
    }
}
