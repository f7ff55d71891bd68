package io.nyala.execution.sort;

import io.nyala.execution.batch.BatchBuffer;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Source;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.kernel.ComparisonKernels;
import io.nyala.plan.SortKey;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted inputs. Each step finds, by binary search, the buffered rows that sort before every row that has not been
 * read. A task sorts those with the radix sort, so several steps run in parallel and no row passes through a heap.
 */
public final class SortedMerge implements Source {
    private static final int MAX_PARALLEL_STEP_COUNT = 4;

    /** A step holds its slices, their copy, and the arrays of the sort or the sorted copy. */
    private static final int COPIES_PER_STEP = 3;

    private final List<MergeInput> inputs;
    private final List<Column> columns;
    private final List<SortKey> keys;
    private final int[] keyIndexes;
    private final PlanNodeContext context;
    private final Queue<CompletableFuture<List<Batch>>> steps = new ArrayDeque<>();
    private Iterator<Batch> output = Collections.emptyIterator();
    private CompletableFuture<?> inputFuture = Pipeline.READY;
    private boolean isInputFinished;

    /** @param sources batches of columns in the order of keys */
    public SortedMerge(List<Source> sources, List<Column> columns, List<SortKey> keys, PlanNodeContext context) {
        this.inputs = sources.stream().map(MergeInput::new).toList();
        this.columns = columns;
        this.keys = keys;
        this.keyIndexes =
                Columns.getIndexes(columns, keys.stream().map(SortKey::column).toList());
        this.context = context;
    }

    /** Estimates the heap bytes that the merge holds for an input whose batches take batchBytes. */
    public static long getInputBytes(long batchBytes, PlanNodeContext context) {
        return batchBytes * (2 + (long) COPIES_PER_STEP * getParallelStepCount(context));
    }

    /** Returns how many rows like those of batch make an input batch of batchBytes. */
    public static int getInputRowCount(Batch batch, long batchBytes) {
        long rowBytes = 1 + Batches.getFlatBytes(batch) / Math.max(1, batch.rowCount());
        return Math.clamp(batchBytes / rowBytes, 1, Batch.TARGET_ROW_COUNT);
    }

    @Override
    public @Nullable Batch pollBatch() {
        if (!isInputFinished && steps.size() < getParallelStepCount(context) && fillInputs()) {
            startStep();
        }
        if (!output.hasNext() && !steps.isEmpty() && steps.element().isDone()) {
            output = steps.remove().join().iterator();
        }
        return output.hasNext() ? output.next() : null;
    }

    @Override
    public boolean isFinished() {
        return isInputFinished && steps.isEmpty();
    }

    @Override
    public CompletableFuture<?> getReadyFuture() {
        if (steps.isEmpty()) {
            return inputFuture;
        }
        boolean needsInput = !isInputFinished && steps.size() < getParallelStepCount(context);
        return needsInput ? CompletableFuture.anyOf(inputFuture, steps.element()) : steps.element();
    }

    @Override
    public void close() {
        inputs.forEach(input -> input.source.close());
    }

    private static int getParallelStepCount(PlanNodeContext context) {
        return Math.min(context.getThreadCount(), MAX_PARALLEL_STEP_COUNT);
    }

    private boolean fillInputs() {
        boolean isFilled = true;
        inputFuture = Pipeline.READY;
        for (MergeInput input : inputs) {
            if (!input.fillBuffer() && isFilled) {
                isFilled = false;
                inputFuture = input.source.getReadyFuture();
            }
        }
        return isFilled;
    }

    private void startStep() {
        Batch bound = findBoundingBatch();
        List<MergeInput.Slice> slices = new ArrayList<>();
        int contributorCount = 0;
        for (MergeInput input : inputs) {
            int previousSliceCount = slices.size();
            input.takeRows(
                    (batch, row) -> bound == null || compareRows(batch, row, bound, bound.rowCount() - 1) <= 0, slices);
            contributorCount += slices.size() > previousSliceCount ? 1 : 0;
        }
        isInputFinished = bound == null;
        int rowCount = slices.stream().mapToInt(MergeInput.Slice::rowCount).sum();
        if (contributorCount == 1) {
            steps.add(CompletableFuture.completedFuture(slices.stream()
                    .map(slice -> slice.batch().sliceRows(slice.firstRow(), slice.rowCount()))
                    .toList()));
        } else if (rowCount > Batch.TARGET_ROW_COUNT && context.getThreadCount() > 1) {
            steps.add(context.submitJob(() -> sortSlices(slices, rowCount)));
        } else if (rowCount > 0) {
            steps.add(CompletableFuture.completedFuture(sortSlices(slices, rowCount)));
        }
    }

    /** Returns the bounding batch whose last row is the least, or null if every row is buffered. */
    private @Nullable Batch findBoundingBatch() {
        Batch least = null;
        for (MergeInput input : inputs) {
            Batch batch = input.getBoundingBatch();
            if (batch != null
                    && (least == null || compareRows(batch, batch.rowCount() - 1, least, least.rowCount() - 1) < 0)) {
                least = batch;
            }
        }
        return least;
    }

    private List<Batch> sortSlices(List<MergeInput.Slice> slices, int rowCount) {
        List<DataType> types = Columns.getTypes(columns);
        BatchBuffer buffer = new BatchBuffer(types, rowCount);
        for (MergeInput.Slice slice : slices) {
            buffer.appendRows(slice.batch(), RowRanges.getRange(slice.firstRow(), slice.rowCount()), slice.rowCount());
        }
        Batch batch = buffer.build();
        int[] rows =
                new RowSorter(SortColumn.createColumns(batch, columns, keys), rowCount, rowCount).sortRows(context);
        List<Batch> batches = new ArrayList<>();
        for (int first = 0; first < rowCount; first += Batch.TARGET_ROW_COUNT) {
            int[] batchRows = Arrays.copyOfRange(rows, first, Math.min(rowCount, first + Batch.TARGET_ROW_COUNT));
            batches.add(batch.gatherRows(batchRows, batchRows.length));
        }
        return batches;
    }

    private int compareRows(Batch left, int leftRow, Batch right, int rightRow) {
        for (int index = 0; index < keyIndexes.length; index++) {
            SortKey key = keys.get(index);
            Vector leftColumn = left.getColumn(keyIndexes[index]);
            Vector rightColumn = right.getColumn(keyIndexes[index]);
            int nullOrder = Boolean.compare(leftColumn.isNull(leftRow), rightColumn.isNull(rightRow));
            if (nullOrder != 0) {
                return key.isNullsFirst() ? -nullOrder : nullOrder;
            }
            int order = leftColumn.isNull(leftRow)
                    ? 0
                    : Integer.signum(ComparisonKernels.compareRows(
                            Batches.getValues(leftColumn),
                            Batches.getValueIndex(leftColumn, leftRow),
                            Batches.getValues(rightColumn),
                            Batches.getValueIndex(rightColumn, rightRow)));
            if (order != 0) {
                return key.isDescending() ? -order : order;
            }
        }
        return 0;
    }
}
