package io.nyala.storage.local;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a file cannot be read, so an attempt that reads another one can succeed. The SQLSTATE is
 * CONNECTION_FAILURE if its worker is unreachable, and DATA_CORRUPTED if it is missing, changed or unreadable.
 */
public final class ReplicaFailureException extends NyalaException {
    private static final long serialVersionUID = 1L;

    private final String workerName;
    private final long fileId;

    public ReplicaFailureException(String workerName, long fileId, String problem, @Nullable Throwable cause) {
        super(
                cause instanceof NyalaException error && !error.hasKind(ErrorKind.CORRUPTION)
                        ? SqlState.CONNECTION_FAILURE
                        : SqlState.DATA_CORRUPTED,
                "cannot read data file %s on worker %s: %s"
                        .formatted(ReplicaDirectory.getFileName(fileId), workerName, problem),
                cause);
        this.workerName = workerName;
        this.fileId = fileId;
    }

    public ReplicaFailureException(String workerName, long fileId, Exception cause) {
        this(workerName, fileId, String.valueOf(cause.getMessage()), cause);
    }

    public String getWorkerName() {
        return workerName;
    }

    public long getFileId() {
        return fileId;
    }
}
