package io.nyala.storage.local;

import io.nyala.parquet.ChannelInput;
import java.io.IOException;

/** Waits for the disk on the calling thread. */
record BlockingReader(ChannelInput input, Runnable beforeRead) implements RangeReader {

    @Override
    public long getSizeBytes() {
        return input.getSizeBytes();
    }

    @Override
    public void readBytes(long position, byte[] target, int targetStart, int length) throws IOException {
        beforeRead.run();
        input.readBytes(position, target, targetStart, length);
    }

    @Override
    public void close() {
        input.close();
    }
}
