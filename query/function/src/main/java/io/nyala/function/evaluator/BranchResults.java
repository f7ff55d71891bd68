package io.nyala.function.evaluator;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.column.Vectors;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Combines the results of the branches of CASE or COALESCE, each of which covers some rows of a frame. 64-bit values
 * are scattered into one array. Others are appended to a builder and gathered at the end.
 */
final class BranchResults {
    private final Frame frame;
    private final DataType type;
    private final @Nullable VectorBuilder entries;
    /** For each row of the frame's batch, its value, or with a builder the index of its entry. */
    private final long[] results;

    private boolean @Nullable [] nulls;

    BranchResults(Frame frame, DataType type) {
        this.frame = frame;
        this.type = type;
        entries = type.getPhysicalType() == PhysicalType.LONG ? null : VectorBuilder.create(type, frame.getRowCount());
        results = new long[frame.getBatch().rowCount()];
    }

    /** Sets the result of each of rows to the corresponding entry of values. Replaces any earlier result. */
    void setResults(int[] rows, int rowCount, Vector values) {
        int step = values instanceof ConstantVector ? 0 : 1;
        FlatVector flatValues = values instanceof ConstantVector constant
                ? Vectors.truncateVector(constant.value(), 1)
                : values.toFlat();
        if (entries == null) {
            scatterLongs(rows, rowCount, Vectors.getLongs(flatValues), step);
            scatterNulls(rows, rowCount, flatValues.nulls(), step);
            return;
        }
        int firstEntry = entries.size();
        EvaluationBudget.addCopiedRows(flatValues, RowRanges.getSequence(flatValues.size()), flatValues.size());
        entries.appendVector(flatValues);
        for (int index = 0; index < rowCount; index++) {
            results[rows[index]] = firstEntry + (long) index * step;
        }
    }

    Vector buildVector() {
        int rowCount = frame.getRowCount();
        int[] rows = frame.getRows();
        if (entries == null) {
            FlatVector batchResults = Vectors.wrapLongs(type, results, nulls, results.length);
            return frame.hasAllRows() ? batchResults : batchResults.gatherRows(rows, rowCount);
        }
        int[] entryIndexes = new int[rowCount];
        for (int index = 0; index < rowCount; index++) {
            entryIndexes[index] = (int) results[rows[index]];
        }
        return entries.build().gatherRows(entryIndexes, rowCount);
    }

    private void scatterLongs(int[] rows, int rowCount, long[] values, int step) {
        if (step == 0 && rowCount == results.length) {
            Arrays.fill(results, values[0]);
            return;
        }
        for (int index = 0; index < rowCount; index++) {
            results[rows[index]] = values[index * step];
        }
    }

    private void scatterNulls(int[] rows, int rowCount, boolean @Nullable [] sourceNulls, int step) {
        if (nulls == null && sourceNulls != null) {
            nulls = new boolean[results.length];
        }
        for (int index = 0; nulls != null && index < rowCount; index++) {
            nulls[rows[index]] = sourceNulls != null && sourceNulls[index * step];
        }
    }
}
