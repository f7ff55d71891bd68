package io.nyala.function.evaluator;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.column.DictionaryCache;
import io.nyala.function.column.Vectors;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;

/** Evaluates an expression of one column once per dictionary entry, or once for a constant column. */
final class SingleColumnValue implements ValueNode {
    private final int columnIndex;
    private final ValueNode node;
    private final DictionaryCache<FlatVector> cache;

    SingleColumnValue(int columnIndex, ValueNode node) {
        this.columnIndex = columnIndex;
        this.node = node;
        this.cache = new DictionaryCache<>(entries -> EvaluationBudget.trySpeculation(
                () -> node.evaluateFrame(Frame.ofColumn(columnIndex, entries)).toFlat()));
    }

    @Override
    public Vector evaluateFrame(Frame frame) {
        Vector column = frame.getBatch().getColumn(columnIndex);
        int rowCount = frame.getRowCount();
        if (column instanceof ConstantVector constant) {
            Frame firstRow = Frame.ofColumn(columnIndex, Vectors.truncateVector(constant.value(), 1));
            return new ConstantVector(node.evaluateFrame(firstRow).toFlat(), rowCount);
        }
        if (column instanceof DictionaryVector encoded) {
            FlatVector results = cache.findResult(encoded.dictionary(), rowCount);
            if (results != null) {
                int[] ids = frame.hasAllRows()
                        ? encoded.ids()
                        : ArrayGather.gatherInts(encoded.ids(), frame.getRows(), rowCount);
                return new DictionaryVector(results, ids, rowCount);
            }
        }
        return node.evaluateFrame(frame);
    }
}
