package io.nyala.storage.disk;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;

/** The errors of file operations. */
public final class StorageErrors {
    private StorageErrors() {}

    /** Returns error with the name of the user's file in front of its message. */
    public static NyalaException addFileName(String path, Throwable error) {
        NyalaException cause = error instanceof IOException ioError
                ? new NyalaException(SqlState.IO_ERROR, ioError.toString(), ioError)
                : NyalaException.from(error);
        return new NyalaException(cause.getSqlState(), "file \"" + path + "\": " + cause.getMessage(), cause)
                .withHint(cause.getHint());
    }

    /** Converts any error of a write. */
    public static NyalaException convertWriteError(Throwable error) {
        return error instanceof IOException ioError ? createWriteError(ioError) : NyalaException.from(error);
    }

    public static NyalaException createWriteError(IOException cause) {
        return new NyalaException(getSqlState(cause), "could not write a data file: " + cause, cause);
    }

    /** Java reports ENOSPC and EDQUOT only through the message. */
    public static SqlState getSqlState(IOException cause) {
        String message = String.valueOf(cause.getMessage());
        boolean isFull = message.contains("No space left") || message.contains("quota exceeded");
        return isFull ? SqlState.DISK_FULL : SqlState.IO_ERROR;
    }
}
