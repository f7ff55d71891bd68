package io.nyala.storage;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;

/** The errors of file operations. */
public final class StorageErrors {
    private StorageErrors() {}

    /** Java reports ENOSPC and EDQUOT only through the message. */
    public static NyalaException createWriteError(IOException cause) {
        String message = String.valueOf(cause.getMessage());
        boolean isFull = message.contains("No space left") || message.contains("quota exceeded");
        return new NyalaException(
                isFull ? SqlState.DISK_FULL : SqlState.IO_ERROR, "could not write a data file: " + cause, cause);
    }
}
