package io.nyala.function.kernel;

import io.nyala.function.column.Vectors;
import io.nyala.vector.FlatVector;

/** IS NULL, or IS NOT NULL if expectsNull is false. */
public record NullTest(boolean expectsNull) implements ValueTest {
    @Override
    public int selectRows(FlatVector values, int[] rows, int rowCount, int[] selectedRows) {
        boolean[] nulls = values.nulls();
        if (nulls != null) {
            return Vectors.selectByMask(nulls, expectsNull, rows, rowCount, selectedRows);
        }
        int selectedCount = expectsNull ? 0 : rowCount;
        System.arraycopy(rows, 0, selectedRows, 0, selectedCount);
        return selectedCount;
    }
}
