package io.nyala.execution.join;

import io.nyala.execution.filter.KeyBitmap;
import io.nyala.execution.hash.LongRange;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the build rows with a given key. The first row of a key to be added is its head, and the others are duplicates,
 * which only read the index. Immutable once built.
 */
abstract sealed class JoinIndex permits DenseJoinIndex, HashJoinIndex, KeylessJoinIndex {
    /** Null if no key has several rows. */
    @Nullable
    DuplicateRows duplicates;

    /** During the build, the head plus one of each duplicate row, and 0 for other rows. */
    private int[] rowHeads;

    /** Written without synchronization during the build, but only ever set. */
    private boolean hasDuplicates;

    JoinIndex(BuildScope scope) {
        rowHeads = scope.allocateInts(scope.rowCount());
    }

    /**
     * Indexes the rows for which isExcluded is not set. NULL is an ordinary value in those.
     *
     * @param isExcluded null to index every row
     */
    static CompletableFuture<JoinIndex> buildIndex(Vector[] keys, boolean @Nullable [] isExcluded, BuildScope scope) {
        if (keys.length == 0) {
            return finishIndex(new KeylessJoinIndex(isExcluded, scope), scope);
        }
        if (keys.length == 1
                && keys[0] instanceof LongVector key
                && !hasIncludedNull(key, isExcluded, scope.rowCount())) {
            LongVector includedKey = new LongVector(key.values(), isExcluded, scope.rowCount());
            LongRange range = LongRange.of(includedKey, scope.rowCount());
            KeyBitmap bitmap = scope.allocateBitmap(List.of(includedKey), range);
            if (bitmap != null) {
                DenseJoinIndex index = new DenseJoinIndex(range, bitmap, scope);
                return index.addRows(includedKey, scope).thenCompose(_ -> finishIndex(index, scope));
            }
        }
        HashJoinIndex index = new HashJoinIndex(keys, scope);
        return scope.processRows(
                        (firstRow, endRow) -> index.addRows(firstRow, endRow, isExcluded, scope.isConcurrent()))
                .thenCompose(_ -> finishIndex(index, scope))
                .thenApply(finished -> {
                    index.finishSlots(scope);
                    return finished;
                });
    }

    /**
     * Writes each probe row that has a match to probeRows, in ascending order, and the head of its key to buildRows.
     * Returns their count.
     */
    abstract int findMatches(Vector[] keys, int rowCount, int[] probeRows, int[] buildRows);

    final void addDuplicate(int row, int head) {
        rowHeads[row] = head + 1;
        if (!hasDuplicates) {
            hasDuplicates = true;
        }
    }

    private static CompletableFuture<JoinIndex> finishIndex(JoinIndex index, BuildScope scope) {
        int[] rowHeads = index.rowHeads;
        index.rowHeads = new int[0];
        if (!index.hasDuplicates) {
            scope.reservation().addBytes(-(long) Integer.BYTES * rowHeads.length);
            return CompletableFuture.completedFuture(index);
        }
        return DuplicateRows.sortRows(rowHeads, scope).thenApply(duplicates -> {
            index.duplicates = duplicates;
            return index;
        });
    }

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
