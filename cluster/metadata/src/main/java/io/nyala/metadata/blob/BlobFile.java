package io.nyala.metadata.blob;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A mapped file that holds blobs. The mapping lasts as long as any of them, even after deletion. Thread-safe. */
public final class BlobFile {
    private static volatile boolean isAnyCorrupt;

    private final Path path;
    private final MemorySegment mapping;
    private volatile boolean isCorrupt;

    public BlobFile(Path path) throws IOException {
        this.path = path;
        try (FileChannel channel = FileChannel.open(path)) {
            mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
        }
    }

    /** Whether this process has ever seen a corrupt file. Until then no state needs to be searched for one. */
    static boolean isAnyCorrupt() {
        return isAnyCorrupt;
    }

    public Path getPath() {
        return path;
    }

    public long getSizeBytes() {
        return mapping.byteSize();
    }

    /** Whether a read of this file has failed. */
    public boolean isCorrupt() {
        return isCorrupt;
    }

    /** Returns a copy that is not verified. The JVM reports a read error under a mapping as InternalError. */
    public byte[] copyBytes(long offset, long length) {
        try {
            return mapping.asSlice(offset, length).toArray(ValueLayout.JAVA_BYTE);
        } catch (IndexOutOfBoundsException | InternalError e) {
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
