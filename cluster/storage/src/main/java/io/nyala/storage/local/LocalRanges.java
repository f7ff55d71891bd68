package io.nyala.storage.local;

import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.UncachedRangeException;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** Unverified reads of single ranges of files that are not replicas. */
public final class LocalRanges {
    private LocalRanges() {}

    /** Does not wait for the disk. The future is already complete if the page cache has the range. */
    public static CompletableFuture<byte[]> readRange(
            Disk disk, Path path, long position, int length, ReadAccount account) {
        byte[] bytes = new byte[length];
        try (RangeReader reader =
                LinuxFiles.IS_AVAILABLE ? NonblockingReader.tryOpen(path, false, disk.getReadQueue(), account) : null) {
            if (reader != null) {
                reader.readBytes(position, bytes, length);
                return CompletableFuture.completedFuture(bytes);
            }
        } catch (UncachedRangeException | IOException _) {
            // The blocking read reports an error again.
        }
        return disk.getReadQueue().submitRead(account, length, () -> {
            try (ChannelInput input = new ChannelInput(path)) {
                input.readBytes(position, bytes, length);
                return bytes;
            }
        });
    }
}
