package io.nyala.coordinator.copy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.vector.BytesVectorBuilder;
import java.io.IOException;

/** Splits the input of COPY into rows of undecoded fields. */
interface RowParser {
    int MAX_ROW_BYTES = 64 << 20;

    /** Appends one field to each of fields, or returns false at the end of the input. */
    boolean parseRow(BytesVectorBuilder[] fields) throws IOException;

    /** Returns the 1-based line, or the row number in binary format, at which the last row or error began. */
    long getLineNumber();

    static NyalaException createFormatError(String message) {
        return new NyalaException(SqlState.BAD_COPY_FILE_FORMAT, message);
    }

    static NyalaException createSizeError() {
        return new NyalaException(
                SqlState.PROGRAM_LIMIT_EXCEEDED, "row exceeds the limit of " + MAX_ROW_BYTES + " bytes");
    }
}
