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
        return new FileTally(1, computeDigest(scanId, fileId, 0));
    }

    /** Each part of a divided file has a digest of its own. */
    public static FileTally of(int scanId, ScanFile file) {
        return new FileTally(1, computeDigest(scanId, file.fileId(), file.firstRow()));
    }

    /** Returns the digest of one file, or of the part that starts at firstRow. */
    public static long computeDigest(int scanId, long fileId, long firstRow) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(fileId + HashCommon.mix(firstRow)) + scanId + 1);
    }

    public FileTally add(FileTally other) {
        return new FileTally(fileCount + other.fileCount, digest + other.digest);
    }
}
