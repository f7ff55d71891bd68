package io.nyala.storage;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import org.jspecify.annotations.Nullable;

/** One replica of a file is missing, changed, corrupt or unreadable. An attempt that reads another one can succeed. */
public final class ReplicaFailureException extends NyalaException {
    private static final long serialVersionUID = 1L;

    private final String workerName;
    private final long fileId;

    public ReplicaFailureException(String workerName, long fileId, String problem, @Nullable Throwable cause) {
        super(
                SqlState.DATA_CORRUPTED,
                "cannot read data file %s on worker %s: %s".formatted(getFileName(fileId), workerName, problem),
                cause);
        this.workerName = workerName;
        this.fileId = fileId;
    }

    public String getWorkerName() {
        return workerName;
    }

    public long getFileId() {
        return fileId;
    }

    private static String getFileName(long fileId) {
        return java.util.HexFormat.of().toHexDigits(fileId) + ".parquet";
    }
}
