package io.nyala.parquet;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Random access to the bytes of one file. Failures are NyalaExceptions. */
public interface ParquetInput extends AutoCloseable {
    long getSizeBytes();

    /**
     * Makes window cover at least length bytes from position, all of which are within the file. A nonblocking input may
     * throw PendingReadException.
     */
    void loadWindow(ByteWindow window, long position, int length);

    /** Returns a future, which never fails, after which loadWindow throws no PendingReadException within ranges. */
    default CompletableFuture<?> readRanges(List<ByteRange> ranges) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    void close();
}
