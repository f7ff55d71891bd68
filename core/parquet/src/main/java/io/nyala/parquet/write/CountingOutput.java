package io.nyala.parquet.write;

import java.io.BufferedOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** A buffered stream that knows its position. */
final class CountingOutput extends FilterOutputStream {
    /** The JDK keeps one direct buffer of the largest write size per thread. */
    private static final int MAX_WRITE_BYTES = 128 * 1024;

    private long position;

    CountingOutput(OutputStream target) {
        super(new BufferedOutputStream(target));
    }

    long getPosition() {
        return position;
    }

    @Override
    public void write(int value) throws IOException {
        out.write(value);
        position++;
    }

    @Override
    public void write(byte[] bytes, int start, int length) throws IOException {
        for (int offset = 0; offset < length; offset += MAX_WRITE_BYTES) {
            out.write(bytes, start + offset, Math.min(MAX_WRITE_BYTES, length - offset));
        }
        position += length;
    }
}
