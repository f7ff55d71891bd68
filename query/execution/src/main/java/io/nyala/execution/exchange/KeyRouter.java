package io.nyala.execution.exchange;

import io.nyala.execution.buffer.RowPartitioner.SelectionConsumer;
import io.nyala.execution.hash.LongRange;
import io.nyala.plan.routing.KeyRange;
import io.nyala.plan.routing.KeyRoutes;
import io.nyala.vector.LongVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the receivers of rows by their key. It cuts all longs into segments with equal receivers. Immutable. */
final class KeyRouter {
    private final int receiverCount;
    private final int[] unmatchedReceivers;

    /** The least key of each segment, ascending from Long.MIN_VALUE. */
    private final long[] segmentStarts;

    private final int[][] segmentReceivers;

    KeyRouter(KeyRoutes routes) {
        receiverCount = routes.rangesByReceiver().size();
        unmatchedReceivers = routes.keepsUnmatchedRows() ? new int[] {0} : new int[0];
        LongOpenHashSet starts = LongOpenHashSet.of(Long.MIN_VALUE);
        for (List<KeyRange> ranges : routes.rangesByReceiver()) {
            for (KeyRange range : ranges) {
                starts.add(range.minimum());
                // Long.MAX_VALUE + 1 wraps to the start of the first segment.
                starts.add(range.maximum() + 1);
            }
        }
        segmentStarts = starts.toLongArray();
        Arrays.sort(segmentStarts);
        IntArrayList[] receivers = new IntArrayList[segmentStarts.length];
        Arrays.setAll(receivers, _ -> new IntArrayList());
        for (int receiverIndex = 0; receiverIndex < receiverCount; receiverIndex++) {
            for (KeyRange range : routes.rangesByReceiver().get(receiverIndex)) {
                int lastSegment = findSegment(range.maximum());
                for (int segment = findSegment(range.minimum()); segment <= lastSegment; segment++) {
                    receivers[segment].add(receiverIndex);
                }
            }
        }
        segmentReceivers = new int[receivers.length][];
        Arrays.setAll(
                segmentReceivers,
                segment -> receivers[segment].isEmpty() ? unmatchedReceivers : receivers[segment].toIntArray());
    }

    /** Returns the receivers of all of the first rowCount keys, or null if they may differ among those keys. */
    int @Nullable [] findCommonReceivers(LongVector keys, int rowCount) {
        if (keys.nulls() != null || rowCount == 0) {
            return null;
        }
        LongRange range = LongRange.of(keys, rowCount);
        int segment = findSegment(range.minimum());
        return range.maximum() <= getSegmentMaximum(segment) ? segmentReceivers[segment] : null;
    }

    /** Passes the indexes of each receiver's rows to consumer. */
    void selectRows(LongVector keys, int rowCount, SelectionConsumer consumer) {
        long[] values = keys.values();
        boolean[] nulls = keys.nulls();
        @Nullable IntArrayList[] selections = new IntArrayList[receiverCount];
        for (int firstRow = 0, endRow; firstRow < rowCount; firstRow = endRow) {
            endRow = firstRow + 1;
            int[] receivers = unmatchedReceivers;
            if (nulls == null || !nulls[firstRow]) {
                int segment = findSegment(values[firstRow]);
                long minimum = segmentStarts[segment];
                long maximum = getSegmentMaximum(segment);
                while (endRow < rowCount
                        && values[endRow] >= minimum
                        && values[endRow] <= maximum
                        && (nulls == null || !nulls[endRow])) {
                    endRow++;
                }
                receivers = segmentReceivers[segment];
            }
            for (int receiverIndex : receivers) {
                IntArrayList selection = selections[receiverIndex];
                if (selection == null) {
                    selection = new IntArrayList(Math.max(endRow - firstRow, rowCount / receiverCount));
                    selections[receiverIndex] = selection;
                }
                for (int row = firstRow; row < endRow; row++) {
                    selection.add(row);
                }
            }
        }
        for (int receiverIndex = 0; receiverIndex < receiverCount; receiverIndex++) {
            IntArrayList selection = selections[receiverIndex];
            if (selection != null) {
                consumer.acceptRows(receiverIndex, selection.elements(), selection.size());
            }
        }
    }

    private int findSegment(long key) {
        int index = Arrays.binarySearch(segmentStarts, key);
        return index >= 0 ? index : -index - 2;
    }

    private long getSegmentMaximum(int segment) {
        return segment + 1 == segmentStarts.length ? Long.MAX_VALUE : segmentStarts[segment + 1] - 1;
    }
}
