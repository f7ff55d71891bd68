package io.nyala.function.evaluator;

import io.nyala.function.column.Vectors;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * The three-valued result of AND or OR. An operand is evaluated only for rows that earlier operands have not decided.
 *
 * @param decidingValue 0 for AND and 1 for OR
 */
record LogicalValue(List<ValueNode> operands, int decidingValue) implements ValueNode {
    @Override
    public Vector evaluateFrame(Frame frame) {
        int rowCount = frame.getRowCount();
        long[] result = new long[rowCount];
        boolean[] nulls = null;
        int[] openIndexes = Arrays.copyOf(RowRanges.getSequence(rowCount), rowCount);
        int[] openRows = new int[rowCount];
        Frame remaining = frame;
        for (ValueNode operand : operands) {
            FlatVector vector = operand.evaluateFrame(remaining).toFlat();
            long[] values = Vectors.getLongs(vector);
            if (nulls == null && vector.nulls() != null) {
                nulls = new boolean[rowCount];
            }
            int openCount = 0;
            for (int index = 0; index < remaining.getRowCount(); index++) {
                int resultIndex = openIndexes[index];
                int isOpen = vector.isNull(index) ? 1 : (int) values[index] ^ decidingValue;
                result[resultIndex] = isOpen ^ decidingValue;
                if (nulls != null) {
                    nulls[resultIndex] = isOpen == 1 && (nulls[resultIndex] || vector.isNull(index));
                }
                openIndexes[openCount] = resultIndex;
                openCount += isOpen;
            }
            if (openCount == 0) {
                break;
            }
            remaining = remaining.narrowRows(openRows, frame.mapToRows(openIndexes, openCount, openRows));
        }
        return new LongVector(result, nulls, rowCount);
    }
}
