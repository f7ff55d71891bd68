package io.nyala.execution.join;

import io.nyala.execution.filter.KeyBitmap;
import io.nyala.execution.hash.LongRange;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The index of one integer key that fits a KeyBitmap, without hashing or key comparison. A bitmap tells which values
 * occur. The head of a value is at its offset in the bitmap or, if that is sparse, at its rank.
 */
final class DenseJoinIndex extends JoinIndex {
    private static final int MAX_DIRECT_ENTRIES_PER_ROW = 4;
    private static final int ALWAYS_DIRECT_ENTRY_COUNT = 4096;
    private static final VarHandle HEADS = MethodHandles.arrayElementVarHandle(int[].class);

    private final LongRange range;
    private final KeyBitmap bitmap;

    /** The number of values before each word of the bitmap, or null if heads is addressed by offset. */
    private int @Nullable [] wordRanks;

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
                    boolean isUnique = allocateHeads(scope) == scope.rowCount();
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
        int matchCount = bitmap.selectRows(buildRows, rowCount, probeRows);
        int[] valueHeads = heads;
        for (int index = 0; index < matchCount; index++) {
            buildRows[index] = valueHeads[getHeadIndex(buildRows[probeRows[index]])] - 1;
        }
        return matchCount;
    }

    /** Returns the number of distinct values. */
    private int allocateHeads(BuildScope scope) {
        long[] words = bitmap.getWords();
        int[] ranks = scope.allocateInts(words.length);
        int valueCount = 0;
        for (int index = 0; index < words.length; index++) {
            ranks[index] = valueCount;
            valueCount += Long.bitCount(words[index]);
        }
        boolean isDirect =
                bitmap.getSize() <= Math.max((long) valueCount * MAX_DIRECT_ENTRIES_PER_ROW, ALWAYS_DIRECT_ENTRY_COUNT);
        wordRanks = isDirect ? null : ranks;
        heads = scope.allocateInts(isDirect ? bitmap.getSize() : valueCount);
        return valueCount;
    }

    private void assignHeads(int[] offsets, int firstRow, int endRow, boolean isUnique, boolean isConcurrent) {

        for (int row = firstRow; row < endRow; row++) {
            if (offsets[row - firstRow] == bitmap.getSize()) {
                continue;
            }
            int headIndex = getHeadIndex(offsets[row - firstRow]);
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

    private int getHeadIndex(int offset) {
        int[] ranks = wordRanks;
        return ranks == null
                ? offset
                : ranks[offset >>> 6] + Long.bitCount(bitmap.getWords()[offset >>> 6] & ~(-1L << offset));
    }
}
