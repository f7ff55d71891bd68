package io.nyala.parquet;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A local file, read with positional reads. Thread-safe. */
public final class ChannelInput implements ParquetInput {
    /** The JDK keeps one direct buffer of the largest read size per thread. */
    private static final int MAX_READ_BYTES = 128 * 1024;

    private final FileChannel channel;
    private final long sizeBytes;

    public ChannelInput(Path path) throws IOException {
        this(FileChannel.open(path));
    }

    /** Takes over channel. */
    public ChannelInput(FileChannel channel) throws IOException {
        this.channel = channel;
        sizeBytes = channel.size();
    }

    @Override
    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Fills the first length bytes of target with the file's bytes from position. */
    public void readBytes(long position, byte[] target, int length) throws IOException {
        readBytes(position, target, 0, length);
    }

    public void readBytes(long position, byte[] target, int targetStart, int length) throws IOException {
        for (int offset = 0; offset < length; ) {
            ByteBuffer buffer =
                    ByteBuffer.wrap(target, targetStart + offset, Math.min(length - offset, MAX_READ_BYTES));
            int readCount = channel.read(buffer, position + offset);
            if (readCount < 0) {
                throw new EOFException("the file ends at byte " + (position + offset));
            }
            offset += readCount;
        }
    }

    @Override
    public void loadWindow(ByteWindow window, long position, int length) {
        try {
            readBytes(position, window.prepareRange(position, length), length);
        } catch (IOException e) {
            throw new NyalaException(SqlState.IO_ERROR, "could not read a Parquet file: " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw new NyalaException(SqlState.IO_ERROR, "could not close a Parquet file: " + e.getMessage(), e);
        }
    }
}
