package io.nyala.parquet.write;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Creates or replaces a file. Unlike the stream of Files.newOutputStream it keeps no reference to the last array that it was
 * given, which for each open file would be a column chunk outside the memory budget.
 */
final class ChannelOutput extends OutputStream {
    private final WritableByteChannel channel;

    ChannelOutput(Path path) throws IOException {
        channel = Files.newByteChannel(path, CREATE, TRUNCATE_EXISTING, WRITE);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int start, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(bytes, start, length);
        while (buffer.hasRemaining()) {
            channel.write(buffer);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
