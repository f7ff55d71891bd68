package io.nyala.function.evaluator;

import io.nyala.function.column.Vectors;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.List;

/** Evaluates each condition for the rows that no earlier one has matched, and each result for its matching rows. */
final class CaseNode implements ValueNode {
    private final List<FilterNode> conditions;
    private final List<ValueNode> results;
    private final ValueNode defaultResult;
    private final boolean hasConstantDefault;
    private final DataType type;
    private final RowIndexBuffer matchedBuffer = new RowIndexBuffer();
    private final RowIndexBuffer remainingBuffer = new RowIndexBuffer();

    CaseNode(
            List<FilterNode> conditions,
            List<ValueNode> results,
            ValueNode defaultResult,
            boolean hasConstantDefault,
            DataType type) {
        this.hasConstantDefault = hasConstantDefault;
        this.conditions = conditions;
        this.results = results;
        this.defaultResult = defaultResult;
        this.type = type;
    }

    @Override
    public Vector evaluateFrame(Frame frame) {
        int[] matchedRows = matchedBuffer.reserveRows(frame.getRowCount());
        int[] remainingRows = remainingBuffer.reserveRows(frame.getRowCount());
        boolean[] isMatched = new boolean[frame.getBatch().rowCount()];
        BranchResults branchResults = new BranchResults(frame, type);
        Frame remaining = frame;
        ValueNode lastResult = defaultResult;
        for (int branch = 0; branch < conditions.size(); branch++) {
            int matchedCount = conditions.get(branch).selectRows(remaining, matchedRows);
            if (matchedCount == remaining.getRowCount()) {
                lastResult = results.get(branch);
                break;
            }
            if (matchedCount > 0) {
                boolean fillsDefault = hasConstantDefault && branch == conditions.size() - 1;
                if (fillsDefault) {
                    // Overwriting the matched rows costs less than selecting the others.
                    branchResults.setResults(
                            remaining.getRows(), remaining.getRowCount(), defaultResult.evaluateFrame(remaining));
                }
                branchResults.setResults(
                        matchedRows,
                        matchedCount,
                        results.get(branch).evaluateFrame(remaining.narrowRows(matchedRows, matchedCount)));
                if (fillsDefault) {
                    return branchResults.buildVector();
                }
                Selections.markRows(matchedRows, matchedCount, isMatched);
                remaining = remaining.narrowRows(
                        remainingRows,
                        Vectors.selectByMask(
                                isMatched, false, remaining.getRows(), remaining.getRowCount(), remainingRows));
            }
        }
        Vector lastValues = lastResult.evaluateFrame(remaining);
        if (remaining == frame) {
            return lastValues;
        }
        branchResults.setResults(remaining.getRows(), remaining.getRowCount(), lastValues);
        return branchResults.buildVector();
    }
}
