package io.nyala.function.evaluator;

import io.nyala.function.EvaluationBudget;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a batch for which an expression is evaluated. A ValueNode returns one entry per selected row, so kernels
 * run dense loops and never see a row that a filter or an earlier CASE branch has excluded.
 */
final class Frame {
    /** Covers the fixed-width arrays of one result. Kernels charge for values of variable size. */
    private static final int RESULT_BYTES_PER_ROW = 10;

    private final Batch batch;
    private final int[] rows;
    private final int rowCount;
    private @Nullable Vector[] sharedResults = new Vector[0];
    /** The enclosing frame of all rows of the batch, whose results this one gathers instead of computing them again. */
    private @Nullable Frame fullFrame;

    /** rows ascend, and must not change while the frame is in use. rowCount is positive. */
    Frame(Batch batch, int[] rows, int rowCount) {
        this.batch = batch;
        this.rows = rows;
        this.rowCount = rowCount;
    }

    static Frame ofAllRows(Batch batch) {
        return new Frame(batch, RowRanges.getSequence(batch.rowCount()), batch.rowCount());
    }

    /** Returns a frame of all rows of vector, which is the only column, at columnIndex. */
    static Frame ofColumn(int columnIndex, Vector vector) {
        Vector[] columns = new Vector[columnIndex + 1];
        columns[columnIndex] = vector;
        return ofAllRows(new Batch(columns, vector.size()));
    }

    Batch getBatch() {
        return batch;
    }

    int[] getRows() {
        return rows;
    }

    int getRowCount() {
        return rowCount;
    }

    boolean hasAllRows() {
        return rowCount == batch.rowCount();
    }

    /** Returns the frame of a subset of this frame's rows. */
    Frame narrowRows(int[] subset, int subsetCount) {
        if (subsetCount == rowCount) {
            return this;
        }
        Frame narrowed = new Frame(batch, subset, subsetCount);
        narrowed.fullFrame = hasAllRows() ? this : fullFrame;
        return narrowed;
    }

    /** Replaces indexes of this frame's rows by the rows, in selectedRows, which may be the frame's own array. */
    int mapToRows(int[] indexes, int indexCount, int[] selectedRows) {
        for (int index = 0; index < indexCount; index++) {
            selectedRows[index] = rows[indexes[index]];
        }
        return indexCount;
    }

    /** Evaluates node at most once per frame. slot identifies node. */
    Vector evaluateShared(int slot, ValueNode node) {
        Vector result = findResult(slot);
        if (result == null) {
            EvaluationBudget.addResultBytes((long) RESULT_BYTES_PER_ROW * rowCount);
            Vector fullResult = fullFrame == null ? null : fullFrame.findResult(slot);
            result = fullResult == null ? node.evaluateFrame(this) : fullResult.gatherRows(rows, rowCount);
            if (slot >= sharedResults.length) {
                sharedResults = Arrays.copyOf(sharedResults, 2 * slot + 8);
            }
            sharedResults[slot] = result;
        }
        return result;
    }

    private @Nullable Vector findResult(int slot) {
        return slot < sharedResults.length ? sharedResults[slot] : null;
    }
}
