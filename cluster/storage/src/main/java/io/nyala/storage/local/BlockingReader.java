package io.nyala.storage.local;

import io.nyala.parquet.ChannelInput;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Waits for the disk on the calling thread. */
record BlockingReader(ChannelInput input) implements RangeReader {
    @Override
    public long getSizeBytes() {
        return input.getSizeBytes();
    }

    @Override
    public void readBytes(long position, byte[] target, int length) throws IOException {
        input.readBytes(position, target, length);
    }

    @Override
    public CompletableFuture<?> fetchRange(long position, long length) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void close() {
        input.close();
    }
}
