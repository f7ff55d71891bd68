package io.nyala.storage;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.storage.local.ReplicaDirectory;
import org.jspecify.annotations.Nullable;

/** One replica of a file is missing, changed, corrupt or unreadable. An attempt that reads another one can succeed. */
public final class ReplicaFailureException extends NyalaException {
    private static final long serialVersionUID = 1L;

    private final String workerName;
    private final long fileId;

    public ReplicaFailureException(String workerName, long fileId, String problem, @Nullable Throwable cause) {
        super(
                SqlState.DATA_CORRUPTED,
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
