package io.nyala.metadata;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Objects;

/** A file id consists of the id of the write that created the file and a sequence number within that write. */
public final class FileIds {
    public static final int SEQUENCE_BITS = 28;
    public static final int SEQUENCE_LIMIT = 1 << SEQUENCE_BITS;

    private FileIds() {}

    public static long createFileId(long writeId, int sequence) {
        return writeId << SEQUENCE_BITS | Objects.checkIndex(sequence, SEQUENCE_LIMIT);
    }

    /** Returns a hash of the set of file ids, independent of their order. */
    public static long computeFingerprint(List<DataFile> files) {
        return files.stream()
                .mapToLong(file -> HashCommon.murmurHash3(~file.fileId()))
                .sum();
    }

    public static long getWriteId(long fileId) {
        return fileId >>> SEQUENCE_BITS;
    }
}
