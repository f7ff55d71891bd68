package io.nyala.execution.join;

import io.nyala.execution.filter.KeyBitmap;
import io.nyala.execution.hash.LongRange;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds the build rows with a given key. The rows of one key form a chain. Immutable once built. */
abstract sealed class JoinIndex permits DenseJoinIndex, HashJoinIndex, KeylessJoinIndex {
    /** The successor of each row in its chain plus one, or 0 at the end. */
    final int[] nextRows;

    /** Written without synchronization during the build, but only ever set. */
    boolean hasDuplicates;

    JoinIndex(BuildScope scope) {
        nextRows = scope.allocateInts(scope.rowCount());
    }

    /**
     * Indexes the rows for which isExcluded is not set. NULL is an ordinary value in those.
     *
     * @param isExcluded null to index every row
     */
    static CompletableFuture<JoinIndex> buildIndex(Vector[] keys, boolean @Nullable [] isExcluded, BuildScope scope) {
        if (keys.length == 0) {
            return CompletableFuture.completedFuture(new KeylessJoinIndex(isExcluded, scope));
        }
        if (keys.length == 1
                && keys[0] instanceof LongVector key
                && !hasIncludedNull(key, isExcluded, scope.rowCount())) {
            LongVector includedKey = key.withNulls(isExcluded);
            LongRange range = LongRange.of(includedKey, scope.rowCount());
            KeyBitmap bitmap = KeyBitmap.allocateBitmap(includedKey, scope.rowCount(), range, scope.reservation());
            if (bitmap != null) {
                DenseJoinIndex index = new DenseJoinIndex(range, bitmap, scope);
                return index.addRows(includedKey, scope).thenApply(_ -> index);
            }
        }
        HashJoinIndex index = new HashJoinIndex(keys, scope);
        return scope.processRows(
                        (firstRow, endRow) -> index.addRows(firstRow, endRow, isExcluded, scope.isConcurrent()))
                .thenApply(_ -> index);
    }

    /**
     * Writes each probe row that has a match to probeRows, in ascending order, and the head of its chain to buildRows.
     * Returns their count.
     */
    abstract int findMatches(Vector[] keys, int rowCount, int[] probeRows, int[] buildRows);

    private static boolean hasIncludedNull(LongVector key, boolean @Nullable [] isExcluded, int rowCount) {
        boolean[] nulls = key.nulls();
        for (int row = 0; nulls != null && row < rowCount; row++) {
            if (nulls[row] && (isExcluded == null || !isExcluded[row])) {
                return true;
            }
        }
        return false;
    }
}
