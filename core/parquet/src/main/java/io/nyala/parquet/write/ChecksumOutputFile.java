package io.nyala.parquet.write;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;

/** A local output file that computes its size and CRC32C while it is written. */
final class ChecksumOutputFile extends PositionOutputStream implements OutputFile {
    private static final int BUFFER_BYTES = 8 * 1024;

    private final CRC32C checksum = new CRC32C();
    private final OutputStream output;
    private long position;

    ChecksumOutputFile(Path path) throws IOException {
        output = new BufferedOutputStream(new CheckedOutputStream(Files.newOutputStream(path), checksum), BUFFER_BYTES);
    }

    /** Valid after close. */
    int getChecksum() {
        return (int) checksum.getValue();
    }

    @Override
    public long getPos() {
        return position;
    }

    @Override
    public void write(int value) throws IOException {
        output.write(value);
        position++;
    }

    @Override
    public void write(byte[] bytes, int start, int length) throws IOException {
        output.write(bytes, start, length);
        position += length;
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    @Override
    public PositionOutputStream create(long blockSizeHint) {
        return this;
    }

    @Override
    public PositionOutputStream createOrOverwrite(long blockSizeHint) {
        return this;
    }

    @Override
    public boolean supportsBlockSize() {
        return false;
    }

    @Override
    public long defaultBlockSize() {
        return 0;
    }
}
