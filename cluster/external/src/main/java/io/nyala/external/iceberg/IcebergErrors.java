package io.nyala.external.iceberg;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.concurrent.Callable;

/** Converts the exceptions of Iceberg's library. */
final class IcebergErrors {
    private IcebergErrors() {}

    static NyalaException createUnsupportedError(String feature) {
        return new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
    }

    /** Returns if no cause of error has a better message than the library's. */
    static void throwKnownCause(Exception error) {
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            if (cause instanceof NyalaException known) {
                throw known;
            } else if (String.valueOf(cause.getMessage()).startsWith("Cannot parse missing int: source-id")) {
                throw createUnsupportedError(
                        "an Iceberg partition or sort field with source-ids in place of source-id");
            }
        }
    }

    /** Runs action, which reads the metadata files of the table at location. */
    static <T> T readMetadata(String location, Callable<T> action) {
        try {
            return action.call();
        } catch (Exception e) {
            throwKnownCause(e);
            throw new NyalaException(
                    SqlState.DATA_EXCEPTION,
                    "could not read the Iceberg table of \"" + location + "\": " + e.getMessage(),
                    e);
        }
    }
}
