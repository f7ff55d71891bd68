package io.nyala.execution.join;

import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The index of a nested-loop join: all rows have the same key. */
final class KeylessJoinIndex extends JoinIndex {
    private final int firstRow;

    KeylessJoinIndex(boolean @Nullable [] isExcluded, BuildScope scope) {
        super(scope);
        int head = -1;
        for (int row = 0; row < scope.rowCount(); row++) {
            if (isExcluded != null && isExcluded[row]) {
                continue;
            }
            if (head < 0) {
                head = row;
            } else {
                addDuplicate(row, head);
            }
        }
        firstRow = head;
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
