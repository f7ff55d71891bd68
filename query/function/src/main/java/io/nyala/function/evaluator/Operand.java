package io.nyala.function.evaluator;

import io.nyala.function.column.Vectors;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import org.jspecify.annotations.Nullable;

/** Supplies the values of an expression as a flat vector. A constant is expanded once, and reused for later batches. */
final class Operand {
    private final ValueNode node;
    private final int columnIndex;
    private @Nullable FlatVector constant;
    private @Nullable FlatVector expandedConstant;

    /** columnIndex is the index of the column that node reads unchanged, or -1. */
    Operand(ValueNode node, int columnIndex) {
        this.node = node;
        this.columnIndex = columnIndex;
    }

    Vector evaluateFrame(Frame frame) {
        return node.evaluateFrame(frame);
    }

    /** Returns one entry per row of frame. */
    FlatVector evaluateFlat(Frame frame) {
        return flattenVector(node.evaluateFrame(frame));
    }

    /** Returns one entry per row of batch if that needs no computation, and null otherwise. */
    @Nullable
    FlatVector findBatchValues(Batch batch) {
        return columnIndex >= 0 && batch.getColumn(columnIndex) instanceof FlatVector vector ? vector : null;
    }

    FlatVector flattenVector(Vector vector) {
        if (!(vector instanceof ConstantVector(FlatVector value, int rowCount))) {
            return vector.toFlat();
        }
        if (value != constant || expandedConstant == null || expandedConstant.size() < rowCount) {
            constant = value;
            expandedConstant = vector.toFlat();
        }
        return Vectors.truncateVector(expandedConstant, rowCount);
    }
}
