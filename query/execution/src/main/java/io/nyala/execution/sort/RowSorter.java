package io.nyala.execution.sort;

import io.nyala.execution.hash.LongRange;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
    private static final int MIN_PARALLEL_SPLIT_LENGTH = 4 * MAX_JOB_LENGTH;
    private static final int LOADED_RANGE_COUNT = 256;

    private final List<SortColumn> columns;
    private final int outputRowCount;
    private final int[] rows;
    private final long[] words;
    private final int[] scratchRows;
    private final long[] scratchWords;

    /** Rows that are equal before the word at depth of the key at keyIndex. */
    private record Range(int from, int to, int keyIndex, int depth, boolean hasWords) {}

    /** Maps the words from minimum upward to count digits. */
    private record Digits(long minimum, int shift, int count) {
        static Digits fitBounds(LongRange bounds, int rowCount) {
            long width = bounds.maximum() - bounds.minimum();
            int digitBits = Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(rowCount));
            int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(width) - digitBits);
            return new Digits(bounds.minimum(), shift, (int) (width >>> shift) + 1);
        }

        int getDigit(long word) {
            return (int) ((word - minimum) >>> shift);
        }
    }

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
        int maxSerialLength = Math.max(MIN_PARALLEL_SPLIT_LENGTH, rows.length / (2 * context.getThreadCount()));
        List<Range> serialRanges = new ArrayList<>();
        List<CompletableFuture<Void>> futures = new ArrayList<>();
        for (Range range : ranges) {
            if (range.to() - range.from() > maxSerialLength
                    && columns.get(range.keyIndex()).canLoadInParts(range.depth())) {
                futures.add(new ParallelSplit(range, context).splitRange(parts));
            } else {
                serialRanges.add(range);
            }
        }
        futures.add(context.runInParallel(serialRanges.size(), index -> {
            Range range = serialRanges.get(index);
            if (range.to() - range.from() <= MAX_JOB_LENGTH) {
                sortRanges(new ArrayDeque<>(List.of(range)), context);
            } else {
                context.checkCancellation();
                loadWords(range, range.from(), range.to());
                splitRange(range, parts);
            }
        }));
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> parts.isEmpty() ? Pipeline.READY : sortLevel(List.copyOf(parts), context));
    }

    /** Loads the words of many ranges before it sorts any, so that the cache misses of short ranges overlap. */
    private void sortRanges(Deque<Range> ranges, OperatorContext context) {
        List<Range> loadedRanges = new ArrayList<>();
        while (!ranges.isEmpty()) {
            context.checkCancellation();
            for (int rowCount = 0;
                    rowCount < Batch.TARGET_ROW_COUNT
                            && loadedRanges.size() < LOADED_RANGE_COUNT
                            && !ranges.isEmpty(); ) {
                loadedRanges.add(ranges.removeLast());
                rowCount += loadedRanges.getLast().to() - loadedRanges.getLast().from();
            }
            for (Range range : loadedRanges) {
                loadWords(range, range.from(), range.to());
            }
            for (Range range : loadedRanges) {
                splitRange(range, ranges);
            }
            loadedRanges.clear();
        }
    }

    private void loadWords(Range range, int from, int to) {
        if (!range.hasWords()) {
            columns.get(range.keyIndex()).loadWords(rows, from, to, range.depth(), words);
        }
    }

    /** The words of range have been loaded. */
    private void splitRange(Range range, Queue<Range> parts) {
        int from = range.from();
        int to = range.to();
        if (to - from <= MAX_INSERTION_SORT_LENGTH) {
            sortShortRange(range, from, to, parts);
            return;
        }
        LongRange bounds = findBounds(from, to);
        if (bounds.minimum() == bounds.maximum()) {
            addTies(range, from, to, parts);
            return;
        }
        Digits digits = Digits.fitBounds(bounds, to - from);
        int[] positions = countDigits(from, to, digits);
        for (int digit = 0, nextStart = from; digit < positions.length; digit++) {
            int count = positions[digit];
            positions[digit] = nextStart;
            nextStart += count;
        }
        scatterRows(from, to, digits, positions);
        copyFromScratch(from, to);
        addBuckets(range, positions, parts);
    }

    private LongRange findBounds(int from, int to) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = from; index < to; index++) {
            minimum = Math.min(minimum, words[index]);
            maximum = Math.max(maximum, words[index]);
        }
        return new LongRange(minimum, maximum);
    }

    private int[] countDigits(int from, int to, Digits digits) {
        int[] counts = new int[digits.count()];
        for (int index = from; index < to; index++) {
            counts[digits.getDigit(words[index])]++;
        }
        return counts;
    }

    /** Moves each row to the scratch arrays, at the next position of its digit. */
    private void scatterRows(int from, int to, Digits digits, int[] positions) {
        for (int index = from; index < to; index++) {
            int position = positions[digits.getDigit(words[index])]++;
            scratchWords[position] = words[index];
            scratchRows[position] = rows[index];
        }
    }

    private void copyFromScratch(int from, int to) {
        System.arraycopy(scratchWords, from, words, from, to - from);
        System.arraycopy(scratchRows, from, rows, from, to - from);
    }

    /** Adjacent short buckets share one insertion sort, in which no row leaves its bucket. */
    private void addBuckets(Range range, int[] bucketEnds, Queue<Range> parts) {
        int shortStart = range.from();
        int bucketStart = range.from();
        for (int bucketEnd : bucketEnds) {
            if (bucketEnd - bucketStart > MAX_INSERTION_SORT_LENGTH) {
                sortShortRange(range, shortStart, bucketStart, parts);
                addRange(parts, bucketStart, bucketEnd, range.keyIndex(), range.depth(), true);
                shortStart = bucketEnd;
            }
            bucketStart = bucketEnd;
        }
        sortShortRange(range, shortStart, range.to(), parts);
    }

    private void sortShortRange(Range range, int from, int to, Queue<Range> parts) {
        if (from >= outputRowCount) {
            return;
        }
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

    /** The steps of splitRange for a long range, each of which all threads take on slices of it. */
    private final class ParallelSplit {
        private final Range range;
        private final PlanNodeContext context;
        private final int sliceCount;

        ParallelSplit(Range range, PlanNodeContext context) {
            this.range = range;
            this.context = context;
            sliceCount = Math.ceilDiv(range.to() - range.from(), MIN_PARALLEL_SPLIT_LENGTH);
        }

        CompletableFuture<Void> splitRange(Queue<Range> parts) {
            LongRange[] sliceBounds = new LongRange[sliceCount];
            return context.runInParallel(sliceCount, slice -> {
                        loadWords(range, getStart(slice), getStart(slice + 1));
                        sliceBounds[slice] = findBounds(getStart(slice), getStart(slice + 1));
                    })
                    .thenCompose(_ -> distributeRows(
                            Arrays.stream(sliceBounds).reduce(LongRange::union).orElseThrow(), parts));
        }

        private CompletableFuture<Void> distributeRows(LongRange bounds, Queue<Range> parts) {
            if (bounds.minimum() == bounds.maximum()) {
                addTies(range, range.from(), range.to(), parts);
                return Pipeline.READY;
            }
            Digits digits = Digits.fitBounds(bounds, range.to() - range.from());
            int[][] positions = new int[sliceCount][];
            return context.runInParallel(
                            sliceCount,
                            slice -> positions[slice] = countDigits(getStart(slice), getStart(slice + 1), digits))
                    .thenCompose(_ -> {
                        convertCountsToStarts(positions);
                        return context.runInParallel(
                                sliceCount,
                                slice -> scatterRows(getStart(slice), getStart(slice + 1), digits, positions[slice]));
                    })
                    .thenCompose(_ -> context.runInParallel(
                            sliceCount, slice -> copyFromScratch(getStart(slice), getStart(slice + 1))))
                    .thenRun(() -> addBuckets(range, positions[sliceCount - 1], parts));
        }

        private void convertCountsToStarts(int[][] positions) {
            for (int digit = 0, nextStart = range.from(); digit < positions[0].length; digit++) {
                for (int[] slicePositions : positions) {
                    int count = slicePositions[digit];
                    slicePositions[digit] = nextStart;
                    nextStart += count;
                }
            }
        }

        private int getStart(int slice) {
            return Math.min(range.from() + slice * MIN_PARALLEL_SPLIT_LENGTH, range.to());
        }
    }
}
