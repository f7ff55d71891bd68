package io.nyala.execution.sort;

import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.vector.RowRanges;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * A stable sort of row indexes: a most-significant-digit radix sort on the words of SortColumn. Each step splits one
 * range of rows by the highest bits in which its words differ, and disjoint ranges can be sorted by different threads.
 */
public final class RowSorter {
    /** The heap bytes per row while sorting. */
    public static final int BYTES_PER_ROW = 24;

    private static final int MAX_INSERTION_SORT_LENGTH = 24;
    private static final int MAX_DIGIT_BITS = 10;
    private static final int MAX_JOB_LENGTH = 64 * 1024;

    private final List<SortColumn> columns;
    private final int outputRowCount;
    private final int[] rows;
    private final long[] words;
    private final int[] scratchRows;
    private final long[] scratchWords;

    /** Rows that are equal before the word at depth of the key at keyIndex. */
    private record Range(int from, int to, int keyIndex, int depth, boolean hasWords) {}

    /** @param outputRowCount how many leading rows of the result have to be in order */
    public RowSorter(List<SortColumn> columns, int rowCount, int outputRowCount) {
        this.columns = columns;
        this.outputRowCount = outputRowCount;
        rows = Arrays.copyOf(RowRanges.getSequence(rowCount), rowCount);
        words = new long[rowCount];
        scratchRows = new int[rowCount];
        scratchWords = new long[rowCount];
    }

    /** Sorts on the calling thread, and returns the row indexes in order. */
    public int[] sortRows(OperatorContext context) {
        sortRanges(getInitialRanges(), context);
        return rows;
    }

    public CompletableFuture<int[]> sortInParallel(PlanNodeContext context) {
        return sortLevel(List.copyOf(getInitialRanges()), context).thenApply(_ -> rows);
    }

    private Deque<Range> getInitialRanges() {
        Deque<Range> ranges = new ArrayDeque<>();
        if (!columns.isEmpty()) {
            addRange(ranges, 0, rows.length, 0, 0, false);
        }
        return ranges;
    }

    /** Sorts the short ranges, splits the long ones once, and continues with their parts. */
    private CompletableFuture<Void> sortLevel(List<Range> ranges, PlanNodeContext context) {
        Queue<Range> parts = new ConcurrentLinkedQueue<>();
        CompletableFuture<Void> future = context.runInParallel(ranges.size(), index -> {
            Range range = ranges.get(index);
            if (range.to() - range.from() <= MAX_JOB_LENGTH) {
                sortRanges(new ArrayDeque<>(List.of(range)), context);
            } else {
                context.checkCancellation();
                splitRange(range, parts);
            }
        });
        return future.thenCompose(_ -> parts.isEmpty() ? Pipeline.READY : sortLevel(List.copyOf(parts), context));
    }

    private void sortRanges(Deque<Range> ranges, OperatorContext context) {
        while (!ranges.isEmpty()) {
            context.checkCancellation();
            splitRange(ranges.removeLast(), ranges);
        }
    }

    private void splitRange(Range range, Queue<Range> parts) {
        int from = range.from();
        int to = range.to();
        if (!range.hasWords()) {
            columns.get(range.keyIndex()).loadWords(rows, from, to, range.depth(), words);
        }
        if (to - from <= MAX_INSERTION_SORT_LENGTH) {
            sortShortRange(range, from, to, parts);
            return;
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = from; index < to; index++) {
            minimum = Math.min(minimum, words[index]);
            maximum = Math.max(maximum, words[index]);
        }
        if (minimum == maximum) {
            addTies(range, from, to, parts);
            return;
        }
        int digitBits = Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(to - from));
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum) - digitBits);
        int bucketStart = from;
        for (int bucketEnd : distributeRows(from, to, minimum, shift, (int) ((maximum - minimum) >>> shift) + 1)) {
            if (bucketEnd - bucketStart > MAX_INSERTION_SORT_LENGTH) {
                addRange(parts, bucketStart, bucketEnd, range.keyIndex(), range.depth(), true);
            } else if (bucketEnd - bucketStart > 1 && bucketStart < outputRowCount) {
                sortShortRange(range, bucketStart, bucketEnd, parts);
            }
            bucketStart = bucketEnd;
        }
    }

    /** Orders the rows by the digit (word - minimum) >>> shift, and returns the end of each digit's rows. */
    private int[] distributeRows(int from, int to, long minimum, int shift, int digitCount) {
        int[] positions = new int[digitCount];
        for (int index = from; index < to; index++) {
            positions[(int) ((words[index] - minimum) >>> shift)]++;
        }
        int nextStart = from;
        for (int digit = 0; digit < digitCount; digit++) {
            int count = positions[digit];
            positions[digit] = nextStart;
            nextStart += count;
        }
        for (int index = from; index < to; index++) {
            int position = positions[(int) ((words[index] - minimum) >>> shift)]++;
            scratchWords[position] = words[index];
            scratchRows[position] = rows[index];
        }
        System.arraycopy(scratchWords, from, words, from, to - from);
        System.arraycopy(scratchRows, from, rows, from, to - from);
        return positions;
    }

    private void sortShortRange(Range range, int from, int to, Queue<Range> parts) {
        for (int index = from + 1; index < to; index++) {
            long word = words[index];
            int row = rows[index];
            int position = index;
            for (; position > from && words[position - 1] > word; position--) {
                words[position] = words[position - 1];
                rows[position] = rows[position - 1];
            }
            words[position] = word;
            rows[position] = row;
        }
        int runStart = from;
        for (int index = from + 1; index <= to; index++) {
            if (index == to || words[index] != words[runStart]) {
                if (index - runStart > 1) {
                    addTies(range, runStart, index, parts);
                }
                runStart = index;
            }
        }
    }

    private void addTies(Range range, int from, int to, Queue<Range> parts) {
        int depth = columns.get(range.keyIndex()).getNextDepth(rows[from], range.depth(), words[from]);
        if (depth != SortColumn.EXHAUSTED) {
            addRange(parts, from, to, range.keyIndex(), depth, false);
        } else if (range.keyIndex() + 1 < columns.size()) {
            addRange(parts, from, to, range.keyIndex() + 1, 0, false);
        }
    }

    private void addRange(Queue<Range> ranges, int from, int to, int keyIndex, int depth, boolean hasWords) {
        if (to - from > 1 && from < outputRowCount) {
            ranges.add(new Range(from, to, keyIndex, depth, hasWords));
        }
    }
}
