package io.nyala.execution.spill;

import com.google.protobuf.ByteString;
import io.nyala.storage.local.ScratchDirectory;
import io.nyala.storage.local.UnlinkedFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;

/** A file of blocks. It is unlinked as soon as it is open, so a crash leaves no data behind. */
final class SpillFile {
    /** The JDK copies each transfer through a direct buffer of its size, which the thread keeps. */
    private static final int MAX_TRANSFER_BYTES = 1 << 20;

    /** Gathers the parts of a block, which would otherwise be copied once more on the heap. */
    private static final ThreadLocal<ByteBuffer> WRITE_BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(MAX_TRANSFER_BYTES));

    final ScratchDirectory directory;
    final FileChannel channel;
    private final Runnable progressListener;

    // The monitor of the SpillSpace guards these two fields.
    long sizeBytes;
    int liveBlockCount;

    /** @param progressListener runs after each system call */
    SpillFile(ScratchDirectory directory, Runnable progressListener) throws IOException {
        this.progressListener = progressListener;
        this.directory = directory;
        channel = UnlinkedFiles.createFile(
                directory,
                ".spill",
                path -> FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE),
                progressListener);
    }

    void writeBytes(ByteString bytes, long position) throws IOException {
        for (int offset = 0; offset < bytes.size(); ) {
            int endOffset = offset + Math.min(MAX_TRANSFER_BYTES, bytes.size() - offset);
            ByteBuffer buffer = WRITE_BUFFER.get().clear();
            bytes.substring(offset, endOffset).copyTo(buffer);
            offset += channel.write(buffer.flip(), position + offset);
            progressListener.run();
        }
    }

    ByteBuffer readBytes(long position, int byteCount) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(byteCount);
        while (bytes.position() < byteCount) {
            bytes.limit(bytes.position() + Math.min(MAX_TRANSFER_BYTES, byteCount - bytes.position()));
            if (channel.read(bytes, position + bytes.position()) < 0) {
                throw new EOFException("the file ends before offset " + (position + byteCount));
            }
            progressListener.run();
        }
        return bytes.flip();
    }
}
