package io.nyala.function.evaluator;

import io.nyala.function.column.Vectors;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.List;

/** Evaluates each operand for the rows that all earlier operands leave NULL. */
record CoalesceNode(List<ValueNode> operands, DataType type) implements ValueNode {
    @Override
    public Vector evaluateFrame(Frame frame) {
        BranchResults branchResults = null;
        Frame remaining = frame;
        for (int operandIndex = 0; ; operandIndex++) {
            Vector values = operands.get(operandIndex).evaluateFrame(remaining);
            int rowCount = remaining.getRowCount();
            boolean mayContinue = operandIndex < operands.size() - 1 && Vectors.canHaveNulls(values);
            int[] nullRows = new int[mayContinue ? rowCount : 0];
            int nullCount = mayContinue
                    ? Vectors.selectByNulls(values, true, RowRanges.getSequence(rowCount), rowCount, nullRows)
                    : 0;
            if (nullCount == 0 && branchResults == null) {
                return values;
            }
            if (nullCount < rowCount) {
                branchResults = branchResults == null ? new BranchResults(frame, type) : branchResults;
                branchResults.setResults(remaining.getRows(), rowCount, values);
                if (nullCount == 0) {
                    return branchResults.buildVector();
                }
                remaining = remaining.narrowRows(nullRows, remaining.mapToRows(nullRows, nullCount, nullRows));
            }
        }
    }
}
