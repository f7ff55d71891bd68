package io.nyala.function.evaluator;

import io.nyala.function.column.Vectors;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.kernel.ComparisonKernels;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;

/** Compares two operands of which neither need be constant. */
final class ComparisonNode implements ValueNode, FilterNode {
    private final ComparisonOperator operator;
    private final Operand left;
    private final Operand right;
    private final RowIndexBuffer buffer = new RowIndexBuffer();

    ComparisonNode(ComparisonOperator operator, Operand left, Operand right) {
        this.operator = operator;
        this.left = left;
        this.right = right;
    }

    @Override
    public int selectRows(Frame frame, int[] selectedRows) {
        int rowCount = frame.getRowCount();
        FlatVector leftColumn = left.findBatchValues(frame.getBatch());
        FlatVector rightColumn = right.findBatchValues(frame.getBatch());
        if (leftColumn != null && rightColumn != null) {
            return ComparisonKernels.selectRows(
                    operator, leftColumn, rightColumn, frame.getRows(), rowCount, selectedRows);
        }
        int[] indexes = buffer.reserveRows(rowCount);
        int trueCount = ComparisonKernels.selectRows(
                operator,
                left.evaluateFlat(frame),
                right.evaluateFlat(frame),
                RowRanges.getSequence(rowCount),
                rowCount,
                indexes);
        return frame.mapToRows(indexes, trueCount, selectedRows);
    }

    @Override
    public Vector evaluateFrame(Frame frame) {
        int rowCount = frame.getRowCount();
        FlatVector[] values = {left.evaluateFlat(frame), right.evaluateFlat(frame)};
        int[] indexes = buffer.reserveRows(rowCount);
        int trueCount = ComparisonKernels.selectRows(
                operator, values[0], values[1], RowRanges.getSequence(rowCount), rowCount, indexes);
        boolean[] nulls = ComparisonKernels.isNullSafe(operator) ? null : Vectors.mergeNulls(values, rowCount);
        return Selections.toBooleans(indexes, trueCount, nulls, rowCount);
    }
}
