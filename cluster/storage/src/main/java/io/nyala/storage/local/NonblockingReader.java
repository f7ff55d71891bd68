package io.nyala.storage.local;

import io.nyala.parquet.ByteRange;
import io.nyala.parquet.UncachedRangeException;
import io.nyala.storage.read.DiskQueue;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads on the calling thread what its buffers or the page cache have, and everything else through a DiskQueue. A range that
 * was read without a buffer is read again even if it has been evicted, so a scan always advances. Confined to one thread at
 * a time.
 */
final class NonblockingReader implements RangeReader {
    /** Reading a gap of this size costs less than a second request, even on an SSD. */
    private static final int MAX_GAP_BYTES = 64 * 1024;

    /** Even a nonblocking read that misses starts the kernel's read-ahead. For a smaller file, that is not worth a system call. */
    private static final int MIN_SELECTIVE_BYTES = 1 << 20;

    private final SharedDescriptor descriptor;
    private final DiskQueue queue;
    private final ReadAccount account;
    private final long sizeBytes;
    /** Their ranges are disjoint. */
    private final NavigableMap<Long, QueuedRead> readsByEnd = new TreeMap<>();

    private boolean isClosed;

    private NonblockingReader(int descriptorNumber, DiskQueue queue, ReadAccount account) {
        this.queue = queue;
        this.account = account;
        descriptor = new SharedDescriptor(descriptorNumber);
        sizeBytes = LinuxFiles.getSizeBytes(descriptorNumber);
        if (sizeBytes > MIN_SELECTIVE_BYTES) {
            LinuxFiles.disableReadAhead(descriptorNumber);
        }
    }

    /** Returns null if the file cannot be opened, or, unless mayBlock, not without waiting for the disk. */
    static @Nullable NonblockingReader tryOpen(Path path, boolean mayBlock, DiskQueue queue, ReadAccount account) {
        int descriptorNumber = LinuxFiles.openFile(path, mayBlock);
        return descriptorNumber < 0 ? null : new NonblockingReader(descriptorNumber, queue, account);
    }

    @Override
    public long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public void readBytes(long firstPosition, byte[] target, int targetStart, int length) throws IOException {
        for (int offset = 0; offset < length; ) {
            long position = firstPosition + offset;
            QueuedRead next = findNextRead(position);
            QueuedRead read = next != null && next.range.start() <= position ? next : null;
            long end = next == null ? Long.MAX_VALUE : read == null ? next.range.start() : read.range.end();
            int count = (int) Math.min(length - offset, end - position);
            boolean isRead = read == null
                    ? readFromPageCache(position, target, targetStart + offset, count, false)
                    : read.future.isDone()
                            && (read.copyBytes(position, target, targetStart + offset, count)
                                    || readFromPageCache(position, target, targetStart + offset, count, true));
            if (!isRead) {
                throw new UncachedRangeException(ByteRange.ofLength(firstPosition, length));
            }
            offset += count;
        }
    }

    /** A small file is read whole, since that is one disk operation too. */
    @Override
    public CompletableFuture<?> readRanges(List<ByteRange> ranges) {
        List<CompletableFuture<?>> futures = new ArrayList<>();
        for (ByteRange range :
                isSmall() ? List.of(new ByteRange(0, sizeBytes)) : ByteRange.mergeRanges(ranges, MAX_GAP_BYTES)) {
            for (long position = range.start(); position < range.end(); ) {
                QueuedRead read = findNextRead(position);
                if (read == null || read.range.start() > position) {
                    long end = read == null ? range.end() : Math.min(range.end(), read.range.start());
                    read = submitRead(position, end - position);
                }
                futures.add(read.future);
                position = read.range.end();
            }
        }
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .exceptionally(_ -> null);
    }

    @Override
    public void retainRanges(List<ByteRange> ranges) {
        for (QueuedRead read : readsByEnd.isEmpty() ? List.<QueuedRead>of() : List.copyOf(readsByEnd.values())) {
            if (ranges.stream().noneMatch(read.range::overlapsRange)) {
                readsByEnd.remove(read.range.end());
                read.releaseRead();
            }
        }
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            retainRanges(List.of());
            descriptor.release();
        }
    }

    private boolean isSmall() {
        return sizeBytes <= BlockChecksums.MAX_SMALL_FILE_BYTES;
    }

    /** Returns the first read that ends after position. */
    private @Nullable QueuedRead findNextRead(long position) {
        Map.Entry<Long, QueuedRead> entry = readsByEnd.higherEntry(position);
        return entry == null ? null : entry.getValue();
    }

    /** Submits the first of the fewest equal reads that cover length bytes. */
    private QueuedRead submitRead(long position, long length) {
        long readLength = Math.ceilDiv(length, Math.ceilDiv(length, LinuxFiles.MAX_BLOCKING_BYTES));
        QueuedRead read = new QueuedRead(descriptor, ByteRange.ofLength(position, readLength), queue, account);
        readsByEnd.put(read.range.end(), read);
        return read;
    }

    /** Returns false if a byte is not cached, unless waitsForDisk. */
    private boolean readFromPageCache(long position, byte[] target, int offset, int length, boolean waitsForDisk)
            throws IOException {
        boolean mayBlock = waitsForDisk;
        for (int count = 0; count < length; ) {
            int result = LinuxFiles.readBytes(
                    descriptor.number, position + count, target, offset + count, length - count, mayBlock);
            if (result > 0) {
                count += result;
            } else if (mayBlock) {
                LinuxFiles.checkInterrupted(result, position + count);
            } else if (result == -LinuxFiles.EAGAIN) {
                return false;
            } else {
                // Some file systems refuse nonblocking reads. The blocking one reports any other error again.
                mayBlock = true;
            }
        }
        return true;
    }
}
