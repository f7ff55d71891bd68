package io.nyala.function.kernel;

import io.nyala.vector.FlatVector;

/** A condition on one value whose other operands are constants. */
public interface ValueTest {
    /**
     * Writes to selectedRows, which may be rows, those of the ascending rows whose entry in values passes, and returns
     * their count. NULL rows may or may not be selected.
     */
    int selectRows(FlatVector values, int[] rows, int rowCount, int[] selectedRows);
}
