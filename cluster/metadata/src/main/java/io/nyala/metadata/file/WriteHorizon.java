package io.nyala.metadata.file;

import java.util.Set;

/**
 * The writes that had been closed at one metadata version. The commit that adds a file closes its write, so a file of a
 * table was committed at or before that version exactly if its write is among them.
 */
public record WriteHorizon(long nextWriteId, Set<Long> openWriteIds) {
    public boolean includesFile(long fileId) {
        long writeId = FileIds.getWriteId(fileId);
        return writeId < nextWriteId && !openWriteIds.contains(writeId);
    }
}
