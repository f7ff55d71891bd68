package io.nyala.storage.local;

import io.nyala.parquet.ByteRange;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Unverified positional reads of one open file. */
interface RangeReader extends AutoCloseable {
    long getSizeBytes();

    /** Fills the first length bytes of target. A nonblocking reader may throw UncachedRangeException. */
    void readBytes(long position, byte[] target, int length) throws IOException;

    /** As ParquetInput.readRanges. */
    default CompletableFuture<?> readRanges(List<ByteRange> ranges) {
        return CompletableFuture.completedFuture(null);
    }

    /** As ParquetInput.retainRanges. */
    default void retainRanges(List<ByteRange> ranges) {}

    @Override
    void close();
}
