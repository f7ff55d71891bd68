package io.nyala.parquet;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import org.jspecify.annotations.Nullable;

/** The bytes of a file violate the Parquet format, or a limit of this reader. */
public final class ParquetFormatException extends NyalaException {
    private static final long serialVersionUID = 1L;

    public ParquetFormatException(String problem) {
        this(problem, null);
    }

    public ParquetFormatException(String problem, @Nullable Throwable cause) {
        super(SqlState.DATA_CORRUPTED, "invalid Parquet file: " + problem, cause);
    }

    public static void checkFormat(boolean condition, String problem) {
        if (!condition) {
            throw new ParquetFormatException(problem);
        }
    }
}
