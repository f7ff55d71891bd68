package io.nyala.worker.exchange;

import io.nyala.metadata.file.ScanFile;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * The number of files behind some rows, and a sum of hashes that names them. A receiver adds up the tallies of the streams
 * that it accepts, and fails unless they equal the tally that the coordinator computed for the whole fragment.
 */
public record FileTally(int fileCount, long digest) {
    public static final FileTally EMPTY = new FileTally(0, 0);

    public static FileTally of(int scanId, long fileId) {
        return new FileTally(1, HashCommon.murmurHash3(HashCommon.murmurHash3(fileId) + scanId + 1));
    }

    /** Each part of a divided file has a digest of its own. */
    public static FileTally of(int scanId, ScanFile file) {
        return of(scanId, file.fileId() + HashCommon.mix(file.firstRow()));
    }

    public FileTally add(FileTally other) {
        return new FileTally(fileCount + other.fileCount, digest + other.digest);
    }
}
