package io.nyala.coordinator.copy;

import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.copy.InputBuffer.IncompleteInputException;
import io.nyala.vector.BytesVectorBuilder;

/** Splits the input of COPY into rows. */
interface RowSplitter {
    int MAX_ROW_BYTES = Math.toIntExact(HeapBudget.COPY_ROW.getLimitBytes());

    /**
     * Appends the bytes of the next row to rows and marks its end in the input, or returns false at the end of the input.
     * After an IncompleteInputException, the call can be repeated from the input's mark.
     */
    boolean splitRow(BytesVectorBuilder rows) throws IncompleteInputException;

    /** Returns the 1-based line, or the row number in binary format, at which the last row or error began. */
    long getLineNumber();

    static NyalaException createFormatError(String message) {
        return new NyalaException(SqlState.BAD_COPY_FILE_FORMAT, message);
    }

    static NyalaException createSizeError() {
        return new NyalaException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "row exceeds the limit of " + MAX_ROW_BYTES
                        + " bytes, which is 1/32 of the worker's heap, from 64 to 512 MiB");
    }
}
