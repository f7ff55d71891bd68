package io.nyala.execution.sort;

import io.nyala.execution.pipeline.Source;
import io.nyala.vector.Batch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The next rows of one sorted input of a SortedMerge. */
final class MergeInput {
    /** With a whole batch beyond the partly merged one, each step of the merge takes about a batch from every input. */
    private static final int BUFFERED_BATCH_COUNT = 2;

    final Source source;
    private final Deque<Batch> batches = new ArrayDeque<>();

    /** The rows of the first batch that have been taken. */
    private int takenRowCount;

    private boolean isExhausted;

    /** rowCount adjacent rows of batch. */
    record Slice(Batch batch, int firstRow, int rowCount) {}

    /** A condition on a row of a batch that holds for a prefix of the input. */
    @FunctionalInterface
    interface RowPredicate {
        boolean acceptsRow(Batch batch, int row);
    }

    MergeInput(Source source) {
        this.source = source;
    }

    /** Polls the source, and returns whether the buffer is full or holds the last row. */
    boolean fillBuffer() {
        while (!isExhausted && batches.size() < BUFFERED_BATCH_COUNT) {
            Batch batch = source.pollBatch();
            if (batch == null) {
                isExhausted = source.isFinished();
                return isExhausted;
            }
            if (batch.rowCount() > 0) {
                batches.add(batch);
            }
        }
        return true;
    }

    /** Returns the batch whose last row sorts before all rows that are not buffered, or null if there are none. */
    @Nullable
    Batch getBoundingBatch() {
        return isExhausted ? null : batches.getLast();
    }

    /** Moves the buffered rows that predicate accepts to slices. */
    void takeRows(RowPredicate predicate, List<Slice> slices) {
        while (!batches.isEmpty()) {
            Batch batch = batches.getFirst();
            int low = takenRowCount;
            int high = batch.rowCount();
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (predicate.acceptsRow(batch, middle)) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            if (low > takenRowCount) {
                slices.add(new Slice(batch, takenRowCount, low - takenRowCount));
            }
            takenRowCount = low < batch.rowCount() ? low : 0;
            if (low < batch.rowCount()) {
                return;
            }
            batches.removeFirst();
        }
    }
}
