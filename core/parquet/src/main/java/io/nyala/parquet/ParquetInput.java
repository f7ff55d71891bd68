package io.nyala.parquet;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Random access to the bytes of one file. Failures are NyalaExceptions. */
public interface ParquetInput extends AutoCloseable {
    long getSizeBytes();

    /**
     * Makes window cover at least length bytes from position, all of which are within the file. A nonblocking input throws
     * UncachedRangeException unless the bytes are in memory.
     */
    void loadWindow(ByteWindow window, long position, int length);

    /** Like loadWindow, for a window that is empty or has bytes of this input, which need not be read again. */
    default void advanceWindow(ByteWindow window, long position, int length) {
        loadWindow(window, position, length);
    }

    /**
     * Starts reading the parts of ranges that earlier calls have not covered. After the future, which never fails, loadWindow
     * throws no UncachedRangeException within ranges. A failed read is reported only by a loadWindow that needs its bytes.
     *
     * @param ranges within the file, in any order; they may overlap
     */
    default CompletableFuture<?> readRanges(List<ByteRange> ranges) {
        return CompletableFuture.completedFuture(null);
    }

    /** Returns how many bytes are worth reading in vain to save one request. */
    default int getRequestCostBytes() {
        return 0;
    }

    /** Cancels the reads of readRanges that overlap none of ranges, and releases their buffers. */
    default void retainRanges(List<ByteRange> ranges) {}

    /** Also cancels all reads. */
    @Override
    void close();
}
