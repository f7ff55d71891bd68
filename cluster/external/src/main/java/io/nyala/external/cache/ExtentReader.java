package io.nyala.external.cache;

import io.nyala.common.Futures;
import io.nyala.parquet.UncachedRangeException;
import io.nyala.storage.local.RangeReader;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Verified reads of one pinned extent. Confined to one thread at a time. */
final class ExtentReader {
    private static final int PREFETCH_BUFFER_BYTES = 128 << 10;

    final ExtentCache.Extent extent;
    private final ReadAccount account;
    private @Nullable RangeReader reader;
    private @Nullable ByteBuffer checksums;

    /** Once it is complete, the file is in the page cache, and is read even if it has been evicted from there. */
    private @Nullable CompletableFuture<?> prefetch;

    ExtentReader(ExtentCache.Extent extent, ReadAccount account) {
        this.extent = extent;
        this.account = account;
    }

    /** After the future, readBlocks returns true or throws. */
    CompletableFuture<?> prefetchFile() {
        if (prefetch == null) {
            closeFile();
            prefetch = !extent.file.isDone()
                    ? extent.file
                    : extent.file.thenCompose(file -> file.disk()
                            .getReadQueue()
                            .submitRead(account, extent.range.getLength(), () -> readIntoPageCache(file)));
        }
        return prefetch;
    }

    /**
     * Returns false if it would have to wait. Throws the error of a failed download, and IOException for a damaged file.
     *
     * @param position in the object; the range consists of whole blocks
     */
    boolean readBlocks(long position, byte[] target, int offset, int length) throws IOException {
        if (!extent.file.isDone() || (prefetch != null && !prefetch.isDone())) {
            return false;
        }
        ExtentFile file = Futures.awaitResult(extent.file);
        if (!file.disk().isOnline()) {
            throw new IOException("its disk is offline");
        }
        reader = reader != null
                ? reader
                : RangeReader.tryOpen(
                        file.getPath(), prefetch != null, file.disk().getReadQueue(), account);
        if (reader == null) {
            return false;
        }
        long filePosition = position - extent.range.start();
        byte[] bytes = offset == 0 ? target : new byte[length];
        try {
            if (checksums == null) {
                byte[] trailer = new byte[file.getTrailerBytes()];
                reader.readBytes(extent.range.getLength(), trailer, trailer.length);
                checksums = ByteBuffer.wrap(trailer);
            }
            reader.readBytes(filePosition, bytes, length);
        } catch (UncachedRangeException _) {
            return false;
        }
        checksums.position((int) (filePosition / ExtentFile.BLOCK_BYTES) * Integer.BYTES);
        for (int start = 0; start < length; start += ExtentFile.BLOCK_BYTES) {
            if (checksums.getInt()
                    != file.computeChecksum(
                            position + start, bytes, start, Math.min(ExtentFile.BLOCK_BYTES, length - start))) {
                throw new IOException("the block at byte " + (position + start) + " does not match its checksum");
            }
        }
        if (offset > 0) {
            System.arraycopy(bytes, 0, target, offset, length);
        }
        return true;
    }

    void closeFile() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    private static long readIntoPageCache(ExtentFile file) throws IOException {
        try (FileChannel channel = FileChannel.open(file.getPath())) {
            ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(PREFETCH_BUFFER_BYTES, channel.size()));
            while (channel.read(buffer) > 0) {
                buffer.clear();
            }
            return channel.position();
        }
    }
}
