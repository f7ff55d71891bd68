package io.nyala.execution.window;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.WindowFrames.BoundKind;
import io.nyala.common.WindowFrames.FrameUnit;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.buffer.IndexedRows;
import io.nyala.plan.SortKey;
import io.nyala.plan.WindowCall;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Values;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.Objects;
import java.util.function.IntUnaryOperator;

/** Computes the start of frames, or their exclusive end. */
record FrameBound(WindowInput input, WindowCall.Frame frame, boolean isStart) {
    int[] computePositions(int firstRow, int rowCount) {
        WindowCall.Bound bound = isStart ? frame.start() : frame.end();
        int[] positions = new int[rowCount];
        IntUnaryOperator position = switch (bound.kind()) {
            case UNBOUNDED_PRECEDING -> input.partitions()::getStart;
            case UNBOUNDED_FOLLOWING -> input.partitions()::getEnd;
            case CURRENT_ROW -> frame.unit() == FrameUnit.ROWS ? row -> isStart ? row : row + 1 : this::getPeerBound;
            case PRECEDING, FOLLOWING -> {
                FlatVector values = input.sliceColumn(Objects.requireNonNull(bound.value()), firstRow, rowCount);
                if (frame.unit() == FrameUnit.RANGE) {
                    int keyIndex = input.getColumnIndex(Objects.requireNonNull(frame.rangeKey()));
                    yield row -> findRangeBound(
                            keyIndex,
                            row,
                            values,
                            row - firstRow,
                            row == firstRow ? row : positions[row - firstRow - 1]);
                }
                int sign = bound.kind() == BoundKind.PRECEDING ? -1 : 1;
                yield row -> moveBound(row, sign * getOffset((LongVector) values, row - firstRow) + (isStart ? 0 : 1));
            }
        };
        for (int index = 0; index < rowCount; index++) {
            positions[index] = position.applyAsInt(firstRow + index);
        }
        return positions;
    }

    private int getPeerBound(int row) {
        return isStart ? input.peers().getStart(row) : input.peers().getEnd(row);
    }

    private long getOffset(LongVector offsets, int index) {
        if (offsets.isNull(index)) {
            throw createOffsetError(SqlState.NULL_VALUE_NOT_ALLOWED, "null");
        }
        if (offsets.values()[index] < 0) {
            throw createOffsetError(SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "negative");
        }
        return Math.min(offsets.values()[index], Integer.MAX_VALUE);
    }

    /** Returns the start of the row or peer group at distance from that of row, within the partition. */
    private int moveBound(int row, long distance) {
        int partitionStart = input.partitions().getStart(row);
        int partitionEnd = input.partitions().getEnd(row);
        if (frame.unit() == FrameUnit.ROWS) {
            return Math.clamp(row + distance, partitionStart, partitionEnd);
        }
        Segments peers = input.peers();
        return peers.getFirstRow(Math.clamp(
                peers.getId(row) + distance, peers.getId(partitionStart), peers.getId(partitionEnd - 1) + 1));
    }

    /** Returns the first row of the partition that sorts after the bound, or for a start, at or after it. */
    private int findRangeBound(int keyIndex, int row, FlatVector bounds, int boundIndex, int previousBound) {
        IndexedRows.Page page = input.rows().getPage(row);
        if (page.batch().getColumn(keyIndex).isNull(row - page.firstRow())) {
            return getPeerBound(row);
        }
        if (bounds.isNull(boundIndex)) {
            throw createOffsetError(SqlState.NULL_VALUE_NOT_ALLOWED, "null");
        }
        // A bound is near that of the previous row, so the search gallops outward from there and touches few pages.
        int low = input.partitions().getStart(row);
        int high = input.partitions().getEnd(row);
        long step = 1;
        for (long probe = Math.clamp(previousBound, low, high - 1); probe >= low && probe < high; step *= 2) {
            if (precedesBound(keyIndex, (int) probe, bounds, boundIndex)) {
                low = (int) probe + 1;
                probe += step;
            } else {
                high = (int) probe;
                probe -= step;
            }
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (precedesBound(keyIndex, middle, bounds, boundIndex)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean precedesBound(int keyIndex, int row, FlatVector bounds, int boundIndex) {
        SortKey sortKey = input.layout().node().orderBy().getFirst();
        IndexedRows.Page page = input.rows().getPage(row);
        Vector column = page.batch().getColumn(keyIndex);
        FlatVector keys = Batches.getValues(column);
        int index = Batches.getValueIndex(column, row - page.firstRow());
        if (keys.isNull(index)) {
            return sortKey.isNullsFirst();
        }
        DataType type = Objects.requireNonNull(frame.rangeKey()).type();
        int order = switch (keys) {
            case LongVector longs -> Long.compare(longs.values()[index], ((LongVector) bounds).values()[boundIndex]);
            case DoubleVector doubles ->
                Values.compareDoubles(doubles.values()[index], ((DoubleVector) bounds).values()[boundIndex]);
            default -> Values.compareValues(keys.getValue(type, index), bounds.getValue(type, boundIndex));
        };
        return order == 0 ? !isStart : (order < 0) != sortKey.isDescending();
    }

    private NyalaException createOffsetError(SqlState state, String forbiddenValue) {
        return new NyalaException(
                state, "frame %s offset must not be %s".formatted(isStart ? "starting" : "ending", forbiddenValue));
    }
}
