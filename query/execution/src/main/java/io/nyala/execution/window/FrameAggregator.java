package io.nyala.execution.window;

import io.nyala.execution.batch.BatchSplitter;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.IndexedRows;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.function.Accumulator;
import io.nyala.function.AggregateFunction;
import io.nyala.function.aggregate.CollectingAccumulator;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.WindowCall;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;

/**
 * Evaluates any aggregate over any frames in O(log n) per row. Level k of a segment tree holds the state of each aligned
 * run of 2^k rows, and a frame is the merge, from left to right, of at most two runs per level. Each merge is vectorized
 * over the frames of a batch. Levels are built on first use, and adjacent equal frames are computed once.
 */
final class FrameAggregator implements WindowEvaluator {
    /** Frames that are at most this long on average are added row by row, without the tree. */
    private static final int MAX_DIRECT_ROWS_PER_OUTPUT = 8;

    private static final int FRAMES_PER_PREFIX = 4;
    private static final int MIN_PREFIX_COUNT = 16;

    private final WindowCall call;
    private final boolean hasFixedStateSize;
    private final WindowInput input;
    private final PlanNodeContext context;

    private final AggregateFunction function;

    private final FilteredRows filteredRows;

    /** Level 0 holds the arguments of the rows that pass the filter. */
    private final List<Level> levels = new ArrayList<>();

    private record Level(IndexedRows rows, int[] columnIndexes) {}

    /** The runs at nodeIndexes of one level, to be merged into the frames at frameIds. */
    private record Merge(int level, int[] frameIds, int[] nodeIndexes, int count) {}

    private record States(Accumulator accumulator, MemoryReservation reservation) {}

    FrameAggregator(WindowCall call, WindowInput input, PlanNodeContext context) {
        this.call = call;
        this.input = input;
        this.context = context;
        function = FunctionRegistry.getAggregate(call.name(), Columns.getTypes(call.arguments()));
        hasFixedStateSize = function.getStateTypes().stream()
                .map(DataType::getPhysicalType)
                .allMatch(EnumSet.of(PhysicalType.LONG, PhysicalType.DOUBLE, PhysicalType.INT128)::contains);
        filteredRows = FilteredRows.create(call, input, context);
        levels.add(new Level(filteredRows.rows(), filteredRows.columnIndexes()));
    }

    @Override
    public Vector evaluateRows(int firstRow, int rowCount) {
        try (MemoryReservation frameReservation = context.createReservation()) {
            return evaluateFrames(firstRow, rowCount, createStates(frameReservation));
        }
    }

    /** Whether the state of a frame grows with its rows. */
    boolean retainsRows() {
        return function instanceof CollectingAccumulator.Definition;
    }

    private Level storeLevel(List<DataType> types, int rowCount, RangeSourceFactory.RangeReader reader) {
        return new Level(input.storeRanges(types, rowCount, context, reader), RowRanges.getRange(0, types.size()));
    }

    private Vector evaluateFrames(int firstRow, int rowCount, States states) {
        List<FramePart> rowParts = FramePart.computeFrames(input, call.frame(), firstRow, rowCount);
        int[] frameIds = new int[rowCount];
        int[] frameRows = new int[rowCount];
        int frameCount = 0;
        for (int index = 0; index < rowCount; index++) {
            if (index == 0 || rowParts.size() > 1 || differsFromPrevious(rowParts.getFirst(), index)) {
                frameRows[frameCount++] = index;
            }
            frameIds[index] = frameCount - 1;
        }
        for (FramePart rowPart : rowParts) {
            FramePart part = new FramePart(
                    mapPositions(rowPart.starts(), frameRows, frameCount),
                    mapPositions(rowPart.ends(), frameRows, frameCount));
            addFrames(hasFixedStateSize ? addPrefixes(part, states) : part, rowCount, states);
        }
        Vector results = states.accumulator().getResults(0, frameCount);
        return frameCount == rowCount ? results : Batches.referenceRows(results, frameIds, rowCount);
    }

    /** Consumes the arrays of part. */
    private void addFrames(FramePart part, int outputRowCount, States states) {
        long totalLength = 0;
        for (int frame = 0; frame < part.starts().length; frame++) {
            totalLength += part.getLength(frame);
        }
        if (totalLength <= (long) MAX_DIRECT_ROWS_PER_OUTPUT * outputRowCount) {
            applyMerge(listRows(part, (int) totalLength), states, part.starts().length);
        } else {
            mergeRuns(part, states);
        }
    }

    /**
     * If most frames extend their predecessor, as those of a running total do, computes every few of them as prefixes, and merges
     * each prefix into the frames that extend it. Returns the rows that the frames still lack.
     */
    private FramePart addPrefixes(FramePart part, States states) {
        int[] starts = part.starts();
        int[] ends = part.ends();
        int[] prefixFrames = new int[starts.length];
        int[] prefixIds = new int[starts.length];
        int prefixCount = 0;
        for (int frame = 0, prefix = 0; frame < starts.length; frame++) {
            if (frame == 0
                    || frame - prefix == FRAMES_PER_PREFIX
                    || starts[frame] != starts[prefix]
                    || ends[frame] < ends[prefix]
                    || ends[prefix] < starts[prefix]) {
                prefix = frame;
                prefixFrames[prefixCount++] = frame;
            }
            prefixIds[frame] = prefixCount - 1;
        }
        if (prefixCount < MIN_PREFIX_COUNT || prefixCount > starts.length / 3) {
            return part;
        }
        FramePart prefixes = new FramePart(
                ArrayGather.gatherInts(starts, prefixFrames, prefixCount),
                ArrayGather.gatherInts(ends, prefixFrames, prefixCount));
        FramePart remainders = new FramePart(ArrayGather.gatherInts(prefixes.ends(), prefixIds, starts.length), ends);
        try (MemoryReservation reservation = context.createReservation()) {
            States prefixStates = createStates(reservation);
            addFrames(addPrefixes(prefixes, prefixStates), prefixCount, prefixStates);
            states.accumulator()
                    .mergeStates(
                            RowRanges.getSequence(starts.length),
                            starts.length,
                            Batches.gatherColumns(
                                    prefixStates.accumulator().getStates(0, prefixCount), prefixIds, starts.length),
                            starts.length);
        }
        return remainders;
    }

    private static boolean differsFromPrevious(FramePart part, int index) {
        return part.starts()[index] != part.starts()[index - 1] || part.ends()[index] != part.ends()[index - 1];
    }

    private int[] mapPositions(int[] positions, int[] frameRows, int frameCount) {
        int[] framePositions = ArrayGather.gatherInts(positions, frameRows, frameCount);
        Arrays.setAll(framePositions, frame -> filteredRows.getPosition(framePositions[frame]));
        return framePositions;
    }

    private static Merge listRows(FramePart part, int totalLength) {
        int[] frameIds = new int[totalLength];
        int[] rows = new int[totalLength];
        int count = 0;
        for (int frame = 0; frame < part.starts().length; frame++) {
            for (int row = part.starts()[frame]; row < part.ends()[frame]; row++) {
                frameIds[count] = frame;
                rows[count++] = row;
            }
        }
        return new Merge(0, frameIds, rows, count);
    }

    /** Consumes the arrays of part. */
    private void mergeRuns(FramePart part, States states) {
        int[] starts = part.starts();
        int[] ends = part.ends();
        int frameCount = starts.length;
        Deque<Merge> rightMerges = new ArrayDeque<>();
        int remainingBits = -1;
        for (int level = 0; remainingBits < 0; level++) {
            int[] leftFrames = new int[frameCount];
            int[] leftNodes = new int[frameCount];
            int[] rightFrames = new int[frameCount];
            int[] rightNodes = new int[frameCount];
            int leftCount = 0;
            int rightCount = 0;
            remainingBits = 0;
            for (int frame = 0; frame < frameCount; frame++) {
                int start = starts[frame];
                int end = ends[frame];
                int takesLeft = start & ((start - end) >>> 31);
                leftFrames[leftCount] = frame;
                leftNodes[leftCount] = start;
                leftCount += takesLeft;
                start += takesLeft;
                rightFrames[rightCount] = frame;
                rightNodes[rightCount] = end - 1;
                rightCount += end & ((start - end) >>> 31);
                starts[frame] = start >> 1;
                ends[frame] = end >> 1;
                remainingBits |= (start >> 1) - (end >> 1);
            }
            applyMerge(new Merge(level, leftFrames, leftNodes, leftCount), states, frameCount);
            rightMerges.push(new Merge(level, rightFrames, rightNodes, rightCount));
        }
        rightMerges.forEach(merge -> applyMerge(merge, states, frameCount));
    }

    private States createStates(MemoryReservation stateReservation) {
        return new States(function.createAccumulator(context.evaluationContext()), stateReservation);
    }

    /** Many frames may take a copy of one long value or state, so those are added, and charged, in slices. */
    private void applyMerge(Merge merge, States states, int frameCount) {
        if (merge.count() == 0) {
            return;
        }
        Level level = getLevel(merge.level());
        Batch nodes = new Batch(
                level.rows().gatherColumns(level.columnIndexes(), merge.nodeIndexes(), merge.count()), merge.count());
        int firstIndex = 0;
        for (Batch slice : BatchSplitter.splitBatch(nodes)) {
            int[] frameIds = slice == nodes
                    ? merge.frameIds()
                    : Arrays.copyOfRange(merge.frameIds(), firstIndex, firstIndex + slice.rowCount());
            if (merge.level() == 0) {
                states.accumulator().addRows(frameIds, frameCount, slice.columns(), slice.rowCount());
            } else {
                states.accumulator().mergeStates(frameIds, frameCount, slice.columns(), slice.rowCount());
            }
            states.reservation().setBytes(states.accumulator().getRetainedBytes());
            firstIndex += slice.rowCount();
        }
    }

    private synchronized Level getLevel(int level) {
        while (levels.size() <= level) {
            levels.add(storeLevel(
                    function.getStateTypes(), levels.getLast().rows().getRowCount() / 2, this::mergeChildren));
        }
        return levels.get(level);
    }

    /** Returns the states of nodeCount nodes of the level after the last. */
    private Batch mergeChildren(int firstNode, int nodeCount) {
        int[] parents = new int[2 * nodeCount];
        for (int index = 0; index < parents.length; index++) {
            parents[index] = index >> 1;
        }
        try (MemoryReservation reservation = context.createReservation()) {
            States states = createStates(reservation);
            int[] children = RowRanges.getRange(2 * firstNode, parents.length);
            applyMerge(new Merge(levels.size() - 1, parents, children, children.length), states, nodeCount);
            return new Batch(states.accumulator().getStates(0, nodeCount), nodeCount);
        }
    }
}
