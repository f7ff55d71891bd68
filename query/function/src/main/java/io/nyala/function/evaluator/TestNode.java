package io.nyala.function.evaluator;

import io.nyala.function.column.Vectors;
import io.nyala.function.kernel.NullTest;
import io.nyala.function.kernel.RangeTest;
import io.nyala.function.kernel.ValueTest;
import io.nyala.vector.Batch;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import org.jspecify.annotations.Nullable;

/** Applies a ValueTest to an operand. Except for a NullTest, the result is NULL where the operand is. */
final class TestNode implements ValueNode, FilterNode {
    private final Operand operand;
    private final ValueTest test;
    private final RowIndexBuffer buffer = new RowIndexBuffer();

    TestNode(Operand operand, ValueTest test) {
        this.operand = operand;
        this.test = test;
    }

    @Override
    public int selectRows(Frame frame, int[] selectedRows) {
        int rowCount = frame.getRowCount();
        FlatVector column = operand.findBatchValues(frame.getBatch());
        if (column != null) {
            return applyTest(column, frame.getRows(), rowCount, selectedRows);
        }
        int[] indexes = buffer.reserveRows(rowCount);
        return frame.mapToRows(
                indexes,
                applyTest(operand.evaluateFlat(frame), RowRanges.getSequence(rowCount), rowCount, indexes),
                selectedRows);
    }

    @Override
    public boolean tryMatchRows(Batch input, long[] bits) {
        if (test instanceof RangeTest range
                && operand.findBatchValues(input) instanceof LongVector values
                && values.nulls() == null) {
            range.matchRows(values.values(), input.rowCount(), bits);
            return true;
        }
        return false;
    }

    @Override
    public Vector evaluateFrame(Frame frame) {
        int rowCount = frame.getRowCount();
        FlatVector values = operand.evaluateFlat(frame);
        int[] indexes = buffer.reserveRows(rowCount);
        int trueCount = applyTest(values, RowRanges.getSequence(rowCount), rowCount, indexes);
        return Selections.toBooleans(indexes, trueCount, getResultNulls(values), rowCount);
    }

    private int applyTest(FlatVector values, int[] rows, int rowCount, int[] selectedRows) {
        return Vectors.removeNulls(
                getResultNulls(values), selectedRows, test.selectRows(values, rows, rowCount, selectedRows));
    }

    private boolean @Nullable [] getResultNulls(FlatVector values) {
        return test instanceof NullTest ? null : values.nulls();
    }
}
