package io.nyala.execution.spill;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A file of blocks. It is unlinked as soon as it is open, so a crash leaves no data behind. */
final class SpillFile {
    final FileChannel channel;

    // The monitor of the SpillSpace guards these two fields.
    long sizeBytes;
    int liveBlockCount;

    SpillFile(Path directory) throws IOException {
        channel = FileChannel.open(
                Files.createTempFile(Files.createDirectories(directory), "query", ".spill"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    void writeBytes(ByteBuffer bytes, long position) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes, position + bytes.position());
        }
    }

    ByteBuffer readBytes(long position, int byteCount) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(byteCount);
        while (bytes.hasRemaining()) {
            if (channel.read(bytes, position + bytes.position()) < 0) {
                throw new EOFException("the file ends before offset " + (position + byteCount));
            }
        }
        return bytes.flip();
    }
}
