package io.nyala.function.evaluator;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.column.DictionaryCache;
import io.nyala.function.column.EntrySelection;
import io.nyala.function.column.Vectors;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import org.jspecify.annotations.Nullable;

/** Evaluates a condition on one column once per dictionary entry, or once for a constant column. */
final class SingleColumnFilter implements FilterNode {
    private final int columnIndex;
    private final FilterNode node;
    private final DictionaryCache<EntrySelection> cache =
            new DictionaryCache<>(entries -> EvaluationBudget.trySpeculation(() -> testEntries(entries)));

    SingleColumnFilter(int columnIndex, FilterNode node) {
        this.columnIndex = columnIndex;
        this.node = node;
    }

    @Override
    public int selectRows(Frame frame, int[] selectedRows) {
        Vector column = frame.getBatch().getColumn(columnIndex);
        if (column instanceof ConstantVector constant) {
            int selectedCount = node.selectRows(
                            Frame.ofColumn(columnIndex, Vectors.truncateVector(constant.value(), 1)), new int[1])
                    * frame.getRowCount();
            System.arraycopy(frame.getRows(), 0, selectedRows, 0, selectedCount);
            return selectedCount;
        }
        if (column instanceof DictionaryVector encoded) {
            EntrySelection selection = selectEntries(encoded.dictionary(), frame.getRowCount());
            if (selection != null) {
                return selection.selectRows(encoded.ids(), frame.getRows(), frame.getRowCount(), selectedRows);
            }
        }
        return node.selectRows(frame, selectedRows);
    }

    @Override
    public boolean tryMatchRows(Batch input, long[] bits) {
        return node.tryMatchRows(input, bits);
    }

    @Nullable
    EntrySelection selectEntries(FlatVector dictionary, int rowCount) {
        return cache.findResult(dictionary, rowCount);
    }

    private EntrySelection testEntries(FlatVector entries) {
        int[] passingEntries = new int[entries.size()];
        int passingCount = node.selectRows(Frame.ofColumn(columnIndex, entries), passingEntries);
        return new EntrySelection(entries.size(), passingEntries, passingCount);
    }
}
