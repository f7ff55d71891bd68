package io.nyala.execution.window;

import io.nyala.execution.buffer.Batches;
import io.nyala.execution.buffer.Columns;
import io.nyala.execution.hash.KeyEquality;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.PlanNode;
import io.nyala.plan.SortKey;
import io.nyala.vector.Batch;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.List;

/** Whole partitions of a Window node's input, in the order of the partition keys and then the sort keys. */
record WindowInput(PlanNode.Window node, List<Column> layout, Batch batch, Segments partitions, Segments peers) {
    static WindowInput of(PlanNode.Window node, List<Column> layout, Batch sortedBatch) {
        boolean[] differsFromPrevious = new boolean[sortedBatch.rowCount()];
        markChanges(
                Batches.selectColumns(sortedBatch, Columns.getIndexes(layout, node.partitionBy())),
                differsFromPrevious);
        Segments partitions = Segments.of(differsFromPrevious);
        List<Column> orderColumns = node.orderBy().stream().map(SortKey::column).toList();
        markChanges(Batches.selectColumns(sortedBatch, Columns.getIndexes(layout, orderColumns)), differsFromPrevious);
        Segments peers = orderColumns.isEmpty() ? partitions : Segments.of(differsFromPrevious);
        return new WindowInput(node, layout, sortedBatch, partitions, peers);
    }

    Vector getColumn(Column column) {
        return batch.getColumn(Columns.getIndex(layout, column));
    }

    /** Returns the rowCount values of column from firstRow. */
    FlatVector sliceColumn(Column column, int firstRow, int rowCount) {
        return getColumn(column)
                .gatherRows(RowRanges.getRange(firstRow, rowCount), rowCount)
                .toFlat();
    }

    private static void markChanges(Vector[] keys, boolean[] differsFromPrevious) {
        int rowCount = differsFromPrevious.length;
        if (keys.length > 0 && rowCount > 0) {
            int[] previousRows = RowRanges.getRange(-1, rowCount);
            previousRows[0] = 0;
            KeyEquality.markDifferences(
                    keys, RowRanges.getSequence(rowCount), keys, previousRows, rowCount, differsFromPrevious);
        }
    }
}
