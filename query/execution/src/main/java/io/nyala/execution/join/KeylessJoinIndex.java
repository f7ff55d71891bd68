package io.nyala.execution.join;

import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The index of a nested-loop join: one chain of all rows. */
final class KeylessJoinIndex extends JoinIndex {
    private final int firstRow;

    KeylessJoinIndex(boolean @Nullable [] isExcluded, BuildScope scope) {
        super(scope);
        int head = 0;
        for (int row = scope.rowCount() - 1; row >= 0; row--) {
            if (isExcluded == null || !isExcluded[row]) {
                hasDuplicates |= head != 0;
                nextRows[row] = head;
                head = row + 1;
            }
        }
        firstRow = head - 1;
    }

    @Override
    int findMatches(Vector[] keys, int rowCount, int[] probeRows, int[] buildRows) {
        if (firstRow < 0) {
            return 0;
        }
        System.arraycopy(RowRanges.getSequence(rowCount), 0, probeRows, 0, rowCount);
        Arrays.fill(buildRows, 0, rowCount, firstRow);
        return rowCount;
    }
}
