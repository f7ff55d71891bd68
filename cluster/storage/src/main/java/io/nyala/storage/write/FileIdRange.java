package io.nyala.storage.write;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.file.FileIds;

/** Hands out the file ids of one write with the sequence numbers firstSequence to endSequence - 1. Thread-safe. */
public final class FileIdRange {
    private final long writeId;
    private final int firstSequence;
    private final int endSequence;

    @GuardedBy("this")
    private int nextSequence;

    public FileIdRange(long writeId, int firstSequence, int endSequence) {
        this.writeId = writeId;
        this.firstSequence = firstSequence;
        this.endSequence = endSequence;
        nextSequence = firstSequence;
    }

    /** Covers all ids of the write. */
    public FileIdRange(long writeId) {
        this(writeId, 0, FileIds.SEQUENCE_LIMIT);
    }

    public synchronized long allocateFileId() {
        if (nextSequence == endSequence) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "this statement cannot write more than " + (endSequence - firstSequence) + " files on a worker");
        }
        return FileIds.createFileId(writeId, nextSequence++);
    }
}
