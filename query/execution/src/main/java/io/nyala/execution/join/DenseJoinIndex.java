package io.nyala.execution.join;

import io.nyala.execution.filter.KeyBitmap;
import io.nyala.execution.hash.LongRange;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The index of one integer key that fits a KeyBitmap, without hashing or key comparison. A bitmap tells which values
 * occur. The head of a value is at its position.
 */
final class DenseJoinIndex extends JoinIndex {

    private static final VarHandle HEADS = MethodHandles.arrayElementVarHandle(int[].class);

    private final LongRange range;
    private final KeyBitmap bitmap;

    private @Nullable KeyPositions positions;
    /** The head of each value plus one, or 0. */
    private int[] heads = new int[0];

    DenseJoinIndex(LongRange range, KeyBitmap bitmap, BuildScope scope) {
        super(scope);
        this.range = range;
        this.bitmap = bitmap;
    }

    LongRange getRange() {
        return range;
    }

    KeyBitmap getBitmap() {
        return bitmap;
    }

    CompletableFuture<Void> addRows(LongVector key, BuildScope scope) {
        boolean isConcurrent = scope.isConcurrent();
        return scope.processRows((firstRow, endRow) -> bitmap.addValues(key, firstRow, endRow, isConcurrent))
                .thenCompose(_ -> {
                    int valueCount = KeyPositions.countValues(bitmap);
                    boolean isUnique = valueCount == scope.rowCount();
                    positions = new KeyPositions(bitmap, valueCount, scope);
                    heads = scope.allocateInts(positions.getCount());
                    return scope.processRows((firstRow, endRow) -> bitmap.forEachBlock(
                            key,
                            firstRow,
                            endRow,
                            (offsets, blockStart, rowCount) ->
                                    assignHeads(offsets, blockStart, blockStart + rowCount, isUnique, isConcurrent)));
                });
    }

    @Override
    int findMatches(Vector[] keys, int rowCount, int[] probeRows, int[] buildRows) {
        bitmap.computeOffsets((LongVector) keys[0].toFlat(), 0, rowCount, buildRows);
        int matchCount = Objects.requireNonNull(positions).selectEntries(heads, buildRows, rowCount, probeRows);
        if (matchCount == rowCount) {
            System.arraycopy(RowRanges.getSequence(rowCount), 0, probeRows, 0, rowCount);
        }
        return matchCount;
    }

    private void assignHeads(int[] offsets, int firstRow, int endRow, boolean isUnique, boolean isConcurrent) {

        Objects.requireNonNull(positions).convertOffsets(offsets, endRow - firstRow);
        for (int row = firstRow; row < endRow; row++) {
            int headIndex = offsets[row - firstRow];
            if (headIndex == heads.length - 1) {
                continue;
            }
            int headPlusOne = isUnique ? 0 : heads[headIndex];
            if (headPlusOne == 0 && (isUnique || !isConcurrent)) {
                heads[headIndex] = row + 1;
            } else if (headPlusOne == 0) {
                headPlusOne = (int) HEADS.compareAndExchange(heads, headIndex, 0, row + 1);
            }
            if (headPlusOne != 0) {
                addDuplicate(row, headPlusOne - 1);
            }
        }
    }
}
