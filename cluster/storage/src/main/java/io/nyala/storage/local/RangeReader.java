package io.nyala.storage.local;

import io.nyala.parquet.ByteRange;
import io.nyala.parquet.ChannelInput;
import io.nyala.storage.read.DiskQueue;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Unverified positional reads of one open file. */
public interface RangeReader extends AutoCloseable {
    /** Unless mayBlock, it returns a nonblocking reader, or null if path cannot be opened without waiting for the disk. */
    static @Nullable RangeReader tryOpen(Path path, boolean mayBlock, DiskQueue queue, ReadAccount account)
            throws IOException {
        return mayBlock || !LinuxFiles.IS_AVAILABLE
                ? new BlockingReader(new ChannelInput(path), () -> {})
                : NonblockingReader.tryOpen(path, false, queue, account);
    }

    long getSizeBytes();

    /** Fills length bytes of target from targetStart. A nonblocking reader may throw UncachedRangeException. */
    void readBytes(long position, byte[] target, int targetStart, int length) throws IOException;

    default void readBytes(long position, byte[] target, int length) throws IOException {
        readBytes(position, target, 0, length);
    }

    /** As ParquetInput.readRanges. */
    default CompletableFuture<?> readRanges(List<ByteRange> ranges) {
        return CompletableFuture.completedFuture(null);
    }

    /** As ParquetInput.retainRanges. */
    default void retainRanges(List<ByteRange> ranges) {}

    @Override
    void close();
}
