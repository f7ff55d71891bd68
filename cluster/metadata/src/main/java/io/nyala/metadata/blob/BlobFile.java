package io.nyala.metadata.blob;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An open file that holds blobs. It stays readable after its deletion, and the garbage collector closes it with its last blob.
 * Thread-safe.
 *
 * <p>It is not mapped, since compiled code reports a read error under a mapping asynchronously, outside any handler. It is
 * no FileChannel, since the interrupt of one reader would close that for all.
 */
public final class BlobFile {
    /** Bounds the time for which a read holds the lock, and its native buffer. */
    private static final int MAX_READ_BYTES = 64 << 10;

    private static volatile boolean isAnyCorrupt;

    private final Path path;
    private final long sizeBytes;

    @GuardedBy("this")
    private final RandomAccessFile file;

    private volatile boolean isCorrupt;

    public BlobFile(Path path) throws IOException {
        this.path = path;
        sizeBytes = Files.size(path);
        file = new RandomAccessFile(path.toFile(), "r");
    }

    /** Whether this process has ever seen a corrupt file. Until then no state needs to be searched for one. */
    static boolean isAnyCorrupt() {
        return isAnyCorrupt;
    }

    public Path getPath() {
        return path;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Whether a read of this file has failed. */
    public boolean isCorrupt() {
        return isCorrupt;
    }

    /** Returns a copy that is not verified. Throws CorruptBlobException if the range cannot be read. */
    public byte[] copyBytes(long offset, long length) {
        if (offset < 0 || length < 0 || length > Math.min(sizeBytes - offset, Integer.MAX_VALUE)) {
            throw markCorrupt(offset);
        }
        byte[] bytes = new byte[(int) length];
        try {
            for (long start = 0; start < length; start += MAX_READ_BYTES) {
                synchronized (this) {
                    file.seek(offset + start);
                    file.readFully(bytes, (int) start, (int) Math.min(MAX_READ_BYTES, length - start));
                }
            }
            return bytes;
        } catch (IOException e) {
            CorruptBlobException error = markCorrupt(offset);
            error.addSuppressed(e);
            throw error;
        }
    }

    /** Returns the exception to throw. */
    public CorruptBlobException markCorrupt(long offset) {
        isCorrupt = true;
        recordCorruption();
        return new CorruptBlobException(path, offset);
    }

    private static void recordCorruption() {
        isAnyCorrupt = true;
    }
}
