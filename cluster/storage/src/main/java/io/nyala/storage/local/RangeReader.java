package io.nyala.storage.local;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Unverified positional reads of one open file. */
interface RangeReader extends AutoCloseable {
    long getSizeBytes();

    /** Fills the first length bytes of target. A nonblocking reader may throw PendingReadException. */
    void readBytes(long position, byte[] target, int length) throws IOException;

    /** As ParquetInput.readRanges, for one range. */
    CompletableFuture<?> fetchRange(long position, long length);

    @Override
    void close();
}
