package io.nyala.function.evaluator;

import io.nyala.vector.ArrayGather;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DataType;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;

/** Combines the results of the branches of CASE or COALESCE, each of which covers some rows of a frame. */
final class BranchResults {
    private final Frame frame;
    private final VectorBuilder entries;
    /** For each row of the frame's batch, the index of its result in entries. */
    private final int[] entryIndexes;

    BranchResults(Frame frame, DataType type) {
        this.frame = frame;
        this.entries = VectorBuilder.create(type, 0);
        this.entryIndexes = new int[frame.getBatch().rowCount()];
    }

    /** Sets the result of each of rows to the corresponding entry of values. Replaces any earlier result. */
    void setResults(int[] rows, int rowCount, Vector values) {
        int firstEntry = entries.size();
        int step = values instanceof ConstantVector ? 0 : 1;
        entries.appendVector(
                values instanceof ConstantVector constant ? new ConstantVector(constant.value(), 1) : values);
        for (int index = 0; index < rowCount; index++) {
            entryIndexes[rows[index]] = firstEntry + index * step;
        }
    }

    Vector buildVector() {
        int rowCount = frame.getRowCount();
        return entries.build()
                .gatherRows(
                        frame.hasAllRows()
                                ? entryIndexes
                                : ArrayGather.gatherInts(entryIndexes, frame.getRows(), rowCount),
                        rowCount);
    }
}
