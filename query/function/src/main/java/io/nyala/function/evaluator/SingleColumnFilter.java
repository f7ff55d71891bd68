package io.nyala.function.evaluator;

import io.nyala.function.column.Vectors;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;

/** Evaluates a condition on one column once per dictionary entry, or once for a constant column. */
final class SingleColumnFilter implements FilterNode {
    private final int columnIndex;
    private final FilterNode node;
    private final DictionaryCache<byte[]> cache = new DictionaryCache<>(this::testEntries);

    SingleColumnFilter(int columnIndex, FilterNode node) {
        this.columnIndex = columnIndex;
        this.node = node;
    }

    @Override
    public int selectRows(Frame frame, int[] selectedRows) {
        Vector column = frame.getBatch().getColumn(columnIndex);
        if (column instanceof ConstantVector constant) {
            int selectedCount = testEntries(Vectors.truncateVector(constant.value(), 1))[0] * frame.getRowCount();
            System.arraycopy(frame.getRows(), 0, selectedRows, 0, selectedCount);
            return selectedCount;
        }
        if (column instanceof DictionaryVector encoded) {
            byte[] increments = cache.findResult(encoded.dictionary(), frame.getRowCount());
            if (increments != null) {
                return selectByIds(encoded.ids(), increments, frame.getRows(), frame.getRowCount(), selectedRows);
            }
        }
        return node.selectRows(frame, selectedRows);
    }

    /** Returns 1 for each entry that passes, and 0 for the others. */
    private byte[] testEntries(FlatVector entries) {
        int[] passingEntries = new int[entries.size()];
        int passingCount = node.selectRows(Frame.ofColumn(columnIndex, entries), passingEntries);
        byte[] increments = new byte[entries.size()];
        for (int index = 0; index < passingCount; index++) {
            increments[passingEntries[index]] = 1;
        }
        return increments;
    }

    private static int selectByIds(int[] ids, byte[] increments, int[] rows, int rowCount, int[] selectedRows) {
        int selectedCount = 0;
        int index = 0;
        // A load waits for the addresses of earlier stores, so four rows are loaded before any is stored.
        for (; index < rowCount - 3; index += 4) {
            int row0 = rows[index];
            int row1 = rows[index + 1];
            int row2 = rows[index + 2];
            int row3 = rows[index + 3];
            int position1 = selectedCount + increments[ids[row0]];
            int position2 = position1 + increments[ids[row1]];
            int position3 = position2 + increments[ids[row2]];
            int endPosition = position3 + increments[ids[row3]];
            selectedRows[selectedCount] = row0;
            selectedRows[position1] = row1;
            selectedRows[position2] = row2;
            selectedRows[position3] = row3;
            selectedCount = endPosition;
        }
        for (; index < rowCount; index++) {
            int row = rows[index];
            selectedRows[selectedCount] = row;
            selectedCount += increments[ids[row]];
        }
        return selectedCount;
    }
}
