package io.nyala.metadata.file;

import java.util.Objects;

/** A file id consists of the id of the write that created the file and a sequence number within that write. */
public final class FileIds {
    public static final int SEQUENCE_BITS = 28;
    public static final int SEQUENCE_LIMIT = 1 << SEQUENCE_BITS;

    private FileIds() {}

    public static long createFileId(long writeId, int sequence) {
        return writeId << SEQUENCE_BITS | Objects.checkIndex(sequence, SEQUENCE_LIMIT);
    }

    public static long getWriteId(long fileId) {
        return fileId >>> SEQUENCE_BITS;
    }
}
