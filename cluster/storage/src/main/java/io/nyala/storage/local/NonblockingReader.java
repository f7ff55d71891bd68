package io.nyala.storage.local;

import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.PendingReadException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads what the page cache has on the calling thread, and has diskExecutor bring the rest into it. A range that was
 * fetched once is read even if it has been evicted again, so a scan always advances. Confined to one thread at a time.
 */
final class NonblockingReader implements RangeReader {
    private static final Logger LOG = LoggerFactory.getLogger(NonblockingReader.class);

    private record Fetch(long position, long end, CompletableFuture<?> future) {}

    private final Path path;
    private final Executor diskExecutor;
    private final long sizeBytes;
    private final List<Fetch> fetches = new ArrayList<>(0);
    private int descriptor;

    private NonblockingReader(Path path, int descriptor, Executor diskExecutor) {
        this.path = path;
        this.descriptor = descriptor;
        this.diskExecutor = diskExecutor;
        sizeBytes = LinuxFiles.getSizeBytes(descriptor);
    }

    /** Returns null if the file cannot be opened, or, unless mayBlock, not without waiting for the disk. */
    static @Nullable NonblockingReader tryOpen(Path path, boolean mayBlock, Executor diskExecutor) {
        int descriptor = LinuxFiles.openFile(path, mayBlock);
        return descriptor < 0 ? null : new NonblockingReader(path, descriptor, diskExecutor);
    }

    @Override
    public long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public void readBytes(long position, byte[] target, int length) throws IOException {
        boolean mayBlock = false;
        for (int offset = 0; offset < length; ) {
            int result = LinuxFiles.readBytes(descriptor, position + offset, target, offset, length - offset, mayBlock);
            if (result > 0) {
                offset += result;
            } else if (result == -LinuxFiles.EAGAIN && !mayBlock) {
                Fetch fetch = findFetch(position, position + length);
                if (fetch == null || !fetch.future.isDone()) {
                    throw new PendingReadException(fetchRange(position, length));
                }
                mayBlock = true;
            } else if (!mayBlock || result == -LinuxFiles.EINTR) {
                // Some file systems refuse nonblocking reads. The blocking one reports any other error again.
                mayBlock = true;
            } else {
                throw result == 0
                        ? new EOFException("the file ends at byte " + (position + offset))
                        : new IOException("reading it failed with errno " + -result);
            }
        }
    }

    /** A small file is fetched whole, since that is one disk operation too. */
    @Override
    public CompletableFuture<?> fetchRange(long position, long length) {
        boolean isSmall = sizeBytes <= BlockChecksums.MAX_SMALL_FILE_BYTES;
        long start = isSmall ? 0 : position;
        long end = isSmall ? sizeBytes : Math.min(sizeBytes, position + length);
        Fetch fetch = findFetch(start, end);
        if (fetch == null) {
            fetch = new Fetch(start, end, CompletableFuture.runAsync(() -> readRange(start, end), diskExecutor));
            fetches.add(fetch);
        }
        return fetch.future;
    }

    @Override
    public void close() {
        if (descriptor >= 0) {
            LinuxFiles.closeFile(descriptor);
            descriptor = -1;
        }
    }

    private @Nullable Fetch findFetch(long position, long end) {
        return fetches.stream()
                .filter(fetch -> fetch.position <= position && end <= fetch.end)
                .findFirst()
                .orElse(null);
    }

    /** Opens the file again, because the descriptor may be closed and its number reused meanwhile. */
    private void readRange(long start, long end) {
        byte[] buffer = new byte[(int) Math.min(end - start, LinuxFiles.MAX_READ_BYTES)];
        try (ChannelInput input = new ChannelInput(path)) {
            for (long position = start; position < end; position += buffer.length) {
                input.readBytes(position, buffer, (int) Math.min(buffer.length, end - position));
            }
        } catch (IOException e) {
            LOG.debug("Could not fetch bytes {} to {} of {}; the scan's own read will report it", start, end, path, e);
        }
    }
}
